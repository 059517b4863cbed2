// How many calls one client may have begun, as far as the network and the nodes are concerned. It
// is a congestion window that follows the delay, much like that of FAST TCP (Wei and others, 2006).
//
// Calls that queue at the nodes are dearer than calls that wait in their client: the longer a round
// trip is, the more races an insert loses, and the longer memory waits for its reuse. So the window
// shrinks while round trips are longer than a *target*, and grows while they are shorter. The
// target leaves much room above the idle network, since hundreds of machines have long round trips
// well before they are saturated.
//
// A link may become slower. A client at rest sees that directly, and a busy one by its own
// cuts. The *pace* is the window divided by the round trip. Cuts that shorten a queue keep it, and
// on a slow link it falls with the window. Once it has collapsed, the cuts are undone, and the
// round trip of that moment is the idle one. How many round trips a call takes plays no part.
#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>

#include "base/time.h"

namespace farlist {

class CallWindow {
 public:
  // What a client has seen since it last adjusted its window.
  struct Sample {
    Nanos round_trip;
    size_t used;         // The most calls that had begun.
    size_t expired = 0;  // Attempts that have outlived their eras while other calls waited.
    bool waited_for_core = false;
  };

  // Between machines, round trips vary in ways that no idle time foretells, so the target is
  // looser, and the more so the slower the network is at rest (journal/crowds.md). A long deadline
  // does not loosen it, since each attempt must still end within its eras.
  CallWindow(Nanos deadline, bool between_machines)
      : between_machines_(between_machines), deadline_(std::min(deadline, kLongestDeadline)) {}

  size_t size() const { return static_cast<size_t>(std::clamp(size_, 1.0, ceiling_)); }

  // Divides the target. While slots are short they are reused at the pace of the eras, which
  // follows the round trip. So any queue then costs rate.
  void tighten_by(Nanos factor) { tightness_ = factor; }

  // To be called about once in the time that a call takes.
  void adjust(const Sample& seen) {
    const auto used = static_cast<double>(seen.used);
    // Once so many calls have begun that their attempts expire, only their deadlines would end
    // them.
    const double harmless = seen.waited_for_core ? kLeastOnCrowdedCore : kAtFirst;
    if (used > harmless && seen.expired > seen.used / kCallsForAnExpiry) {
      ceiling_ = std::min(ceiling_, std::max(harmless, std::min(ceiling_, used) / 2));
    }
    idle_round_trip_ = std::min(idle_round_trip_, seen.round_trip);
    const double ratio =
        static_cast<double>(target()) / static_cast<double>(seen.round_trip * tightness_);
    if (ratio >= 1) return widen(seen.waited_for_core ? 2 : std::min(ratio, 2.0), used);
    const double factor = seen.waited_for_core ? 0.5 : std::clamp(ratio, 0.5, kLeastCut);
    if (!seen.waited_for_core && seen.round_trip > target()) return cut(factor, seen);
    // Neither a shortage nor the wait for a core says anything of the link. With very few calls in
    // a turn on a crowded core, each would be dearer.
    before_cuts_ = {};
    size_ =
        std::max(seen.waited_for_core ? kLeastOnCrowdedCore : 1, std::min(size_, used) * factor);
  }
  // For a client that has next to nothing to do, and so sees the link without a queue of its own.
  // On one host there is no link to become slower, and it can only be the client that is slow.
  void note_idle_link(Nanos round_trip) {
    if (between_machines_) idle_round_trip_ = round_trip;
  }
  // For a client that holds calls back for another reason. Short round trips then say nothing of a
  // larger window, and the whole backlog would begin at once when that reason ends (RFC 2861).
  void keep_near(size_t used) { size_ = std::min<double>(size_, 2 * used + 1); }

 private:
  static constexpr double kAtFirst = 2048;
  static constexpr double kLeastOnCrowdedCore = 64;
  static constexpr size_t kCallsForAnExpiry = 32;
  static constexpr Nanos kIdleRoundTripsInTarget = 6;
  static constexpr Nanos kLongestDeadline = 2 * kSecond;  // That counts for the slack.
  static constexpr Nanos kSlacksInADeadline = 256;
  static constexpr Nanos kLooseSlacksInADeadline = 32;
  static constexpr Nanos kLoosestSlacksInADeadline = 10;
  static constexpr Nanos kIdleRoundTripsInASlack = 256;
  static constexpr double kLeastCut = 0.8;
  static constexpr double kLeastShareOfPace = 0.125;
  // There it is nearly always the queue of others, which would grow sixfold if all undid their
  // cuts.
  static constexpr double kLeastShareOnOneHost = 1.0 / 1024;

  // When the window last began to shrink.
  struct BeforeCuts {
    double size = 0;  // Zero if it is not shrinking.
    Nanos longest_round_trip =
        0;  // Since then, as the measured one lags behind a queue that builds.
  };

  Nanos target() const { return kIdleRoundTripsInTarget * idle_round_trip_ + slack(); }
  Nanos slack() const {
    if (!between_machines_) return deadline_ / kSlacksInADeadline;
    return std::clamp(kIdleRoundTripsInASlack * idle_round_trip_,
                      deadline_ / kLooseSlacksInADeadline, deadline_ / kLoosestSlacksInADeadline);
  }
  void widen(double factor, double used) {
    before_cuts_ = {};
    if (used >= static_cast<double>(size())) ceiling_ += 1;
    size_ = std::max(size_, 1.0);
    size_ = std::min(size_ * factor + 1 / size_, std::max(kAtFirst, 2 * used));
  }
  void cut(double factor, const Sample& seen) {
    size_ = std::min(size_, std::max<double>(seen.used, 1));
    BeforeCuts& before = before_cuts_;
    if (before.size == 0) before.size = size_;
    before.longest_round_trip = std::max(before.longest_round_trip, seen.round_trip);
    const double pace_before = before.size / static_cast<double>(before.longest_round_trip);
    const double pace = size_ / static_cast<double>(seen.round_trip);
    if (pace > (between_machines_ ? kLeastShareOfPace : kLeastShareOnOneHost) * pace_before) {
      size_ *= factor;
      return;
    }
    idle_round_trip_ = seen.round_trip;
    size_ = before.size;
    before_cuts_ = {};
  }

  bool between_machines_;
  Nanos deadline_;
  Nanos tightness_ = 1;
  double size_ = kAtFirst;  // Cuts may take it below the one call that always begins.
  double ceiling_ = std::numeric_limits<double>::infinity();  // It grows by a call at a time.
  BeforeCuts before_cuts_;
  Nanos idle_round_trip_ = kSecond;  // The least since the link was last seen idle.
};

}  // namespace farlist
