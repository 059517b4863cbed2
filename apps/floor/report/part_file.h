// One part's results as a compact file, for `farlist merge`.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "floor/report/results.h"

namespace farlist::floor {

// Rounds each span of the history outwards by about a microsecond, and loses nothing else.
Answer<std::string> encode_part(Results results);
// Refuses bytes that are damaged, or that another version of farlist wrote.
Answer<Results> decode_part(std::string_view bytes);

// Requires every part of one run, once each. The caller must still call `Results::check`.
Answer<Results> merge_part_files(const std::vector<std::string>& paths);
// The most that two parts' clocks can have differed, by their own measurements.
Nanos measured_clock_error(const Results& results);

}  // namespace farlist::floor
