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
  uint64_t takes = 0;    // If it is not zero, `after` holds only where the key held no more.
  bool repeats = false;  // A doubtful claim that may have any number of instants.
  // The claims of one client, if it is given, have their instants in the order of their beginnings.
  const void* client = nullptr;
};

class KeyHistory {
 public:
  // Returns a ticket for `end`, unless the claim is already known to hold.
  std::optional<size_t> begin(const Claim& claim);
  // False if nothing explains the claim. The key is then judged no further.
  bool end(size_t ticket);

  // What the key holds, if that is certain and no update is open.
  std::optional<uint64_t> steady_value() const;
  uint64_t updates_begun() const { return updates_begun_; }

 private:
  using Tickets = std::bitset<256>;

  struct Story {
    uint64_t value = kNoValue;
    Tickets placed;  // The open claims whose instant has passed.
  };

  bool may_place(const Story& story, size_t ticket) const;
  Story after_update(Story story, size_t ticket) const;
  bool add_unless_covered(std::vector<Story>& stories, const Story& story) const;
  bool covers(const Story& one, const Story& other) const;

  std::vector<Story> stories_{Story{}};
  std::vector<std::optional<Claim>> open_;  // By ticket.
  std::vector<Tickets> earlier_;  // By ticket: the open updates that must be placed before it.
  Tickets looks_;
  Tickets doubts_;
  uint64_t updates_begun_ = 0;
};

}  // namespace outside
