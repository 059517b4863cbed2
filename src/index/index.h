// Between entries and the index: which hints to try for a key, and keeping them up to date.
#pragma once

#include <vector>

#include "index/tree.h"
#include "slots/slot_access.h"

namespace farlist {

// Entries that were read during one attempt, each after it had been linked.
using Window = absl::InlinedVector<Slot, 6>;

// What a search learned of its key's leaf, which spares the insert another look.
struct Leaf {
  bool indexed = true;
  std::optional<Spot> vacant;
  uint32_t occupied = 0;

  // Set if no hint in the leaf is above the key, so that the next entry is the one `beyond` it.
  struct Edge {
    Pointer page;
    Key high;
    Pointer beyond;
  };
  std::optional<Edge> edge;
};

// How busy an insert found its place to be.
enum class Bustle : uint8_t {
  kQuiet,  // The entry before it is old, and it met no rival.
  kBusy,
  kPressing,  // The next insert is likely to come right behind it.
};

class Index {
 public:
  // What a search wants besides the entry before the key.
  struct Wish {
    bool next = false;
    bool key_alone = false;  // An entry with the key will do, without any before it.
    NewEntry* draft =
        nullptr;  // Is written in the same round trip, to lead to the likely next entry.
  };

  Index(Memory& memory, Tree& tree) : memory_(memory), tree_(tree) {}

  // Adds to `window` the entries around `key` that vouch for themselves, until one is unmarked and
  // before it, or the hints run out. Usually two round trips. False if interrupted.
  Task<bool> approach(Op& op, List list, Key key, Wish wish, Window& window, Leaf& leaf);

  void prefetch(List list) const { tree_.prefetch(list); }

  // Adds the hinted entries from `key` to the end of its leaf. Two round trips.
  Task<bool> read_ahead(Op& op, List list, Key key, Window& window);

  // Flags an entry that was just linked, and enters it in the index.
  void publish(const Op& op, const Slot& entry, const Leaf& leaf, Bustle bustle = Bustle::kBusy);
  // Adds to a round the erasing of a hint. It was there if `found[0]` is the cell's first word.
  void withdraw(Round& round, const Spot& spot, std::span<uint64_t, 2> found) {
    tree_.erase(round, spot, found);
  }
  // Tells the leaf which entry a search found next, if that lies beyond it.
  void note_next(const Op& op, const Leaf& leaf, const Slot& next);
  bool young(const Slot& entry) { return entry.claim.era() + 1 >= memory_.homes().era(); }
  // Whether an entry that was found without a hint has had time enough to get one.
  bool overdue(const Slot& entry) { return entry.claim.era() + kLag <= memory_.homes().era(); }
  // Publishes entries that were reached by their links in `era`, if the client has time for it.
  void restore(Era era, std::vector<Slot> entries);
  // Erases the hint if `slot`, which was read by it, shows that it will never be of use.
  bool drop_if_dead(const Op& op, const Page& leaf, uint32_t index, const Slot& slot);

 private:
  Task<bool> back_up(Op& op, Key key, Page& page, uint64_t untried, Window& window);
  Task<bool> try_hints(Op& op, const Page& page, uint64_t cells, uint32_t occupied, NewEntry* draft,
                       Pointer next, Window& window);
  Task<> put_all(std::vector<Slot> entries);

  Memory& memory_;
  Tree& tree_;
  size_t restoring_ = 0;
};

void put_in(Window& window, const Slot& slot);
// The last unmarked entry before `key`, or null.
const Slot* last_before(std::span<const Slot> slots, const Key& key);
// The entry with `key` that is in `list` by its own word, or null.
const Slot* entry_with(std::span<const Slot> slots, List list, const Key& key);

}  // namespace farlist
