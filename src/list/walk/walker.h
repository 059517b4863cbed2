// Makes the batches of a client's walks (walk.h), and keeps each walk from one batch to the next.
// batch_sizer.h says how much is read at once, and walk_backoff.h when.
//
// I1: A batch ends with an entry, with the walk's end, or with an error (D2).
// I2: A walk that has long delivered only entries that are newer than itself ends with an error
//     (H7, walk_trails.h).
// I3: What a walk has read serves only the cursor that has its number. Any other walk began later,
//     and could miss an entry that was there by then.
// I4: Only so many walks are kept, and only for a deadline. A cursor whose walk is gone begins
//     another, which costs time and nothing else.
#pragma once

#include <memory>
#include <vector>

#include "list/walk/batch_sizer.h"
#include "list/walk/walk.h"
#include "list/walk/walk_backoff.h"
#include "list/walk/walk_trails.h"

namespace farlist {

// What only some callers of a walk want or know.
struct WalkExtras {
  std::vector<Pointer>* slots = nullptr;  // Gets where it has found the entries.
  std::vector<Slot>* statuses = nullptr;  // Gets those of the batches whose members it has met.
  std::span<const Pointer> marked{};      // Probably lie before the first entry. Only hints.
  bool* is_straight = nullptr;  // For a first batch from the least key: see Walk::is_straight.
};

class Walker {
 public:
  Walker(Memory& memory, Eras& eras, Index& index, Search& search, HarrisList& list,
         bool between_machines, bool is_beside_its_nodes)
      : memory_(memory),
        eras_(eras),
        index_(index),
        search_(search),
        list_(list),
        is_beside_its_nodes_(is_beside_its_nodes),
        sizer_(between_machines && !is_beside_its_nodes) {}

  // One attempt at AsyncClient::advance.
  Task<Result<void>> advance(Attempt attempt, Cursor& cursor, size_t limit, std::vector<Entry>& out,
                             WalkExtras extras = {});
  // The cursor will not be used again.
  void forget(const Cursor& cursor);
  // For a cursor that passes to another client: a hint to the entry with which its latest batch has
  // ended, or null. From there a batch needs neither the index nor a search from the head.
  Pointer last_given(const Cursor& cursor);
  void suggest_last_given(const Cursor& cursor, Pointer entry);

  // The most copies that a walk has held, as a number of entries.
  size_t most_copies() const { return most_copies_; }
  // How often a first link has led elsewhere than the entry's present link.
  uint64_t shortcuts() const { return shortcuts_; }
  uint64_t eager_attempts() const { return eager_attempts_; }

 private:
  struct Kept {
    std::unique_ptr<Walk> walk;
    uint64_t number = 0;
    size_t size = 0;
    Nanos since = 0;  // In Scheduler::active_time.
  };
  // Hints for a later walk that begins at `from`. One that goes on where a batch has ended would,
  // without an index, start from the head. And `first` meets the same fans again and again.
  struct Bookmark {
    List list;
    Key from;
    Nanos until = 0;
    Walk::Way way;
  };
  enum class Headway : uint8_t { kGetsOn, kOutrun };

  Bookmark& bookmark_of(List list) { return bookmarks_[mix(list.id) % bookmarks_.size()]; }
  void leave_bookmark(Walk& walk, const Key& from, const Entry& last, size_t limit);
  std::unique_ptr<Walk> take_kept(const Cursor& cursor);
  std::unique_ptr<Walk> begin(const Cursor& cursor);
  void keep(std::unique_ptr<Walk> walk, Cursor& cursor);
  void recycle(std::unique_ptr<Walk> walk);
  static Attempt::Interrupt make_way(Attempt attempt, const Cursor& cursor, const Key& from,
                                     const Interruption& why);
  Task<> look_at_head(const Operation& batch, List list, Result<void>& standing);
  Task<Result<void>> sight(Attempt attempt, List list);
  Task<> await_free_core(const Operation& operation);
  Headway extend_trail(std::optional<Trail> trail, const Cursor& cursor, Nanos began,
                       Era oldest_claim);

  Memory& memory_;
  Eras& eras_;
  Index& index_;
  Search& search_;
  HarrisList& list_;
  const bool is_beside_its_nodes_;
  BatchSizer sizer_;
  WalkBackoff backoff_;
  WalkTrails trails_;
  size_t most_copies_ = 0;
  uint64_t shortcuts_ = 0;
  uint64_t eager_attempts_ = 0;
  uint64_t last_number_ = 0;
  std::vector<Kept> kept_;                    // The oldest first.
  std::vector<std::unique_ptr<Walk>> spare_;  // For the sake of their buffers.
  std::array<Bookmark, 32> bookmarks_;
};

}  // namespace farlist
