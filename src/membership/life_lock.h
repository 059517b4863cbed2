// What a node's process leaves behind for another on the same kernel: proof that it has ended
// (R11), its last beat, and its ledger.
//
// Each process locks a file that is named after its incarnation, and the kernel unlocks that
// when the process ends. So whoever finds the file unlocked knows that it has. A file that is
// missing proves nothing. The file must not outlive the kernel or be copied with a disk, so it is
// in /dev/shm, or in the folder of a cluster that is all on one host.
//
// Nothing else would do. Each network namespace has every address, and virtual machines that were
// cloned share their boot id, and the numbers of their namespaces and processes. They share the
// lock too, so it speaks only of the process on this machine, which may be a twin (fate.h).
//
//   offset 0       the latest beat that the process has sent
//   offset 8       the path of another file that has its ledger, at the same offset, if any
//   offset 65536   its ledger, if that is kept here. With another file, only a recent mark
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/answer.h"
#include "base/descriptor.h"
#include "fabric/memory.h"
#include "membership/lease_record.h"

namespace farlist {

// What the file of another process shows.
struct Remains {
  enum class Lock : uint8_t { kMissing, kHeld, kReleased };

  Lock lock = Lock::kMissing;
  // These two are read only once it is released.
  Beat last_beat;
  std::vector<uint64_t> ledger;  // Empty if it was kept elsewhere.

  // `place` is the folder for the files.
  static Remains of(const std::filesystem::path& place, fabric::Incarnation process);
};

class LifeLock {
 public:
  static constexpr uint64_t kFileBytes = 192 << 10;  // With a ledger.

  LifeLock(std::filesystem::path place, fabric::Incarnation own)
      : place_(std::move(place)), own_(own) {}
  LifeLock(const LifeLock&) = delete;
  LifeLock& operator=(const LifeLock&) = delete;
  ~LifeLock() {
    if (file_) remove(own_);
  }

  Answer<void> take();
  // Leaves the file to the next process, for its ledger or as the proof of this one's end.
  void leave() { file_.keep_open(); }

  // An empty ledger that lies in the file. Fails unless the lock has been taken.
  Answer<fabric::NodeMemory> make_ledger() const;
  // The same in a file of another folder, which may be lost while the lock is not. No process may
  // take over such a ledger, since only what `copy_mark` has saved may be left of it.
  Answer<fabric::NodeMemory> make_ledger_in(const std::filesystem::path& other_place);
  void copy_mark() const;
  // These two are for any thread, while the ledger of `make_ledger` is served.
  uint64_t ledger_word(uint32_t offset) const;
  void set_ledger_word(uint32_t offset, uint64_t word) const;
  void note_beat(Beat beat) const;

  // For a process that the directory no longer names.
  void remove(fabric::Incarnation process) const;

 private:
  std::filesystem::path place_;
  fabric::Incarnation own_;
  Descriptor file_;
  Descriptor other_file_;
};

}  // namespace farlist
