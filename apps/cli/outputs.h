// The output files of `floor`, `merge` and `replay`.
#pragma once

#include <optional>
#include <string>

#include "base/files.h"
#include "cli/command.h"
#include "floor/report/results.h"

namespace farlist::cli {

class Output {
 public:
  // Fails if the file cannot be written. Call it first, so that a long run is not wasted, and so
  // that whatever another command writes there from now on is left alone (Q9).
  Answer<void> watch();
  Answer<void> write(std::string_view contents) const;

  std::string path;  // Empty if none is wanted.

 private:
  std::optional<WatchedPath> watched_;  // Unless it is a device or a stream.
};

struct Outputs {
  void add_options(CLI::App& command);
  Answer<void> watch();
  // Writes the files, and prints a summary.
  Answer<Exit> publish(const floor::Results& results) const;

  Output report;
  Output html;
};

}  // namespace farlist::cli
