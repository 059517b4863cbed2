// Keeps a client that still holds a dropped list from reaching another that has the same id.
//
// Entries and pages name their list by its id alone, and only the head also has its birth. So a
// client may follow hints only while it knows that the id cannot have passed on (X2). It knows that
// for `kEras` after it has *sighted* the head, since the head of a dropped list is kept from reuse
// for as long (list/names/quarantine.h).
//
// A read of each list's head so often would be dear. So the cluster has a *count of drops*, which
// rises before any quarantine begins. While that stands still, one read of it renews all sightings.
// Nobody waits for that read: without it a search begins at the head. Each list needs a first
// sighting even if none was ever dropped, since it may be of another cluster.
//
// I1: A list is vouched for in an era only if its head was not in quarantine `kEras` earlier.
#pragma once

#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "slots/slot_access.h"

namespace farlist {

// A plain word. The catalogue's first head has no key, and so has room for it.
constexpr Address kCountOfDrops = slot_word(Pointer(0, Geometry::kCatalogueSlot, 0), 4);

class Sightings {
 public:
  static constexpr Era kEras = 16;

  explicit Sightings(Memory& memory) : memory_(memory) {}

  // Whether the attempt may take for the list's whatever has its id. A list that is known to be
  // doomed is vouched for only to an operation that passes dooms (X3).
  bool vouch_for(List list, Attempt attempt);
  // Whether no quarantine of the list that has this id can end before the safe era has passed
  // `era`. It is for background work, which knows no birth.
  bool rule_out_release(List list, Era era) const;
  // An attempt in `era` has read the list's head, which was unmarked.
  void note(List list, Era era, bool is_doomed);
  void prefetch(List list) const { prefetch_line(&sightings_[first_row_of(list)]); }

 private:
  struct Sighting {
    List list;  // Without a birth in a vacant row.
    Era era : 63 = 0;
    Era is_doomed : 1 = 0;
  };

  size_t first_row_of(List list) const {
    return (list.id * 0x9e3779b97f4a7c15 >> 40) & (sightings_.size() - 1);
  }
  // That of the list's id, or else the vacant one that it would take.
  size_t row_of(List list) const;
  void make_room();
  bool is_count_fresh(Era era) const { return count_ && era <= counted_in_ + kEras; }
  bool lasts_until(const Sighting& sighting, Era era) const;
  Task<> read_count(Attempt attempt);

  Memory& memory_;
  Era next_reading_ = 0;
  std::optional<uint64_t> count_;
  Era counted_in_ = 0;  // The client's era before the latest reading.
  Era changed_in_ = 0;  // Its era after the first reading that gave this count.
  // Every call looks here. Open addressing, at most half full, makes that one cache miss.
  std::vector<Sighting> sightings_ = std::vector<Sighting>(1);
  size_t lists_ = 0;
};

}  // namespace farlist
