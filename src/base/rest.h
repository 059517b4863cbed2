// How long a machine that was found slow is spared some kind of work. It may seem well just because
// it is spared, so only the work itself can show whether it is. A *rest* therefore ends by the
// clock, and lasts longer after each relapse, so that the work does not go to and fro.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace farlist {

class Rest {
 public:
  static constexpr Nanos kFirst = 60 * kSecond;
  static constexpr Nanos kLongest = 3600 * kSecond;

  // Begins a rest, or begins the present one anew.
  void note_slow(Nanos now) {
    if (!std::exchange(is_on_, true)) {
      const bool relapses = length_ != 0 && now - slow_at_ < length_ + kLongest;
      length_ = relapses ? std::min(kGrowth * length_, kLongest) : kFirst;
    }
    slow_at_ = now;
  }
  // Gives whether this has ended a rest.
  bool end_if_due(Nanos now) { return now - slow_at_ >= length_ && std::exchange(is_on_, false); }
  bool is_on() const { return is_on_; }

 private:
  static constexpr Nanos kGrowth = 4;

  bool is_on_ = false;
  Nanos length_ = 0;  // Of the latest.
  Nanos slow_at_ = 0;
};

}  // namespace farlist
