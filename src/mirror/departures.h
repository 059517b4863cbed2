// Keeps one client from failing the same home away from the same node again and again (R9).
//
// A node that has failed gets no copies. So if a home has left a node that this client suspects,
// and is then back on it, others can reach the node, and the fault lies with this client or its
// link. Two such clients, cut off from different machines, would drive a home from one to the other
// as fast as it can be copied. Instead each waits, twice as long every time, and its calls on that
// home end in `unavailable`.
//
// Nothing waits for a home's first departure from a node. All is forgotten once the node has
// restarted, has answered for a while, or has missed a roll call. Other clients have their own
// counts, so they still act at once if the node does fail.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "mirror/batcher.h"

namespace farlist {

class Departures {
 public:
  explicit Departures(Batcher& batcher) : batcher_(batcher) {}

  // Takes note that a home which had a copy or its standby at `site` now has the placement `after`.
  void note(HomeId home, Site site, const Placement& after) {
    const NodeId node = site.node;
    if (!site.exists() || !batcher_.suspected(node)) return;
    if (node == after.primary.node || node == after.mirror.node || node == after.standby.node)
      return;
    const Nanos wait = std::clamp(2 * last(home, node).wait, tuning::kFirstFailoverBackoff,
                                  tuning::kLongestFailoverBackoff);
    departures_[{home, node}] = {batcher_.scheduler().now(), wait};
  }

  // How long until this client may take the home off the node again. Zero unless it suspects it.
  Nanos time_left(HomeId home, NodeId node) const {
    if (!batcher_.suspected(node)) return 0;
    const Departure departure = last(home, node);
    if (departure.wait == 0) return 0;
    return std::max<Nanos>(0, departure.at + departure.wait - batcher_.scheduler().now());
  }

  void forget(NodeId node) {
    absl::erase_if(departures_, [node](const auto& one) { return one.first.second == node; });
  }

 private:
  struct Departure {
    Nanos at = 0;
    Nanos wait = 0;  // Until the next.
  };

  // Only those of the node's present trouble count.
  Departure last(HomeId home, NodeId node) const {
    const auto found = departures_.find({home, node});
    if (found == departures_.end() || found->second.at < batcher_.troubled_since(node)) return {};
    return found->second;
  }

  Batcher& batcher_;
  absl::flat_hash_map<std::pair<HomeId, NodeId>, Departure> departures_;
};

}  // namespace farlist
