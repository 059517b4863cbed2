// Gathers the records of one group (format.h) in memory.
#pragma once

#include "disk/format.h"

namespace farlist::disk {

class GroupBuilder {
 public:
  // The most that one message adds. The worst is a CAS of many words that changes every other one.
  static constexpr size_t kMostBytesOfAMessage = 2 * fabric::kMaxReplyBytes;

  explicit GroupBuilder(size_t most_bytes) : room_(most_bytes) {}

  bool has_records() const { return used_ != kHeaderWords; }
  size_t bytes() const { return used_ * sizeof(uint64_t); }

  // Adds what a message has just changed, which its reply tells. So the memory needs no hook, and
  // a node without a disk pays nothing. Gives whether there was anything.
  bool add_changes(const fabric::CheckedMessage& message, const uint64_t* reply, Image image,
                   bool is_for_the_ledger);
  // Adds words as they now are.
  void add_words(uint32_t region, uint32_t index, std::span<const uint64_t> values);
  // Fills the group up to `bytes` with the tour's words from `toured` on. Gives their number.
  uint32_t add_tour(Image image, uint64_t toured, size_t bytes);

  // Fills in the header's length and checksum.
  GroupHeader finish(GroupHeader header, uint64_t salt);
  std::span<const std::byte> blocks() const { return room_.bytes().first(whole_blocks(bytes())); }
  void clear();

 private:
  void add_word(uint32_t region, uint32_t index, uint64_t value);
  void add_fill(uint32_t region, uint32_t index, uint32_t words, uint64_t value);
  uint64_t* take(size_t words);

  Blocks room_;
  size_t used_ = kHeaderWords;
  // The last record, and the word with which it could go on.
  uint64_t* last_ = nullptr;
  Record sequel_;
};

}  // namespace farlist::disk
