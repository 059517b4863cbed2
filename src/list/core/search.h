// Fetches the entries that HarrisList::find reads: those that the index proposes, the list's head
// if it proposes none, and from there one link at a time, or in bulk (trawl.h). It decides nothing,
// so however it chooses, the answers stay right.
//
// A search that follows many links may run out of time, and the next one would then fail at the
// same place. So it leaves a *waymark* every few round trips: it stores a hint to the next unmarked
// node, and HarrisList::find unlinks the marked nodes that it is passing. It does that on the way,
// since at its end it may have no era left in which to do it.
#pragma once

#include "index/sightings.h"
#include "list/core/lingerers.h"
#include "list/core/position.h"
#include "list/members/stamps.h"

namespace farlist {

class Warden;

class Search {
 public:
  Search(Memory& memory, Index& index)
      : memory_(memory), index_(index), sightings_(index.tree().sightings()) {}

  // Reads entries near the key. Usually that gives the position all that it needs.
  Task<> begin(Attempt attempt, Position& at);
  // Reads until the position has a start, or its entry.
  Task<> find_start(Attempt attempt, Position& at);
  // The search needs `wanted`, and has come to the key `passed`. Gives the slot at which it should
  // go on.
  Task<Pointer> fetch(Attempt attempt, Position& at, Pointer wanted, Key passed);
  // To be called before each `fetch`. If a waymark is due, this sees to its hint, and says whether
  // to unlink.
  bool reaches_waymark(Attempt attempt, Position& at) const;
  // It has come to its key, past a long run or with a trawl.
  void leave_run(Attempt attempt, Position& at);
  // A trawl of whole homes, for a walk. Null while others have the turns.
  std::unique_ptr<Trawl> trawl_for_a_walk(List list, Era era);
  // Tells the index what the search has found missing in it.
  void end(Attempt attempt, Position& at);
  // Lets the next search for that very key start from the last stone that this one has passed. Many
  // callers cancel what `first` has shown them all, and each of them waits for the one before (O1).
  void leave_stone(const Position& at);

  // Every reader tells of the fans that it passes, since they may be abandoned (warden.h).
  void note_passed(const Fan& fan);
  void set_warden(Warden& warden) { warden_ = &warden; }

  // Checks a head that the last run of `read` fetched, and decides its link. Fails with
  // `no_such_list` if the list has ended, or is doomed and the operation does not pass dooms.
  Task<> take_head(const Round& read, List list, Slot& head);
  // For whoever follows hints without `begin`, and has no sighting that vouches for the list (X2).
  // Gives the head.
  Task<Slot> sight(Attempt attempt, List list);
  Lingerers& lingerers() { return lingerers_; }
  Sightings& sightings() { return sightings_; }
  stamps::Known& known_stamps() { return known_stamps_; }

  // Whether this attempt may use the index. A damaged index can make a lookup take longer than an
  // attempt may last, whereas following links always makes progress. So once a few attempts have
  // been refused for their age, every second one does without the index. So do all after one that
  // has met an unproven home, since it may be only the index that needs that home (B12).
  bool may_use_index(Attempt attempt, List list) const;

  // Ends the attempt with `lost`, since the list leads to `node`, which cannot be in it there. That
  // need be no bug: an operator may have accepted a copy that was out of date (H5).
  [[gnu::cold]] Attempt::Interrupt fail_as_damaged(Attempt attempt, List list, Pointer node);
  bool has_found_damage() const { return has_found_damage_; }
  // Or a blocked one. That tells of a loss or of damage which another client has found (H8, H9).
  bool has_seen_a_closed_list() const { return has_seen_a_closed_list_; }

 private:
  // A node from which a search can start. It is only a hint.
  struct Foothold {
    List list;
    Key key;
    Pointer node;
  };

  Foothold& foothold_of(List list) { return footholds_[mix(list.id) % footholds_.size()]; }
  bool is_vouched_for(Attempt attempt, const Position& at);
  bool is_dead_end(Position& at, Pointer to) const;
  Task<> begin_at_stone(Attempt attempt, Position& at, Pointer stone);
  Task<> begin_at_post(Attempt attempt, Position& at, Notice::Start start);
  Task<> begin_in_index(Attempt attempt, Position& at);
  Task<> begin_at_head(Attempt attempt, Position& at);
  Task<> read_head(Attempt attempt, Position& at);
  Task<Pointer> hop(Attempt attempt, Position& at, Pointer to, Trawl* trawl = nullptr);
  void note_unhinted(Attempt attempt, Position& at, const Slot& slot);
  static bool is_in_a_run(const Position& at, Pointer wanted);
  bool is_without_hints(const Position& at) const;
  Task<Pointer> trawl_and_hop(Attempt attempt, Position& at, Pointer to, Key passed);
  Task<> await_turn(Attempt attempt, Position& at);
  Task<Pointer> take_trawled(Attempt attempt, Position& at, Pointer wanted);
  Task<Pointer> enter_fan(Attempt attempt, Position& at, Pointer to);
  Pointer queued_start(Position& at, Pointer wanted) const;
  Task<Pointer> leap(Attempt attempt, Position& at, Pointer wanted);
  void add_visit_if_held_up(Round& round, Position& at);
  Task<Pointer> leap_to_post(Attempt attempt, Position& at, Notice::Start start, Pointer wanted);
  Task<Pointer> seek_again(Attempt attempt, Position& at, Pointer wanted);
  Task<Pointer> resume(Attempt attempt, Position& at, Slot old_pred, Pointer wanted);

  Memory& memory_;
  Index& index_;
  Sightings& sightings_;
  Warden* warden_ = nullptr;  // It is built later, since it searches.
  stamps::Known known_stamps_;
  Turns turns_;
  Lingerers lingerers_;
  bool has_found_damage_ = false;
  bool has_seen_a_closed_list_ = false;
  std::array<Foothold, 16> footholds_;  // The waymarks of lists that have no index to keep them in.
  Foothold left_stone_;
};

}  // namespace farlist
