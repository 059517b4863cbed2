#include "slow_link.h"

#include <algorithm>
#include <chrono>
#include <thread>

#include "stage.h"

namespace farlist::bench {

// How much of the delay and the jitter applies now, from 0 to 1. They set in gradually, because
// clients that have measured a round trip of microseconds would otherwise suspect every node.
double SlowLink::strength() const {
  constexpr double kOnset = 500 * kMillisecond;
  const Nanos begins = stage().begins;
  if (begins == 0 || now_ > stage().ends) return 0;
  return std::clamp(static_cast<double>(now_ - begins) / kOnset, 0.0, 1.0);
}

void SlowLink::send(fabric::NodeId node, std::span<const std::byte> message) {
  const auto scaled = [strength = strength()](Nanos span) {
    return static_cast<Nanos>(strength * static_cast<double>(span));
  };
  if (node >= queues_.size()) queues_.resize(node + 1);
  Queue& queue = queues_[node];
  if (queue.tick <= now_) {
    queue.tick = now_ + scaled(static_cast<Nanos>(random_.below(stage().jitter + 1)));
  }
  queue.messages.push_back({queue.tick + scaled(stage().delay), {message.begin(), message.end()}});
}

void SlowLink::flush() {
  now();
  for (size_t node = 0; node < queues_.size(); ++node) {
    std::deque<Message>& messages = queues_[node].messages;
    for (; !messages.empty() && messages.front().due <= now_; messages.pop_front()) {
      inner_->send(static_cast<fabric::NodeId>(node), messages.front().bytes);
    }
  }
  inner_->flush();
}

void SlowLink::poll(fabric::Receiver& receiver) {
  flush();
  inner_->poll(receiver);
}

// Hundreds of clients share a few cores, so in the act they nap and never spin. The naps add about
// a millisecond to a round trip. A limit of a nanosecond only asks to yield.
void SlowLink::wait(Nanos limit) {
  constexpr Nanos kNap = kMillisecond;
  flush();
  if (strength() == 0) return inner_->wait(std::min(limit, kNap));
  if (limit > 1) std::this_thread::sleep_for(std::chrono::nanoseconds(kNap * stage().slowdown));
}

}  // namespace farlist::bench
