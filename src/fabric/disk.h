// What a gate needs of a node's disk (gate.h). disk/log.h has the real one.
#pragma once

#include <atomic>
#include <cstdint>

#include "fabric/memory.h"

namespace farlist::fabric {

class Disk {
 public:
  // Changes reach the disk in *groups*, which are numbered from one.
  using Group = uint64_t;

  enum class Target : uint8_t {
    kRegions,
    kProbes,  // The regions too, but the reply needs no witnesses.
    kLedger,
    kVotes,  // The ledger too, but the reply need not wait for what the message changes.
  };
  struct Outcome {
    size_t reply_words = 0;
    Group needs = 0;  // The reply must not leave before this group is on the disk.
  };

  virtual ~Disk() = default;

  // For the server's threads, in place of `NodeMemory::run`.
  virtual Outcome run(Target target, const CheckedMessage& message, uint64_t* reply) = 0;
  // For the keeper's. Gives the group that will have the word.
  virtual Group note_beat(uint64_t beat) = 0;

  virtual bool may_send_beat(Group saved_in) const { return synced() >= saved_in; }

  Group synced() const { return synced_; }
  // The latest group on the disk that has changed a region.
  Group stamp() const { return stamp_; }
  // While it is, no message may run. The server is woken when that ends.
  bool is_backed_up() const { return is_backed_up_; }

 protected:
  std::atomic<Group> synced_ = 0;
  std::atomic<Group> stamp_ = 0;
  std::atomic<bool> is_backed_up_ = false;
};

}  // namespace farlist::fabric
