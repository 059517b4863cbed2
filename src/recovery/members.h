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
  Members(Report& report, Ledgers& ledgers, Draft& draft, bool gives_up_data)
      : report_(report), ledgers_(ledgers), draft_(draft), gives_up_data_(gives_up_data) {}

  // Asks the ledgers of the nodes that the report has. To be called before all else.
  Answer<void> call_roll();
  bool answers(NodeId node) const;
  // Those that answer, and whose reports are missing.
  std::vector<NodeId> unreported() const;
  // Those that may live, and do not answer. Witnesses are among them.
  std::vector<NodeInfo> silent() const;
  // Finds those of the silent that have their logs, and only wait (membership/waiting.h).
  Answer<void> look_for_waiters();
  const Waiters& waiters() const { return waiters_; }
  // The operator's word does not count while a node waits, since its log may have what is missing.
  bool may_give_up_data() const { return gives_up_data_ && waiters_.empty(); }
  // What an operator can do about silent `machines`. --give-up-data would have this `effect`.
  std::string advise(const std::string& machines, std::string_view effect) const;
  bool carry_the_council() const { return carry_the_council(answering_); }
  // Whether any node may have been absent without a chronicler's knowing of it (chronicle.h).
  bool may_have_missed_a_call() const { return may_have_missed_a_call_; }

  // Only reads, and fails if `restore` would refuse.
  Answer<void> rehearse();
  // Sees to it that no earlier state of etcd is believed any more, and then writes the records
  // under a generation that is being rebuilt (J5).
  Answer<void> restore();

 private:
  bool show_unfollowed_writes(const Ledgers::Words& marks) const;
  bool is_durable() const;
  Seats ended_among(const Seats& seats) const;
  bool carry_the_council(const Seats& present) const;
  bool can_fence_the_silent(const Seats& present) const;
  Answer<void> check_enough(const Seats& present) const;
  Answer<void> learn_of_later_processes();
  Answer<bool> learn_of_later_process(const NodeInfo& node, const Records& held);
  Answer<uint64_t> void_marks();
  LeaseRecord remembered_lease(const NodeInfo& node) const;
  Answer<LeaseRecord> lease_of(const NodeInfo& node);
  uint64_t fresh_version(const std::string& key) const;

  Report& report_;
  Ledgers& ledgers_;
  Draft& draft_;
  const bool gives_up_data_;
  std::vector<Registration> nodes_;
  Council council_;
  Seats answering_;
  Waiters waiters_;
  bool may_have_missed_a_call_ = false;
};

}  // namespace farlist::recovery
