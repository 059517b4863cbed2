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

#include <functional>
#include <memory>

#include "directory/cluster_directory.h"
#include "directory/council.h"
#include "recovery/reports.h"

namespace farlist::recovery {

// Whether a node that is seen with this record may be absent before it is seen again.
bool is_being_called(const NodeInfo& node);

// A power cut leaves no time to note that the last mark was timely (reports.h). So a durable node
// has these words in its log, beside the mark.
struct Timeliness {
  uint64_t marked_at = 0;  // Or later. Both times are by the clock of the process that wrote them.
  uint64_t timely_until = 0;
  uint64_t digest = 0;  // Of the memory that this was true of.

  static uint64_t digest_of(const Report& memory);
  bool holds_for(const Report& memory) const {
    return marked_at < timely_until && digest == digest_of(memory);
  }
};

class Chronicle {
 public:
  // `unheeding` is a store of Heed::kNothing. `memory` is that of this incarnation's last process.
  Chronicle(NodeId self, std::unique_ptr<Store> unheeding, Report memory = {})
      : self_(self), unheeding_(std::move(unheeding)), memory_(std::move(memory)) {}

  const Report& memory() const { return memory_; }
  Nanos timely_until() const { return timely_until_; }
  // For what the last process has left in the log.
  void note_last_mark(Mark mark, const Timeliness& timeliness) {
    if (timeliness.holds_for(memory_)) memory_.timely_marks[self_] = mark.word;
  }

  // The time until `keep` is to be called next. It is short at first, so that a new node soon has
  // something to report.
  Nanos pause();
  // To be called with the node's ledger, right before the directory is asked for its record.
  void note_mark(std::span<uint64_t> ledger);
  // To be called right after `directory` was asked for the node's record.
  void keep(ClusterDirectory& directory, const Answer<NodeInfo>& record, const LeaseRecord& lease);

  // For a process that has resumed and has no lease yet. It is `ahead` if etcd lacks what it
  // remembers. If `recover` has asked, it reports with the lease that `prove` gives, if any.
  Answer<bool> is_ahead_of(Store& store) const;
  Answer<void> report_from_disk(const std::string& endpoint,
                                const std::function<Answer<LeaseRecord>()>& prove);

 private:
  bool is_due(const Record& request) const {
    return !request.value.empty() && request != answered_;
  }
  bool is_older(const Record& held) const;
  bool is_asked_in(Store& heeding);
  Answer<void> read(Store& store, const NodeInfo& self);
  Answer<void> follow_unheard(Store& store);
  void note_followed();
  Answer<void> read_all(Store& store);
  Answer<std::set<NodeId>> note_calls(const std::vector<Record>& nodes, const Records& before);
  Answer<void> take_snapshot(Store& store, const std::vector<Record>& nodes);
  Answer<void> report_if_asked(Store::Condition condition, const LeaseRecord& lease);
  Answer<void> answer(const Record& request, bool objects, const LeaseRecord& lease);

  const NodeId self_;
  const std::unique_ptr<Store> unheeding_;
  Report memory_;
  std::string endpoint_;  // Once it has reported from its disk.
  Records unheard_;       // The nodes' records as last read, if that reading has not counted.
  Record answered_;       // The latest request.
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
