// What is kept of a run that fails. Some failures are too rare to repeat, so nothing that could
// explain one may depend on the options with which the run was started.
#pragma once

#include <filesystem>
#include <string_view>

namespace farlist::floor {

// A folder in $TMPDIR, which is made for the first file. It stays unless it is discarded, so it
// also outlives a crash of the history's check. Whatever cannot be written is left out.
class Evidence {
 public:
  Evidence() = default;
  Evidence(const Evidence&) = delete;
  Evidence& operator=(const Evidence&) = delete;
  ~Evidence();  // Says on stderr where the folder is.

  void add(const std::filesystem::path& name, std::string_view contents);
  void add_copies_of_files_in(const std::filesystem::path& folder);
  // Like `add`, for a file that is empty unless there was a violation.
  void add_violations(const std::filesystem::path& name, std::string_view contents);
  bool shows_a_violation() const { return shows_a_violation_; }
  bool empty() const { return folder_.empty(); }
  // Removes what was added, and ignores what is added later.
  void discard();

 private:
  bool make_folder();

  std::filesystem::path folder_;
  bool shows_a_violation_ = false;
  bool discarded_ = false;
};

}  // namespace farlist::floor
