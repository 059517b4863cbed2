// A file in shared memory that holds counters and a fault switch for each node and janitor of a
// cluster on one machine. It is for operators and tests: no client of the lists ever looks at it.
#pragma once

#include <atomic>
#include <string>

#include "base/answer.h"
#include "base/descriptor.h"
#include "base/time.h"
#include "fabric/mapping.h"
#include "fabric/server.h"

namespace farlist {

// One process's part of the control block. While `cut_off` is set, it acts as if partitioned.
struct ProcessControl {
  // Of a janitor, whose main loop turns at least once a second.
  bool hangs() const {
    constexpr UnixTime kLongestTurn = 10;
    const UnixTime turn = last_turn;
    return turn != 0 && unix_now() > turn + kLongestTurn;
  }

  fabric::ServerCounters counters;
  std::atomic<bool> cut_off = false;
  std::atomic<UnixTime> last_turn = 0;
};

class ControlBlock {
 public:
  static constexpr size_t kMaxJanitors = 256;

  static Answer<void> create(const std::string& shm_name);
  static Answer<ControlBlock> open(const std::string& shm_name);
  static void remove(const std::string& shm_name);
  // A private block, for a process whose cluster has no folder.
  static Answer<ControlBlock> unshared();

  ProcessControl& of_node(fabric::NodeId node) const;
  ProcessControl& of_janitor(size_t index) const;

 private:
  explicit ControlBlock(fabric::Mapping mapping, Descriptor file = Descriptor())
      : mapping_(std::move(mapping)), file_(std::move(file)) {}

  fabric::Mapping mapping_;
  Descriptor file_;  // For others' `open_shared_memory`.
};

}  // namespace farlist
