#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace farlist {

// A growing ring buffer. Unlike std::deque it allocates nothing until it is used, which matters
// because a client keeps several for each node.
template <typename T>
class Ring {
 public:
  bool empty() const { return size_ == 0; }
  uint32_t size() const { return size_; }
  T& operator[](uint32_t i) { return items_[(head_ + i) & mask_]; }
  T& front() { return items_[head_]; }
  T& back() { return (*this)[size_ - 1]; }

  void push(const T& item) {
    if (size_ == mask_ + 1) [[unlikely]]
      grow();
    (*this)[size_++] = item;
  }

  T pop() {
    const T item = front();
    head_ = --size_ == 0 ? 0 : (head_ + 1) & mask_;  // Restarting at 0 stays in cached lines.
    return item;
  }

 private:
  [[gnu::noinline]] void grow() {
    std::rotate(items_.begin(), items_.begin() + head_, items_.end());
    items_.resize(std::max<size_t>(4, 2 * items_.size()));
    head_ = 0;
    mask_ = items_.size() - 1;
  }

  std::vector<T> items_;
  uint32_t head_ = 0;
  uint32_t size_ = 0;
  uint32_t mask_ = ~0U;
};

}  // namespace farlist
