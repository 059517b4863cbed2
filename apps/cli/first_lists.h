// The option --restore, of `up` and `init`.
#pragma once

#include <optional>
#include <string>

#include "cli/command.h"
#include "directory/cluster_directory.h"
#include "dump/dump.h"

namespace farlist::cli {

// The lists with which a cluster is founded. No client gets in before all are there (Q5).
class FirstLists {
 public:
  void add_option(CLI::App& command);

  bool are_given() const { return file_.has_value(); }
  // Reads the file, if one is given. Gives the phase in which the cluster is to be founded.
  Answer<Phase> load();
  // Requires that the cluster was founded in that phase. The caller ends it.
  Answer<void> restore_into(const std::string& cluster, const std::string& secret_file) const;

 private:
  std::optional<std::string> file_;
  std::optional<WatchedPath> as_loaded_;
  Dump dump_;
  Phase phase_;
};

}  // namespace farlist::cli
