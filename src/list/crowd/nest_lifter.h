// Lifts a *nest*: a fan, and the fans without hints that lie within it.
//
// A search leaps over the fans within one that still stands, and a lifter finds them all with one
// look. Once the outer fan has gone, both would have to follow them one by one, a round trip each.
// So whoever lifts a fan that may have others within it does so through this class.
//
// I1: A fan is left standing if the fans that were found within it could not be lifted.
#pragma once

#include "list/crowd/fan_draft.h"
#include "list/crowd/lifter.h"

namespace farlist {

// What one look at a fan's links has shown. It is only a hint.
struct FanUsage {
  explicit FanUsage(Pointer stone) : fan(stone) {}
  void add_look(Round& round);

  Pointer fan;
  Claim claim;
  // Of all links but the last, which also changes with the next fan or the next price level.
  uint64_t changes = 0;
  std::vector<Pointer> later;  // The other fans to which its stones lead, by rising key.
};

class NestLifter {
 public:
  NestLifter(Memory& memory, Lifter& lifter) : memory_(memory), lifter_(lifter) {}

  // For a fan that was linked. `usage` is from a recent look.
  Task<> lift(List list, Laid fan, FanUsage usage);
  // For any block that is held as a fan, and that was linked or no longer can be (E4).
  Task<> lift(Held block);

  // The client is about to close, so lifts that are under way are not tried again.
  void resign() { ++resignations_; }
  uint64_t resignations() const { return resignations_; }

 private:
  enum class Nested : uint8_t { kNone, kLifted, kLeft };

  Task<Nested> lift_nested(List list, Laid around, std::vector<Pointer>& stones);
  Task<Result<void>> find_nested(Attempt attempt, List list, Laid around,
                                 std::vector<Pointer> stones, std::vector<Laid>& fans);
  Task<bool> lift_all(const std::vector<Held>& blocks, std::vector<Pointer>& others,
                      Held around = {});

  Memory& memory_;
  Lifter& lifter_;
  uint64_t resignations_ = 0;
};

}  // namespace farlist
