// What a writer does about an open batch that has a key which it needs (Z6, Z7).
#pragma once

#include <algorithm>
#include <optional>

#include "list/members/slip.h"

namespace farlist {

// The writer. By default it is a plain call.
struct Contender {
  std::optional<Rank> rank;  // If it is a batch itself.
  uint32_t tries = 0;        // That its batch has made in vain.
  bool holds_keys = false;   // Others may be waiting for its batch.
};

// A batch is open for two or three round trips, but its owner may have to wait for a core, and
// be farther from the nodes than the writer is. journal/batches.md
constexpr uint32_t kLooksAtAnOpenBatch = 12;
constexpr Nanos kLeastTimeOfALook = 40 * kMicrosecond;
constexpr uint32_t kMostDoublingsOfPatience = 6;

enum class Stance : uint8_t {
  kWait,
  kAbortAsExpired,  // Its owner can no longer commit it.
  kAbortAsJunior,   // It may be waiting for the writer's batch, or is an earlier try of that.
  kAbortAsOverdue,  // Its owner may be dead or paused.
};

// `status` has been found open `looks` times. `is_pressed`: half the writer's deadline is over.
constexpr Stance stance_toward(const Slot& status, const Contender& writer, uint32_t looks, Era now,
                               bool is_pressed) {
  if (status.claim.era() + kLag < now) return Stance::kAbortAsExpired;
  uint32_t patience = kLooksAtAnOpenBatch;
  if (writer.rank && writer.rank->is_junior_to(rank_of(status))) {
    patience <<= 1 + std::min(writer.tries, kMostDoublingsOfPatience);
  } else if (writer.rank && (writer.holds_keys || writer.rank->word() == status.extra)) {
    return Stance::kAbortAsJunior;
  }
  return looks >= patience || is_pressed ? Stance::kAbortAsOverdue : Stance::kWait;
}

}  // namespace farlist
