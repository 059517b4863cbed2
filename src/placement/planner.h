// Decides which nodes hold the homes. It is pure: it reads no memory, clock or directory.
//
// A home needs a region on each of three machines, and the needs rank thus: a second copy, a copy
// off a draining node, a standby, the nodes' margins, a copy off a slow node, an even load. A need
// that finds no spare region has one *freed*, by a step of some other home. One step is always
// enough, since a home that does not use the machines that have room must have a region that the
// needy one can use.
//
// I1: No step puts two regions of a home on one machine (B3), or one on a draining node (R12).
// I2: A home loses its standby only for a copy's sake, or if standbys are short anyway (B15).
// I3: Planning and applying, over and over, comes to an end. By then every home has two copies, and
//     a standby, if any placement would allow that.
#pragma once

#include "base/random.h"
#include "placement/layout.h"

namespace farlist::placement {

// Which needs are seen to. Each includes those before it.
enum class Scope : uint8_t {
  kProtection,  // Second copies, drains, standbys, margins and relief.
  kBalance,     // An even load.
};

constexpr size_t kMostRenewals = 256;
// A move costs every client that uses the home a few retries, so moves are spaced out.
constexpr size_t kMostMoves = 8;
// But a slow node costs them more, for as long as it has any copy.
constexpr size_t kMostMovesOfRelief = 32;

// The next steps. Chance breaks ties, so that every node has many partners to be rebuilt from.
Plan plan_steps(Layout layout, Scope scope, Random& random);

// Places up to `count` more homes, so that no step would improve on them. Each has a standby if
// there is room for it.
std::vector<Home> plan_new_homes(Layout layout, size_t count, Random& random);

}  // namespace farlist::placement
