#include "cluster/life_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/trust.h"

namespace farlist {

// Nobody knows the incarnation yet, so nobody can find the file before it is locked.
Answer<void> LifeLock::take() {
  Answer<Descriptor> file = open_own_file(file_of(own_), O_RDWR | O_CREAT);
  FARLIST_TRY(file);
  if (flock(file->get(), LOCK_EX | LOCK_NB) != 0) {
    const auto complaint = system_failure("cannot lock {}", file_of(own_).string());
    remove(own_);
    return complaint;
  }
  file_ = std::move(*file);
  return {};
}

// If this fails, the file is behind, and proves nothing.
void LifeLock::note_beat(uint64_t beat) const {
  if (file_) std::ignore = pwrite(file_.get(), &beat, sizeof beat, 0);
}

// Another user's file does not count, since anybody can make one of any name in /dev/shm.
std::optional<uint64_t> LifeLock::last_beat_of(fabric::Incarnation other) const {
  const Answer<Descriptor> file = open_own_file(file_of(other), O_RDONLY);
  if (!file || flock(file->get(), LOCK_SH | LOCK_NB) != 0) return std::nullopt;
  uint64_t beat = 0;
  std::ignore = pread(file->get(), &beat, sizeof beat, 0);
  return beat;
}

void LifeLock::remove(fabric::Incarnation process) const { unlink(file_of(process).c_str()); }

// The name says which folder the file was made in. A copy is not locked, and must not be found.
std::filesystem::path LifeLock::file_of(fabric::Incarnation process) const {
  struct stat place {};
  stat(place_.c_str(), &place);  // If it fails, so does every use of the name.
  return place_ /
         fmt::format("farlist-node-{:016x}-{:x}-{:x}", process, place.st_dev, place.st_ino);
}

}  // namespace farlist
