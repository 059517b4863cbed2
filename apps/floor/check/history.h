// What clients sent and got back, in the form in which it is checked.
#pragma once

#include <cstdint>
#include <vector>

#include "floor/workload/order_flow.h"

namespace farlist::floor {

// One call on a sampled list. `began` is no later than the call, and `ended` no earlier than its
// answer. Every order has an ID of its own, so an ID names a key.
struct Operation {
  // Only a gateway's log has a kTake. It is checked as a kFirst, beside a kCancel.
  enum class Kind : uint8_t { kInsert, kCancel, kFirst, kReplace, kTake };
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
  Revision revision = 0;  // The one that a kReplace writes, or that a kFirst found.
};

// An order as a walk showed it, high to low: | revision 10 | the order's ID 54 |
using ShownOrder = uint64_t;
constexpr int kShownIdBits = 64 - kRevisionBits;
constexpr ShownOrder shown_order(OrderId order, Revision revision) {
  return (uint64_t{revision} << kShownIdBits) | order;
}
constexpr OrderId shown_id(ShownOrder shown) { return shown << kRevisionBits >> kRevisionBits; }
constexpr Revision shown_revision(ShownOrder shown) { return shown >> kShownIdBits; }

// One walk of a sampled list. To save memory it is stored as the difference from the previous walk
// of that list by the same walker, which makes one walk at a time in one incarnation of a checker.
struct WalkRecord {
  Nanos began = 0;
  Nanos ended = 0;
  BookId book = 0;
  uint32_t walker = 0;
  uint32_t added = 0;    // This many of History::changes are the orders that it newly shows...
  uint32_t removed = 0;  // ...and the next this many are those that it shows no longer.
  bool whole = true;     // False: it stopped early, and covers only the keys up to its last one.
};

struct History {
  std::vector<Operation> operations;
  std::vector<WalkRecord> walks;    // Each walker's are in the order in which it made them.
  std::vector<ShownOrder> changes;  // A replaced order is removed, and added in its new revision.
  // A gateway's log was full from this time on, or it does not know what it has taken. So nothing
  // that ended later can be checked.
  Nanos complete_until = kNever;
};

// The ledger covers all lists, but leaves out the usual order: one that its own gateway inserted
// and then cancelled. The rest is enough to tell what each list must hold at the end. A fill is a
// cancel of a list's first order, by any gateway.
struct LedgerLine {
  enum class Kind : uint8_t {
    kKept,            // Its insert was acknowledged, and its gateway never cancelled it.
    kMissed,          // Its insert was acknowledged, and its gateway later found it absent.
    kInDoubt,         // Its gateway does not know whether it left the order in the list.
    kFilled,          // A fill's cancel of it was acknowledged.
    kFillInDoubt,     // A fill's cancel of it may have taken effect.
    kReplaceInDoubt,  // Beside kKept: the order may be one revision further.
    kPresent,         // The last walk of the list showed it.
    kUnseen,          // A spot check missed it before its gateway began to cancel it.
    kVoid,            // A line to ignore: its fill's cancel changed nothing.
    kTakeInDoubt,     // A take may have taken any one order of `book`. `order` is unused.
    kUnread,          // The last walk of `book` failed. `order` is unused.
    kUnavailable,     // Likewise, but only since something was out of reach.
  };

  OrderId order = 0;
  BookId book = 0;
  Kind kind = Kind::kKept;
  Revision revision = 0;  // For kKept, kInDoubt and kPresent.
};

}  // namespace farlist::floor
