// The names of the lists. The catalogue is itself a few lists, whose entries have a name for a key
// and a head for a value, so names are mirrored, repaired and found like everything else.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "list/calls.h"
#include "list/walker.h"

namespace farlist {

// A name as a catalogue entry. 32 letters from 65 need a little more than a key's 192 bits, so the
// choice of the part carries the rest.
struct Name {
  static constexpr uint32_t kParts = 8;

  Key key;
  uint32_t part = 0;

  static std::optional<Name> parse(std::string_view text);
  // A head carries its own name, so either of the two can name a list that has lost the other.
  static Name of_head(const Slot& head) { return {head.key, static_cast<uint32_t>(head.value)}; }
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

class Catalogue {
 public:
  Catalogue(Memory& memory, Allocator& slots, Calls& calls, Walker& walker)
      : memory_(memory), slots_(slots), calls_(calls), walker_(walker) {}

  // These two are one attempt each.
  Task<Result<List>> create(Attempt attempt, Name name);
  Task<Result<List>> open(Attempt attempt, Name name);
  Task<Result<std::vector<std::string>>> names();

 private:
  Task<> add_names(uint32_t part, Result<std::vector<std::string>>& names);
  Task<Result<Held>> take_head(Attempt attempt, Name name);
  HomeId first_home_for(Name name);
  Task<Result<List>> create_in(Attempt attempt, Name name, Held block);

  Memory& memory_;
  Allocator& slots_;
  Calls& calls_;
  Walker& walker_;
  std::optional<HomeId> last_home_;  // Of the last list that this client made.
};

}  // namespace farlist
