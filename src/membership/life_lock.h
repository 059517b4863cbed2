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
//   offset 8       the path of a folder with a log of its ledger (disk/vote_log.h), if any
//   offset 8192    the path of its vmclock, if any
//   offset 65536   its ledger, if that is kept here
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
  // These three are read only once it is released.
  Beat last_beat;
  std::vector<uint64_t> ledger;  // Empty if it was in no file, or that is gone.
  bool shows_a_reload = false;   // W14 of vouching.h. Also if its vmclock cannot be read.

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
  ~LifeLock();  // Requires that the node serves no more.

  Answer<void> take();
  // Leaves the file to the next process, for its ledger or as the proof of this one's end.
  void leave() { is_left_ = true; }

  // An empty ledger that lies in the file. Fails unless the lock has been taken.
  Answer<fabric::NodeMemory> make_ledger() const;
  // In its place, if the file is on a disk, where a mapping can keep the server waiting. Gives the
  // folder for a log, which goes with the file. No process takes over such a ledger.
  Answer<std::filesystem::path> name_folder_of_votes() const;
  // So that whoever finds the lock released can tell whether the machine has been loaded since.
  void name_vmclock(const std::filesystem::path& device) const;
  void note_beat(Beat beat) const;

  // For a process that the directory no longer names.
  void remove(fabric::Incarnation process) const;

 private:
  std::filesystem::path place_;
  fabric::Incarnation own_;
  Descriptor file_;
  bool is_left_ = false;
};

}  // namespace farlist
