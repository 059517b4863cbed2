#include "disk/scribe.h"

#include "base/thread.h"

namespace farlist::disk {

void Scribe::stop() {
  if (!thread_.joinable()) return;
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  wake_.notify_one();
  thread_.join();
}

Answer<void> Scribe::start(const Place& place) {
  if (thread_.joinable()) return {};
  place_ = place;
  Answer<std::thread> thread = start_thread([this] {
    Answer<void> outcome = write_groups();
    const std::scoped_lock lock(mutex_);
    outcome_ = std::move(outcome);
  });
  FARLIST_TRY(thread);
  thread_ = std::move(*thread);
  gate_.servers_bell().ring();  // A new log was backed up.
  return {};
}

Answer<void> Scribe::check() const {
  const std::scoped_lock lock(mutex_);
  return outcome_;
}

// The lock keeps the call from falling between the writer's look at `due` and its sleep.
void Scribe::wake_writer() {
  mutex_.lock();
  mutex_.unlock();
  wake_.notify_one();
}

// Gives whether this is to be the last group.
bool Scribe::await_work() {
  std::unique_lock lock(mutex_);
  wake_.wait(lock, [this] { return is_stopping_ || log_.due() != Log::Due::kNothing; });
  wake_.wait_for(lock, std::chrono::nanoseconds(Log::kLongestLag),
                 [this] { return is_stopping_ || log_.due() == Log::Due::kNow; });
  return is_stopping_;
}

Answer<void> Scribe::write_groups() {
  for (bool is_last = false; !is_last;) {
    is_last = await_work();
    if (log_.seal()) gate_.servers_bell().ring();
    FARLIST_TRY(log_.write());
    const Answer<Log::Awaited> awaited = log_.sync();
    FARLIST_TRY(awaited);
    if (awaited->by_keeper) gate_.keepers_bell().ring();
    if (awaited->by_server) gate_.servers_bell().ring();
  }
  return {};
}

}  // namespace farlist::disk
