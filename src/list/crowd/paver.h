// What happens to fans (slots/fan.h) in the background. No call ever waits for it.
//
// Now and then an insert that has won among stones sends a carrier (carrier.h) ahead, to where the
// keys will be in a few round trips. That one has no entry, and lays the fans that the inserts
// would otherwise have to race for. So all clients pave a level together, as fast as inserts come
// to it, and nobody relies on anybody.
//
// Whoever has laid a fan has it lifted once it is still (warden.h).
#pragma once

#include "list/crowd/fan_draft.h"
#include "list/crowd/paces.h"
#include "list/crowd/warden.h"

namespace farlist {

class Carrier;

class Paver {
 public:
  Paver(Memory& memory, Allocator& fans, Index& index, HarrisList& list, Warden& warden,
        bool may_be_far)
      : memory_(memory),
        stock_(fans),
        index_(index),
        list_(list),
        warden_(warden),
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

  // What a carrier works with.
  Memory& memory() { return memory_; }
  Board& board() { return index_.board(); }
  Ladders& ladders() { return index_.ladders(); }
  Paces& paces() { return paces_; }
  FanStock& stock() { return stock_; }
  HarrisList& list() { return list_; }

 private:
  Task<> pave_at(List list, Key key, Crowd crowd, Notice notice);
  Task<> offer_fans(Attempt attempt, Position& at);

  Memory& memory_;
  FanStock stock_;
  Index& index_;
  HarrisList& list_;
  Warden& warden_;
  Paces paces_;
};

}  // namespace farlist
