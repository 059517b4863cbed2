// When one order may have been in its list, and when it must have been, by the answers about it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>

#include "floor/check/check_result.h"
#include "floor/check/history.h"

namespace farlist::floor {

// An order enters its list once and leaves it at most once, so linearizability needs no search:
// each answer is a bound on one of those two moments.
//
//   ----[ enters ]=================[ leaves ]---->
//   may_from    must_from    must_until    may_until
//
// Make the calls in three passes over the operations: every `note_update`, then every
// `note_sighting`, then every `note_absence`.
class Presence {
 public:
  struct Contradiction {
    Violation violation;
    std::string_view why;
  };

  // Takes an insert or a cancel.
  void note_update(const Operation& operation);
  // The order was in its list at some moment of this span.
  void note_sighting(Nanos began, Nanos ended);
  // The order was not in its list at some moment of this span.
  std::optional<Contradiction> note_absence(Nanos began, Nanos ended);
  // Whether the order's inserts and cancels contradict each other.
  std::optional<Contradiction> contradiction() const;

  // True if an insert in doubt was repeated while a cancel may have been under way. The order may
  // then have come, gone and come again, so it is checked only for its number of cancels and for
  // not appearing before its first insert.
  bool may_live_twice() const { return lives_ > 1 && first_cancel_began_ <= inserts_ended_; }

  bool may_overlap(Nanos began, Nanos ended) const {
    return may_from_ <= ended && (began <= may_until_ || may_live_twice());
  }
  Nanos must_from() const { return may_live_twice() ? kNever : must_from_; }
  Nanos must_until() const { return std::max(first_cancel_began_, seen_until_); }

 private:
  static constexpr Nanos kAlways = std::numeric_limits<Nanos>::min();

  Nanos may_from_ = kNever;
  Nanos must_from_ = kNever;
  Nanos may_until_ = kNever;
  Nanos seen_until_ = kAlways;
  Nanos first_cancel_began_ = kNever;
  Nanos inserts_ended_ = kAlways;
  uint16_t lives_ = 0;
  uint16_t cancels_ = 0;
  bool told_exists_ = false;
  bool ever_in_doubt_ = false;
};

}  // namespace farlist::floor
