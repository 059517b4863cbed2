// What stands between a node's server and its memory. The node's *keeper* opens it, by asking other
// machines whether this process is still the node (membership/lease.h).
//
// G1: A message runs only while the lease lasts.
// G2: A message behind a *challenge* (tcp/session.h) runs only once the keeper has asked again,
//     after that challenge had come. This needs no clock in the node, whose clocks go back with it
//     if its machine is restored.
// G3: Other messages wait. So the gate can delay an answer, and never change one.
// G4: The *ledger* is outside the gate. It is one more region, in which others keep a few words
//     about themselves, by the same verbs. The node does not know what they mean.
// G5: So are probes that say so. They show fence keys that may be stale, and only `retire` asks.
// G6: A ledger also answers those who ask for an earlier process that served it. Whoever goes by an
//     old directory knows no other name, and must hear what the ledger remembers.
// G7: The reply to any other message is *held* until the keeper has asked again, after the message
//     has run. So witnesses have heard of all that a client has, whatever the clocks say.
// G8: A new connection's messages run only once the keeper has *vetted* it (L11).
// G9: A process whose machine's *generation* (vmclock.h) has changed is *reloaded*. It answers
//     nothing from its memory or its ledger until it is *vouched for* (L12), and keeps both.
// G10: With a disk (disk.h), no reply leaves before the disk has all that it shows, refusals
//     included. Only others' votes are a moment ahead of it.
// G11: A reply that has waited for the disk then waits for a batch that is closed after the sync.
//     So the witnesses have a stamp that covers it (L13), and can tell every disk that lacks it.
//     If the two waits overlapped, a witness that is ahead could also mean a harmless crash.
// G12: A process that has read its disk is *in doubt* until that is shown to be current. It takes
//     no message but the same question from others, so it neither answers nor votes.
// G13: A process that finds itself outrun (L2) is *disowned* in that instant. Its ledger may be as
//     old as its memory, so it answers from neither, and nobody can vouch for it.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>

#include "base/time.h"
#include "fabric/disk.h"
#include "fabric/identity.h"
#include "fabric/memory.h"

namespace farlist::fabric {

// A message is for the ledger if its first chain names this region. The ledger is then region 0.
constexpr RegionId kToTheLedger = 0xFFFE;
// A message whose first chain names this one passes the gate, and must have no verbs.
constexpr RegionId kOnlyProbes = 0xFFFD;
// These two are for the ledger too: a request for a vote (G10), and a question about a disk (G12).
constexpr RegionId kForAVote = 0xFFFC;
constexpr RegionId kEvenInDoubt = 0xFFFB;
constexpr size_t kLedgerBytes = size_t{128} << 10;
constexpr size_t kForebears = 64;

// The clock, the generation and the waking are left to host_gate.h, or to the simulator.
class Gate {
 public:
  using Ticket = uint64_t;  // Counts the challenges, the connections, or the batches.

  Gate(NodeMemory ledger, uint64_t generation)
      : ledger_(std::move(ledger)), vouched_generation_(generation) {}
  virtual ~Gate() = default;

  virtual Nanos now() const = 0;
  virtual uint64_t generation() const = 0;

  // G9. These are for any thread.
  bool is_vouched_for(uint64_t generation) const { return generation == vouched_generation_; }
  bool is_reloaded() const { return !is_vouched_for(generation()); }
  uint64_t vouched_generation() const { return vouched_generation_; }
  void vouch_for(uint64_t generation) {
    vouched_generation_ = generation;
    wake_keeper();
    wake_server();
  }

  // G13
  void disown() {
    is_disowned_ = true;
    shut();
  }
  bool is_disowned() const { return is_disowned_; }

  // To be called before the server starts. The disk must outlive the server and the keeper.
  void use(Disk& disk, bool is_in_doubt) {
    disk_ = &disk;
    closed_stamp_ = released_stamp_ = disk.stamp();
    is_in_doubt_ = is_in_doubt;
  }
  Disk* disk() const { return disk_; }  // May be null.
  bool is_in_doubt() const { return is_in_doubt_; }
  void end_doubt() {
    is_in_doubt_ = false;
    wake_server();
  }
  bool is_backed_up() const { return disk_ != nullptr && disk_->is_backed_up(); }

  // The server's side.
  NodeMemory& ledger() { return ledger_; }
  // Several threads run messages on the ledger (F5), each while it has this.
  std::mutex& ledgers_mutex() { return ledgers_mutex_; }
  Ticket challenge() {
    const Ticket ticket = ++asked_;
    wake_keeper();
    return ticket;
  }
  bool admits(Ticket ticket) const { return answered_ >= ticket && now() < open_until_; }
  Ticket arrive() {
    const Ticket ticket = ++arrivals_;
    wake_keeper();
    return ticket;
  }
  bool has_vetted(Ticket arrival) const { return vetted_ >= arrival; }
  // For a message that has run, and for one thread at a time. Gives the batch that its reply joins.
  Ticket hold() {
    const Ticket batch = closed_batches_ + 1;
    if (latest_batch_ != batch) {
      latest_batch_ = batch;
      wake_keeper();
    }
    return batch;
  }
  // It bears on speed alone: see tcp/bulk_meter.h.
  void set_in_bulk(bool is_so) { is_in_bulk_.store(is_so, std::memory_order_relaxed); }
  bool is_in_bulk() const { return is_in_bulk_.load(std::memory_order_relaxed); }
  bool has_released(Ticket batch) const { return released_batches_ >= batch; }
  bool has_released_stamp(Disk::Group group) const { return released_stamp_ >= group; }  // G11

  // The keeper's side. It takes the ticket and the time before it asks.
  Ticket asked() const { return asked_; }
  Ticket answered() const { return answered_; }
  Nanos open_until() const { return open_until_; }
  bool is_challenged() const { return asked_ != answered_; }
  bool is_open() const { return now() < open_until_; }
  void open(Ticket ticket, Nanos until) {
    open_until_ = until;
    answered_ = ticket;
    wake_server();
  }
  void shut() { open_until_ = 0; }
  Ticket arrivals() const { return arrivals_; }
  void vet(Ticket arrival) {
    if (has_vetted(arrival)) return;
    vetted_ = arrival;
    wake_server();
  }
  // Whether a reply waits for a batch that is not closed yet.
  bool holds_replies() const { return latest_batch_ > closed_batches_ || has_new_stamp(); }
  // Later replies join the next batch. Batches are released in the order of their closing.
  Ticket close_batch() {
    if (disk_ != nullptr) stamps_of_batches_.push_back(closed_stamp_ = disk_->stamp());
    return ++closed_batches_;
  }
  void release(Ticket batch) {
    if (disk_ != nullptr) {
      released_stamp_ = stamps_of_batches_.front();
      stamps_of_batches_.pop_front();
    }
    released_batches_ = batch;
    wake_server();
  }

  // G6. To be called at most once, when this process has the id and the ledger of `last`.
  void succeed(Incarnation last) {
    std::shift_right(forebears().begin(), forebears().end(), 1);
    forebears().front() = last;
    is_heir_ = true;
  }
  bool has_ledger_of(Incarnation earlier) const {
    return is_heir_ && earlier != 0 && std::ranges::count(forebears(), earlier) != 0;
  }

 private:
  // The ledger's last words name the latest processes that have served it.
  std::span<uint64_t> forebears() const { return ledger_.region(0).last(kForebears); }

  bool has_new_stamp() const { return disk_ != nullptr && disk_->stamp() > closed_stamp_; }

  virtual void wake_keeper() = 0;
  virtual void wake_server() = 0;

  NodeMemory ledger_;
  std::atomic<uint64_t> vouched_generation_;
  std::mutex ledgers_mutex_;
  std::atomic<Ticket> asked_ = 0;
  std::atomic<Ticket> answered_ = 0;
  std::atomic<Ticket> arrivals_ = 0;
  std::atomic<Ticket> vetted_ = 0;
  std::atomic<Nanos> open_until_ = 0;
  std::atomic<Ticket> latest_batch_ = 0;
  std::atomic<Ticket> closed_batches_ = 0;
  std::atomic<Ticket> released_batches_ = 0;
  std::atomic<bool> is_heir_ = false;
  std::atomic<bool> is_disowned_ = false;
  std::atomic<bool> is_in_bulk_ = false;

  Disk* disk_ = nullptr;
  std::atomic<bool> is_in_doubt_ = false;
  Disk::Group closed_stamp_ = 0;
  std::deque<Disk::Group> stamps_of_batches_;  // That are closed, and not yet released.
  std::atomic<Disk::Group> released_stamp_ = 0;
};

}  // namespace farlist::fabric
