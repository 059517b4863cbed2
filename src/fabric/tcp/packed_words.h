// Shortens 8-byte words. Each is sent as the bytes in which it differs from a *prediction*, which
// one of eight rules makes from the words before it. Words go in pairs:
//
//   pair        | codes | the first's difference | the second's |
//   codes       high to low: | the second's code 4 | the first's 4 |
//   code        high to low: | whether there is a difference 1 | rule 3 |
//   difference  | a bit for each byte that is not zero | those bytes |
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace farlist::fabric::tcp {

// The rules look this far back, so that many words must lie before the first, alike at both ends.
constexpr size_t kHistoryWords = 8;
constexpr size_t kLongestPackedPair = 1 + 2 * (1 + sizeof(uint64_t));

constexpr size_t in_whole_pairs(size_t words) { return words + words % 2; }
constexpr size_t longest_packed(size_t words) {
  return in_whole_pairs(words) / 2 * kLongestPackedPair;
}

// Requires an even number of words, and room for kLongestPackedPair bytes for each pair. Returns
// the end of what it has written.
std::byte* pack_words(std::span<const uint64_t> words, std::byte* to);

// Fills `words`, which are an even number, and returns the end of what it has taken, or null if
// that would be past `end`. It may look at kLongestPackedPair bytes beyond `end`.
const std::byte* unpack_words(const std::byte* from, const std::byte* end,
                              std::span<uint64_t> words);

}  // namespace farlist::fabric::tcp
