#include "client/key_order.h"

namespace farlist {

void KeyOrder::grow() {
  const std::vector<Place*> old = std::exchange(buckets_, std::vector<Place*>(4 * buckets_.size()));
  for (Place* last : old) {
    while (last != nullptr) {
      *link_to_last(*last) = last;
      last = std::exchange(last->next_in_bucket, nullptr);
    }
  }
}

}  // namespace farlist
