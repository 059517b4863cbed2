// The bulk of a large MemoryImage, in one word for each entry.
//
// An entry is *sound* if it is linked and unmarked, and its link leads nowhere, or was seen to lead
// to another such entry of its list with a greater key. Only its link then needs to be kept. Sound
// entries form *runs*, which the image skips. It gets the ends of each run back as whole slots, so
// every flaw still shows at a whole slot. Of a run that is leaked, only the ends are reported.
#pragma once

#include <deque>
#include <vector>

#include "inspect/observer.h"

namespace farlist {

class SoundRuns {
 public:
  explicit SoundRuns(Observer& observer) : observer_(observer) {}

  // Takes the sound ones out of `held`, which are one home's slots by rising index. Reads the
  // entries in other homes to which they lead. One whose successor is out of reach is left.
  Task<> absorb(HomeId home, std::vector<Slot>& held);
  // Call it once, after the last `absorb`. Takes out the entries at which runs begin or break off,
  // and those among `wanted`, and reads them again. Each has the link that it had at first.
  Task<std::vector<Slot>> extract_ends(std::vector<Pointer> wanted);
  // Follows sound entries that were not passed before, adds them to `passed`, and gives the first
  // pointer that leads to no such entry.
  Pointer skip(Pointer from, uint64_t& passed);

 private:
  struct Kept {
    uint64_t next : Pointer::kBits;
    uint64_t generation : 10;
    uint64_t has_predecessor : 1;
    uint64_t is_spent : 1;  // Extracted or passed.
  };
  // Which of 64 adjacent slots are kept, and how many of `entries_` are before them.
  struct Marks {
    uint64_t bits = 0;
    uint32_t before = 0;
  };

  // Null unless that use of the slot is kept, and is not spent.
  Kept* find(Pointer slot);
  template <typename Visit>
  void for_each(const Visit& visit);
  // Gives them by rising pointer, without repeats. One that cannot be read is all zeros.
  Task<std::vector<Slot>> read(std::vector<Pointer> pointers);

  Observer& observer_;
  std::vector<std::vector<Marks>> homes_;
  std::deque<Kept> entries_;  // Home after home, in the order in which those were read.
};

}  // namespace farlist
