// Tells a service manager when a node is *ready*: it serves, every home has two copies, and the
// votes are seated, so that the next machine may be taken away. A node of a cluster that is not
// founded is ready at once, or whoever starts it would never get to `farlist init`.
#pragma once

#include <atomic>
#include <string>
#include <thread>

#include "node/lookout.h"

namespace farlist {

enum class ServiceState : uint8_t { kStarting, kReady, kStopping };

// Sends a datagram to $NOTIFY_SOCKET, if that is set, as sd_notify(3) describes.
void notify_service_manager(ServiceState state, const std::string& status);

class Readiness {
 public:
  // Begins to watch, on a thread of its own, if a service manager listens.
  Answer<void> start(const std::string& cluster, const std::string& secret_file);
  // The directory now names this process as `node`.
  void has_joined(NodeId node) { node_ = node; }
  // The node is stopping, and so will never be ready. Any thread may call it.
  void give_up() { thread_.request_stop(); }

 private:
  void watch(Lookout& lookout, const std::stop_token& stop) const;
  Answer<void> check_ready(Lookout& lookout) const;

  std::atomic<NodeId> node_ = Site::kNowhere;
  std::jthread thread_;
};

}  // namespace farlist
