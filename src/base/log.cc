#include "base/log.h"

#include <pthread.h>

#include <condition_variable>
#include <memory>
#include <mutex>
#include <set>
#include <utility>
#include <vector>

#include <fmt/format.h>

#include "base/remark.h"
#include "base/thread.h"

namespace farlist {
namespace {

constexpr size_t kMaxWaitingLines = 1024;

std::atomic<bool> cautions_are_shown = false;

// Carries lines from the threads that log them to the one thread that calls the sink. The mutex is
// never held during a call of the sink, which is why a slow sink delays nobody.
class LogQueue {
 public:
  // Never destroyed, since its thread may still be inside the sink when the process exits.
  static LogQueue& instance() {
    static LogQueue* const queue = [] {
      pthread_atfork([] { instance().mutex_.lock(); }, [] { instance().mutex_.unlock(); },
                     [] { instance().reset_in_child(); });
      return new LogQueue;
    }();
    return *queue;
  }

  void set_sink(LogSink sink, int least_level) {
    std::unique_lock lock(mutex_);
    log::detail::least_level = log::detail::kSilent;
    waiting_.clear();
    dropped_ = 0;
    changed_.wait(lock, [this] { return !delivering_; });
    std::swap(sink_, sink);
    if (sink_) log::detail::least_level = least_level;
  }

  void push(LogLine line) {
    const std::lock_guard lock(mutex_);
    if (!log::enabled(line.level)) return;  // The sink changed while the line was formatted.
    if (waiting_.size() < kMaxWaitingLines) {
      waiting_.push_back(std::move(line));
    } else {
      ++dropped_;
    }
    if (!has_thread_) has_thread_ = start_delivering();
    changed_.notify_all();
  }

  // Whether this is the first time that `text` is noted.
  bool note_caution(const std::string& text) {
    const std::lock_guard lock(mutex_);
    return cautions_.insert(text).second;
  }

  void flush(std::chrono::milliseconds limit) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, limit, [this] { return waiting_.empty() && !delivering_; });
  }

 private:
  // The thread takes no signals, so writing to a closed pipe fails instead of ending the process.
  static bool start_delivering() {
    return start_detached([] { instance().deliver_for_ever(); }).has_value();
  }

  [[noreturn]] void deliver_for_ever() {
    for (std::unique_lock lock(mutex_);;) {
      changed_.wait(lock, [this] { return !waiting_.empty(); });
      std::vector<LogLine> lines = std::exchange(waiting_, {});
      if (const uint64_t dropped = std::exchange(dropped_, 0); dropped != 0) {
        lines.push_back({LogLevel::kWarning, lines.back().time,
                         fmt::format("The log was too slow, and {} lines were dropped.", dropped)});
      }
      delivering_ = true;
      lock.unlock();
      for (const LogLine& line : lines) sink_(line);
      lock.lock();
      delivering_ = false;
      changed_.notify_all();
    }
  }

  // A child has none of its parent's other threads, and leaves the waiting lines to the parent.
  void reset_in_child() {
    waiting_.clear();
    dropped_ = 0;
    has_thread_ = delivering_ = false;
    std::construct_at(&changed_);  // The old one may count the parent's thread as a waiter.
    mutex_.unlock();
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  LogSink sink_;  // Does not change while `delivering_`.
  std::vector<LogLine> waiting_;
  std::set<std::string> cautions_;
  uint64_t dropped_ = 0;
  bool has_thread_ = false;
  bool delivering_ = false;
};

}  // namespace

void set_log_sink(LogSink sink, LogLevel least) {
  LogQueue::instance().set_sink(std::move(sink), static_cast<int>(least));
}

void flush_log(std::chrono::milliseconds limit) { LogQueue::instance().flush(limit); }

namespace log {

std::atomic<int> detail::least_level = detail::kSilent;

void detail::write(LogLevel level, RateLimit* limit, fmt::string_view format,
                   fmt::format_args args) {
  uint64_t left_out = 0;
  if (limit != nullptr && !limit->admit(monotonic_now(), left_out)) return;
  std::string text = fmt::vformat(format, args);
  if (left_out != 0) text += fmt::format(" ({} more like it not shown.)", left_out);
  LogQueue::instance().push({level, std::chrono::system_clock::now(), std::move(text)});
}

void caution(const std::string& text) {
  const bool logged = enabled(LogLevel::kWarning);
  if (!(logged || cautions_are_shown) || !LogQueue::instance().note_caution(text)) return;
  if (logged) return warn("{}", text);
  remark("farlist: warning: {}\n", text);
}

void show_cautions() { cautions_are_shown = true; }

bool RateLimit::admit(Nanos now, uint64_t& left_out) {
  Nanos quiet_until = quiet_until_;
  if (now < quiet_until || !quiet_until_.compare_exchange_strong(quiet_until, now + period_)) {
    ++left_out_;
    return false;
  }
  left_out = left_out_.exchange(0);
  return true;
}

}  // namespace log
}  // namespace farlist

fmt::format_context::iterator fmt::formatter<farlist::log::Duration>::format(
    farlist::log::Duration duration, format_context& context) {
  using farlist::kMicrosecond, farlist::kMillisecond, farlist::kSecond;
  const auto nanos = static_cast<double>(duration.nanos);
  if (nanos < kMillisecond) return fmt::format_to(context.out(), "{:.0f} us", nanos / kMicrosecond);
  if (nanos < kSecond) return fmt::format_to(context.out(), "{:.1f} ms", nanos / kMillisecond);
  return fmt::format_to(context.out(), "{:.2f} s", nanos / kSecond);
}
