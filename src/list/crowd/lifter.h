// Takes fans (slots/fan.h) out of their list again, and frees them. Any number of clients may lift
// one fan at once, and each may stop at any step: whoever laid a fan lifts it, and the sweep lifts
// it if that client does not.
//
// The entries among the stones stay where they are. They have no hints, so they get those first.
// Then every stone is marked, the runs of stones are unlinked, and the block is retired.
#pragma once

#include <deque>

#include "list/core/harris.h"

namespace farlist {

class Lifter {
 public:
  Lifter(Memory& memory, Allocator& fans, Index& index, HarrisList& list)
      : memory_(memory), fans_(fans), index_(index), list_(list) {}

  // Lifts fans of one list, given by rising key, and each before those within it. Requires of each
  // that it was linked, or that it no longer can be (E4). What is not done by the deadline is left
  // to the sweep.
  //
  // Adds to `others` the stones of other fans to which their stones or their entries led.
  // `around` is a fan that they lie in, if one is known.
  Task<Result<void>> lift(std::vector<Held> blocks, std::vector<Pointer>* others = nullptr,
                          Held around = {});

 private:
  // Stones that are marked, each of which leads to the next.
  struct Run {
    Slot first;
    Slot last;
    // Whether the search may rely on the copies (S3, S6).
    bool safe = true;
    std::vector<uint32_t> fans;  // Their blocks.
  };
  // A fan that was linked, and is not retired yet.
  struct Linked {
    Held block;
    Fan copy;
    bool safe = false;
  };
  using Fans = std::deque<Linked>;

  Task<Result<void>> try_lift(Attempt attempt, std::span<const Held> blocks, bool& hints_are_due,
                              std::vector<Pointer>* others, Held around);
  Task<Fans> read_linked(Attempt attempt, std::span<const Held> blocks);
  Task<bool> was_linked(Attempt attempt, Fan& fan);
  Task<std::vector<Slot>> read_entries(Attempt attempt, const Fans& fans);
  Task<> put_hints(std::vector<Slot> entries);
  Task<Result<void>> try_put_hints(Attempt attempt, std::span<const Slot>& entries);
  Task<> add_starts(Attempt attempt, const Fan& first, Held around, std::vector<Slot>& starts);
  Task<> mark_stones(Attempt attempt, Fans& fans);
  Task<> decide_links(const Round& read, Fans& fans);
  static std::vector<Run> runs_of(const Fans& fans);
  static void add_others(std::span<const Run> runs, std::span<const Slot> entries,
                         std::span<const Held> blocks, std::vector<Pointer>& others);
  Task<> unlink(Era era, const Run& run, const Slot* pred, Result<void>& outcome);
  Task<Result<void>> try_unlink(Attempt attempt, const Run& run, const Slot* pred, bool safe);

  Memory& memory_;
  Allocator& fans_;
  Index& index_;
  HarrisList& list_;
};

}  // namespace farlist
