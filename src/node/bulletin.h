// Keeps a node's record of its wait (membership/waiting.h) fresh. That takes a thread of its own,
// since the node may be reading its log, or asking silent witnesses, for many seconds.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "directory/location.h"
#include "membership/waiting.h"

namespace farlist {

class Bulletin {
 public:
  static Answer<std::unique_ptr<Bulletin>> open(const Location& location, NodeId node);

  // It returns at once. The last is still sent when the bulletin is destroyed.
  void post(const Wait& wait);

 private:
  Bulletin() = default;
  void send(Store& store, NodeId node, const std::stop_token& stop);

  std::mutex mutex_;  // For the next three.
  std::condition_variable_any has_news_;
  Wait wait_;
  bool is_news_ = false;
  std::jthread thread_;
};

}  // namespace farlist
