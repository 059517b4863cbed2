// How a node's id passes to a new process (R11).
//
// Clients take the new process's empty regions as proof that the old one's memory is gone. Two old
// ones that are only cut off could then go on serving a home that the others have given up. So the
// id passes only once the last process is known to have ended, or no home needs it. Until then the
// record says that an *heir* waits, which drains the node.
#pragma once

#include <string>

#include "cluster/life_lock.h"
#include "cluster/node.h"
#include "directory/cluster_directory.h"

namespace farlist {

class Succession {
 public:
  Succession(const NodeOptions& options, ClusterDirectory& directory,
             const ClusterSettings& settings, const std::string& secret, LifeLock& lock)
      : options_(options),
        directory_(directory),
        settings_(settings),
        secret_(secret),
        lock_(lock) {}

  // Fails if an earlier process still answers as node `id`.
  Answer<void> check_not_running(NodeId id);
  // Registers `self`, which must be serving, and waits for as long as that takes. Fails on a stop
  // signal, or if the last process turns out to be running.
  Answer<void> take_id(const Registration& self);

 private:
  bool has_ended(const NodeInfo& last) const;
  Answer<void> check_silent(const NodeInfo& last);
  Answer<void> check_not_needed(const NodeInfo& last);

  const NodeOptions& options_;
  ClusterDirectory& directory_;
  const ClusterSettings& settings_;
  const std::string& secret_;
  LifeLock& lock_;
  fabric::Incarnation silent_ = 0;  // The process that was last found not to answer.
};

}  // namespace farlist
