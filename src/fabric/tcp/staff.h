// How many desks (desk.h) serve a node's clients, and which of them has how many. A desk's *load*
// is the share of the time for which it has work. journal/desks.md has the measurements.
//
// Nothing here bears on an answer, and no desk waits for another but for its turn at the verbs. A
// back desk that is not needed sleeps, and one that cannot be started is done without.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "fabric/host_gate.h"
#include "fabric/tcp/desk.h"

namespace farlist::fabric::tcp {

// Work that is to go from one desk to another. They are numbered from the front desk.
struct Handover {
  enum class Reason : uint8_t {
    kAllAreFull,  // `to` is a further desk.
    kUneven,
    kTooMany,  // `from` is the last desk, and closes.
  };

  Reason reason;
  size_t from;
  size_t to;
  double share;  // Of the work of `from`.
};

// `loads` are those of the desks that are open.
std::optional<Handover> plan_handover(std::span<const double> loads, size_t most_desks);

// Half of the cores that this process may use, within bounds. The others are for the network.
size_t desks_for_this_host();

// For the front desk's thread.
class Staff {
 public:
  // `settings` are for the back desks, which take their bells from `gate`, if there is one.
  Staff(Desk& front, Desk::Settings settings, HostGate* gate, size_t most_desks);
  ~Staff();

  // At the back desks.
  size_t connections() const;
  // Returns the latest time for the next call.
  Nanos tick(Nanos now);

 private:
  struct Post {
    Desk* desk;
    Nanos busy_time = 0;  // At the last review.
  };

  void review(Nanos now);
  bool open_desk();

  const Desk::Settings settings_;
  HostGate* const gate_;
  const size_t most_desks_;
  std::vector<std::unique_ptr<Desk>> back_desks_;  // All that were ever opened.
  std::vector<Post> open_;
  Nanos reviewed_at_ = 0;
  Nanos tidied_at_ = 0;
};

}  // namespace farlist::fabric::tcp
