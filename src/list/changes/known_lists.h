// A client's copy of the catalogue, by which `changed` gets from footprints to names. It also
// remembers which names have come, gone, or passed to another list, since no footprint tells that.
#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "list/changes/footprints.h"
#include "list/changes/token.h"

namespace farlist {

class KnownLists {
 public:
  struct Named {
    std::string name;
    uint64_t number = 0;  // Of its List.

    auto operator<=>(const Named&) const = default;
  };

  explicit KnownLists(uint32_t cells) : cells_(cells) {}

  // Whether it has all the lists that there were at `now`, when the catalogue's latest footprint
  // was of the era `renamed_in`.
  bool is_current(const Vantage& now, Era renamed_in) const;
  // `lists` were read after `before`, and no token that had been given by then is later than
  // `after`.
  void replace(std::vector<Named> lists, const Vantage& before, Era after);

  size_t size() const { return lists_.size(); }
  const std::string& name(size_t index) const { return lists_[index].name; }
  // Sets in `chosen` each list whose footprint in the home's `table` is of `era` or later. Gives
  // how many that has added.
  size_t choose(HomeId home, std::span<const Era> table, Era era, std::vector<bool>& chosen) const;

  // Its client gives out a token of that era.
  void note_token(Era era);
  // Whether it knew all names when a token of that era was given, and each change since (CH5).
  // Another client may have named a list that came and went between two readings of this one.
  bool remembers_since(Era era) const;
  // Adds those names, and perhaps a few of just before.
  void add_renamed_since(Era era, std::vector<std::string>& names) const;

 private:
  struct Renaming {
    std::string name;
    Era era;  // No token that was given before it is later.
  };

  void note_renamings(const std::vector<Named>& lists, Era era);

  const uint32_t cells_;
  ChangeToken read_at_{0};
  std::vector<Named> lists_;  // Sorted.
  // Their indexes, under their cells at home and under the first of those abroad.
  std::vector<std::vector<uint32_t>> by_cell_;
  std::deque<Renaming> renamings_;  // The oldest first.
  std::deque<Era> tokens_;          // Rising.
  Era remembers_after_ = kTimeless;
};

}  // namespace farlist
