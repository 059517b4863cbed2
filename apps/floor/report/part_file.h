// One part's findings as a compact file, for `farlist merge`.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "floor/report/findings.h"

namespace farlist::floor {

// Rounds each span of the history outwards by about a microsecond, and loses nothing else.
Answer<std::string> encode_part(Findings findings);
// Refuses bytes that are damaged, or that another version of farlist wrote.
Answer<Findings> decode_part(std::string_view bytes);

// Requires every part of one run, once each. The findings are yet to be judged.
Answer<Findings> merge_part_files(const std::vector<std::string>& paths);
// The most that two parts' clocks can have differed, by their own measurements.
Nanos measured_clock_error(const Findings& findings);

}  // namespace farlist::floor
