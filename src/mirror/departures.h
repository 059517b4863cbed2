// Keeps one client from failing homes away from the same node again and again (R9).
//
// A node that has failed gets no copies. So if a home has left a node that this client suspects,
// and is then back on it, others can reach the node, and the fault lies with this client or its
// link. Two such clients, cut off from different machines, would drive a home from one to the other
// as fast as it can be copied. Instead each then takes no home off that node, and its calls on
// those homes end in `unavailable`. If the node does fail, those who could reach it act at once.
//
// Nothing waits until some home has come back. All is forgotten once the node has restarted, has
// answered for a while, or has missed a roll call. The wait also has an end, each time a later one,
// since all the others may be gone. It is short if the node has answered this client since the home
// left: it may only have paused, and if it now dies, every client is in the same position.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>

#include "mirror/batcher.h"

namespace farlist {

class Departures {
 public:
  enum Role : uint8_t { kCopy, kStandby };

  explicit Departures(Batcher& batcher) : batcher_(batcher) {}

  // Takes note that a home which had a region at `site` now has the placement `after`.
  void note_leaving(HomeId home, Role role, Site site, const Placement& after) {
    const NodeId node = site.node;
    if (!site.exists() || !batcher_.suspected(node)) return;
    if (node == after.primary.node || node == after.mirror.node || node == after.standby.node)
      return;
    Trouble& trouble = trouble_of(node);
    trouble.homes_that_left[home] = role;
    trouble.last_left_at = batcher_.scheduler().now();
  }

  // Takes note that a home has a region at `site`. A standby is no news of a home that was seen to
  // leave by its fence keys, since those say nothing of standbys.
  void note_presence(HomeId home, Role role, Site site) {
    if (!troubles_.contains(site.node)) return;
    Trouble& trouble = trouble_of(site.node);
    const auto left = trouble.homes_that_left.find(home);
    if (left == trouble.homes_that_left.end() || role > left->second) return;
    if (!trouble.waits_since) trouble.waits_since = trouble.last_left_at;
  }

  // Whether this client must take no home off the node for now. Never, unless it suspects it.
  bool spares(NodeId node) {
    return batcher_.suspected(node) && troubles_.contains(node) && trouble_of(node).waits_since;
  }

  void forget(NodeId node) { troubles_.erase(node); }

 private:
  struct Trouble {
    Nanos since = 0;
    absl::flat_hash_map<HomeId, Role> homes_that_left;  // Since the last wait ended.
    Nanos last_left_at = 0;
    std::optional<Nanos> waits_since;
    Nanos long_wait = tuning::kFirstFailoverBackoff;
    Nanos short_wait = tuning::kFirstShortBackoff;
  };

  // Only the node's present trouble counts.
  Trouble& trouble_of(NodeId node) {
    Trouble& trouble = troubles_[node];
    const Nanos since = batcher_.troubled_since(node);
    if (trouble.since != since) trouble = {.since = since};
    if (!trouble.waits_since) return trouble;
    const bool has_answered = batcher_.heard_at(node) > *trouble.waits_since;
    Nanos& wait = has_answered ? trouble.short_wait : trouble.long_wait;
    if (batcher_.scheduler().now() - *trouble.waits_since < wait) return trouble;
    wait = has_answered ? std::min(2 * wait, tuning::kLongestShortBackoff)
                        : std::min(4 * wait, tuning::kLongestFailoverBackoff);
    trouble.waits_since.reset();
    trouble.homes_that_left.clear();
    return trouble;
  }

  Batcher& batcher_;
  absl::flat_hash_map<NodeId, Trouble> troubles_;
};

}  // namespace farlist
