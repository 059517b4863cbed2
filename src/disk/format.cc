#include "disk/format.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace farlist::disk {
namespace {

struct Preamble {
  std::array<char, 8> magic{'f', 'a', 'r', 'l', 'i', 's', 't', 'L'};
  uint64_t checksum = 0;
  uint64_t format = kFormat;
};

// Far above what any release writes. It bounds the memory that a reader takes.
constexpr uint64_t kLargestGroupOfAll = uint64_t{16} << 20;

uint64_t checksum_of_anchor(std::span<const std::byte> block) {
  const std::span<const std::byte> rest = block.subspan(offsetof(Preamble, format));
  return XXH3_64bits(rest.data(), rest.size());
}

bool is_possible(const Anchor& anchor) {
  const uint64_t largest = anchor.largest_group_bytes;
  return anchor.ring_bytes % kBlockBytes == 0 && anchor.first.position % kBlockBytes == 0 &&
         largest >= kBlockBytes && largest <= std::min(anchor.ring_bytes, kLargestGroupOfAll) &&
         anchor.first.group != 0 && anchor.first.position <= uint64_t{INT64_MAX};
}

}  // namespace

Label::Text Label::Text::of(std::string_view text) {
  Text made;
  text.copy(made.letters.data(), made.letters.size());
  return made;
}

std::string Label::Text::string() const {
  return {letters.begin(), std::ranges::find(letters, '\0')};
}

void Anchor::encode(std::span<std::byte> block) const {
  FARLIST_CHECK(block.size() == kBlockBytes);
  Preamble preamble;
  std::ranges::fill(block, std::byte{0});
  std::memcpy(block.data(), &preamble, sizeof preamble);
  std::memcpy(block.data() + sizeof preamble, this, sizeof *this);
  preamble.checksum = checksum_of_anchor(block);
  std::memcpy(block.data(), &preamble, sizeof preamble);
}

Answer<std::optional<Anchor>> Anchor::decode(std::span<const std::byte> block) {
  FARLIST_CHECK(block.size() == kBlockBytes);
  Preamble preamble;
  std::memcpy(&preamble, block.data(), sizeof preamble);
  if (preamble.magic != Preamble().magic || preamble.checksum != checksum_of_anchor(block)) {
    return std::nullopt;
  }
  if (preamble.format != kFormat) {
    return failure("it has format {}, and this release reads up to {}", preamble.format, kFormat);
  }
  Anchor anchor;
  std::memcpy(&anchor, block.data() + sizeof preamble, sizeof anchor);
  if (!is_possible(anchor)) return std::nullopt;
  return anchor;
}

uint64_t checksum_of_group(std::span<const uint64_t> words, uint64_t salt) {
  const std::span<const uint64_t> rest = words.subspan(1);
  return XXH3_64bits_withSeed(rest.data(), rest.size_bytes(), salt);
}

}  // namespace farlist::disk
