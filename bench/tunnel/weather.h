// How long the wind tunnel's network takes to carry a packet, and when it stands still.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace farlist::tunnel {

struct Stall {
  enum class Target : uint8_t {
    kEverything,  // No process runs.
    kMachine,     // The nodes and the clients of the middle machine do not run.
    kNetwork,     // All processes run, and nothing is delivered.
    kSpeed,       // All packets take eight times as long, as in an overload.
    kGateways,    // All gateways die, and new ones take their places when it ends.
  };

  Target target = Target::kEverything;
  double at_s = 0;  // From the start of the measured seconds.
  double for_ms = 0;
};

struct Weather {
  double round_trip_ms = 20;  // The mean for one message. A step waits for the slowest of several.
  double jitter = 0.5;        // The share of that which is random (exponential), on each way.
  double node_mb_s = 0;       // What a node can receive and send together; 0 is no limit.
  // The last few machines are short of cores, and add so much to the mean of a round trip.
  uint32_t slow_machines = 0;
  double slow_ms = 100;
  Stall stall;
};

// The weather as it acts on the links between machines. At first they are as fast as they can be.
class Links {
 public:
  Links(const Weather& weather, uint32_t machines, uint64_t seed);

  // Gives the links this share of the weather's delays. It must never fall.
  void slow_to(double share);
  void plan_stall(Nanos measured_from);

  // No packet is quicker.
  Nanos least_delay() const;
  Nanos delay(uint32_t from, uint32_t to, Nanos sent) const;
  Nanos time_to_carry(size_t bytes) const;
  // When a packet that reaches the machine at `time` is handed over.
  Nanos after_stall(uint32_t machine, Nanos time) const;
  bool is_frozen(uint32_t machine, Nanos time) const;

  bool is_slow(uint32_t machine) const { return machine + weather_.slow_machines >= machines_; }
  uint32_t machines() const { return machines_; }
  uint32_t middle_machine() const { return machines_ / 2; }

 private:
  Weather weather_;
  uint32_t machines_;
  uint64_t seed_;
  double share_ = 0;
  double mean_ = 0;  // Of one way.
  Nanos stall_from_ = 0;
  Nanos stall_until_ = 0;
};

}  // namespace farlist::tunnel
