// How a node watches the homes while it waits for them, as it starts (readiness.h) or stops
// (departure.h). It connects only when it is first asked, and tries again at the next call.
#pragma once

#include <optional>
#include <thread>

#include "inspect/observer.h"

namespace farlist {

class Lookout {
 public:
  Lookout(std::string cluster, std::string secret_file)
      : cluster_(std::move(cluster)), secret_file_(std::move(secret_file)) {}

  Answer<ClusterDirectory*> directory();
  // The cluster as it is during this call. Requires that it is founded.
  Answer<Observer*> observe();
  // From now on it runs a client, on a thread of its own. Like any client, that does the upkeep
  // only if no janitor does (upkeep/janitor.h).
  void stand_in_for_janitors();

 private:
  std::string cluster_;
  std::string secret_file_;
  std::unique_ptr<ClusterDirectory> directory_;
  std::optional<Observer> observer_;
  std::jthread stand_in_;
};

}  // namespace farlist
