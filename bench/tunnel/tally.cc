#include "tunnel/tally.h"

#include <fmt/format.h>

namespace farlist::tunnel {

void Tally::add_update(const floor::UpdateCounters::FinishedUpdate& update) {
  errors_ += static_cast<uint64_t>(!update.acked);
  waits_.add(update.done - update.due);
  trips_.add(update.cost.round_trips);
  if (update.kind == floor::Update::kInsert) trips_of_inserts_.add(update.cost.round_trips);
}

void Tally::add_batch(size_t entries, const Cost& cost) {
  entries_ += entries;
  trips_of_walks_ += cost.round_trips;
}

void Tally::merge(const Tally& other) {
  errors_ += other.errors_;
  entries_ += other.entries_;
  trips_of_walks_ += other.trips_of_walks_;
  waits_.merge(other.waits_);
  trips_.merge(other.trips_);
  trips_of_inserts_.merge(other.trips_of_inserts_);
}

std::string Tally::describe() const {
  return fmt::format(
      "{} updates, {} errors, p99 {} ms or {} round trips; inserts {:.2f} round trips (p99 {}); "
      "{} entries, {} a round trip",
      waits_.count, errors_, waits_.quantile(0.99) / kMillisecond, trips_.quantile(0.99),
      trips_of_inserts_.mean(), trips_of_inserts_.quantile(0.99), entries_,
      entries_ / std::max<uint64_t>(trips_of_walks_, 1));
}

}  // namespace farlist::tunnel
