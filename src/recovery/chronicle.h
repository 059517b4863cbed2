// What a node remembers of the directory, in case that is lost. It reports this when `recover`
// asks, even if it finds nothing amiss, since it may know more than those that do.
//
// Each node remembers its own records. A few are *chroniclers*: those of the council, and the first
// ones. They also follow the records of all nodes and leases, so a machine that is down is known
// with its id, its process and its witnesses, whatever became of etcd. After each change of a
// node's record they read the homes' too, which tells plan.h of what cannot have happened since.
//
// A roll call can pass while no chronicler reads etcd. But a home goes on alone only by a write
// that has reached the council's marks. So a chronicler also tells up to which mark it has
// followed.
//
// Only answers that have counted are remembered (C1 of council.h), so all are of one history.
#pragma once

#include <memory>

#include "directory/cluster_directory.h"
#include "directory/council.h"
#include "recovery/reports.h"

namespace farlist::recovery {

// Whether a node that is seen with this record may be absent before it is seen again.
bool is_being_called(const NodeInfo& node);

class Chronicle {
 public:
  // `unheeding` is a store of Heed::kNothing.
  Chronicle(NodeId self, std::unique_ptr<Store> unheeding)
      : self_(self), unheeding_(std::move(unheeding)) {}

  // The time until `keep` is to be called next. It is short at first, so that a new node soon has
  // something to report.
  Nanos pause();
  // To be called with the node's ledger, right before the directory is asked for its record.
  void note_mark(std::span<uint64_t> ledger);
  // To be called right after `directory` was asked for the node's record.
  void keep(ClusterDirectory& directory, const Answer<NodeInfo>& record, const LeaseRecord& lease);

 private:
  bool is_due(const Record& request) const {
    return !request.value.empty() && request != answered_;
  }
  bool is_asked_in(Store& heeding);
  Answer<void> read(Store& store, const NodeInfo& self);
  Answer<void> follow_unheard(Store& store);
  void note_followed();
  Answer<void> read_all(Store& store);
  Answer<std::set<NodeId>> note_calls(const std::vector<Record>& nodes, const Records& before);
  Answer<void> take_snapshot(Store& store, const std::vector<Record>& nodes);
  Answer<void> report_if_asked(Store::Condition condition, const LeaseRecord& lease);

  const NodeId self_;
  const std::unique_ptr<Store> unheeding_;
  Report memory_;
  Records unheard_;  // The nodes' records as last read, if that reading has not counted.
  Record answered_;  // The latest request.
  Mark mark_;
  Nanos mark_noted_at_ = 0;
  Nanos timely_until_ = 0;
  Nanos pause_ = 0;
  Nanos read_at_ = 0;
  Nanos looked_for_request_at_ = 0;
  Nanos snapshot_taken_at_ = 0;
  Nanos snapshot_pause_ = 0;
};

}  // namespace farlist::recovery
