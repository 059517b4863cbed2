// How well a home would stand the loss of a machine, as far as its record and the fence keys of its
// regions tell. `status` reports this, and an operator takes the next machine away on its word, so
// whatever is in doubt counts against the home.
#pragma once

#include <functional>
#include <optional>

#include "mirror/fence_key.h"

namespace farlist {

// The copies of a home that are where the directory says, on nodes that answer.
struct Copies {
  std::optional<Copy> primary;
  std::optional<Copy> mirror;
};

// Of a home that is not lost.
enum class Protection : uint8_t {
  kWithStandby,  // It would fail over at once.
  kMirrored,     // It would be stopped for the time of a copy.
  kUnmirrored,   // It might be lost, or be left unproven.
  kUnproven,     // One copy answers, and cannot prove that it is current (mirror/repair.h).
};

// What somebody who only looks has seen of one home.
struct Sighting {
  Route record;  // From the directory.
  Route route;   // The same, or a newer one that fence keys have told of.
  // Gives zero for a site that does not exist or does not answer.
  std::function<FenceKey(Site)> key_at;

  Copies copies() const;
  Protection protection() const;
  // Whether it has failed over and awaits its second copy, even if a repair has sealed it since.
  bool is_filling() const;
  // Whether a renewal or a repair is under way, or has overtaken the record. Which standby or copy
  // the home will then have cannot be seen, and its machine may be dead.
  bool is_being_renewed() const;
};

}  // namespace farlist
