// An entry on its way into a list. Before a link may lead to it, it needs a slot, and must be
// written there. Those steps share the round trips of the search for its place:
//
//   with the read of the leaf        propose the claim of a candidate slot (locality.h)
//   with the read of the neighbours  commit that claim, write the entry, and perhaps sample
//   candidates
//
// A step that fails or comes too early is repeated in a later round, or in rounds of its own.
#pragma once

#include <array>

#include "slots/allocator.h"
#include "slots/locality.h"

namespace farlist {

class NewEntry {
 public:
  // `block` is a slot from the stock, if it has one already.
  NewEntry(Attempt attempt, Locality& locality, List list, const Entry& entry,
           const std::optional<Held>& block)
      : attempt_(attempt), locality_(locality), slot_(Slot::of(list, entry)) {
    if (block) adopt(*block);
  }

  // Adds the next step to a round, which must then be run. `near` is the home that it should go to,
  // and `next` the entry that is likely to follow it.
  void add_step(Round& round, HomeId near, Pointer next);
  // The same, if that step is part of its claim.
  void add_claim(Round& round, HomeId near) {
    absorb();
    if (stage_ == Stage::kNoSlot) add_step(round, near, Pointer());
  }
  // If this changes it, it has to be written again.
  void become(const Entry& entry);
  void become_member(const Entry& entry, Condition condition) {
    become(entry);
    slot_.extra = condition.word_with(entry.account);
    written_ = false;
  }
  bool written() const { return written_; }
  // Whether it is written, on two machines, with a link to `next`.
  bool leads_to(Pointer next) {
    absorb();
    return written_ && slot_.link.target() == next;
  }
  // Takes the steps that are still needed for that. False if it finds no slot.
  Task<bool> write(HomeId near, Pointer next);

  // Takes in the results of the last round, which must have been served.
  void absorb() {
    if (sampled_ != 0 || stage_ == Stage::kProposed || stage_ == Stage::kCommitting)
      absorb_results();
  }
  // Gives up its slot, to which no link may ever lead. `served` is whether its last round was.
  void discard(Allocator& slots, bool served);

  // Its place and its links mean something only once it is written.
  const Slot& slot() const { return slot_; }

 private:
  enum class Stage : uint8_t {
    kNoSlot,
    kProposed,    // The claim's first step has been sent,
    kWon,         // and has won.
    kCommitting,  // Its second step has been sent.
    kClaimed,
  };

  void absorb_results();
  void adopt(const Held& block);
  void sample(Round& round, HomeId home);

  Attempt attempt_;
  Locality& locality_;
  Stage stage_ = Stage::kNoSlot;
  bool written_ = false;
  bool has_sampled_ = false;  // In its last step, and in place of a claim.
  uint8_t sampled_ = 0;       // How many claims are being read.
  uint8_t failures_ = 0;
  HomeId sample_home_ = 0;
  uint16_t sample_first_ = 0;
  Slot slot_;
  StagedCas claim_;
  Era sample_min_era_ = 0;
  std::array<Claim, tuning::kSlotsSampled> sample_;
};

}  // namespace farlist
