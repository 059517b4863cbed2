// Goes through the history once, and keeps every state that the key may be in, with the open calls
// that have taken effect on the way there. A call is put in order only when its end forces that.
#include "sim/linearizability.h"

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <vector>

#include "base/check.h"

namespace farlist::sim {
namespace {

// A *seat* is a bit for each open call. The call of a client that has crashed may stay open for
// good, so a rare history needs many seats, which are slow.
using FewSeats = __uint128_t;
using ManySeats = std::bitset<2048>;

// The number of seats if there is none.
int first_of(const ManySeats& seats) { return static_cast<int>(seats._Find_first()); }
int first_of(FewSeats seats) {
  const auto low = static_cast<uint64_t>(seats);
  return low != 0 ? std::countr_zero(low)
                  : 64 + std::countr_zero(static_cast<uint64_t>(seats >> 64));
}

template <typename Seats>
Seats lowest(const Seats& seats) {
  return Seats{1} << first_of(seats);
}

bool fits(const Step& step, uint64_t value) {
  if (value == kAnything || (value == kAnyValue && step.before != kNothing)) return true;
  return step.before == kAnyValue ? value != kNothing : value == step.before;
}

uint64_t value_after(const Step& step, uint64_t value) {
  if (step.takes != 0 && value >= kAnything) return kAnything;
  return step.takes != 0 && step.takes < value ? value - step.takes : step.after.value_or(value);
}

// Whether the step can do nothing but leave `value` as it is. A batch may cancel an absent key.
bool only_looks(const Step& step, uint64_t value) {
  if (!step.after) return fits(step, value);
  return value == step.before && value == *step.after && value != kAnyValue && step.takes == 0;
}

template <typename Seats>
class Checker {
 public:
  static constexpr int kSeats = 8 * sizeof(Seats);

  bool is_full() const { return ~taken_ == 0; }

  // Returns the call's seat.
  Seats begin(const Step& step) {
    const int seat = first_of(~taken_);
    FARLIST_CHECK(seat < kSeats);
    taken_ |= Seats{1} << seat;
    if (!step.certain) doubtful_ |= Seats{1} << seat;
    calls_[seat] = {&step, step.certain && step.settles ? landed_ : Seats{0}};
    return Seats{1} << seat;
  }

  void leave_in_doubt(Seats seat) { landed_ |= seat; }

  // False if no possibility is left.
  bool end(Seats seat) {
    explore(seat);
    const Seats vacated = seat | calls_[first_of(seat)].settled;
    std::erase_if(possible_, [&](const Possibility& p) { return (p.done & seat) == 0; });
    for (Possibility& p : possible_) p.done &= ~vacated;
    std::sort(possible_.begin(), possible_.end());
    possible_.erase(std::unique(possible_.begin(), possible_.end()), possible_.end());
    taken_ &= ~vacated;
    doubtful_ &= ~vacated;
    landed_ &= ~vacated;
    for (Seats rest = taken_; rest != 0; rest ^= lowest(rest)) {
      calls_[first_of(rest)].settled &= ~vacated;
    }
    return !possible_.empty();
  }

 private:
  struct Possibility {
    uint64_t value;
    Seats done;

    bool operator==(const Possibility&) const = default;
    bool operator<(const Possibility& other) const {
      if (value != other.value || done == other.done) return value < other.value;
      return (other.done & lowest(done ^ other.done)) != 0;
    }
  };
  struct Call {
    const Step* step;
    Seats settled;  // The calls in doubt that cannot take effect after this one.
  };

  // A call that changes nothing loses nothing by taking effect as soon as it can.
  Possibility with_lookers(Possibility p) const {
    for (Seats rest = taken_ & ~p.done; rest != 0; rest ^= lowest(rest)) {
      const Call& call = calls_[first_of(rest)];
      if ((call.settled & ~p.done) == 0 && only_looks(*call.step, p.value)) p.done |= lowest(rest);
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
      for (Seats rest = taken_ & ~from.done; rest != 0; rest ^= lowest(rest)) {
        const Call& call = calls_[first_of(rest)];
        if (!fits(*call.step, from.value)) continue;
        const Possibility next = with_lookers(
            {value_after(*call.step, from.value), from.done | lowest(rest) | call.settled});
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

using Events = std::vector<std::pair<Moment, size_t>>;

template <typename Seats>
std::optional<size_t> check(std::span<const Step> steps, const Events& events) {
  Checker<Seats> checker;
  std::vector<Seats> seats(steps.size());
  for (const auto& [moment, i] : events) {
    if (seats[i] == 0) {
      if (std::is_same_v<Seats, FewSeats> && checker.is_full())
        return check<ManySeats>(steps, events);
      seats[i] = checker.begin(steps[i]);
    } else if (!steps[i].certain) {
      checker.leave_in_doubt(seats[i]);
    } else if (!checker.end(seats[i])) {
      return i;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<size_t> find_unexplained(std::span<const Step> steps) {
  Events events;
  events.reserve(2 * steps.size());
  for (size_t i = 0; i < steps.size(); ++i) {
    events.emplace_back(steps[i].began, i);
    if (steps[i].ended != kForever) events.emplace_back(steps[i].ended, i);
  }
  std::ranges::sort(events);
  return check<FewSeats>(steps, events);
}

}  // namespace farlist::sim
