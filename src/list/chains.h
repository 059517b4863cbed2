// The Harris/Michael list, over mirrored words.
//
// I1: An entry is on two machines before any link leads to it.
// I2: An entry is in the list from the CAS that links it until the CAS that marks its own link.
//     Each is one swap, so a crash leaves it wholly present or wholly absent.
// I3: A marked link never changes. Any CAS on the link before it may unlink it.
// I4: An entry is retired only by one who has seen that the list no longer leads to it.
#pragma once

#include "list/search.h"
#include "slots/pool.h"

namespace farlist {

class Chains {
 public:
  Chains(Memory& memory, Pool& slots, Hints& hints)
      : memory_(memory), slots_(slots), hints_(hints) {}

  // No chain that links the entry is newer than `latest`; once that era has expired, kUnavailable.
  Task<Result<Handle>> insert(Op& op, List list, Entry entry, Era latest = kTimeless);
  // `hint`, if its slot is not null, says where the entry was put.
  Task<Result<void>> cancel(Op& op, Handle hint);
  Task<Result<Replaced>> replace(Op& op, List list, Entry entry, uint64_t expected);
  Task<Result<uint64_t>> find(Op& op, List list, Key key);

  // Searches, and completes any change that was left half done where the key belongs (M6).
  Task<bool> settle(Search& search);
  // Unlinks the marked entries at the key.
  Task<bool> unlink(Search& search);

 private:
  // What one attempt at an update came to. Only kDone and kInDoubt can have changed the list.
  enum class Try : uint8_t { kDone, kRefused, kInterrupted, kOvertaken, kInDoubt };

  Task<Result<Draft>> draft(Op& op, List list, Entry entry);
  Task<bool> write(Op& op, Draft& draft, Pointer next);
  Task<Swap> swing(Search& search, Pointer target);
  Task<Try> link(Search& search, Draft& draft);
  Task<Try> was_linked(Search& search, const Draft& draft);
  Task<Try> mark(Search& search, std::optional<uint64_t> expected, Draft* replacement);
  Task<Try> mark_at(Op& op, Slot& victim, Draft* replacement);
  Task<Try> mark_by_handle(Op& op, Handle handle);
  Task<> bury(Slot victim, Era era, Urgency urgency);

  Memory& memory_;
  Pool& slots_;
  Hints& hints_;
};

}  // namespace farlist
