#include "sim/timeline.h"

#include <algorithm>
#include <bit>
#include <cstdio>

namespace farlist::sim {

int64_t Dice::spread(int64_t least, int64_t most) {
  const int doublings = std::bit_width(static_cast<uint64_t>(std::max(most, least) / least));
  const int64_t from = least << below(doublings);
  return between(from, std::clamp(most, from, 2 * from));
}

void Timeline::wake(Actor& actor, Nanos at) {
  at = std::max(at, now_);
  if (at >= actor.due_) return;
  actor.due_ = at;
  events_.push({at, moment(), &actor});
}

void Timeline::after(Nanos delay, std::function<void()> deed) {
  deeds_.emplace_back().deed = std::move(deed);
  wake(deeds_.back(), now_ + delay);
}

bool Timeline::step(Nanos end) {
  if (events_.empty() || events_.top().at > end) {
    now_ = end;
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  if (event.actor->due_ != event.at) return true;  // It was woken sooner.
  now_ = event.at;
  event.actor->due_ = kNever;
  event.actor->act();
  return true;
}

void Timeline::print(const std::string& line) const {
  fmt::print("{:10.3f} ms  #{:<6} {}\n", static_cast<double>(now_) / kMillisecond, moments_, line);
  std::fflush(stdout);  // The next thing may be an abort.
}

}  // namespace farlist::sim
