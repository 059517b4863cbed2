// What a node does about stop signals. After SIGTERM or SIGINT it goes on serving until it has
// handed on what it holds (handover.h). More of those change nothing, since a start script and its
// service manager may each pass on the same request. After SIGQUIT it ends, whatever it holds.
//
// The signals are taken by a thread that waits for nothing else, since a visit to the directory may
// take many seconds.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "cluster/stop_signals.h"
#include "node/handover.h"
#include "node/readiness.h"

namespace farlist {

class Departure {
 public:
  Departure(Leaver leaver, const StopSignals& signals, Readiness& readiness)
      : leaver_(std::move(leaver)), signals_(signals), readiness_(readiness) {}
  Departure(const Departure&) = delete;
  Departure& operator=(const Departure&) = delete;
  ~Departure() {
    if (listener_.joinable()) close();
  }

  // Begins to take the signals.
  Answer<void> start();
  // Waits until the node is to stop serving, but no longer than `limit`. Gives whether it is.
  bool is_due_within(Nanos limit);
  // Takes no more signals. Any that comes later stays pending, so none is missed.
  enum class Signalled : uint8_t { kNo, kYes };
  Signalled close();
  // To be called when the node's record says that it is leaving. If this process has had no signal,
  // then a twin wrote that, and would leave the node drained for good. So it is taken back.
  void disown_stray_notice(ClusterDirectory& directory);
  // Until the founding a durable node records its end, so it then gets more time for that.
  void note_founding(bool is_founded) { is_founded_ = is_founded; }

 private:
  void listen();
  void begin_handover();
  void give_up(std::unique_lock<std::mutex>& lock);
  void hand_over(const std::stop_token& stop);
  void raise(bool& flag);

  const Leaver leaver_;
  const StopSignals& signals_;
  Readiness& readiness_;

  std::atomic<bool> is_founded_ = true;
  std::mutex writing_;  // Held by whoever may change `leaving` in the node's record.
  std::mutex mutex_;    // For all that follows.
  std::condition_variable changed_;
  bool is_signalled_ = false;
  bool is_due_ = false;
  bool is_closing_ = false;  // No handover may begin any more.
  bool is_closed_ = false;   // And none runs.
  std::jthread handover_;
  std::thread listener_;
};

// A durable node may end at any instant, so neither etcd nor a stalled disk may hold it up. The
// first gives the process a second to end by itself. The second does so once a stop signal is
// pending, for as long as its thread lives. That is for the time before there is a departure.
void end_process_soon(std::chrono::seconds limit = std::chrono::seconds(1));
Answer<std::jthread> end_process_on_a_signal();

}  // namespace farlist
