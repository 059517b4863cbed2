// What a call does when it meets a *member* of a batch: an entry with a Condition (slots/slot.h).
//
// Each function takes unmarked copies with decided links, which were read under an era no older
// than the attempt's (Z5). A copy that is *made plain* is changed, in this client alone, to what
// the batch's status means for it.
#pragma once

#include <map>
#include <span>

#include "list/core/harris.h"
#include "list/members/stance.h"

namespace farlist::members {

// Copies of the slips that one call has read under one era.
class Slips {
 public:
  // Reads those that it lacks. That takes two round trips if a member's slip is not its status.
  Task<> read_for(Attempt attempt, std::span<Slot* const> members);
  void forget(Pointer slip) { copies_.erase(slip.bits()); }
  void clear() { copies_.clear(); }
  // From now on it appends each status that it reads, unless this is null.
  void report_to(std::vector<Slot>* statuses) { reported_ = statuses; }

  // These two require that it has read for the member.
  Slot& status_for(const Slot& member);
  std::optional<uint64_t> value_of(const Slot& member);

 private:
  Task<> read_missing(Attempt attempt, std::span<const Pointer> wanted);

  std::map<uint64_t, Slot> copies_;  // By their pointers.
  std::vector<Slot>* reported_ = nullptr;
};

// For a reader, which takes an open batch for one that is aborted. Each copy is made plain, or is
// given a mark if its key is absent. That was so at some moment of the call: if the status was
// read before the member was linked, then as it was linked.
Task<> view(Attempt attempt, Slot& copy);
Task<> view(Attempt attempt, std::span<Slot* const> copies, Slips& slips);

// For a writer. It gives the batch some time, and then aborts it. Gives the value that the member
// stands for ever after, or nothing if its key is absent.
Task<std::optional<uint64_t>> decide(Attempt attempt, HarrisList& list, const Slot& copy,
                                     Contender writer);
// The same, and the member may then be finished (Z13).
Task<std::optional<uint64_t>> decide_and_stamp(Attempt attempt, HarrisList& list, const Slot& copy,
                                               Contender writer);
// Writes the `extra` of an entry on both copies, which may lift a member (finisher.h).
Task<> write_extra(Attempt attempt, Pointer entry, uint64_t extra);
// The same, and then the copy is made plain, or else the member is marked. Its batch's owner or the
// sweep unlinks it.
Task<> make_plain(Attempt attempt, HarrisList& list, Slot& copy, Contender writer = {});

inline bool has_found_one(Position& at) {
  return at.found() != nullptr && at.found()->is_conditional();
}
// Goes on with a search that has found one, until the key is settled as absent or has a plain copy.
Task<> get_past(Attempt attempt, HarrisList& list, Position& at, Contender writer = {});
// Goes on with an insert that one has refused.
Task<Change> insert_past(Attempt attempt, HarrisList& list, Position& at, NewEntry& entry,
                         Contender writer = {});

}  // namespace farlist::members
