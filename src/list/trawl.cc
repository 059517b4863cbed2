#include "list/trawl.h"

#include <bit>
#include <vector>

#include "list/tuning.h"

namespace farlist {

// Each copy is given once, so that a caller who goes in circles still comes to a round trip (D1).
Task<std::optional<Slot>> Trawl::take(Attempt attempt, Pointer wanted, Key from) {
  if (!entries_.contains(wanted.bits())) {
    // One entry is not worth a whole home, and some entries never validate themselves.
    const uint32_t misses = ++misses_[wanted.home()];
    if (misses > 1 && std::has_single_bit(misses)) co_await read_home(attempt, wanted.home(), from);
  }
  const auto found = entries_.extract(wanted.bits());
  if (!found) co_return std::nullopt;
  co_return found.mapped();
}

Task<> Trawl::read_home(Attempt attempt, HomeId home, Key from) {
  const BlockRange& range = attempt.memory().geometry().slots();
  std::vector<Slot> slots(range.size());
  for (uint32_t i = 0; i < range.size(); ++i) slots[i].self = Pointer(home, range.first + i, 0);
  Round round(attempt);
  read_hinted(round, slots);
  co_await round.run();

  if (entries_.size() > tuning::kMostTrawled) entries_.clear();
  for (Slot& slot : slots) {
    slot.self = Pointer::to_block(slot.self.block(), slot.claim.generation());
    const bool is_usable =
        slot.is_linked_in(list_) && slot.claim.held() && slot.witnessed() && slot.decided();
    if (is_usable && slot.key >= from) entries_[slot.self.bits()] = slot;
  }
}

}  // namespace farlist
