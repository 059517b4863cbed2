// One walk, from its first batch to its last. Each step reads whatever is wanted by then: leaves of
// the index, the nodes that their hints name (walk_hints.h), and the node at which each patch
// stands (walk_patches.h). Only the gaps between patches are ever read again.
//
// I1: All copies, and all pointers that are not taken for mere hints, belong to `era_`, under which
//     every step reads.
// I2: Once the copies take several times the memory of a window, they are dropped, and so are the
//     later patches if they have found as much. So a walk's memory depends neither on the list nor
//     on how long it takes.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "list/members/members.h"
#include "list/walk/walk_hints.h"

namespace farlist {

class Walk {
 public:
  static constexpr size_t kLongestWay = 6;
  // Hints of nodes that a walk will probably need, and that the index may lack.
  using Way = absl::InlinedVector<Pointer, kLongestWay>;

  Walk(Memory& memory, Eras& eras, Index& index, Search& search, HarrisList& harris)
      : memory_(memory),
        eras_(eras),
        search_(search),
        harris_(harris),
        flights_(memory, search),
        hints_(memory, index, flights_, patches_) {}
  Walk(const Walk&) = delete;
  Walk& operator=(const Walk&) = delete;

  void begin(List list, const Key& from, const Key& to, const Way& way);
  // Reads until `limit` entries are ready, or some are and it is no use waiting for more, or it has
  // come to its end or to damage. It reads about `most` entries at once. An interruption loses
  // nothing that it has proved.
  Task<> read(Attempt attempt, size_t limit, size_t most, bool is_eager);
  // To be called after each `read`, however that ended.
  void rest();
  // Its next read is likely to pass these marked entries, and their stale hints.
  void expect_marked(std::span<const Pointer> entries);
  // From now on it appends each status of a batch that it reads, unless this is null.
  void report_to(std::vector<Slot>* statuses) { slips_.report_to(statuses); }
  // Frees most of its memory. Only `begin` may follow.
  void end() { drop_copies(); }

  bool has_whole_batch(size_t limit) const {
    const Patch::State state = patches_.first().state;
    return patches_.ready() >= limit || state == Patch::kClosed || state == Patch::kDamaged;
  }
  // Whether it has listed the leaves of its window, and has yet to ask for what they name.
  bool is_in_bulk() const { return need_ == Need::kNothing && laps_since_bulk_ == 0; }
  // For its first batch: whether the head has led straight to the first entry that is ready, or
  // else past the walk's end. No other entry lay before that at one moment (Z15).
  bool is_straight();
  Patches& patches() { return patches_; }
  // The first of the fans in use that it has read and that begin no later than `key`.
  Way fans_up_to(const Key& key);
  List list() const { return list_; }
  const Key& to() const { return to_; }
  // The memory that it takes, as a number of entries.
  size_t size() { return flights_.copies().size() + patches_.found(); }
  // The most that its copies have taken.
  size_t most_copies() const { return most_copies_; }

 private:
  // A pointer that was found in a node with `key`.
  struct Guess {
    Key key;
    Pointer node;
  };
  enum class Need : uint8_t { kNothing, kWindow, kWiderWindow, kRoom, kNewEra };

  bool is_full() { return flights_.copies().size() > most_size_; }
  bool is_past_horizon() const { return patches_.first().from > hints_.horizon(); }
  bool is_in_gap(const Key& key) const {
    return patches_.has_gap_within(key, key.successor().value_or(key));
  }
  Task<> open_window(Attempt attempt, Need need);
  void drop_copies();
  const EntryCopy* first_node();
  Task<> step(Attempt attempt);
  EntryCopy* member_in_the_way();
  Task<> view_members(Attempt attempt, EntryCopy& first);
  bool is_in_a_run() const;
  bool is_stranded(const Operation& operation) const;
  Task<bool> trawl(Attempt attempt);
  Task<> search_for_first_gap(Attempt attempt);
  void take_from_outside(const Slot& entry);

  void plan();
  // One if the next step begins a lap, and otherwise zero.
  uint32_t new_laps() const { return flights_.is_between_laps() ? 1 : 0; }
  uint32_t in_waves(uint32_t laps) const { return is_eager_ ? laps / kLapsOfAnEagerWave : laps; }
  bool is_frugal();
  bool ask_for_hole(Patch& patch);
  void ask_again(FanCopy& fan, uint32_t stone, bool must_decide);
  void ask_to_confirm(FanCopy& fan);

  void absorb(const Flight& flight);
  void absorb(EntryCopy& entry);
  void absorb(FanCopy& fan, StepNumber sent_in);
  void absorb(const StonesCopy& stones) const;
  void sweep();

  Memory& memory_;
  Eras& eras_;
  Search& search_;
  HarrisList& harris_;
  Flights flights_;
  Patches patches_;
  WalkHints hints_;

  List list_;
  Key to_;
  Era era_ = 0;
  Outset outset_;
  members::Slips slips_;
  std::unique_ptr<Trawl> trawl_;
  Need need_ = Need::kNothing;
  bool is_eager_ = false;  // Time counts for more than cycles and messages.
  bool uses_index_ = false;
  bool has_asked_for_head_ = false;
  std::optional<Pointer> front_;  // To which the head has led.
  size_t limit_ = 0;
  size_t stale_hints_ = 0;
  size_t most_ = 0;
  size_t most_size_ = 0;
  size_t most_copies_ = 0;
  Extent extent_;  // Of the window.

  StepNumber step_ = 0;
  LapNumber lap_ = 0;
  uint32_t laps_since_bulk_ = 0;  // Since the one that read what the window's leaves name.
  uint32_t laps_behind_ = 0;      // These two are of the first patch.
  uint32_t laps_past_horizon_ = 0;
  uint32_t laps_in_vain_ = 0;  // Since it last had an entry to give,
  Key in_vain_from_;           // and where its first gap began then.

  // What one step leaves for the next.
  std::vector<EntryCopy*> fresh_;
  std::vector<Anchor> anchors_;
  std::vector<Pointer> ways_back_;  // Hints of new anchors, and glimpses.
  std::vector<Guess> guesses_;
  std::vector<EntryCopy*>
      unripe_;  // Read just before their linked bit was set, or their link decided.
  std::vector<EntryCopy*> members_;  // Of batches.
  std::vector<FanCopy*> unconfirmed_;
  std::vector<FanCopy*> to_read_again_;  // Within `plan`.
};

}  // namespace farlist
