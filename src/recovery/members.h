// The first half of recovery.h: giving the directory its nodes, their leases and the council back.
#pragma once

#include "directory/council.h"
#include "recovery/draft.h"

namespace farlist::recovery {

// Ascending by id. It leaves out the other kinds of record.
Answer<std::vector<Registration>> registrations_in(const Records& records);

// The nodes as they remember each other, and which of their ledgers answer this host.
class Members {
 public:
  // Only reads. It fails unless those that answer can carry the council.
  static Answer<Members> find(const Report& report, Ledgers& ledgers);

  bool answers(NodeId node) const;

  // Sees to it that no earlier state of etcd is believed any more, and then writes the records
  // under a generation that is being rebuilt (J5).
  Answer<void> restore(Draft& draft);

 private:
  Members(const Report& report, Ledgers& ledgers) : report_(report), ledgers_(ledgers) {}

  Ledgers::Words read_all(const Seats& seats, uint32_t offset);
  Answer<void> check_enough(const Ledgers::Words& answered) const;
  Answer<uint64_t> void_marks(Draft& draft);
  Answer<LeaseRecord> lease_of(const NodeInfo& node);
  uint64_t fresh_version(const std::string& key) const;

  const Report& report_;
  Ledgers& ledgers_;
  std::vector<Registration> nodes_;
  Council council_;
  Seats answering_;
};

}  // namespace farlist::recovery
