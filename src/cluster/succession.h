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
// for the node's. Nothing on the machine tells the two apart, but the witnesses do: the node is the
// one that has made the latest beat (lease.h). So an end counts only if the lock's file has that.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/life_lock.h"
#include "cluster/node.h"
#include "directory/cluster_directory.h"

namespace farlist {

class Succession {
 public:
  using LatestCheck = std::function<Answer<void>(const NodeInfo&, Beat)>;

  Succession(const NodeOptions& options, ClusterDirectory& directory,
             const ClusterSettings& settings, const std::string& secret, LifeLock& lock,
             LatestCheck check_latest, fabric::NodeMemory& memory)
      : options_(options),
        directory_(directory),
        settings_(settings),
        secret_(secret),
        lock_(lock),
        check_latest_(std::move(check_latest)),
        memory_(memory) {}

  // Fails if an earlier process still answers as node `id`.
  Answer<void> check_not_running(NodeId id);
  // Registers `self`, whose server runs, and waits for as long as that takes. Fails on a stop
  // signal, or if the last process turns out to be running.
  Answer<void> take_id(const Registration& self);

 private:
  bool has_ended(const NodeInfo& last);
  Answer<void> check_silent(const NodeInfo& last);
  Answer<void> check_not_needed(const NodeInfo& last);
  Answer<size_t> inherit_fallbacks(NodeId id, std::span<const Placement> placements);
  void disown_fallbacks();

  const NodeOptions& options_;
  ClusterDirectory& directory_;
  const ClusterSettings& settings_;
  const std::string& secret_;
  LifeLock& lock_;
  LatestCheck check_latest_;
  fabric::NodeMemory& memory_;  // No client reaches it before the id has passed.
  std::vector<RegionId> inherited_;
  fabric::Incarnation silent_ = 0;  // The process that was last found not to answer.
};

}  // namespace farlist
