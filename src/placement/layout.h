// All that the planner knows of a cluster, and what it answers. A layout counts regions, and names
// none. upkeep/survey.h makes one from the directory's records and the nodes' fence keys.
#pragma once

#include <array>
#include <vector>

#include "directory/directory.h"

namespace farlist::placement {

constexpr NodeId kNone = Site::kNowhere;

// How far a node is counted on. Each may be given all that the one before it may.
enum class Standing : uint8_t {
  kSilent,
  kDoubtful,  // It answers, but not for long yet. Only repairers use it.
  kNew,       // Clients may not know its process. It is used only while some copy waits (B16).
  kKnown,     // It takes standbys.
  kSettled,   // It also takes copies for the sake of balance.
};

struct Node {
  uint32_t machine = 0;
  uint32_t regions = 0;
  uint32_t spare = 0;
  uint32_t margin = 0;  // So many spare regions are kept from standbys, for repairs and moves.
  Standing standing = Standing::kSilent;
  bool draining = false;
  // It is slow, and should give up so many copies (upkeep/relief.h). It must not be settled.
  uint32_t surplus = 0;
};

// That is at most half of what the homes leave over (capacity.h), so it costs no home its standby.
constexpr uint32_t margin_of(uint32_t regions) { return regions / 16; }

struct Home {
  enum State : uint8_t {
    kSound,
    kDue,    // It serves, but must be renewed. Usually its standby is gone, or is draining.
    kAlone,  // It has only its first copy, and its repairer needs a spare region.
    kFixed,  // It is to be left as it is.
  };

  std::array<NodeId, 2> copies{kNone, kNone};  // The primary and the mirror.
  NodeId standby = kNone;
  State state = kSound;

  NodeId partner_of(NodeId copy) const { return copies[copies[0] == copy ? 1 : 0]; }
};

// A change of one home. A *move* takes the copy on `from` to `to`, which may be where the standby
// is. A *renewal* has neither. Afterwards the home has a new standby on `standby`, or none.
struct Step {
  HomeId home = 0;
  NodeId standby = kNone;
  NodeId from = kNone;
  NodeId to = kNone;
  bool can_wait = false;  // No copy waits for this move.
  bool relieves = false;  // It is off a slow node.
};

// Its steps are of different homes, and none needs a region that another frees. So any of them may
// be taken, in any order.
struct Plan {
  std::vector<Step> renewals;
  std::vector<Step> moves;

  bool empty() const { return renewals.empty() && moves.empty(); }
};

struct Layout {
  std::vector<Node> nodes;  // By id.
  std::vector<Home> homes;  // By number.

  // What becomes of it once the steps have been taken, and what they left has been collected.
  void apply(const Plan& plan);
};

}  // namespace farlist::placement
