// The beat that a process logs in etcd every few seconds (L9 of lease.h).
//
//   beats/ID    incarnation, a recent beat
#pragma once

#include "membership/lease_record.h"

namespace farlist {

// What a process remembers of its writes to the log. It offers one beat until it has found that
// there, so two words cover all that it has written, and all that may yet land.
class BeatLog {
 public:
  // A process that resumes (L14) takes every beat up to that on its disk for its own.
  explicit BeatLog(Beat resumed = {}) : found_(resumed), offered_(resumed) {}

  // Another copy of the process has written this. How far the reader has come since is no excuse,
  // or a restored node would only have to outwait the evidence. An older beat may be its own, in an
  // etcd that has gone back.
  bool is_foreign(Beat logged) const {
    return logged != offered_ && found_.is_outrun_by(logged.word);
  }

  // Requires that `carried` has just had a quorum. So a copy that its witnesses have outrun writes
  // nothing that could stop the original.
  void offer_if_due(Beat carried);
  // Requires that it is not foreign.
  void hear(Beat logged);

  // Gives the beat that the log has for this process, if any. Unless that is foreign, it first
  // tries to replace it by the offer. It blocks, so it runs beside the lease, on a copy.
  Answer<Beat> visit(Store& store, const NodeInfo& self) const;
  static Answer<Beat> read(Store& store, const NodeInfo& self);

 private:
  Beat found_;    // The latest of its own that it has found there.
  Beat offered_;  // The same, if no write is owed.
};

}  // namespace farlist
