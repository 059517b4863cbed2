#include "floor/check/crew.h"

#include <sched.h>

#include "base/thread.h"

namespace farlist::floor {

size_t Crew::cores() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
}

Crew::Crew(size_t hands) {
  for (size_t hand = 1; hand < hands; ++hand) {
    Answer<std::thread> thread = start_thread([this, hand] {
      std::unique_lock lock(mutex_);
      while (!is_dismissed_) {
        work(hand, lock);
        has_work_.wait(lock, [this] { return is_dismissed_ || begun_ < items_; });
      }
    });
    if (!thread) break;  // The work is merely slower.
    threads_.push_back(std::move(*thread));
  }
}

Crew::~Crew() {
  {
    const std::scoped_lock lock(mutex_);
    is_dismissed_ = true;
  }
  has_work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void Crew::for_each(size_t items, const Job& job) {
  std::unique_lock lock(mutex_);
  job_ = &job;
  items_ = items;
  begun_ = ended_ = 0;
  has_work_.notify_all();
  work(0, lock);
  has_ended_.wait(lock, [this] { return ended_ == items_; });
}

void Crew::work(size_t hand, std::unique_lock<std::mutex>& lock) {
  while (begun_ < items_) {
    const size_t item = begun_++;
    lock.unlock();
    (*job_)(item, hand);
    lock.lock();
    if (++ended_ == items_) has_ended_.notify_one();
  }
}

}  // namespace farlist::floor
