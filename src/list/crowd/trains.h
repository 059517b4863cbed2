// Links several of one client's inserts into one gap by one CAS (rule T1).
//
// Inserts that race for a link win one at a time, and each loser reads the winner and writes its
// entry again. So a thousand in one gap, as at the opening of a book, would take a million steps.
// A client's own inserts need not race. Those that have found the same position form a *train*:
// each entry is written with a link to the next, and one of the inserts, the *driver*, links the
// first.
//
// A train takes only so many, evenly spread over the keys. The other inserts wait for it, as do
// those that come while it is under way. They learn their new positions from it without a read, and
// form the next trains, side by side.
//
// I1: The CAS is one that each passenger could have made by itself: the same link and expected
//     value, the same successor, and an era no newer than that of its attempt (E3).
// I2: Nobody waits for a driver whose deadline is later than its own (D1).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <tuple>

#include "list/core/position.h"

namespace farlist {

class HarrisList;

class Trains {
 public:
  // What became of an insert that asked for a train.
  enum class Ride : uint8_t {
    kAlone,  // Too few want its gap. Nothing has changed.
    kLeft,   // Its entry is not linked, and its position has to be found again.
    kLinked,
    kUnknownButOver,  // As for a Change.
    kUnknown,
  };

  Trains(Memory& memory, HarrisList& list) : memory_(memory), list_(list) {}

  bool any() const { return !trains_.empty(); }
  // Requires a gap, and an entry that has been written. Two round trips, or none if it is alone.
  Task<Ride> ride(Attempt attempt, Position& at);

 private:
  // `pred`, its claim, its link, and `next`. A train may await its reply until its era is long
  // over, and only the claim then tells a stone from that of its block's next use (S3).
  using Place = std::tuple<uint64_t, uint64_t, uint64_t, uint64_t>;

  // It lies in the frame of its `ride`.
  struct Passenger {
    Attempt attempt;
    NewEntry& entry;
    bool is_aboard = false;
  };
  struct Train {
    std::vector<Passenger*> passengers;
    const Passenger* driver = nullptr;  // Null while it is boarding, and if it never leaves.
    Nanos deadline = 0;                 // The driver's.
    Signal boarded;
    Signal arrived;
    std::optional<Step<CasResult>> cas;  // Once it has arrived.
    std::vector<Slot> linked;            // By rising key, if the CAS has won.
  };

  static void choose_passengers(Train& train);
  Task<CasResult> drive(Attempt attempt, Position& at, Train& train);
  static void move_on(Position& at, const Train& train);

  Memory& memory_;
  HarrisList& list_;
  absl::flat_hash_map<Place, std::shared_ptr<Train>> trains_;
};

}  // namespace farlist
