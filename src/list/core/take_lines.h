// Where a client's takes stand once they have lost a race for a list's first entry (O3).
//
// I1: A take waits only for those whose deadlines are no later than its own, so it needs no timer.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "mirror/memory.h"

namespace farlist {

struct TakeTerms {
  int64_t limit_price = 0;
  uint64_t quantity = 0;
  std::optional<uint32_t> account;
};

class TakeLines {
 public:
  // Puts the take in the list's line, unless it is there. Gives whether it is the first.
  bool join(List list, const Operation& take, const TakeTerms& terms);
  // Until the take is the first, or is dismissed. Requires that `join` has just given false.
  Task<> wait(List list, const Operation& take);

  // These two do nothing unless the take is in the line. It must leave before it ends.
  void leave(List list, const Operation& take);
  // Sends out of the line those waiting takes that would probably take nothing.
  void dismiss(List list, const Operation& take,
               absl::FunctionRef<bool(const TakeTerms&)> waits_in_vain);

  size_t waiting() const { return waiting_; }

 private:
  struct Place {
    const Operation* take = nullptr;
    TakeTerms terms;
    Signal turn;
  };
  using Places = std::multimap<std::pair<uint64_t, Nanos>, Place>;  // By list and deadline.

  Places::iterator find(List list, const Operation& take);
  Places::iterator first_of(List list) { return places_.lower_bound({list.number(), INT64_MIN}); }
  Places::iterator end_of(List list) { return places_.upper_bound({list.number(), INT64_MAX}); }

  Places places_;
  size_t waiting_ = 0;
};

}  // namespace farlist
