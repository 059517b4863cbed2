// The output files of `floor`, `merge` and `replay`.
#pragma once

#include <string>

#include "cli/command.h"
#include "floor/report/results.h"

namespace farlist::cli {

struct Outputs {
  void add_options(CLI::App& command);
  // Fails if a file cannot be written. Call it first, so that a long run is not wasted.
  Answer<void> check() const;
  // Writes the files, and prints a summary.
  Answer<Exit> publish(const floor::Results& results) const;

  std::string report;
  std::string html;
};

Answer<void> check_writable(const std::string& path);
Answer<void> write_output(const std::string& path, std::string_view contents);

}  // namespace farlist::cli
