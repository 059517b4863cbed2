#include "base/folder_lock.h"

#include <sys/file.h>
#include <sys/stat.h>

#include "base/trust.h"
#include "base/wait_until.h"

namespace farlist {
namespace {

constexpr const char* kLockFile = ".farlist-lock";

bool has_lost_its_name(const Descriptor& file) {
  struct stat status {};
  return fstat(file.get(), &status) == 0 && status.st_nlink == 0;
}

}  // namespace

Answer<std::unique_ptr<FolderLock>> FolderLock::take(const std::filesystem::path& folder,
                                                     std::optional<Nanos> patience) {
  for (;;) {
    Answer<Descriptor> place = open_folder(folder);
    FARLIST_TRY(place);
    Answer<Descriptor> file = open_own_file(folder / kLockFile, O_RDWR | O_CREAT);
    FARLIST_TRY(file);
    if (!patience) {
      if (flock(file->get(), LOCK_EX) != 0)
        return system_failure("cannot lock {}", folder.string());
    } else if (!wait_until(*patience, [&] { return flock(file->get(), LOCK_EX | LOCK_NB) == 0; })) {
      return failure("another process is using {}", folder.string());
    }
    if (has_lost_its_name(*file)) continue;  // Its last holder has removed it.
    return std::unique_ptr<FolderLock>(new FolderLock(std::move(*place), std::move(*file)));
  }
}

FolderLock::~FolderLock() {
  if (!leaves_file_ && !has_lost_its_name(file_)) unlinkat(folder_.get(), kLockFile, 0);
  flock(file_.get(), LOCK_UN);  // A child that has not got as far as exec shares the lock.
}

}  // namespace farlist
