// Shared memory through which the processes of a cluster on one machine are watched and cut off. It
// is for operators and tests: no client of the lists ever looks at it.
#pragma once

#include <atomic>
#include <string>

#include "base/answer.h"
#include "fabric/mapping.h"
#include "fabric/server.h"

namespace farlist {

struct Instruments {
  fabric::ServerCounters counters;
  std::atomic<bool> cut_off = false;
};

class Panel {
 public:
  static constexpr size_t kMaxJanitors = 256;

  static Answer<void> create(const std::string& shm_name);
  static Answer<Panel> open(const std::string& shm_name);
  static void remove(const std::string& shm_name);
  // For a node that nobody watches.
  static Answer<Panel> unshared();

  Instruments& of(fabric::NodeId node) const;
  Instruments& of_janitor(size_t index) const;

 private:
  explicit Panel(fabric::Mapping mapping) : mapping_(std::move(mapping)) {}

  fabric::Mapping mapping_;
};

}  // namespace farlist
