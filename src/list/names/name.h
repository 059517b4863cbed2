#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "slots/slot_access.h"

namespace farlist {

// A name as a catalogue entry. 32 letters from 65 need a little more than a key's 192 bits, so the
// choice of the part carries the rest. Over 30 letters with signs need up to 12 bits more, the
// *overflow*, which is the entry's account. Two names share a key only if their numbers differ by a
// multiple of 2^195, which takes a search for such a pair. The second then cannot be created.
struct Name {
  static constexpr uint32_t kParts = Slot::Part::kMax + 1;

  static constexpr std::string_view kRule =
      "1 to 32 of A-Za-z0-9._-!$%&()+,:<=>?@[]^{|}~, and of # and * after the first";

  Key key;
  uint32_t part = 0;
  uint32_t overflow = 0;

  static std::optional<Name> parse(std::string_view text);
  // A head carries its own name, so either of the two can name a list that has lost the other.
  static Name of_head(const Slot& head);
  static Name of_entry(const Slot& entry) {
    return {entry.key, head_of(entry.owner.list()).home(), entry.account()};
  }
  // These two are as they are to be written.
  Slot head(List list, Claim claim, uint64_t salt) const;
  Entry entry_for(List list) const { return {key, list.number(), overflow}; }
  std::string text() const;
  // Of the name as a number. They rise by one from `book1` to `book2`.
  uint64_t low_bits() const;
  List catalogue() const {
    return {Pointer(static_cast<HomeId>(part), Geometry::kCatalogueSlot, 0).block()};
  }
};

}  // namespace farlist
