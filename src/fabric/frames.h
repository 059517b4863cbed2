#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <span>

namespace farlist::fabric {

// A transport that has this much waiting for one node drops further messages to it.
constexpr size_t kMaxBacklogBytes = size_t{16} << 20;

// A queue of bytes that are read as frames:   | length, 8 bytes | payload |
// Payloads are aligned for words as long as every length is a multiple of 8.
class FrameQueue {
 public:
  static constexpr size_t kHeaderBytes = sizeof(uint64_t);

  bool empty() const { return begin_ == end_; }
  std::span<const std::byte> bytes() const { return {storage_.get() + begin_, end_ - begin_}; }

  // Returns room for `count` more bytes, of which `commit` keeps the first so many.
  std::byte* reserve(size_t count) {
    if (capacity_ - end_ < count) make_room(count);
    return storage_.get() + end_;
  }
  void commit(size_t count) { end_ += count; }

  void append(std::span<const std::byte> more) {
    std::copy(more.begin(), more.end(), reserve(more.size()));
    commit(more.size());
  }

  void consume(size_t count) {
    begin_ += count;
    if (empty()) begin_ = end_ = 0;
  }

  // The same for a whole frame, whose payload is written in place.
  std::byte* reserve_frame(size_t count) { return reserve(kHeaderBytes + count) + kHeaderBytes; }
  void commit_frame(uint64_t count) {
    std::memcpy(storage_.get() + end_, &count, kHeaderBytes);
    commit(kHeaderBytes + count);
  }

  void push(std::span<const std::byte> payload) {
    std::copy(payload.begin(), payload.end(), reserve_frame(payload.size()));
    commit_frame(payload.size());
  }

  // The length that the first frame claims, or zero until that has arrived.
  uint64_t front_length() const {
    uint64_t length = 0;
    if (bytes().size() >= kHeaderBytes) std::memcpy(&length, bytes().data(), kHeaderBytes);
    return length;
  }

  // The first frame's payload, once all of it has arrived.
  std::optional<std::span<const std::byte>> front() const {
    const size_t held = bytes().size();
    if (held < kHeaderBytes || held - kHeaderBytes < front_length()) return std::nullopt;
    return bytes().subspan(kHeaderBytes, front_length());
  }
  void pop() { consume(kHeaderBytes + front_length()); }

 private:
  void make_room(size_t count);

  std::unique_ptr<std::byte[]> storage_;  // Not a vector, which would touch all that it reserves.
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace farlist::fabric
