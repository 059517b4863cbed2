// Lays fans (slots/fan.h) where inserts race: at the end of a busy price level, over the times that
// are about to come. It all happens in the background, and no call ever waits for it.
//
// 1. A client whose insert keeps losing there writes a private fan.
// 2. If one of its inserts then wins the level's last link, it links the fan behind that entry. It
//    seldom loses: it knows its own entry's link, which rivals need a round trip to read. On a slow
//    network it also races for that link with the fan alone, which does for a small crowd.
// 3. That client is now the level's *paver*. It watches how its stones are used, lays more ahead of
//    the inserts, and has those behind them lifted (lifter.h). It stops when the inserts ebb.
//
// Nobody relies on the paver. If it pauses, the inserts run off its last fan and race again, which
// makes another client the paver. If it crashes, the sweep lifts its fans.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>

#include "list/lifter.h"
#include "list/traffic.h"

namespace farlist {

class Paver {
 public:
  Paver(Memory& memory, Allocator& fans, Index& index, HarrisList& list, Lifter& lifter)
      : memory_(memory), fans_(fans), index_(index), list_(list), lifter_(lifter) {}

  // An insert has lost a CAS at its position.
  void note_loss(Attempt attempt, Position& at);
  // An insert has linked `entry` at its position.
  void note_win(Attempt attempt, Position& at, const Slot& entry) {
    if (unlinked_sites_ != 0) [[unlikely]]
      link_if_ready(attempt, at, entry);
    if (at.in_fan) {
      note_slice(attempt, at);
    } else if (at.pred().key.price == entry.key.price && at.pred().claim.era() >= attempt.era()) {
      note_append(attempt, at);
    }
  }

  // Makes this client give up the levels that it paves, which it would otherwise do for as long as
  // anybody's inserts come. Their fans are lifted in the background, without waiting for them to be
  // still.
  void resign() {
    for (auto& [level, site] : sites_) site.resigned = true;
    ++resignations_;
  }

 private:
  using Level = std::pair<uint32_t, int64_t>;  // A list and a price.

  struct Laid {
    Held block;
    Slices slices;
    uint32_t first = 0;  // The stone from which on it was linked.
    uint32_t used = 0;   // How many stones had been changed, at the last look,
    uint32_t last_used = 0;
    uint64_t changes = 0;  // and how often.
  };
  // Fans that follow each other, and are linked by one CAS.
  struct Stretch {
    List list;
    std::vector<Laid> fans;
    std::optional<Pointer> written_next;  // Where the last stone leads, once they are written.

    Era era() const;  // The latest in which it may be written and linked (E3).
    Key last_key() const { return fans.back().slices.key_of(Slices::kLast); }
  };
  // What became of a try to link a stretch. Unless it is linked, no link leads to what it still
  // has.
  enum class Linking : uint8_t { kDone, kLost, kFutile };
  // A level that this client paves, or is preparing to.
  struct Site {
    Stretch first;
    bool busy = true;  // A task is writing or linking `first`.
    bool resigned = false;
    Linking linking = Linking::kLost;

    bool ready() const { return !busy && linking == Linking::kLost; }
  };
  // What this client's own inserts have shown of one list: how fast their keys advance.
  struct Pace {
    Offset offset = 0;
    Nanos at = 0;
    double speed = 0;  // In offsets a nanosecond, or zero if it is not known yet.
    // Of the finest slices that it has used lately. A new best price will be as busy as the last.
    uint64_t least_shift = Slices::kGreatestShift;
    int64_t busiest_price = 0;
    Nanos least_shift_at = 0;
  };

  // This client's last appends to one level.
  struct Streak {
    Level level;
    uint32_t appends = 0;
    Nanos began = 0;
  };

  Nanos typical_round_trip() const;
  void note_append(Attempt attempt, Position& at);
  void note_slice(Attempt attempt, const Position& at);
  Pace& measure_pace(Attempt attempt, const Position& at);
  Plan first_plan(Attempt attempt, const Position& at);
  void consider(Position& at, Plan plan);
  Task<> tend(Site& site, Slices slices, size_t fans, Pointer next);
  Task<> await_link(Site& site);
  Task<> join_race(Site& site);
  void link_if_ready(Attempt attempt, Position& at, const Slot& entry);
  Task<> link_first(Site& site, ReadSet neighbours, Era era);
  Task<> keep_ahead(const Site& site, std::deque<Stretch>& ahead);
  Task<bool> extend(std::deque<Stretch>& ahead, Plan plan);
  Task<bool> lay(Attempt attempt, Stretch& stretch, Slices slices, size_t fans);
  Task<> claim(Era era, Stretch& stretch, Slices slices, size_t fans);
  Task<> claim_one(Era era, std::vector<Held>& blocks);
  Task<> write(Attempt attempt, Stretch& stretch, Pointer next);
  Task<Linking> link(Attempt attempt, Stretch& stretch, Position& at);
  void discard(Stretch& stretch, size_t fans);
  Task<Result<void>> look(Attempt attempt, std::span<Laid* const> fans);
  Task<> lift_when_still(Stretch stretch);

  Memory& memory_;
  Allocator& fans_;
  Index& index_;
  HarrisList& list_;
  Lifter& lifter_;
  absl::node_hash_map<Level, Site> sites_;
  size_t unlinked_sites_ = 0;
  uint64_t resignations_ = 0;
  std::array<Streak, 16> streaks_;
  absl::flat_hash_map<uint32_t, Pace> paces_;  // By list.
};

}  // namespace farlist
