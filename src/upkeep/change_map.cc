#include "upkeep/change_map.h"

#include <algorithm>

namespace farlist {

bool ChangeMap::may_have_lost_notes(const Route& route) const {
  return route_serial_ ? *route_serial_ != route.serial() : route.at.epoch > 1;
}

bool ChangeMap::has_work(const Route& route, Era last_change) const {
  return last_change >= read_in_ || may_have_lost_notes(route) ||
         std::ranges::any_of(states_, [](State state) { return state != kClean; });
}

Task<> ChangeMap::refresh(Attempt attempt, HomeId home, Era safe_era) {
  const Geometry& geometry = attempt.memory().geometry();
  const Route route = attempt.memory().homes().route(home);
  const uint32_t stripes = geometry.stripes();
  std::vector<Era> on_primary(stripes);
  std::vector<Era> on_mirror(stripes);
  Round round(attempt);
  round.read_both({home, geometry.note_of_stripe(0)}, stripes, on_primary.data(), on_mirror.data());
  co_await round.run();

  states_.resize(stripes, kClean);
  recent_.resize(stripes);
  const State at_least = may_have_lost_notes(route) ? kUnseen : kClean;  // I2
  for (uint32_t stripe = 0; stripe < stripes; ++stripe) {
    const Era note = std::max(on_primary[stripe], on_mirror[stripe]);
    states_[stripe] = std::max(states_[stripe], note >= read_in_ ? kOpen : at_least);  // I1
    recent_[stripe] = note >= safe_era;
  }
  read_in_ = std::max(read_in_, safe_era);
  route_serial_ = route.serial();
}

std::vector<uint32_t> ChangeMap::take_slots(size_t most_open, size_t most_unseen) {
  std::vector<uint32_t> taken;
  take_in_turn(kOpen, most_open, next_open_, taken);
  take_in_turn(kUnseen, most_unseen, next_unseen_, taken);
  return taken;
}

void ChangeMap::take_in_turn(State state, size_t most, uint32_t& cursor,
                             std::vector<uint32_t>& taken) {
  const size_t of_slots = states_.size() - Geometry::kStripesBesideSlots;
  for (size_t i = 0; i < of_slots && most != 0; ++i) {
    const uint32_t stripe = std::exchange(cursor, (cursor + 1) % of_slots);
    if (states_[stripe] != state) continue;
    states_[stripe] = kClean;
    taken.push_back(stripe);
    --most;
  }
}

bool ChangeMap::take(uint32_t stripe) { return std::exchange(states_[stripe], kClean) != kClean; }

}  // namespace farlist
