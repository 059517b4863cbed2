// Where `floor`, `merge` and `replay` put what they found.
#pragma once

#include <string>

#include "cli/command.h"
#include "floor/report/findings.h"

namespace farlist::cli {

struct Outputs {
  void add_options(CLI::App& command);
  // Refuses, before a long run, files that could not be written after it.
  Answer<void> check() const;
  // Writes the files, and prints a summary.
  Answer<Exit> publish(const floor::Findings& findings) const;

  std::string report;
  std::string html;
};

Answer<void> check_writable(const std::string& path);
Answer<void> write_output(const std::string& path, std::string_view contents);

}  // namespace farlist::cli
