#include "node/bulletin.h"

#include <utility>

#include "base/thread.h"

namespace farlist {

Answer<std::unique_ptr<Bulletin>> Bulletin::open(const Location& location, NodeId node) {
  auto store = location.open_store("", Heed::kNothing);
  FARLIST_TRY(store);
  std::unique_ptr<Bulletin> bulletin(new Bulletin);
  auto thread = start_thread<std::jthread>(
      [self = bulletin.get(), store = std::move(*store), node](const std::stop_token& stop) {
        self->send(*store, node, stop);
      });
  FARLIST_TRY(thread);
  bulletin->thread_ = std::move(*thread);
  return bulletin;
}

void Bulletin::post(const Wait& wait) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(wait_, wait) == wait) return;
  is_news_ = true;
  has_news_.notify_one();
}

void Bulletin::send(Store& store, NodeId node, const std::stop_token& stop) {
  bool has_failed = false;
  for (std::unique_lock lock(mutex_);;) {
    has_news_.wait_for(lock, stop, std::chrono::nanoseconds(Wait::kPeriod),
                       [this] { return is_news_; });
    if (!std::exchange(is_news_, false)) {
      if (stop.stop_requested()) return;
      if (wait_.reason.empty() && !has_failed) continue;
    }
    const Wait wait = wait_;
    lock.unlock();
    has_failed = !wait.put(store, node);
    lock.lock();
  }
}

}  // namespace farlist
