#include "membership/life_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <climits>

#include "base/trust.h"
#include "disk/data_folder.h"
#include "disk/vote_log.h"
#include "fabric/gate.h"
#include "fabric/vmclock.h"
#include "membership/vouching.h"

namespace farlist {
namespace {

constexpr off_t kVotesOffset = sizeof(Beat);
constexpr off_t kVmclockOffset = 8 << 10;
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
std::filesystem::path path_at(const Descriptor& lock, off_t offset) {
  std::array<char, PATH_MAX> path{};
  std::ignore = pread(lock.get(), path.data(), path.size() - 1, offset);
  return path.data();
}

bool put_path(const Descriptor& lock, off_t offset, const std::string& path) {
  return pwrite(lock.get(), path.data(), path.size(), offset) == std::ssize(path);
}

// The lock is of this boot, as the ledger's words are.
bool shows_a_reload_on(const std::filesystem::path& device, std::span<const uint64_t> ledger) {
  if (ledger.empty()) return !device.empty();
  const Vouching then = Vouching::in(ledger);
  if (device.empty()) return then.shows_a_reload_before(then);
  const Answer<fabric::Vmclock> vmclock = fabric::Vmclock::open(device);
  return !vmclock || then.shows_a_reload_before({then.boot, vmclock->generation()});
}

std::vector<uint64_t> read_ledger(const Descriptor& file) {
  std::vector<uint64_t> words(fabric::kLedgerBytes / sizeof(uint64_t));
  const ssize_t bytes = pread(file.get(), words.data(), fabric::kLedgerBytes, kLedgerOffset);
  if (bytes != fabric::kLedgerBytes) words.clear();
  return words;
}

}  // namespace

// Another user's file does not count, since anybody can make one of any name in /dev/shm.
Remains Remains::of(const std::filesystem::path& place, fabric::Incarnation process) {
  const Answer<Descriptor> file = open_own_file(file_of(place, process), O_RDONLY);
  if (!file) return {};
  if (flock(file->get(), LOCK_SH | LOCK_NB) != 0) return {Lock::kHeld};
  Remains remains{Lock::kReleased};
  std::ignore = pread(file->get(), &remains.last_beat.word, sizeof(uint64_t), 0);
  if (const std::filesystem::path folder = path_at(*file, kVotesOffset); folder.empty()) {
    remains.ledger = read_ledger(*file);
  } else if (const auto log = disk::open_to_read(folder / disk::kLogName)) {
    remains.ledger = disk::VoteLog::read(**log).value_or(disk::VoteLog::Found()).ledger;
  }
  remains.shows_a_reload = shows_a_reload_on(path_at(*file, kVmclockOffset), remains.ledger);
  return remains;
}

// The next incarnation may be of this very process, and a mapping of the file would keep it locked.
LifeLock::~LifeLock() {
  if (!file_) return;
  if (!is_left_) remove(own_);
  flock(file_.get(), LOCK_UN);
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
  Answer<fabric::NodeMemory> ledger = failure("there is no room in {}", place_.string());
  if (posix_fallocate(file_.get(), 0, kFileBytes) == 0) {
    ledger = fabric::NodeMemory::of_file(file_.get(), kLedgerOffset, fabric::kLedgerBytes);
  }
  if (!ledger) std::ignore = ftruncate(file_.get(), 0);
  return ledger;
}

Answer<std::filesystem::path> LifeLock::name_folder_of_votes() const {
  const std::string path = file_of(place_, own_).string() + ".votes";
  if (put_path(file_, kVotesOffset, path)) return path;
  return system_failure("cannot write to {}", place_.string());
}

// Without the name the file would prove too much.
void LifeLock::name_vmclock(const std::filesystem::path& device) const {
  if (file_ && !device.empty() && !put_path(file_, kVmclockOffset, device)) remove(own_);
}

// If this fails, the file is behind, and proves nothing.
void LifeLock::note_beat(Beat beat) const {
  if (file_) std::ignore = pwrite(file_.get(), &beat.word, sizeof beat.word, 0);
}

void LifeLock::remove(fabric::Incarnation process) const {
  const std::filesystem::path path = file_of(place_, process);
  if (const Answer<Descriptor> file = open_own_file(path, O_RDONLY)) {
    std::error_code error;
    remove_all(path_at(*file, kVotesOffset), error);
  }
  unlink(path.c_str());
}

}  // namespace farlist
