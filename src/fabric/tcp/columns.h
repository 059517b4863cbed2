// A message's fields follow each other at no fixed distance, and half of its words are not aligned,
// so one word says little about the next. For packing it is sorted into *columns* of words:
//
//   | the frame's headers | two words for each chain | verbs, two in a word | operands |
//
// A chain's words are its fence key, and  | low half of its era 32 | verbs 16 | region 16 |.
// The era's high half must be that half's sign, as it is for years and in a timeless chain. A verb
// is written as its difference from the one before it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace farlist::fabric::tcp {

// How many words a frame takes. With no chains it is not in columns, but just as it was.
constexpr size_t words_in_columns(size_t frame_bytes, size_t chains) {
  return (frame_bytes - chains * sizeof(uint32_t) + sizeof(uint64_t) - 1) / sizeof(uint64_t);
}

// Returns the number of chains, which is zero for a frame that cannot be sorted, such as a reply.
// Requires room for one word more than the frame has. It writes all of `words_in_columns`.
size_t sort_into_columns(std::span<const std::byte> frame, uint64_t* words);

// Requires `words_in_columns` words. False if they are not those of a frame of this size.
[[nodiscard]] bool restore_from_columns(std::span<const uint64_t> words, size_t chains,
                                        std::span<std::byte> frame);

}  // namespace farlist::fabric::tcp
