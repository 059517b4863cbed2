#include "membership/life_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/trust.h"
#include "fabric/gate.h"

namespace farlist {
namespace {

constexpr off_t kLedgerOffset = 64 << 10;  // A multiple of every size of page.

// The name says which folder the file was made in. A copy is not locked, and must not be found.
std::filesystem::path file_of(const std::filesystem::path& place, fabric::Incarnation process) {
  struct stat folder {};
  stat(place.c_str(), &folder);  // If it fails, so does every use of the name.
  return place /
         fmt::format("farlist-node-{:016x}-{:x}-{:x}", process, folder.st_dev, folder.st_ino);
}

}  // namespace

// Another user's file does not count, since anybody can make one of any name in /dev/shm.
Remains Remains::of(const std::filesystem::path& place, fabric::Incarnation process) {
  const Answer<Descriptor> file = open_own_file(file_of(place, process), O_RDONLY);
  if (!file) return {};
  if (flock(file->get(), LOCK_SH | LOCK_NB) != 0) return {Lock::kHeld};
  Remains remains{Lock::kReleased};
  std::ignore = pread(file->get(), &remains.last_beat.word, sizeof(uint64_t), 0);
  remains.ledger.resize(fabric::kLedgerBytes / sizeof(uint64_t));
  const ssize_t bytes =
      pread(file->get(), remains.ledger.data(), fabric::kLedgerBytes, kLedgerOffset);
  if (bytes != fabric::kLedgerBytes) remains.ledger.clear();
  return remains;
}

// Nobody knows the incarnation yet, so nobody can find the file before it is locked.
Answer<void> LifeLock::take() {
  Answer<Descriptor> file = open_own_file(file_of(place_, own_), O_RDWR | O_CREAT);
  FARLIST_TRY(file);
  if (flock(file->get(), LOCK_EX | LOCK_NB) != 0) {
    const auto complaint = system_failure("cannot lock {}", file_of(place_, own_).string());
    remove(own_);
    return complaint;
  }
  file_ = std::move(*file);
  return {};
}

// The room is taken first, since a store to a full file system would end the process. After a
// failure the file is cut back, or the next process would take its zeros for the ledger.
Answer<fabric::NodeMemory> LifeLock::make_ledger() const {
  const int error = posix_fallocate(file_.get(), 0, kLedgerOffset + fabric::kLedgerBytes);
  Answer<fabric::NodeMemory> ledger = failure("there is no room in {}", place_.string());
  if (error == 0)
    ledger = fabric::NodeMemory::of_file(file_.get(), kLedgerOffset, fabric::kLedgerBytes);
  if (!ledger) std::ignore = ftruncate(file_.get(), 0);
  return ledger;
}

uint64_t LifeLock::ledger_word(uint32_t offset) const {
  uint64_t word = 0;
  std::ignore = pread(file_.get(), &word, sizeof word, kLedgerOffset + offset);
  return word;
}

void LifeLock::set_ledger_word(uint32_t offset, uint64_t word) const {
  std::ignore = pwrite(file_.get(), &word, sizeof word, kLedgerOffset + offset);
}

// If this fails, the file is behind, and proves nothing.
void LifeLock::note_beat(Beat beat) const {
  if (file_) std::ignore = pwrite(file_.get(), &beat.word, sizeof beat.word, 0);
}

void LifeLock::remove(fabric::Incarnation process) const {
  unlink(file_of(place_, process).c_str());
}

}  // namespace farlist
