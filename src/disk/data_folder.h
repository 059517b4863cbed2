// The files in a node's data folder. It leaves any others alone, so later releases may add some.
//
//   log         the node's memory and ledger (format.h). Its format is the folder's
//   log.new     a *draft*, which nothing depends on
//   log.old-*   an earlier log that might be of use to somebody. Only an operator removes it
//   chronicle*  what the node remembers of the directory (chronicle_file.h)
//
// W8: The log stays as it is until its successor is whole and synced. So a start that fails, or
//     that had the wrong options, costs nothing.
// W9: What a process has found is synced before anybody is told of it. The last one may have ended
//     between a write and its sync.
// W19: A group counts as synced only if the log's path still leads to that file afterwards. A mount
//     may hide a folder, and anybody may move or remove it, while the open file goes on working.
#pragma once

#include <functional>

#include "disk/format.h"

namespace farlist::disk {

constexpr const char* kLogName = "log";
constexpr const char* kDraftName = "log.new";

struct FoundLog {
  std::unique_ptr<File> file;    // Null if there is none.
  std::optional<Anchor> anchor;  // Nothing if the file has no sound one.
};
// Fails if the drive does, or if the log is of a later format.
Answer<FoundLog> find_log(Drive& drive);

// A file of zeros for this plan. A block that has been written once is synced three times as fast.
// It fails once `is_cancelled`, and leaves nothing behind if it fails.
Answer<std::unique_ptr<File>> make_draft(Drive& drive, const Anchor& plan,
                                         const std::function<bool()>& is_cancelled);
// Makes the draft the log. The log that is there gets the name `keep_as`, or is gone if that is
// empty.
Answer<void> install_draft(Drive& drive, const std::string& keep_as);
Answer<void> remove_log(Drive& drive);
// Makes a copy of a file that has been removed, and is still open, the log.
Answer<void> put_log_back(Drive& drive, File& removed);

// W19. What a path has led to, if anything. The file must be kept open, or another may get its
// number.
class Place {
 public:
  Place() = default;
  static Answer<Place> of(std::filesystem::path path);

  bool has_file() const { return file_.has_value(); }
  // The same file, after it has been renamed.
  Place at(std::filesystem::path path) const { return {std::move(path), file_}; }
  // Fails unless the path still leads there.
  Answer<void> check() const;

 private:
  using Identity = std::array<uint64_t, 3>;  // Its device, its number and its size.

  Place(std::filesystem::path path, std::optional<Identity> file)
      : path_(std::move(path)), file_(file) {}

  std::filesystem::path path_;
  std::optional<Identity> file_;
};

}  // namespace farlist::disk
