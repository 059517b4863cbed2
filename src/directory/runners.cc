#include "directory/runners.h"

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include "base/thread.h"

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

// What a client shares with its directory's thread. The mutex is never held during a job.
class JobQueue {
 public:
  explicit JobQueue(std::unique_ptr<Directory> directory) : directory_(std::move(directory)) {}

  void push(Job job) {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    changed_.notify_all();
  }

  void run(const Job& job) {
    job(*directory_);
    finished_.fetch_add(1, std::memory_order_release);
  }
  uint64_t finished() const { return finished_.load(std::memory_order_acquire); }

  void work_until_closed() {
    while (const Job job = next_job()) run(job);
  }

  // Drops the jobs that have not begun. Joins the worker, or detaches it if its job takes too long.
  // It needs the mutex to end, so it cannot end while it is being detached (see `start_detached`).
  void close(std::thread& worker, std::chrono::milliseconds patience) {
    std::unique_lock lock(mutex_);
    closed_ = true;
    changed_.notify_all();
    if (!changed_.wait_for(lock, patience, [this] { return !busy_; })) return worker.detach();
    lock.unlock();
    worker.join();
  }

 private:
  Job next_job() {
    std::unique_lock lock(mutex_);
    busy_ = false;
    changed_.notify_all();
    changed_.wait(lock, [this] { return closed_ || !jobs_.empty(); });
    if (closed_) return nullptr;
    busy_ = true;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  std::unique_ptr<Directory> directory_;
  std::atomic<uint64_t> finished_ = 0;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  bool busy_ = false;
  bool closed_ = false;
};

class ThreadedRunner final : public DirectoryRunner {
 public:
  explicit ThreadedRunner(std::unique_ptr<Directory> directory)
      : queue_(std::make_shared<JobQueue>(std::move(directory))) {}

  // A job takes many seconds if etcd is silent, and a client's destructor must not wait for that
  // (D3). The thread is then left to end by itself.
  ~ThreadedRunner() override {
    constexpr std::chrono::milliseconds kPatience{100};
    if (worker_.joinable()) queue_->close(worker_, kPatience);
  }

  void submit(Job job, Done done) override {
    awaited_.push_back(std::move(done));
    if (!worker_.joinable() && !start_worker()) return queue_->run(job);
    queue_->push(std::move(job));
  }

  // Called on every turn of a client's loop, so it costs little when there is nothing to do.
  void poll() override {
    while (reported_ != queue_->finished()) {
      ++reported_;
      const Done done = std::move(awaited_.front());
      awaited_.pop_front();
      done();
    }
  }

 private:
  bool start_worker() {
    Answer<std::thread> worker = start_thread([queue = queue_] { queue->work_until_closed(); });
    if (worker) worker_ = std::move(*worker);
    return worker.has_value();
  }

  std::shared_ptr<JobQueue> queue_;
  std::deque<Done> awaited_;
  uint64_t reported_ = 0;
  std::thread worker_;
};

}  // namespace

std::unique_ptr<DirectoryRunner> make_inline_runner(std::unique_ptr<Directory> directory) {
  return std::make_unique<InlineRunner>(std::move(directory));
}

std::unique_ptr<DirectoryRunner> make_threaded_runner(std::unique_ptr<Directory> directory) {
  return std::make_unique<ThreadedRunner>(std::move(directory));
}

}  // namespace farlist
