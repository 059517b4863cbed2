// How a node's id passes to a new process (R11).
//
// Clients take the new process's empty regions as proof that the old one's memory is gone. Two old
// ones that are only cut off could then go on serving a home that the others have given up. So the
// id passes only once the last process is known to have ended, or no home needs it. Until then the
// record says that an *heir* waits, which drains the node.
//
// A home that is alone may have no other place for its mirror than the heir, so its fallback (R14)
// cannot be drained. The heir *inherits* that: it copies the home into the fallback's region first.
//
// A machine that is cloned while a node runs has a *twin* of that process, whose end must not pass
// for the node's. Nothing on the machine tells the two apart, but the network does: the node is the
// one to which its address leads. So an end counts only where a sponsor has shown that
// (sponsorship.h).
#pragma once

#include <string>
#include <vector>

#include "cluster/life_lock.h"
#include "cluster/node.h"
#include "cluster/sponsorship.h"
#include "directory/cluster_directory.h"
#include "directory/location.h"
#include "fabric/server.h"

namespace farlist {

class Succession {
 public:
  Succession(const NodeOptions& options, const Location& location, ClusterDirectory& directory,
             const ClusterSettings& settings, const std::string& secret, LifeLock& lock,
             Sponsorship& sponsorship, fabric::NodeMemory& memory)
      : options_(options),
        location_(location),
        directory_(directory),
        settings_(settings),
        secret_(secret),
        lock_(lock),
        sponsorship_(sponsorship),
        memory_(memory) {}

  // Fails if an earlier process still answers as node `id`.
  Answer<void> check_not_running(NodeId id);
  // Registers `self`, whose `server` runs, and waits for as long as that takes. Fails on a stop
  // signal, or if the last process turns out to be running.
  Answer<void> take_id(const Registration& self, fabric::Server& server);
  // Whether a process of this node is in a cluster that has no other host. A clone of that is a
  // cluster of its own, in which the twin is the node.
  bool is_on_the_only_host(const NodeInfo& node) const;

 private:
  bool has_ended(const NodeInfo& last, fabric::Server& server);
  Answer<void> check_silent(const NodeInfo& last);
  Answer<void> check_not_needed(const NodeInfo& last);
  Answer<size_t> inherit_fallbacks(NodeId id, std::span<const Placement> placements);
  void disown_fallbacks();

  const NodeOptions& options_;
  const Location& location_;
  ClusterDirectory& directory_;
  const ClusterSettings& settings_;
  const std::string& secret_;
  LifeLock& lock_;
  Sponsorship& sponsorship_;
  fabric::NodeMemory& memory_;  // No client reaches it before the id has passed.
  std::vector<RegionId> inherited_;
  fabric::Incarnation silent_ = 0;  // The process that was last found not to answer.
};

}  // namespace farlist
