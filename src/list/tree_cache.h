#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <vector>

#include "list/page.h"

namespace farlist {

// The word in a list's head that leads to its index. Mirrored, like a link.
//
//   High to low: | the top page, or null 40 | its level 4 | version 20 |
class Root {
 public:
  static constexpr uint8_t kHighestLevel = 15;

  constexpr Root() = default;
  explicit constexpr Root(uint64_t word) : word_(word) {}

  constexpr Pointer page() const { return Pointer(Top::of(word_)); }
  constexpr uint8_t level() const { return Level::of(word_); }
  constexpr uint64_t word() const { return word_; }
  constexpr Root changed_to(Pointer page, uint8_t level) const {
    return Root(Top::put(page.bits()) | Level::put(level) | Version::put(Version::of(word_) + 1));
  }

 private:
  using Top = Field<24, Pointer::kBits>;
  using Level = Field<20, 4>;
  using Version = Field<0, 20>;

  uint64_t word_ = 0;
};

// One client's copies of roots and branches, so that it can go straight to a leaf. A branch stands
// for some hundreds of entries, so the default size covers tens of millions.
class TreeCache {
 public:
  explicit TreeCache(size_t most_bytes) : most_bytes_(most_bytes) {}

  Root root(List list) const;
  void remember(List list, Root root);
  void remember(const Page& branch);
  // The page of `level` that covered `key` when last seen, or null. Can also tell its `high`.
  Pointer guess(List list, uint8_t level, Key key, Key* high = nullptr);

 private:
  // A lookup is a few cache misses and little else, so what it needs lies close together.
  struct Branch;
  struct Step {
    uint64_t prefix = 0;  // Of the sketch of the page's `high`.
    Pointer page;
    Branch* branch = nullptr;  // The page's copy, once somebody has looked for it.
  };
  struct Branch {
    absl::InlinedVector<Step, 4> steps;  // By rising key.
    std::vector<Key> highs;
    Key high;
  };
  struct Top {
    Root root;
    Step step;
  };

  Branch* copy_of(Step& step);
  void make_room();

  size_t most_bytes_;
  absl::flat_hash_map<uint32_t, Top> tops_;
  absl::node_hash_map<uint64_t, Branch> branches_;
};

}  // namespace farlist
