#include "membership/life_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <climits>

#include "base/trust.h"
#include "directory/ledgers.h"
#include "fabric/gate.h"

namespace farlist {
namespace {

constexpr off_t kPathOffset = sizeof(Beat);
constexpr off_t kLedgerOffset = 64 << 10;  // A multiple of every size of page.
static_assert(LifeLock::kFileBytes == kLedgerOffset + fabric::kLedgerBytes);

// The name says which folder the file was made in. A copy is not locked, and must not be found.
std::filesystem::path file_of(const std::filesystem::path& place, fabric::Incarnation process) {
  struct stat folder {};
  stat(place.c_str(), &folder);  // If it fails, so does every use of the name.
  return place /
         fmt::format("farlist-node-{:016x}-{:x}-{:x}", process, folder.st_dev, folder.st_ino);
}

// Empty if the lock names none.
std::filesystem::path other_file_of(const Descriptor& lock) {
  std::array<char, PATH_MAX> path{};
  std::ignore = pread(lock.get(), path.data(), path.size() - 1, kPathOffset);
  return path.data();
}

std::vector<uint64_t> read_ledger(const Descriptor& file) {
  std::vector<uint64_t> words(fabric::kLedgerBytes / sizeof(uint64_t));
  const ssize_t bytes = pread(file.get(), words.data(), fabric::kLedgerBytes, kLedgerOffset);
  if (bytes != fabric::kLedgerBytes) words.clear();
  return words;
}

// The room is taken first, since a store to a full file system would end the process. After a
// failure the file is cut back, or the next process would take its zeros for the ledger.
Answer<fabric::NodeMemory> map_ledger(const Descriptor& file, const std::filesystem::path& place) {
  const int error = posix_fallocate(file.get(), 0, LifeLock::kFileBytes);
  Answer<fabric::NodeMemory> ledger = failure("there is no room in {}", place.string());
  if (error == 0)
    ledger = fabric::NodeMemory::of_file(file.get(), kLedgerOffset, fabric::kLedgerBytes);
  if (!ledger) std::ignore = ftruncate(file.get(), 0);
  return ledger;
}

}  // namespace

// Another user's file does not count, since anybody can make one of any name in /dev/shm.
Remains Remains::of(const std::filesystem::path& place, fabric::Incarnation process) {
  const Answer<Descriptor> file = open_own_file(file_of(place, process), O_RDONLY);
  if (!file) return {};
  if (flock(file->get(), LOCK_SH | LOCK_NB) != 0) return {Lock::kHeld};
  Remains remains{Lock::kReleased};
  std::ignore = pread(file->get(), &remains.last_beat.word, sizeof(uint64_t), 0);
  if (const Answer<Descriptor> other = open_own_file(other_file_of(*file), O_RDONLY))
    remains.ledger = read_ledger(*other);
  if (remains.ledger.empty()) remains.ledger = read_ledger(*file);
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

Answer<fabric::NodeMemory> LifeLock::make_ledger() const { return map_ledger(file_, place_); }

Answer<fabric::NodeMemory> LifeLock::make_ledger_in(const std::filesystem::path& other_place) {
  std::ignore = make_ledger();  // The room for a copy of the mark. The ledger does without it.
  const std::string path = file_of(other_place, own_);
  Answer<Descriptor> other = open_own_file(path, O_RDWR | O_CREAT);
  FARLIST_TRY(other);
  Answer<fabric::NodeMemory> ledger = map_ledger(*other, other_place);
  if (ledger && pwrite(file_.get(), path.data(), path.size(), kPathOffset) != std::ssize(path))
    ledger = system_failure("cannot write to {}", place_.string());
  if (ledger) {
    other_file_ = std::move(*other);
  } else {
    unlink(path.c_str());
  }
  return ledger;
}

void LifeLock::copy_mark() const {
  uint64_t mark = 0;
  if (other_file_ &&
      pread(other_file_.get(), &mark, sizeof mark, kLedgerOffset + ledger::kMark) > 0)
    set_ledger_word(ledger::kMark, mark);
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
  const std::filesystem::path path = file_of(place_, process);
  if (const Answer<Descriptor> file = open_own_file(path, O_RDONLY))
    unlink(other_file_of(*file).c_str());
  unlink(path.c_str());
}

}  // namespace farlist
