// Gets a reader past entries that have no hints, in homes where nobody can leave a waymark.
//
// A home on its last copy takes no writes, so a long run of marked entries stays linked there, and
// to follow it link by link can take longer than any deadline. A *trawl* reads all the slots of
// such a home in one round trip, and keeps the entries of one list. That is as if there were a hint
// to every slot, so each has to validate itself (H1). The copies serve for one attempt.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "slots/slot_access.h"

namespace farlist {

class Trawl {
 public:
  // `open` counts the trawls of a client. It is shared, since a task that holds a trawl may be
  // destroyed after its client.
  Trawl(List list, std::shared_ptr<size_t> open) : list_(list), open_(std::move(open)) { ++*open_; }
  Trawl(const Trawl&) = delete;
  Trawl& operator=(const Trawl&) = delete;
  ~Trawl() { --*open_; }

  // A copy of the entry `wanted` with its link decided, or nothing if the caller has to read that
  // itself. The caller will want no key before `from`. At most one round trip.
  Task<std::optional<Slot>> take(Attempt attempt, Pointer wanted, Key from);

 private:
  Task<> read_home(Attempt attempt, HomeId home, Key from);

  List list_;
  std::shared_ptr<size_t> open_;
  absl::flat_hash_map<uint64_t, Slot> entries_;  // By their pointers.
  absl::flat_hash_map<HomeId, uint32_t> misses_;
};

}  // namespace farlist
