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

  // The lists of one reading of the catalogue.
  struct Edition {
    uint64_t digest = 0;
    uint64_t renamings = 0;  // How many this client had seen by then.
  };

  explicit KnownLists(uint32_t cells) : cells_(cells) {}

  // Whether it has all the lists that there were at `now`, when the catalogue's latest footprint
  // was of the era `renamed_in`.
  bool is_current(const Vantage& now, Era renamed_in) const;
  // `lists` were read after `before`.
  void replace(std::vector<Named> lists, const Vantage& before);

  size_t size() const { return lists_.size(); }
  const std::string& name(size_t index) const { return lists_[index].name; }
  // Sets in `chosen` each list whose footprint in the home's `table` is of `era` or later. Gives
  // how many that has added.
  size_t choose(HomeId home, std::span<const Era> table, Era era, std::vector<bool>& chosen) const;

  // A token for somebody who has been told of the lists that it has now.
  ChangeToken give_token(const Vantage& now);
  // The lists that the token's holder has been told of, if it has them now or has given that token.
  std::optional<Edition> edition_of(ChangeToken token, const Vantage& now) const;
  // Adds the names that have come, gone, or passed to another list. False if it has forgotten some.
  bool add_renamed_since(const Edition& edition, std::vector<std::string>& names) const;

 private:
  struct Given {
    uint64_t token = 0;
    Edition edition;
  };

  void note_renamings(const std::vector<Named>& lists);

  const uint32_t cells_;
  ChangeToken read_at_{0};
  std::vector<Named> lists_;  // Sorted.
  // Their indexes, under their cells at home and under the first of those abroad.
  std::vector<std::vector<uint32_t>> by_cell_;
  Edition edition_;                    // Of `lists_`.
  std::deque<std::string> renamings_;  // The latest ones, and the oldest first.
  std::deque<Given> given_;            // Likewise.
};

}  // namespace farlist
