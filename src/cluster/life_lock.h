// Proof that a node's process has ended, for another on the same host (R11).
//
// Each process locks a file that is named after its incarnation, and the kernel unlocks that
// when the process ends. So whoever finds the file unlocked knows that it has. A file that is
// missing proves nothing. The file must not outlive the kernel or be copied with a disk, so it is
// in /dev/shm, or in the folder of a cluster that is all on one host.
//
// Nothing else would do. Each network namespace has every address, and virtual machines that were
// cloned share their boot id, and the numbers of their namespaces and processes. They share the
// lock too, so it speaks only of the process on this machine, which may be a twin (succession.h).
#pragma once

#include <filesystem>
#include <optional>

#include "base/answer.h"
#include "base/descriptor.h"
#include "fabric/identity.h"

namespace farlist {

class LifeLock {
 public:
  // `place` is the folder for the files.
  LifeLock(std::filesystem::path place, fabric::Incarnation own)
      : place_(std::move(place)), own_(own) {}
  LifeLock(const LifeLock&) = delete;
  LifeLock& operator=(const LifeLock&) = delete;
  ~LifeLock() {
    if (file_) remove(own_);
  }

  Answer<void> take();
  // Leaves the file to the next process, since the directory has not heard of this one's end.
  void leave() { file_.keep_open(); }

  // The file holds the latest beat that its process has sent (lease.h).
  void note_beat(uint64_t beat) const;

  // Gives that beat, if the process has ended.
  std::optional<uint64_t> last_beat_of(fabric::Incarnation other) const;
  // For a process that the directory no longer names.
  void remove(fabric::Incarnation process) const;

 private:
  std::filesystem::path file_of(fabric::Incarnation process) const;

  std::filesystem::path place_;
  fabric::Incarnation own_;
  Descriptor file_;
};

}  // namespace farlist
