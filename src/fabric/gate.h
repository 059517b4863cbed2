// What stands between a node's server and its memory. A *keeper*, on another thread, opens it by
// asking other machines whether this process is still the node (cluster/lease.h).
//
// G1: A message runs only while the lease lasts.
// G2: A message behind a *challenge* (tcp/session.h) runs only once the keeper has asked again,
//     after that challenge had come. This needs no clock in the node, whose clocks go back with it
//     if its machine is restored.
// G3: Other messages wait. So the gate can delay an answer, and never change one.
// G4: The *ledger* is outside the gate. It is one more region, in which others keep a few words
//     about themselves, by the same verbs. The node does not know what they mean.
#pragma once

#include <sys/eventfd.h>

#include <atomic>

#include "base/descriptor.h"
#include "base/time.h"
#include "fabric/memory.h"

namespace farlist::fabric {

// A message is for the ledger if its first chain names this region. The ledger is then region 0.
constexpr RegionId kToTheLedger = 0xFFFE;
constexpr size_t kLedgerBytes = size_t{64} << 10;

class Gate {
 public:
  using Ticket = uint64_t;

  // Unlike the monotonic clock, it goes on while the machine is suspended.
  static Nanos now() {
    timespec now{};
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec * kSecond + now.tv_nsec;
  }

  explicit Gate(NodeMemory ledger) : ledger_(std::move(ledger)) {}

  // The server's side.
  NodeMemory& ledger() { return ledger_; }
  Ticket challenge() {
    const Ticket ticket = ++asked_;
    eventfd_write(keepers_bell_.get(), 1);
    return ticket;
  }
  bool admits(Ticket ticket) const { return answered_ >= ticket && now() < open_until_; }
  const Descriptor& servers_bell() const { return servers_bell_; }

  // The keeper's side. It takes the ticket and the time before it asks.
  Ticket asked() const { return asked_; }
  bool is_challenged() const { return asked_ != answered_; }
  void open(Ticket ticket, Nanos until) {
    open_until_ = until;
    answered_ = ticket;
    eventfd_write(servers_bell_.get(), 1);
  }
  void shut() { open_until_ = 0; }
  const Descriptor& keepers_bell() const { return keepers_bell_; }

 private:
  NodeMemory ledger_;
  std::atomic<Ticket> asked_ = 0;
  std::atomic<Ticket> answered_ = 0;
  std::atomic<Nanos> open_until_ = 0;
  const Descriptor servers_bell_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  const Descriptor keepers_bell_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
};

// One connection's way through the gate, if the node has one.
class Pass {
 public:
  explicit Pass(Gate* gate = nullptr) : gate_(gate) {}

  void challenge() {
    if (gate_ != nullptr) ticket_ = gate_->challenge();
  }
  bool is_valid() const { return gate_ == nullptr || gate_->admits(ticket_); }
  NodeMemory* ledger() const { return gate_ != nullptr ? &gate_->ledger() : nullptr; }

 private:
  Gate* gate_;
  Gate::Ticket ticket_ = 0;
};

}  // namespace farlist::fabric
