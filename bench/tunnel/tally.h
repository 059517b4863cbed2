// What has ended in some span of time.
#pragma once

#include <array>
#include <string>

#include "base/time.h"
#include "farlist/types.h"
#include "floor/report/histogram.h"

namespace farlist::tunnel {

// The floor's own report counts fills among the cancels.
enum Update : uint8_t { kInsert, kCancel, kFill, kReplace, kKindsOfUpdate };
constexpr std::array<std::string_view, kKindsOfUpdate> kNames{"inserts", "cancels", "fills",
                                                              "replaces"};

struct Updates {
  void merge(const Updates& other);

  floor::Histogram waits;  // From when they were due.
  floor::Histogram round_trips;
  uint64_t lost_cases = 0;
  uint64_t errors = 0;
};

struct Walks {
  void merge(const Walks& other);

  floor::Histogram durations;  // Of those that reached the list's end.
  uint64_t entries = 0;
  uint64_t round_trips = 0;
  uint64_t waited = 0;  // Nanoseconds, for those.
  uint64_t errors = 0;
};

struct Tally {
  void merge(const Tally& other);
  Updates all_updates() const;

  std::array<Updates, kKindsOfUpdate> updates;
  Walks walks;
  Walks walks_of_busiest;  // Instrument.
};

// The sum of some clients' statistics.
struct Traffic {
  void add(const Stats& stats, int64_t sign);

  int64_t messages = 0;
  int64_t bytes = 0;
  int64_t hops = 0;
  int64_t expired = 0;
  int64_t suspicions = 0;
  int64_t refused = 0;
  int64_t queued_ns = 0;
};

void print_second(std::string_view label, const Tally& tally);
void print_summary(const Tally& tally, const Traffic& gateways, const Traffic& checkers,
                   double seconds);

}  // namespace farlist::tunnel
