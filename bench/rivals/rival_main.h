#pragma once

#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "floor/workload/workload.h"

namespace farlist::bench {

// Trades `workload` at the addresses given with --cluster. The report has floor's field names.
using RivalFloor = Answer<nlohmann::ordered_json> (*)(const floor::Workload& workload,
                                                      const std::vector<std::string>& cluster);

// The `main` of a program that takes the arguments of `farlist floor`, or the few that compare.py
// gives: WORKLOAD --cluster ADDRESS... --set KEY=VALUE... --report FILE.
int rival_main(int argc, char** argv, RivalFloor rival);

}  // namespace farlist::bench
