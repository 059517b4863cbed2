#include "node/departure.h"

#include <pthread.h>
#include <unistd.h>

#include <cstdlib>

#include "base/check.h"
#include "base/log.h"
#include "base/thread.h"

namespace farlist {
namespace {

// After SIGQUIT, the node has so long to record its end. Otherwise it is as one that crashed.
constexpr std::chrono::seconds kTimeToRecord{2};
constexpr std::chrono::seconds kTimeToLeaveUnfounded{10};

}  // namespace

void end_process_soon(std::chrono::seconds limit) {
  std::ignore = start_detached([limit] {
    std::this_thread::sleep_for(limit);
    log::warn("The node ends without waiting any longer for etcd or its disk.");
    flush_log();
    std::_Exit(EXIT_SUCCESS);
  });
}

Answer<std::jthread> end_process_on_a_signal() {
  return start_thread<std::jthread>([](const std::stop_token& stop) {
    while (!StopSignals::pending()) {
      if (!sleep_unless_stopped(50 * kMillisecond, stop)) return;
    }
    end_process_soon();
  });
}

Answer<void> Departure::start() {
  FARLIST_CHECK(!listener_.joinable());
  Answer<std::thread> started = start_thread([this] { listen(); });
  FARLIST_TRY(started);
  listener_ = std::move(*started);
  return {};
}

// The listener goes last, so that SIGQUIT also cuts short the wait for the handover's thread.
Departure::Signalled Departure::close() {
  FARLIST_CHECK(listener_.joinable());
  raise(is_closing_);
  handover_ = {};
  {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
    pthread_kill(listener_.native_handle(), SIGINT);  // It takes this like any other.
  }
  changed_.notify_all();
  listener_.join();
  return is_signalled_ ? Signalled::kYes : Signalled::kNo;
}

void Departure::raise(bool& flag) {
  const std::scoped_lock lock(mutex_);
  flag = true;
  changed_.notify_all();
}

bool Departure::is_due_within(Nanos limit) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, std::chrono::nanoseconds(limit), [this] { return is_due_; });
}

void Departure::listen() {
  for (;;) {
    const StopSignals::Signal signal = signals_.take();
    std::unique_lock lock(mutex_);
    is_signalled_ |= !is_closed_ || signal.sender != getpid();
    if (is_closed_) return;
    readiness_.give_up();
    if (signal.number == SIGQUIT) return give_up(lock);
    if (!is_closing_ && !handover_.joinable()) begin_handover();
  }
}

void Departure::begin_handover() {
  const NodeId id = leaver_.node.id;
  if (leaver_.node.is_durable) {  // All that it holds is on its disk.
    if (std::exchange(is_due_, true)) return;
    is_founded_ ? end_process_soon() : end_process_soon(kTimeToLeaveUnfounded);
    changed_.notify_all();
    return;
  }
  log::info("Node {} has a signal, and hands on what it holds. SIGQUIT ends it at once.", id);
  auto started =
      start_thread<std::jthread>([this](const std::stop_token& stop) { hand_over(stop); });
  if (started) handover_ = std::move(*started);
  if (!started) log::error("Node {} serves on: {}.", id, started.error());
}

void Departure::give_up(std::unique_lock<std::mutex>& lock) {
  const NodeId id = leaver_.node.id;
  if (!std::exchange(is_due_, true)) {
    log::warn("Node {} has SIGQUIT, and gives up whatever it still holds.", id);
  }
  changed_.notify_all();
  if (changed_.wait_for(lock, kTimeToRecord, [this] { return is_closed_; })) return;
  log::warn("Node {} ends without waiting any longer for the directory.", id);
  flush_log();
  std::_Exit(EXIT_SUCCESS);
}

void Departure::hand_over(const std::stop_token& stop) {
  const std::scoped_lock lock(writing_);
  Handover handover(leaver_);
  if (handover.run(stop) == Handover::Outcome::kMayEnd) raise(is_due_);
}

void Departure::disown_stray_notice(ClusterDirectory& directory) {
  const std::unique_lock writing(writing_, std::try_to_lock);
  if (const std::scoped_lock lock(mutex_); is_signalled_ || !writing) return;
  if (!directory.set_leaving(leaver_.node, 0)) return;  // The next look at the record tries again.
  log::warn("Node {} stays: a copy of this process has said that it is leaving.", leaver_.node.id);
}

}  // namespace farlist
