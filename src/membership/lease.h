// How a node proves that it is the node, and that its memory is its latest. Without that proof it
// answers nothing (fabric/gate.h).
//
// Its life is a chain of *beats*, five a second. Each goes by a CAS into the ledgers of its
// *witnesses*, which are nodes of up to four other machines. Its record in the directory names
// them (lease_record.h).
//
// L1: A *quorum* is more than half of the witnesses, or else half of them and the record. So any
//     two quorums meet, and not in the node's own machine. A sound cluster needs no etcd.
// L2: A beat's count rises only once a quorum has the last. A process that finds a beat which it
//     has not made, with its own count or more, is *outrun*: it is an old copy of the node, and
//     stops for good.
// L3: A *round* asks for a quorum for the latest beat. It opens the gate until five seconds after
//     it began, and for the challenges that had come by then.
// L4: To *fence* a process is to put the last beat of its term into a quorum that has its
//     record, and to wait five seconds. It then answers nobody, wherever it is (fate.h). For L6 it
//     counts only witnesses that have exited. One that was only given up may live on, and vote.
// L5: Only the process changes its witnesses. It first makes a beat that has a quorum of the old
//     ones and one of the new, and needs both until the record names the new. It never calls a
//     change off, since a copy of it might complete that. Nor may a copy that is still in the midst
//     of it put the old ones back, so within one beat only the end of a change names others.
// L6: If the others are known to have ended, the witnesses that are left and the record are a
//     quorum.
// L7: Each batch of held replies (G7) gets a *notch*, which goes into the ledgers beside the beat.
//     A vote is always for both, and counts for all earlier batches too. A batch is *open* until
//     more than half of the witnesses have its notch or a later one, and then leaves. A few may be
//     open at once. A notch that the process has not made outruns it, unless its count is below
//     those of all open batches and of the latest. So of two copies only one ever releases a batch
//     that it has closed by itself: the other would first have had to overwrite such a notch.
// L8: etcd is too slow to vote on each batch. So those who have carried a new beat together with
//     the record are its *deputies*, and their votes release a batch too. They stay so until a
//     round is carried without the record, or names others. Half of the witnesses need no record
//     for that if the others' addresses refuse connections, as after a crash.
// L9: Every few seconds a beat is *logged* in etcd, for the case that the witnesses are put back in
//     time too. A logged beat that the process has not written outruns it. Nothing waits for that.
// L10: Whoever would fence a process for its silence reads its record, leaves a *summons* with a
//     quorum, and only then judges it. A process that finds a summons removes it, and does without
//     that witness until it has then rewritten its record. So a process that has woken makes the
//     fence fail, however late that comes, or else learns of it before it serves.
// L11: A restore breaks every connection that has been used since the snapshot. So a new connection
//     waits for a *look* at the logged beat, unless etcd is away or slow.
// L12: A reloaded process (G9) makes no beat and no batch, and releases none. More than half of its
//     witnesses vouch for it, by carrying a round that began after the reload. Neither the record
//     nor deputies will do, since some who heard of the last batch must be among them. Otherwise
//     it takes an operator (plea.h).
// L13: A process with a disk sends a beat only once that is on the disk. Each vote is also for its
//     *stamp*, the latest group on the disk that has changed a region. A later stamp outruns it.
// L14: A process that resumes from a disk (resumption.h) enrols with the beat after the disk's.
// That
//     write shuts out any that the last process has left under way, and any other process on a copy
//     of the disk. Its first round is for that beat.
#pragma once

#include <deque>
#include <map>

#include "directory/ledgers.h"
#include "fabric/gate.h"
#include "membership/beat_log.h"
#include "membership/electorate.h"

namespace farlist {

// It never blocks, and refers to nothing. So the simulator can copy it, as a snapshot would.
class Lease {
 public:
  static constexpr size_t kWitnesses = 4;
  static constexpr size_t kMostOpenBatches = 4;
  static constexpr Nanos kBeatPeriod = 200 * kMillisecond;
  // It outlasts an election in etcd, whose leader may have died with a witness.
  static constexpr Nanos kLength = 5 * kSecond;

  // All that a lease acts through. keeper.h has the real one.
  class Host {
   public:
    virtual fabric::Gate& gate() = 0;
    // Its replies go to `hear`.
    virtual Ledgers& ledgers() = 0;
    // Has the visit run, and then handed to `hear`.
    virtual void begin_visit(RecordVisit visit) = 0;
    // Has the log visited, and the outcome handed to `hear_logged`.
    virtual void begin_logging(BeatLog log) = 0;
    // Has the logged beat read, and then handed to `hear_look`.
    virtual void begin_look() = 0;
    // Told of each beat before that is sent.
    virtual void note_beat(Beat beat) = 0;
    // Told before each beat goes to the disk, if there is one (W15 of resumption.h).
    virtual void save_electorate(const Electorate& electorate) = 0;
    // Random bits that do not follow from this process's memory, so that its copies get others.
    virtual uint64_t draw() = 0;

   protected:
    ~Host() = default;
  };

  // `resumed` is the beat on its disk, if it has one.
  explicit Lease(NodeId self, Beat resumed = {}) : self_(self), resumed_(resumed), log_(resumed) {}

  // Does all that is due, and gives the time until more will be. It must also be called whenever
  // the gate wakes the keeper, and after each of the next five.
  Nanos step(Host& host);
  void hear(const Ledgers::Reply& reply, Nanos now);
  void hear(const RecordVisit& visit, Nanos now);
  void hear_logged(const Answer<Beat>& logged);
  void hear_look(const Answer<Beat>& logged);
  // The beats begin only after the first wish. Hundreds of new nodes would otherwise all beat in
  // etcd, and keep it too busy to take their witnesses.
  void wish_for(Seats witnesses) { wish_ = std::move(witnesses); }
  // The log is then visited once the next beat is carried, or the lease has run out.
  void wish_to_log() { is_log_due_ = true; }

  bool is_outrun() const { return is_outrun_; }
  Beat beat() const { return beat_; }
  Beat carried_beat() const { return carried_beat_; }
  size_t open_batches() const { return batches_.size(); }
  bool awaits_look() const { return look_ && !look_->is_answered; }
  bool has_deputies() const { return deputies_ || !refusing().empty(); }
  // These two are what the process has last put into its record.
  Beat recorded_beat() const { return recorded_beat_; }
  const Seats& witnesses() const { return witnesses_; }
  // How many of them have not answered for some beats.
  size_t missed_witnesses(Nanos now) const;
  // One whose votes have long been far slower than another's.
  std::optional<Seat> slow_witness() const;

 private:
  // L5
  enum class Change : uint8_t { kNone, kAwaitsQuorums, kAwaitsRecord };

  // The votes that were asked for since it began.
  struct Ballot {
    uint64_t number = 0;
    fabric::Gate::Ticket ticket = 0;
    Seats in_favour;
  };

  struct Round : Ballot {
    Nanos began = 0;
    uint64_t generation = 0;
    bool has_new_beat = false;
    bool has_record = false;
  };

  struct Batch : Ballot {
    Nanos began = 0;
    Notch notch;
  };

  struct Look {
    fabric::Gate::Ticket arrival = 0;
    Nanos overdue_at = 0;
    bool is_answered = false;
  };

  // For a witness's ledger.
  struct Words {
    uint64_t beat = 0;
    uint64_t notch = 0;
    uint64_t stamp = 0;

    bool operator==(const Words&) const = default;
  };

  // A message that asks for a vote.
  struct Request {
    Words expected;
    Words desired;
    uint64_t sent_in = 0;  // The latest ballot.
    Nanos sent_at = 0;
  };

  // The dealings with one process.
  struct Contact {
    Words held;  // By its ledger, as of the last answer.
    // Each expects what the one before it desires. There are several only if it is *in step*: it
    // has granted the last one that it has answered.
    std::deque<Request> unanswered;
    // Where those went. A process may move (W18), and only one connection keeps replies in order.
    std::string endpoint;
    bool is_in_step = false;
    std::optional<uint64_t> summoned_in;  // A visit with this number or more answers it (L10).
    bool is_broken = false;               // As of the last message.
    Nanos sent_at = 0;
    uint32_t refusals = 0;  // Messages in a row that failed at once, and so not for silence.
    std::optional<Nanos> silent_since;
    uint32_t answers = 0;  // Up to the number that the mean is over.
    Nanos mean_reply_time = 0;
  };

  bool is_enrolled() const { return beat_ != Beat(); }
  Seats electorate() const { return either_of(witnesses_, next_witnesses_); }
  bool is_carried_by(const Seats& in_favour, bool has_record) const;
  Seats refusing() const;
  bool is_released_by(const Seats& in_favour) const;
  bool is_outrun_by_notch(uint64_t found) const;

  void enrol(Host& host, Nanos now);
  bool awaits_vouching(Host& host);
  Nanos vet_arrivals(Host& host);
  void take_up_wish();
  bool has_drawn_after(Beat last, Host& host);
  Nanos next_round_at(Nanos now) const;
  void begin_round_if_due(Host& host);
  void end_round(Host& host, const Round& round);
  void release_batches(fabric::Gate& gate);
  Nanos next_batch_at(const fabric::Gate& gate) const;
  void begin_batch_if_due(Host& host);
  void ask_if_due(Host& host, const Seat& witness, Contact& contact, Nanos now);
  Nanos canvass(Host& host, Nanos now);
  void visit_if_due(Host& host, Nanos now, Seats to_look_up);
  void forget_former_witnesses();
  bool is_summoned() const;

  NodeId self_;
  Beat resumed_;
  bool is_outrun_ = false;
  Beat beat_;
  Beat drawn_;  // The next beat, until a round has begun for it.
  fabric::Disk::Group drawn_in_ = 0;
  Notch notch_;
  uint64_t stamp_ = 0;  // As last sent.
  Beat carried_beat_;
  Beat recorded_beat_;
  Nanos next_beat_at_ = 0;

  Seats witnesses_;
  Seats next_witnesses_;  // During a change.
  Change change_ = Change::kNone;
  std::optional<Seats> wish_;
  Seats ended_;
  std::optional<Seats> deputies_;  // L8

  uint64_t ballots_ = 0;
  // Each lasts until it is carried. A round may wait for the record while batches come and go.
  std::optional<Round> round_;
  std::deque<Batch> batches_;  // The open ones, and the oldest first.
  std::map<fabric::Incarnation, Contact> contacts_;
  Nanos usual_reply_time_ = 0;
  BeatLog log_;
  bool is_log_due_ = false;
  Nanos last_batch_at_ = 0;
  Nanos usual_batch_time_ = 0;  // For which one is open.
  std::optional<Look> look_;
  bool lacks_the_log_ = false;  // As of the last try.
  bool was_look_late_ = false;
  bool is_visiting_ = false;
  Nanos next_visit_at_ = 0;
};

}  // namespace farlist
