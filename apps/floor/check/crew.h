#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace farlist::floor {

// Threads that share out numbered jobs. The caller is one of them, and never waits for a thread
// that has not begun a job, so a crowded machine costs little.
class Crew {
 public:
  // `hand` is the number of the thread that runs the job. The caller's is zero.
  using Job = std::function<void(size_t item, size_t hand)>;

  // One for each core that this process may use.
  static size_t cores();

  explicit Crew(size_t hands = cores());
  ~Crew();

  size_t hands() const { return threads_.size() + 1; }
  // Begins the items in ascending order, and returns once all have ended.
  void for_each(size_t items, const Job& job);

 private:
  void work(size_t hand, std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable has_ended_;
  const Job* job_ = nullptr;
  size_t items_ = 0;
  size_t begun_ = 0;
  size_t ended_ = 0;
  bool is_dismissed_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace farlist::floor
