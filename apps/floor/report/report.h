// Turns results into JSON, text and HTML. `farlist floor --help` explains each field.
#pragma once

#include <string>

#include <nlohmann/json.hpp>

#include "floor/report/results.h"

namespace farlist::floor {

using Report = nlohmann::ordered_json;

// Requires: `results.check` has been called.
Report make_report(const Results& results);

std::string to_text(const Report& report);
// A few lines of text: the main figures, the effect of each fault, and the result of the check.
std::string summarize(const Report& report);
// An HTML page with charts, which needs no other file.
std::string make_page(const Report& report);

}  // namespace farlist::floor
