// Which nodes one client finds slower than the others. Every call waits for both copies of each
// home that it touches, so one slow machine would slow everybody.
//
// A node *lags* in a second in which its replies take far longer than most others'. The cause makes
// no difference: its host may be short of cores, its link may be poor, or its homes may have more
// than their share of the traffic. A client soon puts its new blocks elsewhere (Homes::is_slow),
// and a janitor in the end moves the node's copies (upkeep/relief.h). No answer depends on this.
// journal/slow-nodes.md has the measurements.
//
// I1: At most a quarter of the nodes, or else one, lag at a time. If more seem slow, the fault is
//     more likely with this client, or they are just farther away.
// I2: The time in which this client was not looking counts against no node. A node without copies
//     is asked only by the balancer, so its few replies may all fall into the client's busiest
//     turns.
#pragma once

#include <span>
#include <vector>

#include "directory/directory.h"

namespace farlist {

// How long one node's replies have taken, since the client connected.
struct ReplyTimes {
  void add(Nanos took) {
    total += took;
    ++count;
  }

  Nanos total = 0;
  uint64_t count = 0;
};

class Laggards {
 public:
  static constexpr Nanos kPeriod = kSecond;
  static constexpr int kMostLags = 9;

  struct Record {
    // Rises with each period in which the node lags, and falls with any other in which it answers.
    int lags = 0;
    // These two are of the last period. The mean is zero if it gave no reply.
    bool has_lagged = false;
    Nanos round_trip = 0;
  };

  // I2. So much of the time of one of the node's replies was this client's own.
  void excuse(NodeId node, Nanos time);
  // Ends a period. `replies` is by node.
  void note(std::span<const ReplyTimes> replies);

  Record of(NodeId node) const { return node < records_.size() ? records_[node] : Record(); }
  bool is_shunned(NodeId node) const { return of(node).lags >= kLagsUntilShunned; }
  bool any_is_shunned() const { return any_is_shunned_; }
  Nanos usual_round_trip() const { return usual_round_trip_; }
  uint64_t periods() const { return periods_; }

 private:
  static constexpr int kLagsUntilShunned = 2;

  bool any_is_shunned_ = false;
  std::vector<Record> records_;
  std::vector<ReplyTimes> replies_;  // As the period began.
  std::vector<Nanos> excused_;       // In this period, by node.
  Nanos usual_round_trip_ = 0;
  uint64_t periods_ = 0;
};

}  // namespace farlist
