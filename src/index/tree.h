// The index of a list: a B-link tree of pages whose leaves hold hints to entries. The chain of
// links is the only truth, so the tree may drop or duplicate a hint; it has only to stay useful.
//
// I1: Each level is a Harris list of pages, linked leftwards. The level above holds hints to it.
// I2: A split moves the *lower* half away, and a merge absorbs the *left* neighbour. So a page
//     keeps its `high` for life, and the busy end of a price level stays where clients remember it.
// I3: Pages are on both copies of their homes, so a failover does not send searches to the head.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "index/tree_cache.h"
#include "slots/allocator.h"

namespace farlist {

enum class Lookup : uint8_t { kFound, kNoIndex, kInterrupted };

class Tree {
 public:
  Tree(Memory& memory, Allocator& pages, size_t cache_bytes)
      : memory_(memory), pages_(pages), cache_(cache_bytes) {}

  // Reads the page of `level` that covers `key`: one round trip if the cache is right, and
  // otherwise one more for each level that is not. Mends what it finds broken.
  Task<Lookup> fetch(Op& op, List list, uint8_t level, Key key, Page& page);
  // Reads the lowest branch that covers `key`, and in the same round trip as many of those after it
  // as the cache knows, up to `most`. Leaves `branches` empty if the list has none.
  Task<bool> fetch_branches(Op& op, List list, Key key, size_t most, std::vector<Page>& branches);
  void prefetch(List list) const { cache_.prefetch(list); }
  // Whether the list's index was a single page when this client last looked.
  bool is_one_leaf(List list) const {
    const Root root = cache_.root(list);
    return root.page() && root.level() == 0;
  }
  // Adds the reading of `page.self` to a round, if it could be a page at all.
  void read_page(Round& round, Page& page);

  // Stores a cell under `key`, giving the list an index or another level if need be.
  // A `pressing` cell may take the room that a page keeps for the time of its split.
  Task<> put(Op op, List list, uint8_t level, Key key, Cell cell, bool pressing);
  // The same, in one round trip if `vacant`, one of `occupied` cells in the key's leaf, still is.
  Task<> put_at(Op op, List list, Key key, Cell cell, bool pressing, Spot vacant,
                uint32_t occupied);
  // The same without waiting, or looking whether it worked. False if the leaf is too full for that.
  bool post_at(const Op& op, const Spot& vacant, const Cell& cell, uint32_t occupied);
  // Stores hints for entries of one list, given by rising key, a leaf at a time.
  Task<> put_all(std::vector<Slot> entries);
  // Vacates a cell, without waiting.
  void erase(const Op& op, const Spot& spot);
  // The same as part of a round, which tells what the cell held.
  void erase(Round& round, const Spot& spot, std::span<uint64_t> found);
  // Says how many cells `page` has left, so that it can be merged if they are few.
  void thinned(const Page& page, uint32_t occupied);

  // For the sweep: flags the page if the index leads to it, and retires it if not.
  Task<> judge(Held block);

 private:
  struct Stored {
    bool in_place = false;  // The cell was vacant, and the page's range is as it was.
    bool must_split = false;
  };
  struct Cut {
    Key fence;
    Page::Indexes moved;
  };

  Task<bool> read(Op& op, Page& page);
  Task<std::optional<Root>> read_root(Op& op, List list);
  // Nothing, from these two, means that the tree changed under them.
  Task<std::optional<Lookup>> descend(Op& op, List list, uint8_t level, Key key, Page& page);
  Task<std::optional<Lookup>> crawl(Op& op, Key key, Page& page);
  Task<Lookup> uproot(Op& op, List list);
  Task<bool> mend(Op& op, Page& page);
  Task<Swap> relink(Op& op, const Page& before, Page& after);

  void post(const Op& op, const Spot& spot, const Cell& cell);
  Task<Stored> store(Op& op, Spot spot, Cell cell, uint32_t occupied);
  Task<bool> store_all(Op& op, const Page& before, const Page& after);
  Task<> forward_strays(Op& op, const Page& upper, const Page& lower);
  Task<bool> plant(Op& op, List list, uint8_t level);
  Task<std::optional<Page>> new_page(Op& op, List list, uint8_t level);
  Task<bool> write(Op& op, const Page& page);
  bool conclude(const Op& op, const Page& fresh, Swap::Outcome outcome);
  Task<> relieve(List list, uint8_t level, Key key);
  Task<bool> split(Op& op, const Page& page, Key key);
  Task<bool> move_lower_part(Op& op, const Page& page, Key key);
  Task<std::optional<Cut>> cut_leaf(Op& op, const Page& page, Key key);
  static Cut cut_branch(const Page& page, Key key);
  Task<> merge(List list, uint8_t level, Pointer thin);
  Task<> absorb_left(Op& op, List list, uint8_t level, Pointer thin);
  Task<bool> bypass(Op& op, const Page& page, const Page& dead);
  void adopt(const Page& page);
  Task<> disown(List list, uint8_t level, Child child);

  Memory& memory_;
  Allocator& pages_;
  TreeCache cache_;
  absl::flat_hash_set<uint64_t> reshaping_;  // The pages that this client is splitting or merging.
};

}  // namespace farlist
