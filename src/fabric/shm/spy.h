// Asks the kernel why a node is silent, as a spy of Falcon does (Leners and others, SOSP 2011).
// journal/wrong-suspicions.md has the reasons.
#pragma once

#include "base/proc.h"
#include "fabric/shm/layout.h"
#include "fabric/transport.h"

namespace farlist::fabric::shm {

class Spy {
 public:
  Sighting look_at(const SegmentHeader& header, NodeId node, Generation generation) const {
    // In another pid namespace the thread's id would name a stranger.
    const uint64_t wanted = SegmentHeader::namespace_tag(generation, pid_namespace_);
    if (pid_namespace_ == 0 || header.namespace_tags[node].load() != wanted) return Sighting::kNone;
    const char state = proc::status_of(generation.thread()).value_or(proc::Status{}).state;
    // The kernel ends a generation before it gives the id to another thread.
    if (header.statuses[node].generation.load() != generation) return Sighting::kNone;
    if (state == 'R') return Sighting::kAtWork;
    return state == 'T' ? Sighting::kStopped : Sighting::kNone;
  }

 private:
  const uint64_t pid_namespace_ = proc::shows_own_pids() ? proc::own_namespace("pid") : 0;
};

}  // namespace farlist::fabric::shm
