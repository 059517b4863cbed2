// Decides whether the calls on one key can be put in an order that respects real time.
//
// It keeps every way in which the history so far can be explained, and puts off each update until
// some call's end forces a choice. Memory is bounded by the calls in flight, not by the history.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <vector>

#include "record.h"

namespace outside {

// What a call claims about its key at some instant of its duration.
struct Claim {
  bool fits(uint64_t value) const { return before ? value == *before : value != kNoValue; }

  std::optional<uint64_t> before;  // What the key held. Empty: some value, whichever.
  std::optional<uint64_t> after;   // What it was left with. Empty: the call only looked.
  bool doubtful = false;           // The instant may never have come.
  uint64_t takes = 0;  // If it is not zero, `after` holds only where the key held no more.
};

class KeyHistory {
 public:
  // Returns a ticket for `end`, unless the claim is already known to hold.
  std::optional<size_t> begin(const Claim& claim);
  // False if nothing explains the claim. The key is then judged no further.
  bool end(size_t ticket);

 private:
  using Tickets = std::bitset<256>;

  struct Story {
    uint64_t value = kNoValue;
    Tickets placed;  // The open claims whose instant has passed.
  };

  Story after_update(Story story, size_t ticket) const;
  bool add_unless_covered(std::vector<Story>& stories, const Story& story) const;
  bool covers(const Story& one, const Story& other) const;

  std::vector<Story> stories_{Story{}};
  std::vector<std::optional<Claim>> open_;  // By ticket.
  Tickets looks_;
  Tickets doubts_;
};

}  // namespace outside
