#pragma once

#include "base/bell.h"
#include "fabric/gate.h"

namespace farlist::fabric {

// The gate of a real node, whose server and keeper are threads.
class HostGate final : public Gate {
 public:
  using Gate::Gate;

  // Unlike the monotonic clock, this one goes on while the machine is suspended.
  Nanos now() const override {
    timespec now{};
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec * kSecond + now.tv_nsec;
  }

  const Bell& servers_bell() const { return servers_bell_; }
  const Bell& keepers_bell() const { return keepers_bell_; }

 private:
  void wake_keeper() override { keepers_bell_.ring(); }
  void wake_server() override { servers_bell_.ring(); }

  Bell servers_bell_;
  Bell keepers_bell_;
};

}  // namespace farlist::fabric
