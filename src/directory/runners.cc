#include "directory/runners.h"

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

namespace farlist {
namespace {

using Job = std::function<void(Directory&)>;
using Done = std::function<void()>;

class InlineRunner final : public DirectoryRunner {
 public:
  explicit InlineRunner(std::unique_ptr<Directory> directory) : directory_(std::move(directory)) {}

  void submit(Job job, Done done) override {
    job(*directory_);
    finished_.push_back(std::move(done));
  }

  void poll() override {
    if (finished_.empty()) return;
    for (const Done& done : std::exchange(finished_, {})) done();
  }

 private:
  std::unique_ptr<Directory> directory_;
  std::vector<Done> finished_;
};

// The mutex is between two threads of one process, and is never held during a job.
class ThreadedRunner final : public DirectoryRunner {
 public:
  explicit ThreadedRunner(std::unique_ptr<Directory> directory)
      : directory_(std::move(directory)) {}

  void submit(Job job, Done done) override {
    if (!worker_.joinable()) start_worker();
    awaited_.push_back(std::move(done));
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    wakeup_.notify_one();
  }

  // Called on every turn of a client's loop, so it costs one load when there is nothing to do.
  void poll() override {
    while (reported_ != finished_.load(std::memory_order_acquire)) {
      ++reported_;
      const Done done = std::move(awaited_.front());
      awaited_.pop_front();
      done();
    }
  }

 private:
  // The thread inherits a mask that leaves every signal to the application's own threads.
  void start_worker() {
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    worker_ = std::jthread([this](const std::stop_token& stop) { work(stop); });
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  void work(const std::stop_token& stop) {
    while (const Job job = next_job(stop)) {
      job(*directory_);
      finished_.fetch_add(1, std::memory_order_release);
    }
  }

  Job next_job(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    wakeup_.wait(lock, stop, [this] { return !jobs_.empty(); });
    if (stop.stop_requested()) return nullptr;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  std::unique_ptr<Directory> directory_;
  std::deque<Done> awaited_;  // This and the next belong to the client's thread.
  uint64_t reported_ = 0;
  std::atomic<uint64_t> finished_ = 0;
  std::mutex mutex_;
  std::condition_variable_any wakeup_;
  std::deque<Job> jobs_;
  std::jthread worker_;  // Last, so that it ends before what it uses.
};

}  // namespace

std::unique_ptr<DirectoryRunner> make_inline_runner(std::unique_ptr<Directory> directory) {
  return std::make_unique<InlineRunner>(std::move(directory));
}

std::unique_ptr<DirectoryRunner> make_threaded_runner(std::unique_ptr<Directory> directory) {
  return std::make_unique<ThreadedRunner>(std::move(directory));
}

}  // namespace farlist
