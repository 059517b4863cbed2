// Decides how to make every list whole again, though the last copies of some homes may be out of
// date. Such homes are *doubtful*, and the others are *sound*. The rules are AC1 to AC7 of
// docs/rules/repair.md, and journal/accepting.md says why no more can be brought back.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "slots/slot.h"

namespace farlist {

enum class Standing : uint8_t { kSound, kDoubtful, kLost };

// All that is in use in a cluster in which nothing changes.
struct Still {
  Geometry geometry;
  Era era = 0;  // No attempt of this era or an older one is admitted any more.
  uint64_t salt = 0;
  std::vector<Standing> homes{};
  // The heads, entries, stones and slips that are held and written, as the mirror has them. The
  // witness of each is the primary.
  std::vector<Slot> nodes{};
  std::map<HomeId, std::vector<Claim>> claims{};  // Of all slots of each doubtful home, by index.
  std::array<uint64_t, 2> count_of_drops{};       // On the mirror and on the primary.
};

// A change of one word, on a copy that has either of the values `before`.
struct Edit {
  Address address;
  std::array<uint64_t, 2> before{};
  uint64_t after = 0;
};

struct Mending {
  // To be made in this order. Whatever part of it has been made, the next plan keeps the same
  // entries.
  std::vector<Slot> new_slots;  // Each is written whole. All are in doubtful homes.
  std::vector<Edit> linked_bits;
  std::vector<Edit> edits;

  std::set<std::string> suspects;  // The lists that may have lost an update.
  std::set<std::string> found;     // Those of them whose names were lost, and are made up.
  std::set<std::string> nameless;  // Those for whose names no slot was free.
  bool may_lack_lists = false;     // Some that were created lately may have left no trace.
};

Mending plan_mending(Still still);

}  // namespace farlist
