// The lock-free sorted list of Harris (2001) and Michael (2002), over mirrored words. Each function
// is one attempt. calls.h makes whole calls of them, and search.h fetches the entries that they
// read.
//
// I1: An entry is on two machines before any link leads to it.
// I2: An entry is in the list from the CAS that links it until the CAS that marks its own link.
//     Each is one CAS, so a crash leaves the entry wholly present or wholly absent.
// I3: A marked link never changes. Any CAS on the link before it may unlink it.
// I4: An entry is retired only by one who has seen that the list no longer leads to it.
#pragma once

#include "list/core/marked_runs.h"
#include "list/core/search.h"
#include "list/crowd/trains.h"
#include "slots/eras.h"

namespace farlist {

// What an attempt to change a list came to, if it was not interrupted.
enum class Change : uint8_t {
  kDone,
  kRefused,         // Nothing changed: the key is present, or the entry is marked already.
  kNoSlot,          // Nothing changed: the new entry found no slot.
  kUnknownButOver,  // It may have been done. It can land no more, so a settled search can tell.
  kUnknown,         // It may have been done, or may yet be.
};

class HarrisList {
 public:
  HarrisList(Memory& memory, Eras& eras, Search& search)
      : memory_(memory), eras_(eras), search_(search), trains_(memory, *this) {}

  // Finds the position, or finds it again after a lost CAS. Gives whether the key is present.
  Task<bool> find(Attempt attempt, Position& at);
  // The same, and makes sure that no change which was left half done can overturn that (M6).
  Task<bool> find_settled(Attempt attempt, Position& at);

  Task<Change> insert(Attempt attempt, Position& at, NewEntry& entry);
  // Marks `victim`, whose link then keeps its target, or leads to the replacement. The status of a
  // batch may need more `footprints` than its own list's.
  Task<Change> mark(Attempt attempt, Slot& victim, Link::Mark mark, NewEntry* replacement,
                    const std::vector<uint32_t>* footprints = nullptr);
  // Unlinks the marked entries at the key.
  Task<> unlink(Attempt attempt, Position& at);

  // Tries once to unlink the marked nodes between `pred` and `next`. Gives whether it has.
  Task<bool> bypass(Attempt attempt, Slot pred, Pointer next);

  // Changes the link of `from` to `desired`, in `round`. If that may add or remove an entry, it
  // leaves the footprint of the list that owns `from` (CH1).
  Memory::Cas cas_link(Round& round, const Slot& from, Link desired, bool anonymous = false,
                       const std::vector<uint32_t>* footprints = nullptr);
  // The same for a change that only unlinks marked nodes, and so leaves none.
  Memory::Cas cas_past_marked(Round& round, const Slot& from, Link desired);
  void note_take(Era era) { took_in_ = era; }

 private:
  // How far `follow_copies` has come.
  struct Trail {
    Pointer current;
    size_t last = 0;  // The place in the read set of the copy before it.
    Era era = 0;      // Of the attempt.
    VersionChase chase{};
    Key passed = Key::min();  // Of the last marked node.
    uint32_t marked = 0;      // Entries, since `pred` or its last try to unlink them.
    Held run{};               // For a reader: the first node of the run that it has passed last.
  };
  enum class Reach : uint8_t { kPresent, kAbsent, kUnread, kDamage };

  static Reach follow_copies(Position& at, Trail& trail);
  bool should_begin_anew(Position& at, const Trail& trail, Era begun_in);
  static void pass_as_a_reader(const Position& at, Trail& trail, Slot& marked);
  Task<> start_before_run(Attempt attempt, Position& at);
  bool leaps_through_run(const Position& at, Trail& trail);
  static bool finds_gap_in_copies(Position& at);
  bool may_share_gap(Attempt attempt, const Position& at) const;
  bool avoids_fans(Attempt attempt) const;
  Task<Pointer> unlink_up_to(Attempt attempt, Position& at, Pointer next);
  void end_long_search(Attempt attempt, Position& at, const Trail& trail);
  bool may_bypass(const Slot& pred, Pointer next) const;
  bool gives_up_before_cas(Attempt attempt) const;
  Memory::Cas send_cas(Round& round, const Slot& from, const VersionedCas& request);
  Task<CasResult> cas_into_new_segment(Round& round, Pointer slot, VersionedCas request);

  Memory& memory_;
  Eras& eras_;
  Search& search_;
  Trains trains_;
  MarkedRuns runs_;
  Era took_in_ = 0;  // When this client last tried to take, if ever.
};

}  // namespace farlist
