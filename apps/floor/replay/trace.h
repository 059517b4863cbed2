// Recorded order flow: a CSV file with the columns at_ns,gateway,list,op,price,time,id,value.
#pragma once

#include <cstdint>
#include <istream>
#include <optional>
#include <string>
#include <vector>

#include "base/answer.h"
#include "floor/report/counters.h"

namespace farlist::floor {

struct Row {
  static constexpr uint32_t kNone = ~0U;

  Nanos at = 0;  // Since the first row, and never before the row above.
  uint64_t gateway = 0;
  Key key;
  uint64_t value = 0;
  uint32_t list = 0;
  uint32_t after = kNone;  // The nearest row above with the same list and key.
  Update update = Update::kInsert;
};

struct Trace {
  std::string name;
  std::vector<std::string> lists;
  std::vector<Row> rows;
  // Says so if the last cell counts, and no newline follows it. CSV allows that, but a row that was
  // cut off within that cell looks just the same.
  std::optional<std::string> open_end;
};

// Refuses the whole trace for one bad row, and names its line.
Answer<Trace> parse_trace(std::istream& text, const std::string& file_name);

}  // namespace farlist::floor
