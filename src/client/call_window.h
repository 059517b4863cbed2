// How many calls one client may have begun, as far as the network and the nodes are concerned. It
// is a congestion window that follows the delay, much like that of FAST TCP (Wei and others, 2006).
//
// Calls that queue at the nodes are dearer than calls that wait in their client: the longer a round
// trip is, the more races an insert loses, and the longer memory waits for its reuse. So the window
// shrinks while round trips are longer than a *target*, and grows while they are shorter. The
// target leaves much room above the idle network, since hundreds of machines have long round trips
// well before they are saturated.
#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>
#include <optional>

#include "base/time.h"

namespace farlist {

class CallWindow {
 public:
  // Between machines, round trips vary in ways that no idle time foretells, so the target is
  // looser. A long deadline does not loosen it, since each attempt must still end within its eras.
  CallWindow(Nanos deadline, bool between_machines)
      : slack_(std::min(deadline, kLongestDeadline) /
               (between_machines ? kLooseSlacksInADeadline : kSlacksInADeadline)) {}

  size_t size() const { return static_cast<size_t>(std::min(size_, ceiling_)); }

  // Divides the target. While slots are short they are reused at the pace of the eras, which
  // follows the round trip. So any queue then costs rate.
  void tighten_by(Nanos factor) { tightness_ = factor; }

  // To be called about once in the time that a call takes. `used` is the most calls that had begun
  // meanwhile, and `expired` how many attempts have outlived their eras.
  void adjust(Nanos round_trip, size_t used, size_t expired = 0) {
    // The target can creep up in a real overload. Once so many calls have begun that all their
    // attempts expire, only their deadlines would end them.
    if (used > kAtFirst && expired > used / kCallsForAnExpiry) {
      ceiling_ = std::min(ceiling_, std::max(kAtFirst, std::min<double>(ceiling_, used) / 2));
    }
    idle_round_trip_ = std::min(idle_round_trip_.value_or(round_trip), round_trip);
    const double ratio = static_cast<double>(target()) / static_cast<double>(round_trip);
    if (ratio >= 1) return widen(std::min(ratio, 2.0), used);
    if (cuts_.count == 0) cuts_ = {.size_before = size_, .used_before = used};
    cuts_.longest_round_trip = std::max(cuts_.longest_round_trip, round_trip);
    if (cuts_.cost_the_rate(round_trip, used)) {
      // The delay is no queue of calls. The network has become slower, and is now nearly idle.
      idle_round_trip_ = round_trip;
      size_ = std::max<double>(size_, std::min<double>(cuts_.size_before, cuts_.used_before));
      cuts_.count = 0;
    } else if (cuts_.count >= kMostCutsInARow) {
      // That is likely here too, but the queue may be that of other clients.
      idle_round_trip_ = 2 * round_trip / kIdleRoundTripsInTarget;
    } else {
      ++cuts_.count;
      size_ = std::max(1.0, std::min<double>(size_, used) * std::clamp(ratio, 0.5, kLeastCut));
    }
  }
  // The same for a client that has been waiting for its core. That wait says nothing of the
  // network, and with very few calls in a turn each would be dearer. But thousands would outlive
  // their eras.
  // If attempts have `expired` meanwhile, as they then do, the window stays low for long.
  void adjust_on_crowded_core(Nanos round_trip, size_t used, size_t expired) {
    if (used > kLeastOnCrowdedCore && expired > used / kCallsForAnExpiry) {
      ceiling_ = std::max(kLeastOnCrowdedCore, std::min<double>(ceiling_, used) / 2);
    }
    idle_round_trip_ = std::min(idle_round_trip_.value_or(round_trip), round_trip);
    if (round_trip <= target()) return widen(2, used);
    cuts_.count = 0;
    size_ = std::max(kLeastOnCrowdedCore, std::min<double>(size_, used) / 2);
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
  static constexpr double kLeastCut = 0.8;
  static constexpr int kMostCutsInARow = 12;
  static constexpr double kLeastShareOfRate = 0.25;
  static constexpr size_t kCallsThatShowARate = 32;  // The rate of fewer is mostly chance.

  // The cuts since the window last grew.
  struct Cuts {
    int count = 0;
    double size_before = 0;
    size_t used_before = 0;
    Nanos longest_round_trip = 0;

    // While calls queue at the nodes, fewer of them get as much done. So a rate that has collapsed
    // shows that they did not, even if round trips became shorter, as they do under jitter.
    bool cost_the_rate(Nanos round_trip, size_t used) const {
      const double rate_before = static_cast<double>(used_before) / longest_round_trip;
      const double rate = static_cast<double>(used) / round_trip;
      return used_before >= kCallsThatShowARate && rate < kLeastShareOfRate * rate_before;
    }
  };

  Nanos target() const {
    return (kIdleRoundTripsInTarget * *idle_round_trip_ + slack_) / tightness_;
  }
  void widen(double factor, size_t used) {
    cuts_.count = 0;
    if (used >= size()) ceiling_ += 1;
    size_ = std::min(size_ * factor + 1 / size_, std::max<double>(kAtFirst, 2 * used));
  }

  Nanos slack_;
  Nanos tightness_ = 1;
  double size_ = kAtFirst;
  double ceiling_ = std::numeric_limits<double>::infinity();  // It grows by a call at a time.
  Cuts cuts_;
  std::optional<Nanos> idle_round_trip_;  // The least that has been seen.
};

}  // namespace farlist
