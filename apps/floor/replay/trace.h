// Recorded order flow: a CSV file with the columns at_ns,gateway,list,op,price,time,id,value,
// and perhaps account.
#pragma once

#include <cstdint>
#include <istream>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/answer.h"
#include "base/descriptor.h"
#include "floor/report/counters.h"

namespace farlist::floor {

struct Row {
  static constexpr uint32_t kNone = ~0U;

  Nanos at = 0;  // Since the first row, and never before the row above.
  uint64_t gateway = 0;
  Key key;
  uint64_t value = 0;
  uint64_t likely_value = 0;  // That of the row `after`.
  uint32_t account = 0;
  uint32_t list = 0;
  // A row above that must end first. Going back so leads to every earlier row of its list and key.
  uint32_t after = kNone;
  Update update = Update::kInsert;
};

struct Trace {
  // Gives `most` rows from the one numbered `first` on, or as many as there are.
  Answer<std::vector<Row>> read(size_t first, size_t most) const;

  std::string name;
  std::vector<std::string> lists;
  size_t rows = 0;
  Nanos length = 0;
  std::shared_ptr<const Descriptor> spool{};   // A temporary file, in which the rows wait.
  std::vector<std::string> ignored_columns{};  // Fit to print.
  // Says so if the last cell counts, and no newline follows it. CSV allows that, but a row that was
  // cut off within that cell looks just the same.
  std::optional<std::string> open_end;
};

// Copies a pipe or a device into a temporary file. That refuses an endless one far sooner than
// parsing it would.
Answer<Descriptor> spool_pipe(const std::string& path);

// Refuses the whole trace for one bad row, and names its line.
Answer<Trace> parse_trace(std::istream& text, const std::string& file_name);

}  // namespace farlist::floor
