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
#pragma once

#include <algorithm>
#include <atomic>

#include "base/time.h"
#include "fabric/identity.h"
#include "fabric/memory.h"

namespace farlist::fabric {

// A message is for the ledger if its first chain names this region. The ledger is then region 0.
constexpr RegionId kToTheLedger = 0xFFFE;
// A message whose first chain names this one passes the gate, and must have no verbs.
constexpr RegionId kOnlyProbes = 0xFFFD;
constexpr size_t kLedgerBytes = size_t{128} << 10;
constexpr size_t kForebears = 64;

// The clock and the waking are left to host_gate.h, or to the simulator.
class Gate {
 public:
  using Ticket = uint64_t;  // Counts the challenges, the connections, or the batches.

  explicit Gate(NodeMemory ledger) : ledger_(std::move(ledger)) {}
  virtual ~Gate() = default;

  virtual Nanos now() const = 0;

  // The server's side.
  NodeMemory& ledger() { return ledger_; }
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
  // For a message that has run. Gives the batch that its reply joins.
  Ticket hold() {
    const Ticket batch = closed_batches_ + 1;
    if (latest_batch_ != batch) {
      latest_batch_ = batch;
      wake_keeper();
    }
    return batch;
  }
  bool has_released(Ticket batch) const { return released_batches_ >= batch; }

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
  bool holds_replies() const { return !has_released(latest_batch_); }
  // Later replies join the next batch.
  Ticket close_batch() { return ++closed_batches_; }
  void release(Ticket batch) {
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

  virtual void wake_keeper() = 0;
  virtual void wake_server() = 0;

  NodeMemory ledger_;
  std::atomic<Ticket> asked_ = 0;
  std::atomic<Ticket> answered_ = 0;
  std::atomic<Ticket> arrivals_ = 0;
  std::atomic<Ticket> vetted_ = 0;
  std::atomic<Nanos> open_until_ = 0;
  std::atomic<Ticket> latest_batch_ = 0;
  std::atomic<Ticket> closed_batches_ = 0;
  std::atomic<Ticket> released_batches_ = 0;
  std::atomic<bool> is_heir_ = false;
};

}  // namespace farlist::fabric
