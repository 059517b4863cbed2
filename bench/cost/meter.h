// Counts what an update costs a gateway, without noise. bench/cost.py runs it, and
// journal/update-cost.md has what it found.
//
// Both halves print totals, as lines of NAME=VALUE, and then end the process.
#pragma once

#include <cstdio>
#include <span>

#include <fmt/format.h>

#include "floor/workload/order_flow.h"

namespace farlist::meter {

// Runs the whole market, and writes a tape (tape.h) for each of the first gateways.
[[noreturn]] void record(const floor::Market& market, std::span<std::FILE* const> tapes);
// Runs one gateway alone from its tape, so that callgrind sees its instructions and its cache and
// nobody else's. The transport and the floor's records are not in the count.
[[noreturn]] void replay(const floor::Market& market, uint32_t number);

inline void print(std::string_view name, uint64_t total) { fmt::print("{}={}\n", name, total); }

}  // namespace farlist::meter
