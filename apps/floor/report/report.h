// Findings, for programs and for people. docs/floor.md explains each field.
#pragma once

#include <string>

#include <nlohmann/json.hpp>

#include "floor/report/findings.h"

namespace farlist::floor {

using Report = nlohmann::ordered_json;

// Requires: the findings have been judged.
Report make_report(const Findings& findings);

std::string to_text(const Report& report);
// A few lines of figures, and what survived.
std::string summarize(const Report& report);
// One page that needs no other file.
std::string make_page(const Report& report);

}  // namespace farlist::floor
