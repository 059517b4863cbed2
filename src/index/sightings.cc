#include "index/sightings.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr Era kErasBetweenCounts = Sightings::kEras / 2;
constexpr size_t kMostSightings = 1 << 17;

}  // namespace

size_t Sightings::row_of(List list) const {
  size_t row = first_row_of(list);
  while (sightings_[row].list.id != list.id && sightings_[row].list.birth != 0) {
    row = (row + 1) & (sightings_.size() - 1);
  }
  return row;
}

void Sightings::make_room() {
  if (lists_ >= kMostSightings) {
    std::ranges::fill(sightings_, Sighting());
    lists_ = 0;
  }
  if (2 * (lists_ + 1) <= sightings_.size()) return;
  for (const Sighting& old :
       std::exchange(sightings_, std::vector<Sighting>(2 * sightings_.size()))) {
    if (old.list.birth != 0) sightings_[row_of(old.list)] = old;
  }
}

bool Sightings::vouch_for(List list, Attempt attempt) {
  if (list.birth == 0) return true;
  if (const Era now = memory_.homes().era(); now >= next_reading_) {
    // A client that makes only a few calls never needs the count.
    const bool is_first_call = std::exchange(next_reading_, now + kErasBetweenCounts) == 0;
    if (!is_first_call && !memory_.homes().lost(kCountOfDrops.home)) {
      memory_.try_in_background(Urgency::kSoon, kTimeless,
                                [this](Attempt attempt) { return read_count(attempt); });
    }
  }
  const Sighting& sighting = sightings_[row_of(list)];
  if (sighting.list.birth != list.birth) return false;
  if (sighting.is_doomed != 0 && !attempt.operation().passes_doom) return false;
  return lasts_until(sighting, attempt.era());
}

bool Sightings::rule_out_release(List list, Era era) const {
  if (is_catalogue(list) || (is_count_fresh(era) && count_ == 0)) return true;
  const Sighting& sighting = sightings_[row_of(list)];
  return sighting.list.birth != 0 && lasts_until(sighting, era);
}

bool Sightings::lasts_until(const Sighting& sighting, Era era) const {
  return era <= sighting.era + kEras ||
         (is_count_fresh(era) && (count_ == 0 || sighting.era > changed_in_));
}

void Sightings::note(List list, Era era, bool is_doomed) {
  if (list.birth == 0) return;
  make_room();
  Sighting& sighting = sightings_[row_of(list)];
  lists_ += static_cast<size_t>(sighting.list.birth == 0);
  if (sighting.list.birth != list.birth) sighting = {list};
  sighting.era = std::max<Era>(sighting.era, era);
  sighting.is_doomed |= is_doomed ? 1 : 0;
}

Task<> Sightings::read_count(Attempt attempt) {
  const Era era = memory_.homes().era();
  const uint64_t count = co_await memory_.read(attempt, kCountOfDrops);
  if (era < counted_in_) co_return;  // A later reading has overtaken it.
  if (std::exchange(count_, count) != count) changed_in_ = memory_.homes().era();
  counted_in_ = era;
}

}  // namespace farlist
