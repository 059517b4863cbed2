// Anonymous memory that a parent shares with the processes that it forks. What a process wrote
// there survives its death, and the memory is freed when the last of them ends.
#pragma once

#include <atomic>
#include <cstddef>
#include <new>
#include <span>
#include <vector>

#include "base/check.h"

namespace farlist::floor {

// Takes this memory's page faults now, so that they add to no measured wait.
void prefault(std::span<const std::byte> memory);

// Stores to `field` after all earlier writes and before all later ones. A process that is killed at
// any instruction then leaves its writes in program order.
template <typename T>
void store_ordered(T& field, T value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  field = value;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// Appended to by one process, and read by others once that has ended.
template <typename T>
class AppendLog {
 public:
  explicit AppendLog(std::span<T> room) : room_(room) {}

  size_t room_left() const { return room_.size() - size(); }
  size_t size() const { return size_; }
  std::span<T> items() const { return room_.first(size()); }
  T& operator[](size_t index) const { return room_[index]; }

  // A process that is killed here has appended the whole item or nothing.
  T& append(const T& item) {
    const size_t index = size();
    FARLIST_CHECK(index < room_.size());
    room_[index] = item;
    store_ordered(size_, index + 1);
    return room_[index];
  }

  void truncate(size_t size) { size_ = size; }
  void prefault_first(size_t count) const {
    prefault(std::as_bytes(room_.first(std::min(count, room_.size()))));
  }

 private:
  std::span<T> room_;
  size_t size_ = 0;
};

// Hands out zeroed shared memory, which costs nothing until it is touched. Throws if there is none.
class Arena {
 public:
  Arena() = default;
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  template <typename T>
  std::span<T> array(size_t count) {
    return {static_cast<T*>(take(count * sizeof(T))), count};
  }

  template <typename T, typename... Args>
  T& make(Args&&... args) {
    static_assert(std::is_trivially_destructible_v<T>);
    return *new (take(sizeof(T))) T{std::forward<Args>(args)...};
  }

 private:
  void* take(size_t bytes);

  std::vector<std::span<std::byte>> mappings_;
  std::span<std::byte> left_;
};

}  // namespace farlist::floor
