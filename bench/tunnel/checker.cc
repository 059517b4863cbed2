#include "tunnel/checker.h"

namespace farlist::tunnel {
namespace {

constexpr Nanos kMaxBacklog = 3 * kSecond;
constexpr Nanos kStagger = 100 * kMillisecond;

}  // namespace

Checker::Checker(Floor& floor, uint32_t number)
    : floor_(floor),
      settings_(floor.market.workload().checkers),
      random_(mix(~floor.market.workload().seed) + mix(number)),
      turn_(uint64_t{floor.market.books()} * number / settings_.count) {}

Task<> Checker::run() {
  const double nanos_per_entry =
      settings_.rate == 0 ? 0 : static_cast<double>(kSecond) * settings_.count / settings_.rate;
  for (Nanos due = floor_.now() + static_cast<Nanos>(random_.below(kStagger));;) {
    co_await client->sleep(std::chrono::nanoseconds(due - floor_.now()));
    const Nanos began = floor_.now();
    const floor::BookId book = floor::chance(random_, settings_.in_turn)
                                   ? turn_++ % floor_.market.books()
                                   : floor_.market.draw(random_, began - floor_.start);
    const size_t entries = co_await walk(book);
    due = std::max(due, began - kMaxBacklog) +
          static_cast<Nanos>(static_cast<double>(entries) * nanos_per_entry);
  }
}

Task<size_t> Checker::walk(floor::BookId book) {
  const size_t depth = settings_.depth == 0 ? SIZE_MAX : settings_.depth;
  const Nanos began = floor_.now();
  size_t delivered = 0;
  for (Key from = Key::min();;) {
    Cost cost;
    batch_.clear();
    const Nanos asked = floor_.now();
    const Result<std::optional<Key>> next =
        co_await client->scan(floor_.cluster.lists[book], from, depth - delivered, batch_, &cost);
    if (floor_.network.tracer) floor_.network.tracer->note_end("batches", cost);
    delivered += batch_.size();
    const bool is_whole = next && (!*next || delivered == depth);
    const auto count = [&](Walks& walks) {
      walks.entries += batch_.size();
      walks.round_trips += cost.round_trips;
      walks.waited += floor_.now() - asked;
      walks.errors += static_cast<uint64_t>(!next);
      if (is_whole) walks.durations.add(floor_.now() - began);
    };
    count(floor_.tally.walks);
    if (floor_.market.instrument_of(book) == 0) count(floor_.tally.walks_of_busiest);
    if (next) floor_.ledger.judge(book, began, from, *next, batch_);
    if (!next || is_whole) co_return delivered;
    from = **next;
  }
}

}  // namespace farlist::tunnel
