#include "index/emptied.h"

#include "index/tuning.h"

namespace farlist {

void Emptied::note(List list, Key low, Key high, Nanos now) {
  std::erase_if(stretches_, [&](const Stretch& other) {
    if (now >= other.until) return true;
    if (other.list != list || other.high < low || high < other.low) return false;
    low = std::min(low, other.low);
    high = std::max(high, other.high);
    return true;
  });
  if (stretches_.size() == tuning::kMostEmptied) stretches_.erase(stretches_.begin());
  stretches_.push_back({list, low, high, now + tuning::kPassedIsRemembered});
}

Key Emptied::skip(List list, Key key, const ReadSet& seen, Nanos now) const {
  const auto stretch = std::ranges::find_if(stretches_, [&](const Stretch& one) {
    return one.list == list && now < one.until && one.has(key);
  });
  if (stretch == stretches_.end()) return key;
  // If the stretch has been filled again, the search would follow the links through all of it.
  const bool is_refilled = std::ranges::any_of(seen, [&](const Slot& slot) {
    return !slot.link.marked() && slot.key < key && stretch->has(slot.key);
  });
  return is_refilled ? key : stretch->low;
}

}  // namespace farlist
