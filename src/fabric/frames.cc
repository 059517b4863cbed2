#include "fabric/frames.h"

#include <algorithm>
#include <bit>

namespace farlist::fabric {

void FrameQueue::make_room(size_t count) {
  const std::span<const std::byte> held = bytes();
  // The bytes are moved to the front only if that frees as much as it moves, which keeps the cost
  // for each byte constant.
  if (begin_ >= held.size() && capacity_ - held.size() >= count) {
    std::ranges::copy(held, storage_.get());
  } else {
    capacity_ = std::bit_ceil(2 * held.size() + count);
    auto larger = std::make_unique_for_overwrite<std::byte[]>(capacity_);
    std::ranges::copy(held, larger.get());
    storage_ = std::move(larger);
  }
  begin_ = 0;
  end_ = held.size();
}

}  // namespace farlist::fabric
