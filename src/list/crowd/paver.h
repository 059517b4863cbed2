// What happens to fans (slots/fan.h) in the background. No call ever waits for it.
//
// Now and then an insert that has won among stones sends a carrier (carrier.h) ahead, to where the
// keys will be in a few round trips. That one has no entry, and lays the fans that the inserts
// would otherwise have to race for. So all clients pave a level together, as fast as inserts come
// to it, and nobody relies on anybody.
//
// Whoever has laid a fan has it lifted (lifter.h) once it is still. If that client crashes, the
// sweep does.
#pragma once

#include <deque>

#include "list/crowd/fan_draft.h"
#include "list/crowd/lifter.h"
#include "list/crowd/paces.h"

namespace farlist {

class Carrier;

class Paver {
 public:
  Paver(Memory& memory, Allocator& fans, Index& index, HarrisList& list, Lifter& lifter,
        bool may_be_far)
      : memory_(memory),
        stock_(fans),
        index_(index),
        list_(list),
        lifter_(lifter),
        paces_(memory, may_be_far) {}

  // An insert begins on a slow link. A list that one client uses often has many more inserts.
  void note_insert(List list) { board().note_use(list, tuning::kBeatsBetweenUses * paces_.beat()); }
  // Whether the level's inserts are likely to lie among stones.
  bool is_hot(PriceLevel level) {
    return board().watches(level) && (board().knows(level) || paces_.is_hot(level.list));
  }
  bool may_need_ladders() { return ladders().is_any_contested(memory_.scheduler().now()); }
  // These two are for an insert that has just won in a fan, and has visited the notice. A few go
  // ahead for each fan that will be needed, and the others are given no key.
  std::optional<Key> draw_key_ahead(Attempt attempt, const Position& at, const Thrift& thrift);
  void go_ahead(const Position& at, const Key& key, Crowd crowd);
  // Makes a fan known that has just been linked at the position, and has it lifted later. One that
  // `is_nested` in another is usually lifted with that one.
  void look_after(const Position& at, const Laid& fan, const Cut& cut, bool is_nested);
  // Has this client's fans lifted without waiting for them to be still, which they may not be for
  // as long as anybody's inserts come.
  void resign() { ++resignations_; }

  // What a carrier works with.
  Memory& memory() { return memory_; }
  Board& board() { return index_.board(); }
  Ladders& ladders() { return index_.ladders(); }
  Paces& paces() { return paces_; }
  FanStock& stock() { return stock_; }
  HarrisList& list() { return list_; }

 private:
  // What one look at a fan's links has shown.
  struct Usage {
    Pointer fan;
    Claim claim;
    // Of all but the last, which also changes with the next fan or the next price level.
    uint64_t changes = 0;
    std::vector<Pointer> later;  // The other fans to which its stones lead, by rising key.
  };

  // How a fan is watched until it is still.
  struct Rest {
    Nanos between_looks = 0;
    Nanos passed_at = 0;  // By the keys. Until then it is lifted only if nothing at all changes.
    Nanos reached_at =
        0;  // By the keys. One that was laid ahead is idle until then, and not still.
  };
  // A fan that the lifter of the one around it should take.
  struct Nested {
    Laid fan;
    List list;
    Nanos laid_at = 0;
  };

  Task<> pave_at(List list, Key key, Crowd crowd, Notice notice);
  Task<> offer_fans(Attempt attempt, Position& at);
  static void add_look(Round& round, Usage& usage);
  static Task<Result<void>> look(Attempt attempt, Usage& usage);
  Task<> await_outer_lifters();
  Task<> lift_when_still(List list, Laid fan, Rest rest);
  Task<bool> lift_nested(List list, Laid around, std::vector<Pointer>& stones);
  Task<> lift(const std::vector<Held>& blocks, std::vector<Pointer>& others, Held around = {});
  Task<Result<void>> find_nested(Attempt attempt, List list, Laid around,
                                 std::vector<Pointer> stones, std::vector<Laid>& fans);

  Memory& memory_;
  FanStock stock_;
  Index& index_;
  HarrisList& list_;
  Lifter& lifter_;
  Paces paces_;
  std::deque<Nested> nested_;  // While there are any, `await_outer_lifters` is running.
  uint64_t resignations_ = 0;
};

}  // namespace farlist
