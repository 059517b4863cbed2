// Goes through the history once, and keeps every state that the key may be in, with the open calls
// that have taken effect on the way there. A call is put in order only when its end forces that.
#include "sim/linearizability.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "base/check.h"

namespace farlist::sim {
namespace {

// A bit for each open call. The call of a client that has crashed may stay open for good.
using Seats = __uint128_t;

// 128 if there is none.
int first_of(Seats seats) {
  const auto low = static_cast<uint64_t>(seats);
  return low != 0 ? std::countr_zero(low)
                  : 64 + std::countr_zero(static_cast<uint64_t>(seats >> 64));
}

struct Possibility {
  uint64_t value;
  Seats done;

  auto operator<=>(const Possibility&) const = default;
};

bool fits(const Step& step, uint64_t value) {
  return step.before == kAnyValue ? value != kNothing : value == step.before;
}

class Checker {
 public:
  // Returns the call's seat.
  Seats begin(const Step& step) {
    const int seat = first_of(~taken_);
    FARLIST_CHECK(seat < kSeats);
    taken_ |= Seats{1} << seat;
    if (!step.certain) doubtful_ |= Seats{1} << seat;
    calls_[seat] = {&step, step.certain && step.settles ? landed_ : 0};
    return Seats{1} << seat;
  }

  void leave_in_doubt(Seats seat) { landed_ |= seat; }

  // False if no possibility is left.
  bool end(Seats seat) {
    explore(seat);
    const Seats vacated = seat | calls_[first_of(seat)].settled;
    std::erase_if(possible_, [&](const Possibility& p) { return (p.done & seat) == 0; });
    for (Possibility& p : possible_) p.done &= ~vacated;
    std::ranges::sort(possible_);
    possible_.erase(std::unique(possible_.begin(), possible_.end()), possible_.end());
    taken_ &= ~vacated;
    doubtful_ &= ~vacated;
    landed_ &= ~vacated;
    for (Seats rest = taken_; rest != 0; rest &= rest - 1) {
      calls_[first_of(rest)].settled &= ~vacated;
    }
    return !possible_.empty();
  }

 private:
  static constexpr int kSeats = 128;
  struct Call {
    const Step* step;
    Seats settled;  // The calls in doubt that cannot take effect after this one.
  };

  // A call that changes nothing loses nothing by taking effect as soon as it can.
  Possibility with_lookers(Possibility p) const {
    for (Seats rest = taken_ & ~p.done; rest != 0; rest &= rest - 1) {
      const Call& call = calls_[first_of(rest)];
      const bool harmless = !call.step->after && (call.settled & ~p.done) == 0;
      if (harmless && fits(*call.step, p.value)) p.done |= rest & -rest;
    }
    return p;
  }

  // A call in doubt need never take effect, so having fewer of them done leaves more ways open.
  bool is_covered(const Possibility& p) const {
    return std::ranges::any_of(possible_, [&](const Possibility& known) {
      return known.value == p.value && ((known.done ^ p.done) & ~(p.done & doubtful_)) == 0;
    });
  }

  // Adds every way of going on until `goal` has taken effect.
  void explore(Seats goal) {
    for (Possibility& p : possible_) p = with_lookers(p);
    for (size_t i = 0; i < possible_.size(); ++i) {
      const Possibility from = possible_[i];
      if ((from.done & goal) != 0) continue;
      for (Seats rest = taken_ & ~from.done; rest != 0; rest &= rest - 1) {
        const Call& call = calls_[first_of(rest)];
        if (!fits(*call.step, from.value)) continue;
        const Possibility next = with_lookers(
            {call.step->after.value_or(from.value), from.done | (rest & -rest) | call.settled});
        if (!is_covered(next)) possible_.push_back(next);
      }
    }
  }

  std::array<Call, kSeats> calls_{};
  Seats taken_ = 0;
  Seats doubtful_ = 0;
  Seats landed_ = 0;  // In doubt, with no message still on its way.
  std::vector<Possibility> possible_{{kNothing, 0}};
};

}  // namespace

std::optional<size_t> find_unexplained(std::span<const Step> steps) {
  std::vector<std::pair<Moment, size_t>> events;
  events.reserve(2 * steps.size());
  for (size_t i = 0; i < steps.size(); ++i) {
    events.emplace_back(steps[i].began, i);
    if (steps[i].ended != kForever) events.emplace_back(steps[i].ended, i);
  }
  std::ranges::sort(events);

  Checker checker;
  std::vector<Seats> seats(steps.size());
  for (const auto& [moment, i] : events) {
    if (seats[i] == 0) {
      seats[i] = checker.begin(steps[i]);
    } else if (!steps[i].certain) {
      checker.leave_in_doubt(seats[i]);
    } else if (!checker.end(seats[i])) {
      return i;
    }
  }
  return std::nullopt;
}

}  // namespace farlist::sim
