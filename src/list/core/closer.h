// Keeps a broken list from using up the memory of the others (H8).
//
// An unlink needs an unmarked predecessor. If that was in a lost home, the marked entry is
// *stranded*: nobody can unlink it, and nobody can prove that nothing leads to it, so its slot
// never comes back. Nor do those of the entries that are marked right behind it. Hints still lead
// there, so a queue would go on taking slots at its tail and stranding them at its front.
//
// So whoever fails to unlink or to cancel for that reason *closes* the list, by a bit in its head.
// A closed list answers `lost` to whatever would take a slot. Clients that suspect a loss look at
// the bit often, and others seldom.
//
// If the lost entries were marked, whoever marked them may still unlink them. So a client that is
// refused walks the list now and then, and *opens* it again if it is whole.
//
// An unproven home strands slots in the same way, but only until an operator decides. So it only
// *blocks* the list, whose inserts and replaces are `unavailable` for as long as that home is (H9).
#pragma once

#include <absl/container/flat_hash_map.h>

#include "list/walk/walker.h"

namespace farlist {

class Closer {
 public:
  Closer(Memory& memory, Search& search, HarrisList& list, Walker& walker)
      : memory_(memory), search_(search), list_(list), walker_(walker) {}

  // For one whose search for `key` has ended with `lost`, or whose unlink has failed while some
  // home is unproven. It works in the background. If it fails, the next cancel or the sweep comes
  // here again.
  void close_if_broken(List list, const Key& key);
  bool knows_unproven_home() const;

  bool may_be_closed(List list) const {
    return (memory_.homes().some_may_be_lost() || search_.has_found_damage() ||
            search_.has_seen_a_closed_list()) &&
           !is_catalogue(list);
  }
  // For an update that takes a slot. Reads the head before the first such, and then now and again.
  Task<> fail_if_closed(Attempt attempt, List list);
  // For such an update if the list is not thought to be closed. Now and again it reads the head in
  // the background, since a client need never hear of a loss, nor meet the damage.
  void note_update(List list) {
    if (--updates_until_glance_ == 0) [[unlikely]] {
      glance_at(list);
    }
  }

 private:
  struct Knowledge {
    uint32_t birth = 0;
    bool closed = false;
    bool closed_in_head = false;  // At the last look. A home's last copy does not take the bit.
    bool closing = false;
    bool opening = false;
    Nanos broken_until = 0;  // No walk is due before then.
    Blockage blockage = Blockage();
    Era told_in = 0;  // When this client last set out to change the head.
    uint32_t updates_until_look = 0;
  };

  Knowledge& knowledge_of(List list);
  Task<> close(List list, Key key);
  Task<Result<void>> try_to_close(Attempt attempt, List list, Key key, Blockage& met);
  Task<Result<void>> block(Attempt attempt, List list, Blockage blockage);
  Task<> try_to_open(Attempt attempt, List list);
  Task<> open_if_whole(List list);
  void glance_at(List list);
  Task<> await_blocking_home(Attempt attempt, List list);

  Memory& memory_;
  Search& search_;
  HarrisList& list_;
  Walker& walker_;
  uint32_t updates_until_glance_ = tuning::kUpdatesBetweenGlancesAtAHead;
  absl::flat_hash_map<uint32_t, Knowledge> lists_;
};

}  // namespace farlist
