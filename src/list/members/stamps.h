// What batches leave behind, so that a reader can tell whether one has committed while it read.
//
// A *stamp* is a note in the home of a list's head. To *stamp* is to write a fresh random number
// there, on both copies. That is done only once all members of a batch are linked, and before any
// of them is finished as committed (Z13). The owner does it beside its commit, so it costs no round
// trip, and plain updates write nothing.
//
// Each list has a stamp for all its batches, one for its *moves*, and one for the moves of each
// account. A move is any batch that both removes and adds keys, unless it is a sweep's. A few lists
// and accounts share each stamp.
#pragma once

#include <span>
#include <vector>

#include "list/members/slip.h"

namespace farlist::stamps {

// These give the stamp for all batches, and the one for moves.
Address address_of(List list, const Geometry& geometry);
Address address_of_moves(List list, std::optional<uint32_t> account, const Geometry& geometry);

// The stamps that a batch of that rank writes for a member, without those that `addresses` has.
void add_addresses(List list, uint32_t account, Rank rank, const Geometry& geometry,
                   std::vector<Address>& addresses);

// A failover may bring out another value, so that goes with the serial of the home's route.
struct Reading {
  uint64_t stamp = 0;
  uint64_t serial = 0;

  bool operator==(const Reading&) const = default;
};

// What a client has last seen or written. No stamp comes back, so one that is found again has not
// changed since. It is a cache.
class Known {
 public:
  // Gives that of an untouched stamp if it knows none.
  Reading recall(Address address, Homes& homes) const;
  void note(Address address, const Reading& reading);

 private:
  struct Row {
    Address address;
    Reading reading;
  };

  std::vector<Row> rows_;  // It is made for the first stamp that has been touched.
};

// Adds the reading of a stamp to a round.
void read(Round& round, Address address, Reading& reading);
Task<> stamp(Attempt attempt, std::span<const Address> addresses, Known* known = nullptr);

// The statuses that a reader has met in one *pass* over what it reads. A batch need not have
// stamped for its status to show (Z14).
class Statuses {
 public:
  // Where walks must put every status that they read.
  std::vector<Slot>& met() { return met_; }
  // Adds the reading of those that were open to a round.
  void read_again(Round& round);
  // After that round: whether none of those batches has committed during the pass.
  bool stand() const;
  void next_pass();

 private:
  std::vector<Slot> met_;
  std::vector<Slot> open_;       // Of those,
  std::vector<Slot> now_;        // and as they have been read again.
  std::vector<Slot> committed_;  // Before the pass, as the one before it has seen.
};

// Judges the passes of one look. Each is a fresh walk of each of its lists.
class Watch {
 public:
  explicit Watch(std::span<const List> lists) : lists_(lists) {}

  std::vector<Slot>& statuses() { return statuses_.met(); }
  // One attempt, and one round trip. Gives whether the pass since its last success has seen each
  // batch wholly or not at all (Z14). That of the first is false.
  Task<Result<bool>> end_pass(Attempt attempt);

 private:
  const std::span<const List> lists_;
  std::vector<Reading> readings_;  // From before the pass.
  Statuses statuses_;
};

}  // namespace farlist::stamps
