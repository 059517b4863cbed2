// Notices a caller that polls only now and then, say five times a second (D5).
//
// A poll takes a call one round trip further, and an attempt must end within a few eras. So the
// attempts of such a caller would all be refused for their age. Its deadlines would also take the
// times between its polls for pauses, which they leave out.
//
// An *absence* is a long time outside `poll` and `wait` while calls are open. One may be a pause of
// the process. The caller polls *rarely* once it has been absent twice with only a moment between.
#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/time.h"

namespace farlist {

class PollPace {
 public:
  void call_begins() { ++open_calls_; }
  void call_ends() { --open_calls_; }
  bool has_open_calls() const { return open_calls_ != 0; }

  // As a poll begins. Returns for how long it should go on taking turns, if calls are open.
  Nanos arrive(Nanos now) {
    const Nanos away = now - std::exchange(left_at_, now);
    if (away < kShortestAbsence) {
      if (now - arrived_at_ > kPresenceThatEndsAHabit) latest_ = usual_ = 0;
      return 0;
    }
    if (now - away - arrived_at_ > kPresenceThatEndsAHabit) latest_ = usual_ = 0;
    arrived_at_ = now;
    if (left_calls_open_) usual_ = std::min(away, std::exchange(latest_, away));
    stays_ = usual_ != 0;
    return stays_ ? std::min(away / kAbsenceForEachStay, kLongestStay) : 0;
  }
  // As a poll or a wait ends. The clock is read only after an absence, so the first one may include
  // the poll or the wait before it.
  template <typename Clock>
  void leave(Clock& clock) {
    left_calls_open_ = has_open_calls();
    if (latest_ != 0) left_at_ = clock.now();
    // On a crowded core a stay can last long, which says nothing of the caller.
    if (std::exchange(stays_, false)) arrived_at_ = left_at_;
  }

  // How much of the coming absence is the caller's habit, and so counts towards deadlines.
  Nanos usual_absence() const { return left_calls_open_ ? usual_ : 0; }
  // How long a caller's own loop may be told to sleep, without that passing for an absence.
  Nanos longest_sleep() const { return has_open_calls() ? kShortestAbsence / 2 : INT64_MAX; }

 private:
  // A caller that is quicker gets 20 round trips into an attempt. A `create` needs up to 14.
  static constexpr Nanos kShortestAbsence = 15 * kMillisecond;
  static constexpr Nanos kPresenceThatEndsAHabit = 50 * kMillisecond;
  static constexpr Nanos kAbsenceForEachStay = 10;
  static constexpr Nanos kLongestStay = 20 * kMillisecond;

  size_t open_calls_ = 0;
  bool left_calls_open_ = false;
  bool stays_ = false;
  Nanos left_at_ = 0;
  Nanos arrived_at_ = 0;  // After the last long time away.
  Nanos latest_ = 0;      // The last absence, or zero if the caller has stayed since.
  Nanos usual_ = 0;       // The shorter of the last two.
};

}  // namespace farlist
