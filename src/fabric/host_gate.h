#pragma once

#include <array>

#include "fabric/call_bell.h"
#include "fabric/errand.h"
#include "fabric/gate.h"
#include "fabric/vmclock.h"

namespace farlist::fabric {

// For a node's clients (tcp/desk.h). The verbs take turns, and are a fifth of a desk's work.
constexpr size_t kMostDesks = 4;

// A bell for each thread of a server.
class ServersBell {
 public:
  void ring() {
    for (CallBell& bell : bells_) bell.ring();
  }
  CallBell& of_desk(size_t number) { return bells_.at(number); }
  CallBell& of_vote_desk() { return bells_.back(); }

 private:
  std::array<CallBell, kMostDesks + 1> bells_;
};

// The gate of a real node, whose server and keeper are threads.
class HostGate final : public Gate {
 public:
  explicit HostGate(NodeMemory ledger, Vmclock vmclock = {})
      : Gate(std::move(ledger), vmclock.generation()), vmclock_(std::move(vmclock)) {}

  // Unlike the monotonic clock, this one goes on while the machine is suspended.
  Nanos now() const override {
    timespec now{};
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec * kSecond + now.tv_nsec;
  }
  uint64_t generation() const override { return vmclock_.generation(); }

  ServersBell& servers_bell() { return servers_bell_; }
  CallBell& keepers_bell() { return keepers_bell_; }
  Errand& keepers_errand() { return keepers_errand_; }

 private:
  void wake_keeper() override { keepers_bell_.ring(); }
  void wake_server() override { servers_bell_.ring(); }

  Vmclock vmclock_;
  ServersBell servers_bell_;
  CallBell keepers_bell_;
  Errand keepers_errand_;
};

}  // namespace farlist::fabric
