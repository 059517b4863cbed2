// Every slot that is in use, brought into this process so that its lists can be traced at leisure.
// Of a busy cluster it is a blur: the same flaw must show in later pictures before it means
// anything.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>
#include <string>

#include "cluster/observer.h"

namespace farlist {

struct Diagnosis {
  uint64_t lists = 0;
  uint64_t entries = 0;
  // Each names the words concerned, so one that has been put right does not recur.
  std::set<std::string> flaws;
  std::set<std::string> lists_affected;  // That need a lost home.
  // Part of the catalogue is lost. A list that has lost its head as well can no longer be named.
  bool names_lost = false;
};

class Picture {
 public:
  static Answer<Diagnosis> take_and_study(Observer& observer);

 private:
  enum class Ending : uint8_t { kWhole, kLost, kFlawed };

  explicit Picture(Observer& observer) : observer_(observer) {}

  Task<bool> take(HomeId home);
  void compare(std::span<const Slot> on_primary, std::span<const Slot> on_mirror);
  void check_placement(HomeId home);

  void trace_catalogue(uint32_t part);
  void trace_list(const Name& name, List list);
  // Follows a list's links from its head, and appends the entries that are present.
  Ending trace(List list, std::vector<const Slot*>& entries);
  void account_for(const Slot& slot);

  Observer& observer_;
  absl::flat_hash_map<uint32_t, Slot> slots_;  // By block.
  absl::flat_hash_set<uint32_t> reached_;
  absl::flat_hash_map<uint32_t, Ending> endings_;  // By list.
  Diagnosis diagnosis_;
};

}  // namespace farlist
