// A walk reads up to some thousands of hinted slots in one round trip, and then follows the real
// chain through those copies (H2).
//
// I1: An entry is delivered only when the chain reaches it, and if its own link was unmarked.
// I2: Every link followed was that of an entry in the list at some time during this attempt. So
//     nothing that was present all along lies between an entry and its link's target.
// I3: A copy stands for a link's target only if it vouches for itself under the link's generation,
//     or was read after that link was.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "list/search.h"

namespace farlist {

class Walker {
 public:
  Walker(Memory& memory, Tree& tree, Index& hints) : memory_(memory), tree_(tree), index_(hints) {}

  // See AsyncClient::scan.
  Task<Result<std::optional<Key>>> scan(Op& op, List list, Key from, size_t limit,
                                        std::vector<Entry>& out);

 private:
  // One attempt at one batch. The buffers are large, so they are kept for the next.
  struct Stretch {
    struct Source {
      uint16_t leaf;
      uint8_t cell;
    };

    static constexpr uint32_t kUnknown = ~uint32_t{0};

    List list;
    Key from;
    size_t limit = 0;
    Key horizon;  // The hints that were read go no further.
    std::vector<Page> branches;
    std::vector<Page> leaves;
    std::vector<Source> sources;
    std::vector<Slot> slots;
    absl::flat_hash_map<uint64_t, uint32_t> trusted;  // By pointer.
    // For each slot whose link's target has been asked for: where that is among the slots, or
    // kUnknown. Found while the table is in the cache, which it is not a round trip later.
    std::vector<uint32_t> targets;
    std::vector<Slot> unhinted;
    Pointer last;  // Of the entries delivered.

    const Slot* find(Pointer slot) const;
    const Slot* after(const Slot& slot) const;
  };
  // Where a batch ended: a hint for the next, which without an index would start from the head.
  struct Bookmark {
    Key key = Key::max();
    Pointer slot;
  };
  enum class End : uint8_t { kOfList, kOfBatch, kInterrupted };

  Bookmark& bookmark_of(List list) { return bookmarks_[mix(list.id) % bookmarks_.size()]; }
  Task<End> attempt(Search& search, Stretch& stretch, std::vector<Entry>& out);
  Task<std::optional<Key>> prefetch(Op& op, Stretch& stretch, Key from, size_t limit);
  Task<bool> read_leaves(Op& op, Stretch& stretch, Key first, size_t limit);
  static Key choose_hints(Stretch& stretch, const Key& from, size_t limit);
  Task<bool> read_hinted_slots(Op& op, Stretch& stretch);
  Task<End> follow(Op& op, Stretch& stretch, Pointer at, std::vector<Entry>& out);
  Task<bool> fill_gaps(Op& op, Stretch& stretch, Pointer needed, const Key& reached);

  Memory& memory_;
  Tree& tree_;
  Index& index_;
  std::vector<std::unique_ptr<Stretch>> spare_;
  std::array<Bookmark, 32> bookmarks_;
};

}  // namespace farlist
