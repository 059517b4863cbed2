// When a node that was told to stop may end (R23). This only decides; departure.h looks and acts.
//
// A node is *leaving* while its record says so, and to clients it is then draining. It ends in one
// of two ways: *empty*, so that every home keeps two copies, or, for want of room, *beside
// partners* that have all that it has.
//
// I1: A node ends only on a look that began after its record said that it is leaving, and after the
//     barrier was raised. So no home that did not need it then can come to (R12).
// I2: It ends beside a partner only if that one is not leaving. Of two that leave at once, at least
//     one sees the other's record. The record says so until the next process has replaced it, which
//     holds no copy. So no two orderly ends ever add up, wherever the home moves meanwhile.
// I3: Machines take turns, or they would use up the room that each needs. That bears on progress
//     alone, so a node that is silent or holds nothing keeps nobody waiting.
#pragma once

#include <string>
#include <vector>

#include "directory/directory.h"

namespace farlist {

// What a node has seen in one look. The records are read first, and the fence keys last.
struct DepartureView {
  struct NodeSeen {
    NodeInfo record;
    bool answers = false;
  };
  struct Home {
    Placement at;
    // Whether every copy and the standby answer as `at` has them, with no change under way.
    bool is_settled = false;
  };

  NodeInfo self;
  bool has_announced = false;  // I1
  bool is_founded = true;
  std::vector<NodeSeen> nodes;
  std::vector<Home> homes;

  size_t homes_that_need(NodeId node) const;
  // Those that wait for a place for their second copy.
  size_t homes_short_of_a_copy() const;
  // Whether two other machines have nodes, or may have again.
  bool others_could_mirror() const;
};

struct DepartureStep {
  enum Kind : uint8_t {
    kEnd,
    kAnnounce,  // Say in the record that it is leaving, and look again.
    // For these two it must not be leaving, since it has to take copies.
    kAwaitTurn,     // Node `rival` is leaving.
    kAwaitMirrors,  // `homes` are short of a copy.
    // For the rest it stays leaving.
    kAwaitMoves,     // `homes` have yet to move away.
    kAwaitPartners,  // `homes` could not do without it.
    kAwaitVerdict,   // `homes` are unproven, and it has their last copies.
    kAwaitVoters,  // The homes could do without it, but a quorum could not (membership/quorums.h).
  };

  Kind kind = kEnd;
  size_t homes = 0;
  NodeId rival = Site::kNowhere;

  bool operator==(const DepartureStep&) const = default;
  bool gives_way() const { return kind == kAwaitTurn || kind == kAwaitMirrors; }
  // What it waits for, as part of a sentence. Requires that it waits.
  std::string reason() const;
};

// Whether the node still hopes to end empty.
enum class Patience : uint8_t { kLeft, kUsedUp };

DepartureStep next_departure_step(const DepartureView& view, Patience patience);

}  // namespace farlist
