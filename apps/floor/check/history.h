// What clients sent and got back, in the form in which it is checked.
#pragma once

#include <cstdint>
#include <vector>

#include "floor/workload/order_flow.h"

namespace farlist::floor {

// One call on a sampled list. `began` is no later than the call, and `ended` no earlier than its
// answer. Every order has an ID of its own, so an ID names a key.
struct Operation {
  enum class Kind : uint8_t { kInsert, kCancel, kFirst };
  enum class Outcome : uint8_t {
    kInDoubt,  // `unknown`, or no answer at all.
    kOk,
    kExists,
    kAbsent,
    kFailed,  // An error that says that nothing changed.
  };

  Key key;  // For kFirst, the one that it found.
  Nanos began = 0;
  Nanos ended = kNever;
  BookId book = 0;
  Kind kind = Kind::kInsert;
  Outcome outcome = Outcome::kInDoubt;
};

// One walk of a sampled list, as the difference from its walker's previous walk of that list.
struct Walk {
  Nanos began = 0;
  Nanos ended = 0;
  BookId book = 0;
  uint32_t walker = 0;
  uint32_t added = 0;    // This many of History::changes are the orders that it newly shows...
  uint32_t removed = 0;  // ...and the next this many are those that it shows no longer.
  bool whole = true;     // False: it stopped early, and speaks only of keys up to its last.
};

struct History {
  std::vector<Operation> operations;
  std::vector<Walk> walks;  // Each walker's are in the order in which it made them.
  std::vector<OrderId> changes;
  // A log was full from this moment on, so nothing that ended later can be judged.
  Nanos complete_until = kNever;
};

// For all lists, a record of just those orders whose life was not an insert followed by their own
// gateway's cancel. That is enough to tell what each list must hold at the end.
struct LedgerLine {
  enum class Kind : uint8_t {
    kKept,         // Its insert was acknowledged, and its gateway never cancelled it.
    kMissed,       // Its insert was acknowledged, and its gateway's cancel found it absent.
    kInDoubt,      // Its gateway does not know whether it left the order in the list.
    kGoneInDoubt,  // Its gateway found it absent after a cancel that may have taken effect.
    kRepeated,     // An insert in doubt was repeated, so the order may have lived once more.
    kFilled,       // A fill's cancel of it was acknowledged.
    kFillInDoubt,  // A fill's cancel of it may have taken effect.
    kPresent,      // The last walk of the list showed it.
    kVoid,         // Says nothing: a fill's cancel that changed nothing.
    kUnread,       // Of a list and no order: the last walk failed.
  };

  OrderId order = 0;
  BookId book = 0;
  Kind kind = Kind::kKept;
};

}  // namespace farlist::floor
