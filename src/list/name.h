#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "slots/slot_access.h"

namespace farlist {

// A name as a catalogue entry. 32 letters from 65 need a little more than a key's 192 bits, so the
// choice of the part carries the rest.
struct Name {
  static constexpr uint32_t kParts = Slot::Part::kMax + 1;

  Key key;
  uint32_t part = 0;

  static std::optional<Name> parse(std::string_view text);
  // A head carries its own name, so either of the two can name a list that has lost the other.
  static Name of_head(const Slot& head) {
    return {head.key, static_cast<uint32_t>(Slot::Part::of(head.value))};
  }
  static Name of_entry(const Slot& entry) {
    return {entry.key, head_of(entry.owner.list()).home()};
  }
  std::string text() const;
  // Of the name as a number. They rise by one from `book1` to `book2`.
  uint64_t low_bits() const;
  List catalogue() const {
    return {Pointer(static_cast<HomeId>(part), Geometry::kCatalogueSlot, 0).block()};
  }
};

}  // namespace farlist
