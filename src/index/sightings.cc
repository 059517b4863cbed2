#include "index/sightings.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr Era kErasBetweenCounts = Sightings::kEras / 2;
constexpr size_t kMostSightings = 1 << 17;

}  // namespace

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
  const auto found = lists_.find(list.id);
  if (found == lists_.end() || found->second.birth != list.birth) return false;
  if (found->second.is_doomed && !attempt.operation().passes_doom) return false;
  return lasts_until(found->second, attempt.era());
}

bool Sightings::rule_out_release(List list, Era era) const {
  if (is_catalogue(list) || (is_count_fresh(era) && count_ == 0)) return true;
  const auto found = lists_.find(list.id);
  return found != lists_.end() && lasts_until(found->second, era);
}

bool Sightings::lasts_until(const Sighting& sighting, Era era) const {
  return era <= sighting.era + kEras ||
         (is_count_fresh(era) && (count_ == 0 || sighting.era > changed_in_));
}

void Sightings::note(List list, Era era, bool is_doomed) {
  if (list.birth == 0) return;
  if (lists_.size() >= kMostSightings) lists_.clear();
  Sighting& sighting = lists_[list.id];
  if (sighting.birth != list.birth) sighting = {.birth = list.birth};
  sighting.era = std::max(sighting.era, era);
  sighting.is_doomed |= is_doomed;
}

Task<> Sightings::read_count(Attempt attempt) {
  const Era era = memory_.homes().era();
  const uint64_t count = co_await memory_.read(attempt, kCountOfDrops);
  if (era < counted_in_) co_return;  // A later reading has overtaken it.
  if (std::exchange(count_, count) != count) changed_in_ = memory_.homes().era();
  counted_in_ = era;
}

}  // namespace farlist
