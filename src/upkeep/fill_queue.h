// The homes that one janitor knows to be filling, and the work on them. Each is first filled, and
// then recorded in the directory (mirror/failover.h).
//
// I1: No home waits for another but for a place, of which no node gets more than half. So neither a
//     slow node nor a home that cannot be filled holds up the rest (U4).
// I2: A full home gives up its place before it is recorded, so no fill waits for the directory.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <optional>
#include <vector>

#include "mirror/memory.h"

namespace farlist {

class FillQueue {
 public:
  // `when_done` is called when the queue has run empty, if it has renewed any home.
  FillQueue(Memory& memory, std::function<void()> when_done)
      : memory_(memory), when_done_(std::move(when_done)) {}

  // Queues each home whose route is filling, and sets to work. One that fails leaves the queue.
  void take_up_filling_homes();
  bool is_empty() const { return queued_.empty(); }
  // Whether homes wait while every place is taken.
  bool has_backlog() const { return fillers_ == kPlaces && !due_.empty(); }

 private:
  static constexpr size_t kPlaces = 8;

  size_t fills_beside(HomeId home) const;
  std::optional<Route> take_next();
  void hire();
  Task<> fill_some(Route first);
  Task<> record_some();
  void leave(HomeId home);

  Memory& memory_;
  std::function<void()> when_done_;
  absl::flat_hash_set<HomeId> queued_;  // Those that are due, full, or being worked on.
  std::vector<HomeId> due_;
  std::vector<HomeId> full_;
  absl::flat_hash_map<NodeId, size_t> fills_on_;
  size_t fillers_ = 0;
  size_t recorders_ = 0;
  bool has_renewed_ = false;
};

}  // namespace farlist
