// A *desk* is a thread of a node that answers connections (callers.h). There are three kinds:
//
// - The *front desk* gets every new client, and does the server's other duties (server.h).
// - *Back desks* take clients off it while it is full (staff.h). Four fifths of a message's cost
//   are its socket and its cipher, and only the verbs need to take turns (F1).
// - The *vote desk* answers other nodes' keepers. Their clients wait for each vote (G7), so a vote
//   must not queue behind this node's own clients. journal/cheap-votes.md has the measurements.
//   In bulk (bulk_meter.h), a front desk that polls answers them between two clients (errand.h).
//
// F5: A keeper's connection reaches only the ledger, so it never waits for a turn at the regions.
// F6: A connection is at one desk at a time, and moves with all that it is owed. So its messages
//     run, and its replies leave, in their order.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "base/bell.h"
#include "fabric/call_bell.h"
#include "fabric/errand.h"
#include "fabric/tcp/callers.h"

namespace farlist::fabric::tcp {

class Desk {
 public:
  // What the front desk does besides. It is called on that desk's thread.
  class Duties {
   public:
    // For the tags that are neither the desk's nor its callers'.
    virtual void handle_event(uint64_t tag) = 0;
    // After each round of events. Returns the latest time for the next call.
    virtual Nanos tick(Nanos now) = 0;
    // Between any two events, and with false before the desk sleeps.
    virtual void run_errands(bool desk_polls) = 0;
    // Takes a connection on which an extension frame has arrived. Other desks close those.
    virtual void hand_on(Connection connection) = 0;

   protected:
    ~Duties() = default;
  };
  static constexpr uint64_t kLeastTagOfDuties = uint64_t{1} << 62;

  struct Settings {
    Service service;
    CallBell* gates_bell = nullptr;  // Its own. Null without a gate.
    bool on_loopback = false;        // Otherwise it never polls: the network stack needs the cores.
    const std::atomic<bool>* cut_off = nullptr;  // As in TcpServerSettings.
    size_t most_callers = SIZE_MAX;              // Beyond those, the most silent one makes way.
  };

  static Answer<std::unique_ptr<Desk>> create(const Settings& settings);
  Desk(const Desk&) = delete;
  Desk& operator=(const Desk&) = delete;
  ~Desk() { stop(); }

  // `duties` are null but for the front desk.
  Answer<void> start(Duties* duties = nullptr);
  void stop();

  // For its own thread, or before that has started.
  Poller& poller() { return poller_; }
  Callers& callers() { return callers_; }

  // The rest is for any thread.
  Errand& errand() { return errand_; }
  void adopt(Callers::Caller caller);
  // It then sends callers with about this share of its work to `other`, or all of them at one.
  void pass_on(double share, Desk& other);
  // Likewise those that it has not heard since `time`.
  void pass_on_the_silent(Nanos time, Desk& other);
  size_t connections() const { return connections_.load(std::memory_order_relaxed); }
  // For how long it has had work, in all.
  Nanos busy_time() const { return busy_time_.load(std::memory_order_relaxed); }

 private:
  struct Order {
    Desk* to;
    double share = 0;
    Nanos silent_since = INT64_MIN;
  };
  struct Mail {
    std::vector<Callers::Caller> arrivals;
    std::vector<Order> orders;
  };

  Desk(const Settings& settings, Poller poller);

  bool is_cut_off() const { return settings_.cut_off != nullptr && settings_.cut_off->load(); }
  bool spares_its_core() const;
  void run();
  bool serve_round(Nanos now);
  bool let_through_if_called();
  void sleep_until(Nanos due);
  void post(Order order);
  void read_mail();

  const Settings settings_;
  Poller poller_;
  Callers callers_;
  Duties* duties_ = nullptr;
  bool polls_ = false;  // On a core that others leave to it.
  Errand errand_;

  const Bell bell_;  // For mail, and for the end.
  std::mutex mutex_;
  Mail mail_;  // Guarded by `mutex_`.
  std::atomic<size_t> connections_ = 0;
  std::atomic<Nanos> busy_time_ = 0;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace farlist::fabric::tcp
