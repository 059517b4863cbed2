// The one answer to "has that node's process ended?" (R11). An end means that its memory answers
// nobody, now or later. Silence never shows that, and only these do:
//
//   - the directory has recorded it, for one of the next reasons;
//   - the process has said so itself;
//   - its lock is released (life_lock.h);
//   - it has been fenced (L4 of lease.h);
//   - an operator has made sure of it.
//
// A machine that is cloned while a node runs has a *twin* of that process, whose word or lock must
// not pass for the node's. Nothing on the machine tells the two apart, but the witnesses do: the
// node is the one that has made the latest beat. A twin that is paused or cut off may have made
// that one too. So an end on the word of a lock is recorded only once every twin has been fenced.
//
// After a reboot the votes on disk stand for the lock. But a disk can be moved while its process
// lives on, and fencing that would destroy its memory. So a disk never gives up a copy that a home
// may need, unless an operator has *waived* that. Nor does the lock of a reloaded process.
//
//   waivers/ID   incarnation, and the revision since which its heir waits
#pragma once

#include "directory/ledgers.h"
#include "directory/location.h"
#include "membership/life_lock.h"
#include "membership/testimony.h"
#include "membership/vouchers.h"
#include "membership/vouching.h"

namespace farlist {

// A process's lease, and those who vote on it beside the record.
struct Term {
  LeaseRecord record;
  Seats witnesses;  // With the processes that now serve their ledgers.
  Seats excused;    // Those that have ended (L6), or have testified.
  Seats gone;       // As in SeatNews.

  static Answer<Term> of(ClusterDirectory& directory, const NodeInfo& process);
  static Answer<Term> with(ClusterDirectory& directory, const LeaseRecord& record);
  bool is_quorum(const Seats& in_favour) const;  // Together with the record.
  Seats missing_from(const Seats& in_favour) const;
};

// Watches its witnesses for most of a second. False proves nothing.
bool is_seen_beating(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& process);
// Fails unless a quorum shows that no copy of the process has got beyond `beat`. Failing a
// quorum, it goes by the `testimonies`, if it is given any.
Answer<Term> check_latest(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& process,
                          Beat beat, Testimonies* testimonies = nullptr);
// L4 without its wait. It can be repeated from any point.
Answer<void> stop_renewals(Store& store, Ledgers& ledgers, NodeId node, Term term);
// Fails unless the reasons for a fence still hold.
using CheckGrounds = std::function<Answer<void>()>;
// What the operator has said of a process.
enum class ProcessIs : uint8_t { kInDoubt, kEnded };
// L4 and L10. It changes nothing unless enough witnesses answer, or the process is said to have
// ended. It fails if the process has renewed its lease since `check_grounds` began. Unless etcd is
// trusted, it also fails if the vote may not be given up (V2 of vouchers.h), even after the fence.
Answer<void> fence(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& process,
                   const CheckGrounds& check_grounds, EtcdIs etcd,
                   ProcessIs said = ProcessIs::kInDoubt);
// Lets the heir that now waits in this record go by its disk, whatever homes need.
Answer<void> waive_copies(Store& store, const NodeInfo& process);

struct Fate {
  enum Kind : uint8_t {
    kEnded,
    kRunning,  // On this kernel, though it may be stopped.
    kUnknown,
  };

  Kind kind = kUnknown;
  std::string doubt;  // Why its released lock does not count, if so.
  // The words of its ledger, if it has ended and the next process may take over its seats.
  std::vector<uint64_t> ledger;
  std::optional<Term> term;  // If the end rests on the lock, and a twin may live on.
  // If not, to record this end gives up a mark that nobody has read (V2 of vouchers.h).
  bool is_mark_known = false;
};

// Its calls block. It works while the council lacks a majority, since it is ends that mend that.
class Coroner {
 public:
  // Fails unless every home has a current copy on another node than this, which is neither fenced
  // nor awaited by an heir.
  using CheckDispensable = std::function<Answer<void>(ClusterDirectory&, Ledgers&, NodeId)>;

  static Answer<Coroner> open(const std::string& cluster, const std::string& secret_file);

  // For an heir, which has found these (node/vote_folder.h). They count for an absentee, and for a
  // process that has stopped in order.
  void note_votes_on_disk(fabric::Incarnation process, Remains votes);

  struct Heir {
    Vouching machine;         // Its boot and generation.
    bool has_called = false;  // In vain. It then gives and takes testimonies (T3).
  };
  Fate fate_of(const NodeInfo& process, const std::optional<Heir>& heir = {});
  // Must succeed before the directory gets this end, or the node's next process. It fails, and does
  // not wait, while a twin's lease may last.
  Answer<void> stop_twins(const NodeInfo& process, const Fate& fate);
  // Without this, every such lease is waited out, and a disk ends no process without a waiver.
  void judge_copies_by(CheckDispensable check) { check_dispensable_ = std::move(check); }
  // V1 of vouchers.h, for what the node has left on this machine.
  Answer<void> check_remains_consent(const NodeInfo& process);
  // V2
  Answer<void> check_may_forget(const NodeInfo& process, const Fate& fate);
  // Fails if the process `is_seen_beating`. For those who are about to do it harm.
  Answer<void> check_not_beating(const NodeInfo& process);
  // Also fails if its ledger answers.
  Answer<void> check_silent(const NodeInfo& process);
  // For the process itself, once it has stopped beating. It calls `stop_serving` in any case.
  // It `bequeaths` if its ledger lies in its lock's file.
  Answer<void> record_own_end(const NodeInfo& self, Beat last, bool bequeaths,
                              const std::function<void()>& stop_serving);
  // For any neighbour on the same kernel. It asks nobody unless the process's lock is released.
  // It leaves the third of three machines to its next process, which inherits the vote.
  void record_end_if_seen(NodeId node, fabric::Incarnation process);
  // For an operator. It fences the process, or in a cluster without leases refuses a running one.
  Answer<void> bring_to_an_end(const NodeInfo& process, bool for_good,
                               const CheckGrounds& check_grounds, EtcdIs etcd,
                               ProcessIs said = ProcessIs::kInDoubt);

  // It fails to list the homes only if a seat objects.
  ClusterDirectory& directory() { return *directory_; }
  // Null in a cluster without leases.
  Ledgers* ledgers() { return ledgers_.get(); }

 private:
  Coroner() = default;

  bool sees_the_end_of(const Registration& one) const;
  bool has_the_third_vote(const NodeInfo& process);
  bool is_dispensable(NodeId node);
  bool may_give_up_copies(const NodeInfo& claimed);
  // The clone of a host that has a whole cluster has a cluster of its own, where the twin is the
  // node.
  bool may_have_twins() const { return ledgers_ && !is_on_one_host_; }

  std::filesystem::path locks_;
  std::unique_ptr<ClusterDirectory> directory_;
  std::unique_ptr<Ledgers> ledgers_;
  Testimonies testimonies_;
  fabric::Incarnation owner_of_votes_ = 0;
  Remains votes_;
  CheckDispensable check_dispensable_;
  std::map<fabric::Incarnation, Nanos> silent_from_;  // When no twin can do harm any more.
  bool is_on_one_host_ = false;
};

}  // namespace farlist
