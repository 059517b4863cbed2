// Takes a list out of existence. The head shows how far that has come, so anybody can go on from
// there: another `drop`, a `create` of the name, or the sweep.
//
//   1. *Doom* the head. Every call that hears of it fails, so the list can only shrink.
//   2. Cancel its entries, and lift its fans, as anybody might.
//   3. Mark the head's link, once that leads nowhere. This *ends* the list. An empty one begins
//   here.
//   4. Cancel its name.
//   5. Hand the head to the quarantine, which frees it and its index.
//
// A doomed list that loses a part cannot be emptied, and is *abandoned*: its name is cancelled, and
// its head stays doomed, so that its id does not pass on (X7). The sweep goes on trying to empty
// it.
//
// I1: A list ends by one CAS, and only while it is empty (X4). So every call that comes later finds
//     the marked head, and no slot or fan is freed by any other rule than in a living list.
// I2: The name stays until the list has ended, or no call can miss its doom. So nothing is
//     acknowledged in a list whose name has passed to another.
#pragma once

#include <absl/container/node_hash_map.h>

#include "list/crowd/lifter.h"
#include "list/names/emptier.h"
#include "list/names/quarantine.h"

namespace farlist {

class Dropper {
 public:
  Dropper(Memory& memory, HarrisList& list, Lifter& lifter, Emptier& emptier,
          Quarantine& quarantine)
      : memory_(memory), list_(list), lifter_(lifter), emptier_(emptier), quarantine_(quarantine) {}

  // Each step has a deadline of its own. After kUnknown others finish it, if it has begun at all.
  Task<Result<void>> drop(List list);

  // Whether either copy of a head shows a drop.
  static bool has_begun_on(const Slot& head) {
    return head.owner.doomed() || Owner(head.witness.identity).doomed() || head.link.marked();
  }
  // For the sweep, which has read such a head. Whatever takes long goes on in the background.
  Task<> take_over(Attempt attempt, Slot head);
  // For one who wants the list's name. If it is being dropped, this helps, and interrupts. The
  // operation gets a new deadline each time that some hundreds of entries have gone.
  Task<> help_if_dropped(Attempt attempt, List list);

 private:
  enum class Stage : uint8_t { kDoomed, kAbandoned, kGone };

  Task<> finish(List list);
  Task<Result<void>> drop(List list, bool& has_begun, uint64_t& passed);
  Task<Result<Stage>> advance(Attempt attempt, List list, bool& has_begun);
  Task<> cancel_name(Attempt attempt, const Slot& head);
  Task<bool> has_lost_its_name(Attempt attempt, const Slot& head);
  Task<Result<void>> abandon(List list);
  Task<Result<void>> free_name(Attempt attempt, List list);
  Task<Result<void>> empty(List list, uint64_t& passed);
  Task<Result<std::optional<Held>>> find_last_fan(Attempt attempt, List list);

  Memory& memory_;
  HarrisList& list_;
  Lifter& lifter_;
  Emptier& emptier_;
  Quarantine& quarantine_;
  // The numbers of the lists that others began to drop, with the entries that this has passed.
  absl::node_hash_map<uint64_t, uint64_t> finishing_;
};

}  // namespace farlist
