// How a node's id passes to a new process (R11).
//
// Clients take the new process's empty regions as proof that the old one's memory is gone. Two old
// ones that are only cut off could then go on serving a home that the others have given up. So the
// id passes only once the last process is known to have ended (membership/fate.h), or no home needs
// it. Until then the record says that an *heir* waits, which drains the node.
//
// A home that is alone may have no other place for its mirror than the heir, so its fallback (R14)
// cannot be drained. The heir *inherits* that: it copies the home into the fallback's region first.
//
// After a reboot the proof of the end is on the disk, if at all (vote_folder.h).
#pragma once

#include <string>
#include <vector>

#include "directory/cluster_directory.h"
#include "node/node.h"

namespace farlist {

class Succession {
 public:
  struct Parts {
    const NodeOptions& options;
    ClusterDirectory& directory;
    const ClusterSettings& settings;
    const std::string& secret;
    LifeLock& lock;
    Coroner& coroner;
    Tombstone& tombstone;
    // Nobody reaches these two before the id has passed.
    fabric::NodeMemory& memory;
    fabric::Gate* gate;  // Null in a cluster without leases.
    Storage* storage;    // Null unless the node is durable.
  };

  explicit Succession(const Parts& parts) : parts_(parts) {}

  // The refusals that need no wait: an earlier process still answers, or `self` does not fit it.
  Answer<void> check_may_follow(const NodeInfo& self);
  // Registers `self`, whose server runs, and waits for as long as that takes. Fails on a stop
  // signal, if the cluster is removed, or if the last process turns out to be running. Gives the id
  // of its ledger.
  Answer<LedgerId> take_id(Registration self);

 private:
  Answer<void> check_fits(const NodeInfo& last, const NodeInfo& self) const;
  Fate fate_of(const NodeInfo& last, bool is_absent, const ProcessIdentity& self);
  LedgerId take_over_ledger(const NodeInfo& last, const Fate& fate, LedgerId fresh);
  Answer<void> check_silent(const NodeInfo& last);
  Answer<void> check_misses_a_call(const NodeInfo& last);
  Answer<void> check_not_needed(const NodeInfo& last);
  Answer<size_t> inherit_fallbacks(NodeId id, std::span<const Placement> placements);
  void disown_fallbacks();

  const Parts parts_;
  std::vector<RegionId> inherited_;
  fabric::Incarnation silent_ = 0;  // The process that was last found not to answer.
};

}  // namespace farlist
