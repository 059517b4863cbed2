#include "mirror/laggards.h"

#include <algorithm>
#include <utility>

namespace farlist {
namespace {

// A node lags if it takes twice the usual time, and this much more.
constexpr Nanos kLeastLag = 2 * kMillisecond;

Nanos upper_quartile(std::vector<Nanos> times) {
  if (times.empty()) return 0;
  const auto quartile = times.begin() + (std::ssize(times) - 1) * 3 / 4;
  std::ranges::nth_element(times, quartile);
  return *quartile;
}

}  // namespace

void Laggards::excuse(NodeId node, Nanos time) {
  if (node >= excused_.size()) excused_.resize(node + 1);
  excused_[node] += time;
}

void Laggards::note(std::span<const ReplyTimes> replies) {
  ++periods_;
  records_.resize(replies.size());
  replies_.resize(replies.size());
  excused_.resize(replies.size());
  std::vector<Nanos> round_trips;
  std::vector<Nanos> delays(replies.size());  // The node's own part of its round trip.
  for (size_t node = 0; node < replies.size(); ++node) {
    const ReplyTimes before = std::exchange(replies_[node], replies[node]);
    const auto count = static_cast<Nanos>(replies[node].count - before.count);
    records_[node].round_trip = count != 0 ? (replies[node].total - before.total) / count : 0;
    const Nanos excused = std::exchange(excused_[node], 0);
    if (count == 0) continue;
    round_trips.push_back(records_[node].round_trip);
    delays[node] = records_[node].round_trip - excused / count;  // I2
  }
  usual_round_trip_ = upper_quartile(std::move(round_trips));  // I1
  any_is_shunned_ = false;
  for (size_t node = 0; node < records_.size(); ++node) {
    Record& record = records_[node];
    record.has_lagged = delays[node] > 2 * usual_round_trip_ + kLeastLag;
    if (record.round_trip != 0) {
      record.lags = std::clamp(record.lags + (record.has_lagged ? 1 : -1), 0, kMostLags);
    }
    any_is_shunned_ |= record.lags >= kLagsUntilShunned;
  }
}

}  // namespace farlist
