// A walk reads up to some thousands of hinted slots in one round trip, and then follows the real
// links through those copies (H2). It goes back to memory only where a link leads to an entry of
// which it has no copy.
//
// I1: An entry is delivered only when the links reach it, and if its own link was unmarked.
// I2: Every link followed was that of an entry in the list at some time during this attempt. So
//     nothing that was present all along lies between an entry and its link's target.
// I3: A copy stands for a link's target only if it validates itself under the link's generation,
//     or was read after that link was.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "list/harris.h"

namespace farlist {

class Walker {
 public:
  Walker(Memory& memory, Index& index, Search& search, HarrisList& list)
      : memory_(memory), index_(index), search_(search), list_(list) {}

  // One attempt at AsyncClient::scan.
  Task<Result<std::optional<Key>>> scan(Attempt attempt, List list, Key from, size_t limit,
                                        std::vector<Entry>& out);

 private:
  // What one attempt has read. The buffers are large, so they are kept for the next.
  struct Copies {
    // A hint, and where it was found.
    struct Source {
      Pointer slot;
      uint16_t leaf;
      uint8_t cell;
    };

    static constexpr uint32_t kUnknown = ~uint32_t{0};

    List list;
    Key from;
    size_t limit = 0;
    // No entry that is still to be delivered has a lesser key. It is that of the last node passed.
    Key reached;
    Key hinted_until;          // The leaves that were read go no further.
    bool all_hints = true;     // Whether every hint in them was followed.
    std::optional<Slot> head;  // If the batch begins there.
    bool needs_head = false;   // It has yet to be read.
    std::vector<Page> branches;
    std::vector<Page> leaves;
    std::vector<Source> sources;
    std::vector<Slot> slots;
    absl::flat_hash_map<uint64_t, uint32_t> by_pointer;
    // For each slot whose link's target has been asked for: where that is among the slots, or
    // kUnknown. It is found while the table is in the cache, which it is not a round trip later.
    std::vector<uint32_t> targets;
    std::vector<Source> fan_sources;
    std::vector<std::unique_ptr<Fan>> fans;
    absl::flat_hash_map<uint32_t, const Fan*> fan_by_block;
    size_t fans_followed = 0;  // Those whose stones' targets have been asked for.
    std::vector<Slot> unhinted;

    void clear();
    const Slot* find(Pointer slot) const;
    const Fan* fan_of(Pointer stone) const;
    bool in_fan(const Key& key) const;
    // Moves `at` past the stones of which there are copies, and gives the copy of the entry there.
    const Slot* entry_at(Pointer& at);
    const Slot* after(const Slot& slot, Pointer& at);
  };
  // Where a batch ended: a hint for the next, which without an index would start from the head.
  struct Cursor {
    Key key = Key::max();
    Pointer slot;
  };

  Cursor& cursor_of(List list) { return cursors_[mix(list.id) % cursors_.size()]; }
  // These two give whether the list has ended.
  Task<bool> read_batch(Attempt attempt, Copies& copies, std::vector<Entry>& out);
  Task<std::optional<bool>> follow(Attempt attempt, Copies& copies, Pointer at, bool may_give_up,
                                   std::vector<Entry>& out);
  Task<Pointer> find_first_node(Attempt attempt, Copies& copies);
  Task<> read_by_hints(Attempt attempt, Copies& copies, Key from, size_t limit);
  Task<> read_leaves(Attempt attempt, Copies& copies, Key first, size_t limit);
  static void choose_hints(Copies& copies, const Key& from, size_t limit);
  static void keep_nearest(Copies& copies, std::vector<Copies::Source>& sources, const Key& from,
                           size_t most);
  Task<> keep_fans(const Round& read, Copies& copies, std::vector<std::unique_ptr<Fan>> fans);
  Task<> fill_gaps(Attempt attempt, Copies& copies, Pointer needed, size_t limit);

  Memory& memory_;
  Index& index_;
  Search& search_;
  HarrisList& list_;
  std::vector<std::unique_ptr<Copies>> spare_;
  std::array<Cursor, 32> cursors_;
};

}  // namespace farlist
