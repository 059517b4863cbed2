// Keeps a folder for one process at a time.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "base/answer.h"
#include "base/descriptor.h"
#include "base/time.h"

namespace farlist {

// The lock is on a private file, since whoever can read the folder could lock the folder itself.
// The file goes when the lock is given up. One that a killed process has left is in nobody's way.
class FolderLock {
 public:
  // `folder` must be trusted (base/trust.h). Without `patience` it waits for as long as it takes.
  static Answer<std::unique_ptr<FolderLock>> take(const std::filesystem::path& folder,
                                                  std::optional<Nanos> patience = std::nullopt);
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;
  ~FolderLock();

  // The file then stays, so that the next holder needs no room on the disk.
  void leave_file() { leaves_file_ = true; }

 private:
  FolderLock(Descriptor folder, Descriptor file)
      : folder_(std::move(folder)), file_(std::move(file)) {}

  Descriptor folder_;  // Its path may come to lead elsewhere, as when a drive is mounted there.
  Descriptor file_;
  bool leaves_file_ = false;
};

}  // namespace farlist
