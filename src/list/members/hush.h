// How a reader that batches keep spoiling gets its turn (Z16).
//
// A *hush* is a note in a home, which names one of its stamps and a time. A batch that would write
// that stamp reads the hushes while it looks at its keys, and waits before it links anything: until
// the reader takes the hush down, or for that time. No answer depends on a hush, and anybody may
// overwrite one.
//
//   High to low: | tag 16 | the stamp's number 16 | drawn at random 26 | log2 of the time, in ns 6
//   |
#pragma once

#include <array>
#include <span>
#include <vector>

#include "mirror/memory.h"

namespace farlist {

class Hush {
 public:
  // These two do not wait.
  void put_up(Memory& memory, Address stamp, Nanos time);
  void take_down(Memory& memory);

  uint64_t word() const { return word_; }

 private:
  Address address_;
  uint64_t word_ = 0;  // Unless it is not up.
};

// A batch's copy of the hushes in the homes of its lists' heads.
class Hushes {
 public:
  void add_home(HomeId home);
  // Adds their reading to a round, but for the homes that are out of reach.
  void add_to(Round& round);
  // After that round: waits while one names any of `stamps`, unless that is `own`. It leaves the
  // call at least half of its deadline.
  Task<> heed(Attempt attempt, std::span<const Address> stamps, uint64_t own);

 private:
  struct OfAHome {
    HomeId home = 0;
    std::array<uint64_t, Geometry::kMostHushes> words{};
  };
  struct Found {
    Address address;
    uint64_t word = 0;
  };

  std::optional<Found> find(const Geometry& geometry, std::span<const Address> stamps,
                            uint64_t own) const;

  std::vector<OfAHome> homes_;
};

}  // namespace farlist
