// Decides whether a client should relay. Going directly is several times quicker, but costs a
// packet for nearly every message, so it is right until the machine's packets run short.
//
// That depends on all the clients of a machine together. Each tells its entry how many messages it
// has sent, and learns the machine's *load*: the messages a second of all of them, whichever way
// they went. A client relays while the load is above the machine's *budget*.
//
// A link may carry less than that, and a full one slows the calls, so that the load never gets
// there. But it shows: reply after reply comes late. The client then relays at once. If that
// recurs as soon as it goes directly again, it takes half of that load for its budget (Z5).
// journal/relay-on-demand.md has the measurements.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/rest.h"
#include "base/time.h"
#include "fabric/connect.h"

namespace farlist::fabric::relay {

// An entry's side: the load of its clients, as a moving average.
class LoadMeter {
 public:
  // Returns the load, in messages a second.
  uint64_t add(uint32_t messages, Nanos now) {
    const auto passed = static_cast<double>(now - std::exchange(updated_at_, now));
    load_ = load_ * std::exp(-passed / kMemory) + messages * (kSecond / kMemory);
    return static_cast<uint64_t>(load_);
  }

 private:
  static constexpr double kMemory = 250.0 * kMillisecond;

  double load_ = 0;
  Nanos updated_at_ = 0;
};

// A client's side.
class LoadGauge {
 public:
  explicit LoadGauge(const RelayPolicy& policy) : policy_(policy) {}

  // Until the entry has told the load, the machine is taken to be busy.
  bool should_relay() const { return should_relay_; }

  // Counts a message. Returns a number of messages when it is time to report them to the entry.
  // A client that always relays reports too, since the answer also names the slow relays (Z4).
  std::optional<uint32_t> count(Nanos now) {
    // A client that passes the budget all by itself does not wait to be told. By then it could have
    // filled the network's queues, and would suspect the nodes behind them.
    const auto passed = static_cast<double>(now - std::exchange(counted_at_, now));
    excess_ = std::clamp(excess_ - passed * budget() / kSecond, 0.0, kBurst) + 1;
    if (excess_ > kBurst) relay_from(now);
    ++unreported_;
    if (now < next_report_) return std::nullopt;
    next_report_ = now + kReportPeriod;
    return std::exchange(unreported_, 0);
  }

  void hear_load(uint64_t messages_per_second, Nanos now) {
    if (policy_.least_budget == 0) return;
    load_ = static_cast<double>(messages_per_second);
    rest_.end_if_due(now);
    if (load_ > (relays_until_ > now ? budget() / 2 : budget())) relay_from(now);
    if (should_relay_ && relays_until_ <= now) left_relays_at_ = now;
    should_relay_ = relays_until_ > now;
  }

  // Of a direct reply from one of so many `nodes`: how long it was seen to take, and the quickest
  // on its path. Returns whether the link seems to be full.
  bool hear_reply(NodeId node, size_t nodes, Nanos took, Nanos quickest, Nanos now) {
    if (!policy_.crosses_a_link) return false;
    if (took < 2 * quickest + kLeastQueue) {
      late_replies_ = 0;
      late_nodes_.clear();
      return false;
    }
    if (std::ranges::count(late_nodes_, node) == 0) late_nodes_.push_back(node);
    if (++late_replies_ < kLateInARow || late_nodes_.size() < std::min(nodes, kLateInARow)) {
      return false;
    }
    if (should_relay_) return true;
    // One such time may have been a hiccup.
    if (now - left_relays_at_ < 2 * policy_.calm_time) {
      carried_ = std::max(kLeastCarried, load_ / 2);
      rest_.note_slow(now);
    }
    relay_from(now);
    return true;
  }

  // Of a direct connection to another machine, when nothing is queued.
  void set_round_trip(Nanos round_trip) { round_trip_ = round_trip; }

  // In messages a second.
  double budget() const {
    if (rest_.is_on()) return std::min(carried_, policy_.least_budget);
    if (round_trip_ <= 0) return policy_.least_budget;
    return std::max(policy_.least_budget,
                    policy_.messages_per_round_trip * kSecond / static_cast<double>(round_trip_));
  }

 private:
  static constexpr Nanos kReportPeriod = 50 * kMillisecond;
  static constexpr double kBurst = 512;  // Messages above the budget, as in a short walk.
  static constexpr Nanos kLeastQueue = 5 * kMillisecond;
  static constexpr size_t kLateInARow = 3;  // Fewer nodes may be slow themselves.
  static constexpr double kLeastCarried = 500;

  void relay_from(Nanos now) {
    should_relay_ = true;
    relays_until_ = now + policy_.calm_time;
  }

  RelayPolicy policy_;
  bool should_relay_ = true;
  Nanos relays_until_ = 0;
  Nanos round_trip_ = 0;
  double load_ = 0;
  size_t late_replies_ = 0;  // Since the last that was in time.
  std::vector<NodeId> late_nodes_;
  Nanos left_relays_at_ = 0;
  Rest rest_;
  double carried_ = 0;  // The budget during the rest.
  double excess_ = 0;   // A leaky bucket, which drains at the budget's rate.
  Nanos counted_at_ = 0;
  uint32_t unreported_ = 0;
  Nanos next_report_ = 0;
};

}  // namespace farlist::fabric::relay
