#include "slots/locality.h"

#include <algorithm>

namespace farlist {

HomeId Locality::choose_home(HomeId near) {
  // A crowded home is still tried now and then, or nobody would learn that it has room again.
  constexpr uint64_t kVisitsUntilRetry = 16;
  Homes& homes = memory_.homes();
  if (homes.writable(near) && !homes.is_slow(near) &&
      (!is_crowded(near) || memory_.random().one_in(kVisitsUntilRetry))) {
    return near;
  }
  if (overflow_left_ == 0 || !homes.writable(overflow_) || is_crowded(overflow_)) {
    const HomeId first = homes.draw_writable();
    const HomeId second = homes.draw_writable();
    overflow_ = is_crowded(first) ? second : first;
    overflow_left_ = tuning::kOverflowSlots;
  }
  --overflow_left_;
  return overflow_;
}

std::optional<Held> Locality::take_candidate(HomeId home) {
  HomeState& state = this->state(home);
  if (state.count == 0) return std::nullopt;
  --state.count;
  state.top = (state.top == 0 ? HomeState::kCandidates : state.top) - 1;
  const Claim claim = state.claims[state.top];
  return Held{Pointer(home, state.indexes[state.top], claim.generation()), claim};
}

void Locality::note_sample(HomeId home, uint32_t first, std::span<const Claim> claims,
                           Era min_era) {
  constexpr float kWeight = 0.25;
  HomeState& state = this->state(home);
  size_t free = 0;
  size_t top = state.top;
  for (size_t i = 0; i < claims.size(); ++i) {
    if (!claims[i].free(min_era)) continue;
    ++free;
    state.claims[top] = claims[i];
    state.indexes[top] = first + i;
    if (++top == HomeState::kCandidates) top = 0;
  }
  state.top = top;
  state.count = std::min(HomeState::kCandidates, state.count + free);
  const float share = static_cast<float>(free) / static_cast<float>(claims.size());
  state.free_share += kWeight * (share - state.free_share);
}

}  // namespace farlist
