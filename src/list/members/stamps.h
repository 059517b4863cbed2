// What batches leave behind, so that a `look` can tell whether one has committed while it read.
//
// Each list has a *stamp*, which is a note in the home of its head. A few lists share each. To
// *stamp* a list is to write a fresh random number there, on both copies. That is done only once
// all members of a batch are linked, and before any of them is finished as committed (Z13). The
// owner does it beside its commit, so it costs no round trip, and plain updates write nothing.
#pragma once

#include <span>
#include <vector>

#include "list/members/slip.h"

namespace farlist::stamps {

constexpr Address address_of(List list, const Geometry& geometry) {
  const BlockRange table = geometry.stamps();
  return Address{head_of(list).home()}.word(table.first + mix(list.id) % table.size());
}

Task<> stamp(Attempt attempt, std::span<const List> lists);

// Judges the *passes* of one look. A pass is a fresh walk of each of its lists.
class Watch {
 public:
  explicit Watch(std::span<const List> lists) : lists_(lists) {}

  // Where the walks must put every status that they read.
  std::vector<Slot>& statuses() { return statuses_; }
  // One attempt, and one round trip. Gives whether the pass since its last success has seen each
  // batch wholly or not at all (Z14). That of the first is false.
  Task<Result<bool>> end_pass(Attempt attempt);

 private:
  // A failover may bring out another value, so that goes with the serial of the home's route.
  struct Reading {
    uint64_t stamp = 0;
    uint64_t serial = 0;

    bool operator==(const Reading&) const = default;
  };

  const std::span<const List> lists_;
  std::vector<Reading> readings_;  // From before the pass.
  std::vector<Slot> committed_;    // Before the pass, as the one before it has seen.
  std::vector<Slot> statuses_;
};

}  // namespace farlist::stamps
