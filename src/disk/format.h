// The bytes of a node's log, in format 1. Every later release must go on reading them, which
// tests/disk/samples checks. All numbers are little-endian.
//
//   file     | anchor | anchor | ring                                    (blocks of 4 KiB)
//   ring     | group | group | ...                 (a group may go round the end, and on at the
//   start) group    | GroupHeader | record | record | ... | unused, up to a whole block | record |
//   Record | value | value | ...   or   | Record | one value for all its words |
//
// To read it, take the sound anchor with the higher serial, begin with memory of zeros, and apply
// the records of each group in turn, from the anchor's `first` for as long as the groups are sound
// and fit together. The log does not know what the words mean. Its label says who does.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/bits.h"
#include "disk/drive.h"
#include "fabric/disk.h"

namespace farlist::disk {

// Raise it with any change that a reader of this format would misread, and go on reading this one.
// An anchor's unused bytes are zeros, so a field that older readers may ignore needs no new format.
constexpr uint64_t kFormat = 1;

constexpr size_t kAnchors = 2;
constexpr uint64_t kRingOffset = kAnchors * kBlockBytes;

using Group = fabric::Disk::Group;

// How much memory the log keeps. A log of votes alone has no regions.
struct Shape {
  uint64_t regions = 0;
  uint64_t region_bytes = 0;
  uint64_t ledger_bytes = 0;

  uint64_t bytes() const { return regions * region_bytes + ledger_bytes; }
  // The --memory-mib that gives so many regions.
  uint64_t mib() const { return (regions * region_bytes + (1 << 20) - 1) >> 20; }
  bool operator==(const Shape&) const = default;
};

// Whose memory it is, as the directory knew that node.
struct Label {
  // Ends at the first zero.
  struct Text {
    std::array<char, 1024> letters{};

    static Text of(std::string_view text);
    std::string string() const;
    bool operator==(const Text&) const = default;
  };

  uint64_t cluster = 0;
  uint64_t node = 0;
  uint64_t incarnation = 0;
  uint64_t ledger = 0;
  // What the words of the regions and of the ledger mean: kLayoutVersion and kWireVersion.
  uint64_t layout_version = 0;
  uint64_t wire_version = 0;
  Text machine;
  Text endpoint;
  Text url;  // By which the node last found its cluster in etcd. It may be empty.

  bool operator==(const Label&) const = default;
};

// The place between two groups. Its counts never wrap.
struct Joint {
  uint64_t position = 0;  // The bytes of all earlier groups.
  Group group = 1;        // The one that follows.
  uint64_t checksum = 0;  // Of the one before.
  uint64_t toured = 0;    // The words of all earlier pieces of the tour (log.h).

  bool operator==(const Joint&) const = default;
};

// It fills a block, behind three words that are the same in every format:
//
//   | "farlistL" | XXH3 of the rest of the block | the format | Anchor | zeros |
struct Anchor {
  uint64_t serial = 0;
  uint64_t salt = 0;  // Drawn at random, so that no stored value can pass for a group.
  uint64_t ring_bytes = 0;
  uint64_t largest_group_bytes = 0;
  Shape shape;
  Joint first;
  Group least = 0;  // The memory is whole only once this group has been applied.
  Label label;

  void encode(std::span<std::byte> block) const;
  // Nothing if the block is not sound. Fails if it is of a later format.
  static Answer<std::optional<Anchor>> decode(std::span<const std::byte> block);
};
static_assert(sizeof(Anchor) == 3216);

struct GroupHeader {
  uint64_t checksum;  // XXH3 of the rest of the header and the records, seeded with the salt.
  Joint begins_at;
  Group synced;  // The latest group that was on the disk when this one was written.
  Group stamp;   // The latest, up to this one, in which a message has changed a region.
  uint64_t beat;
  uint32_t toured;  // The words of its piece of the tour.
  uint32_t words;   // Of the header and the records.

  uint64_t bytes() const { return whole_blocks(uint64_t{words} * sizeof(uint64_t)); }
  Joint ends_at() const {
    return {begins_at.position + bytes(), begins_at.group + 1, checksum, begins_at.toured + toured};
  }
};
static_assert(sizeof(GroupHeader) == 72);
constexpr size_t kHeaderWords = sizeof(GroupHeader) / sizeof(uint64_t);

// Of the header and the records.
uint64_t checksum_of_group(std::span<const uint64_t> words, uint64_t salt);

// High to low: | fills 1 | words 15 | region 16 | index of the first word 32 |
struct Record {
  using Fills = Field<63, 1>;
  using Words = Field<48, 15>;
  using Region = Field<32, 16>;
  using Index = Field<0, 32>;

  static constexpr uint32_t kLongest = (1U << 15) - 1;
  static constexpr uint32_t kLedger = 0xFFFF;  // In place of a region.

  uint64_t word = 0;

  static Record of(uint32_t region, uint32_t index, uint32_t words, bool fills = false) {
    return {Fills::put(fills ? 1 : 0) | Words::put(words) | Region::put(region) |
            Index::put(index)};
  }
  bool fills() const { return Fills::of(word) != 0; }
  uint32_t words() const { return Words::of(word); }
  uint32_t region() const { return Region::of(word); }
  uint32_t index() const { return Index::of(word); }
  uint32_t values() const { return fills() ? 1 : words(); }
};

// The memory that a log keeps.
struct Image {
  fabric::NodeMemory* regions = nullptr;  // Null in a log of votes alone.
  fabric::NodeMemory* ledger = nullptr;

  Shape shape() const {
    if (regions == nullptr) return {.ledger_bytes = ledger->region_bytes()};
    return {regions->regions(), regions->region_bytes(), ledger->region_bytes()};
  }
  // Empty if there is no such region.
  std::span<uint64_t> words_of(uint32_t region) const {
    if (region == Record::kLedger) return ledger->region(0);
    if (regions == nullptr || region >= regions->regions()) return {};
    return regions->region(region);
  }
};

}  // namespace farlist::disk
