// Lets a reader tell which entries are newer than its call, so that writers cannot outrun it (H6).
//
// Such an entry was in the list at some moment of the call, unmarked and with its first link. The
// reader may go by that moment, whatever has been appended to the entry since, and however many
// *versions* have replaced it. Otherwise it would pass one of those in each round trip, for as long
// as a nearer client makes them.
//
// The *outset* is the era word at some time during the call. No client's era was newer then, so an
// entry with a later claim was linked since. Only a reader that finds itself in a chase reads it.
#pragma once

#include <memory>

#include "slots/eras.h"
#include "slots/slot.h"

namespace farlist {

class Outset {
 public:
  // Reads it, unless that has been asked for before. Does not wait, since the era's home may be out
  // of service while the list's homes are not.
  void ask(Memory& memory, Eras& eras);
  // kTimeless until it has been read.
  Era era() const { return era_ ? *era_ : kTimeless; }

 private:
  std::shared_ptr<Era> era_;
};

// Whether a reader may follow the first link of an entry that it has read under `era`. The target
// was in the list when the entry was linked, so that era must be no newer than the claim.
bool is_newer_than_call(const Slot& entry, Era outset, Era era);

// Counts the marked versions of one key that a reader has passed in a row.
class VersionChase {
 public:
  // Requires that the entry has a signed mark, as every replaced one has.
  void pass(const Slot& entry) {
    versions_ = entry.key == key_ ? versions_ + 1 : 1;
    key_ = entry.key;
    era_ = entry.claim.era();
  }
  void end() { versions_ = 0; }
  // Old versions are what a dead client has left, and come to an end.
  bool is_on(Era now) const { return versions_ >= kVersionsOfAChase && era_ + kLag >= now; }

 private:
  static constexpr uint32_t kVersionsOfAChase = 2;

  Key key_;
  Era era_ = 0;
  uint32_t versions_ = 0;
};

}  // namespace farlist
