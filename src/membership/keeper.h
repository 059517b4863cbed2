// The thread that keeps a real node's lease (lease.h), and the two that visit the directory for it.
// One of those asks for the record's vote, and the other sees to the seats (seating.h). So neither
// a silent etcd nor a silent candidate holds up a beat. A server that works in bulk takes the
// keeper's steps itself (fabric/errand.h).
#pragma once

#include <atomic>
#include <mutex>
#include <random>
#include <thread>

#include "directory/location.h"
#include "fabric/host_gate.h"
#include "fabric/idle_strategy.h"
#include "membership/lease.h"
#include "membership/life_lock.h"
#include "membership/seating.h"

namespace farlist {

class Keeper final : private Lease::Host {
 public:
  struct Parts {
    NodeInfo self;
    std::shared_ptr<fabric::HostGate> gate;
    const LifeLock& lock;
    const std::atomic<bool>& cut_off;  // As in TcpServerSettings.
    Beat resumed{};                    // L14
    std::function<void(const Electorate&)> save_electorate;
  };

  // Requires that the directory names this process.
  static Answer<std::unique_ptr<Keeper>> start(Parts parts, const Location& location,
                                               const std::string& secret_file,
                                               const ClusterSettings& settings);
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;
  ~Keeper() { stop(); }

  // Shuts the gate for good, and gives the last beat.
  Beat stop();

  bool is_outrun() const { return is_outrun_; }
  // As this process has last put it.
  LeaseRecord record() const;

 private:
  // What the directory's threads leave for the keeper's. Their jobs may outlive the keeper.
  struct Mailbox;

  explicit Keeper(Parts parts);

  void run();
  void step();
  bool hear(const std::vector<Ledgers::Reply>& replies);
  void step_if_called_for();
  void await_news(fabric::LoopbackPolling& polling, fabric::Errand::Owner& errand);
  void read_mail();
  Nanos tend_seats_if_due();

  fabric::Gate& gate() override { return *parts_.gate; }
  Ledgers& ledgers() override { return *ledgers_; }
  void begin_visit(RecordVisit visit) override;
  void begin_logging(BeatLog log) override;
  void begin_look() override;
  void note_beat(Beat beat) override { parts_.lock.note_beat(beat); }
  void save_electorate(const Electorate& all) override { parts_.save_electorate(all); }
  uint64_t draw() override { return entropy_(); }

  const Parts parts_;
  Lease lease_;
  std::random_device entropy_;
  std::unique_ptr<Ledgers> ledgers_;
  std::shared_ptr<Seating> seating_;
  std::shared_ptr<Mailbox> mailbox_;
  std::unique_ptr<DirectoryRunner> for_visits_;
  std::unique_ptr<DirectoryRunner> for_seating_;
  Nanos next_step_at_ = 0;            // Unless there is news before.
  std::optional<Nanos> tend_at_ = 0;  // Nothing while the seats are being tended.
  size_t missed_witnesses_ = 0;       // When that last began.

  mutable std::mutex mutex_;
  LeaseRecord record_;  // Guarded by `mutex_`.
  std::atomic<bool> is_outrun_ = false;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace farlist
