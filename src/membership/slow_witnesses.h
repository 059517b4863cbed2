// Votes move off a machine that stays much slower than others, and come back after a rest. One slow
// witness of four leaves a batch waiting for the worst of the other three, and two make it wait for
// a slow one. journal/slow-nodes.md has the measurements.
//
// A witness must be found slow twice: by the votes that it has given for some seconds, and then by
// a *race* of reads against some candidates. One that is far quicker becomes its *substitute*.
//
// I1: One seat changes at a time. A change needs quorums of the old witnesses and of the new, and
//     the three that stay are both. So no reply waits for the newcomer's handshake.
#pragma once

#include <map>

#include "base/rest.h"
#include "directory/ledgers.h"

namespace farlist {

struct TimedSeat {
  Seat seat;
  Nanos reply_time = 0;  // A mean.
};

// The slowest, if it is far slower than the quickest.
std::optional<Seat> slow_one_among(std::span<const TimedSeat> witnesses);

class SlowWitnesses {
 public:
  // Gives the witnesses that the node should have in place of those `held`, which all answer and
  // of which one may be `slow`. `free` are nodes of further machines, in random order. It may block
  // for two seconds.
  Seats review(Ledgers& ledgers, const Seats& held, const std::optional<Seat>& slow,
               const Seats& free);
  // Whether a review can change nothing while no witness is slow.
  bool is_idle() const {
    const auto rests = [](const auto& entry) { return entry.second.rest.is_on(); };
    return !race_at_ && std::ranges::none_of(benched_, rests);
  }

 private:
  struct Benched {
    Rest rest;
    Seat substitute;
  };

  Seats substitute_for(Ledgers& ledgers, const Seats& held, const Seat& slow, const Seats& free);
  Seats bring_one_back(Ledgers& ledgers, const Seats& held, const Seats& free);

  std::map<std::string, Benched> benched_;  // By machine.
  std::optional<Nanos> race_at_;            // If some witness is slow at every review until then.
};

}  // namespace farlist
