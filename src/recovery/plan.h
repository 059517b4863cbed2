// What may be recorded of each home, judged by its fence keys. This part of recovery.h is pure.
//
// The hazard is a copy that its home has left behind, and that nobody has collected yet. Any of
// these shows that a copy is current:
//
// P1: It is open, and the partner that it names is open beside it, or awaits that opening.
// P2: It is open, and its standby is blank or was taken for it. No other pair can have served
//     unless that standby was taken for the partner, or sealed (B1, B7).
// P3: It is open, and alone. Every next epoch begins by sealing it.
// P4: It is the newest in sight, and at most one machine is *dark*: it is silent, or may have lost
//     a copy of the home with a process. A later pair would have left a key on another. The copy's
//     own machine counts if its node may have been absent, since the partner can then have gone on
//     alone, and the transcript of that is gone (R14).
//
// Without any of them the home waits for the silent machines. If there are none, it is unproven.
//
// P5: A home keeps its second copy. A survivor's partner becomes its fallback if it is silent
// (R14),
//     and is made equal to the survivor if it answers. So is the copy that a failover has replaced,
//     if half of the filling pair is out of sight (B7, R15, R24).
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "mirror/regions.h"

namespace farlist::recovery {

// "Since" means since the placements were remembered (chronicle.h).
struct NodeFinding {
  std::string machine;
  bool is_silent = false;    // Its process may live, and has not shown its fence keys.
  bool has_changed = false;  // It may have lost a process since.
  bool was_called = false;   // It may have been absent from the roll call since.
  bool has_heir = false;     // Another process waits for its id, and may have its fallbacks (R11).
};

// A region that is not spare. Its notes and its era are read only if it is a copy.
struct RegionFinding {
  Copy copy;
  uint64_t note = 0;  // A StandbyNote, or blank.
  uint64_t era_word = 0;
  PartnerNote::Words partner{};
  uint64_t min_era = 0;  // With the home's door.
};

struct Findings {
  std::map<NodeId, NodeFinding> nodes;
  std::vector<RegionFinding> regions;
  std::vector<Placement> remembered;  // By home. They were true once.
};

enum class Outcome : uint8_t {
  kPair,      // P1
  kFailOver,  // P2. The pair is then `kept` and its standby.
  kAlone,     // P3
  kSurvivor,  // P4
  kEmpty,     // A new home that was never opened. Its record may have been accepted, so it is made.
  kUnproven,
  kLost,         // As the directory had it.
  kLeftNoCopy,   // Lost, if the operator agrees.
  kNeedsSilent,  // Nothing is safe.
};

// The lost directory can be one epoch ahead of a copy that is current, so a home moves on by two.
constexpr uint32_t kLead = 2;

struct HomePlan {
  Outcome outcome = Outcome::kNeedsSilent;
  // What is to be recorded. Its epoch is above any that the lost directory can have accepted, so
  // whoever has paused with a placement from there can neither open it nor have it accepted.
  Route next;
  Copy kept;  // With the fence key that it was found with, like the rest.
  // Of a pair: the mirror, if `kept` is the primary. Of a failover: the standby. Of a survivor: the
  // region that is made equal to it (P5).
  std::optional<Copy> other;
  bool fills = false;  // `kept` is a standby, whose blanks are first filled from `other` (B7).
  // These are freed first, since a paused opener could make a pair of one and a silent copy.
  std::vector<Copy> rivals;
  // A blank standby beside `kept` (B17). It is sealed instead, and so goes on showing that it has
  // never served.
  std::optional<Copy> ruled_out;
};

// By home, and for all homes that may hold entries, even if no region of theirs is in sight.
std::vector<HomePlan> plan_homes(const Findings& findings);

}  // namespace farlist::recovery
