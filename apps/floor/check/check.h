// Checks what clients saw against the promises. journal/history-check.md explains the method.
#pragma once

#include <vector>

#include "floor/check/check_result.h"
#include "floor/check/history.h"

namespace farlist::floor {

// Checks that each key's operations are linearizable, and that each walk showed every order that
// was present throughout it, none that was absent throughout it, and only values that the orders
// had during it. Any two of the history's clocks may differ by up to `clock_error`.
CheckResult check_history(History history, Nanos clock_error);

// Checks that each list ended with exactly the orders that were inserted and not cancelled, each
// with the value of its last replace, and that spot checks missed only orders that were filled. It
// needs no clock.
CheckResult check_ledger(std::vector<LedgerLine> ledger);

}  // namespace farlist::floor
