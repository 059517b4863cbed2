#include "list/chains.h"

namespace farlist {
namespace {

Address link_of(const Slot& slot) { return slot_word(slot.self, Slot::kLinkWord); }

}  // namespace

// Points the predecessor's link at `target`, which also unlinks the marked entries that the search
// passed. After a loss the search goes on from the winner, never from the head.
Task<Swap> Chains::swing(Search& search, Pointer target) {
  const Slot& pred = search.pred();
  const Link desired = pred.link.pointing_to(target);
  Link rival = desired;
  Slot winner;
  const auto read_winner = [&](Round* round, uint64_t on_mirror) {
    rival = Link(on_mirror);
    if (rival == desired || rival.marked() || search.known(rival.target()) != nullptr) return;
    winner.self = rival.target();
    read_hinted(memory_, *round, winner);
  };
  const Swap swap = co_await memory_.swap(search.op(), link_of(pred), pred.link.word(),
                                          desired.word(), Memory::Rider(read_winner));
  if (swap.outcome == Swap::kLost) {
    ++search.op().cost.failed_cas;
    const bool linked = Link(swap.found) == rival || winner.owner.flagged();  // M1
    if (linked && winner.intact() && winner.owner.list() == search.list()) search.know(winner);
  }
  if (swap.decided())
    search.saw(pred.self, swap.outcome == Swap::kWon ? desired : Link(swap.found));
  co_return swap;
}

Task<Chains::Try> Chains::link(Search& search, Draft& draft) {
  search.carry(draft);
  for (;;) {
    if (!co_await search.run()) co_return Try::kInterrupted;
    if (search.found() != nullptr) {
      if (!co_await settle(search)) co_return Try::kInterrupted;
      if (search.found() != nullptr) co_return Try::kRefused;
    }
    if (!co_await write(search.op(), draft, search.next())) co_return Try::kInterrupted;
    // Linearization point, if this wins. A crash before it leaves a slot that the sweep recovers.
    const Swap swap = co_await swing(search, draft.slot.self);
    if (swap.outcome == Swap::kWon) co_return Try::kDone;
    if (swap.outcome == Swap::kInterrupted) co_return Try::kInterrupted;
    if (swap.outcome == Swap::kOvertaken) co_return Try::kOvertaken;
    if (swap.outcome == Swap::kUnknown) co_return Try::kInDoubt;
  }
}

// Marks `victim`. Its link keeps its target, or leads to the replacement. kRefused: another did.
Task<Chains::Try> Chains::mark_at(Op& op, Slot& victim, Draft* replacement) {
  while (!victim.link.marked()) {
    Pointer target = victim.link.target();
    if (replacement != nullptr) {
      if (!co_await write(op, *replacement, target)) co_return Try::kInterrupted;
      target = replacement->slot.self;
    }
    const Link marked = Link::mark(target, memory_.random().next());
    const Swap swap = co_await memory_.swap(op, link_of(victim), victim.link.word(), marked.word());
    switch (swap.outcome) {
      case Swap::kWon:
        // The linearization point was in the swap. A crash here leaves a marked entry, which every
        // search passes over, and which an insert beside it or the sweep unlinks.
        victim.link = marked;
        memory_.scheduler().chore(bury(victim, op.era));
        co_return Try::kDone;
      case Swap::kLost:
        ++op.cost.failed_cas;
        victim.link = Link(swap.found);
        break;
      case Swap::kInterrupted:
      case Swap::kOvertaken:  // Had this mark been set, it would still be there (I3).
        co_return Try::kInterrupted;
      case Swap::kUnknown:
        co_return Try::kInDoubt;
    }
  }
  co_return Try::kRefused;
}

Task<bool> Chains::unlink(Search& search) {
  for (;;) {
    if (!co_await search.run()) co_return false;
    if (!search.passed_marked()) co_return true;
    const Swap swap = co_await swing(search, search.next());
    if (swap.outcome != Swap::kLost) co_return swap.outcome == Swap::kWon;
  }
}

Task<bool> Chains::settle(Search& search) {
  for (;;) {
    if (!co_await search.run()) co_return false;
    const Slot& decider = search.decider();
    const std::optional<uint64_t> now =
        co_await memory_.confirm(search.op(), link_of(decider), decider.link.word());
    if (!now) co_return false;
    if (Link(*now) == decider.link) co_return true;
    search.saw(decider.self, Link(*now));
  }
}

// Marks the entry with the key, if it has the expected value. After kRefused the search says why.
Task<Chains::Try> Chains::mark(Search& search, std::optional<uint64_t> expected,
                               Draft* replacement) {
  const auto matches = [&] {
    return search.found() != nullptr && (!expected || search.found()->value == *expected);
  };
  for (;;) {
    if (!co_await search.run()) co_return Try::kInterrupted;
    if (!matches()) {
      if (!co_await settle(search)) co_return Try::kInterrupted;
      if (!matches()) co_return Try::kRefused;
    }
    Slot victim = *search.found();
    const Try marked = co_await mark_at(search.op(), victim, replacement);
    if (marked != Try::kRefused) co_return marked;
    search.saw(victim.self, victim.link);
  }
}

// kRefused: the handle is no help, and the key must be searched for.
Task<Chains::Try> Chains::mark_by_handle(Op& op, Handle handle) {
  Slot victim{.self = Pointer::to_block(handle.slot, Claim(handle.claim).generation())};
  Round round(memory_, op);
  read_hinted(memory_, round, victim);
  if (!co_await round.run()) co_return Try::kInterrupted;
  // A handle exists only once its entry is linked, so it stands in for the flag.
  const bool same = victim.claim.held() && victim.claim == Claim(handle.claim) &&
                    victim.key == handle.key && victim.owner.list() == handle.list;
  if (!same) co_return Try::kRefused;
  co_return co_await mark_at(op, victim, nullptr);
}

// The link has moved on, so the swap is over, and looking does settle it: the draft was linked if
// it is in the list, or else if it is marked. kInterrupted: it was not.
Task<Chains::Try> Chains::was_linked(Search& search, const Draft& draft) {
  Op& op = search.op();
  for (;;) {
    search.reset();
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return Try::kInDoubt;
    if (!co_await search.run()) continue;
    if (search.next() == draft.slot.self && search.next_slot().claim == draft.slot.claim) {
      co_return Try::kDone;
    }
    Slot slot{.self = draft.slot.self};
    Round round(memory_, op);
    read_slot(round, slot);
    if (!co_await round.run()) continue;
    if (slot.claim.generation() != draft.slot.claim.generation()) co_return Try::kInDoubt;
    co_return slot.link.marked() ? Try::kDone : Try::kInterrupted;
  }
}

Task<Result<Handle>> Chains::insert(Op& op, List list, Entry entry, Era latest) {
  for (Search search(memory_, hints_, op, list, entry.key);; search.reset()) {
    Result<Draft> drafted = co_await draft(op, list, entry);
    if (!drafted && drafted.error() == Error::kFull) {
      op.deadline += kSecond;
      const Result<uint64_t> present = co_await find(op, list, entry.key);
      if (present) co_return tl::unexpected(Error::kExists);
    }
    if (!drafted) co_return tl::unexpected(drafted.error());
    op.era = std::min(op.era, latest);

    const Era era = op.era;
    Try linked = co_await link(search, *drafted);
    if (linked == Try::kOvertaken) linked = co_await was_linked(search, *drafted);
    if (linked == Try::kInDoubt) co_return tl::unexpected(Error::kUnknown);
    if (linked == Try::kDone) {
      op.era = era;
      hints_.publish(op, drafted->slot, search.leaf(), search.at_busy_end());
      co_return Handle{list, drafted->slot.self.block(), entry.key, drafted->slot.claim.word()};
    }
    // Never used again, since a write to it may still be on its way (M4).
    slots_.retire(drafted->slot.held());
    if (linked == Try::kRefused) co_return tl::unexpected(Error::kExists);
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return tl::unexpected(ready.error());
    if (latest < op.era - kLag) co_return tl::unexpected(Error::kUnavailable);
  }
}

Task<Result<void>> Chains::cancel(Op& op, Handle hint) {
  for (Search search(memory_, hints_, op, hint.list, hint.key);; search.reset()) {
    Try marked = co_await mark_by_handle(op, hint);
    if (marked == Try::kRefused) marked = co_await mark(search, std::nullopt, nullptr);
    if (marked == Try::kDone) co_return Result<void>();
    if (marked == Try::kRefused) co_return tl::unexpected(Error::kAbsent);
    if (marked == Try::kInDoubt) co_return tl::unexpected(Error::kUnknown);
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return ready;
  }
}

Task<Result<Replaced>> Chains::replace(Op& op, List list, Entry entry, uint64_t expected) {
  for (Search search(memory_, hints_, op, list, entry.key);; search.reset()) {
    Result<Draft> drafted = co_await draft(op, list, entry);
    if (!drafted && drafted.error() == Error::kFull) {
      op.deadline += kSecond;
      const Result<uint64_t> value = co_await find(op, list, entry.key);
      if (!value) co_return tl::unexpected(value.error());
      if (*value != expected) co_return Replaced{false, *value};
    }
    if (!drafted) co_return tl::unexpected(drafted.error());

    const Try marked = co_await mark(search, expected, &*drafted);
    if (marked == Try::kInDoubt) co_return tl::unexpected(Error::kUnknown);
    if (marked == Try::kDone) {
      hints_.publish(op, drafted->slot, search.leaf());
      co_return Replaced{true, entry.value};
    }
    slots_.retire(drafted->slot.held());
    if (marked == Try::kRefused) {
      if (search.found() == nullptr) co_return tl::unexpected(Error::kAbsent);
      co_return Replaced{false, search.found()->value};
    }
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return tl::unexpected(ready.error());
  }
}

Task<Result<uint64_t>> Chains::find(Op& op, List list, Key key) {
  Search search(memory_, hints_, op, list, key);
  while (!co_await settle(search)) {
    search.reset();
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return tl::unexpected(ready.error());
  }
  if (search.found() == nullptr) co_return tl::unexpected(Error::kAbsent);
  co_return search.found()->value;
}

// `victim` was read in `era`, and says what its slot is only for as long as that is admitted.
Task<> Chains::bury(Slot victim, Era era) {
  Op op = memory_.begin(Urgency::kSoon);
  op.era = era;
  Search search(memory_, hints_, op, victim.owner.list(), victim.key);
  search.stop_after(victim);
  while (!co_await unlink(search)) {
    search.reset();
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return;
  }
  slots_.retire(victim.held());  // I4
}

Task<Result<Draft>> Chains::draft(Op& op, List list, Entry entry) {
  const Result<Held> block = co_await slots_.take(op);
  if (!block) co_return tl::unexpected(block.error());
  op.era = block->claim.era();  // E3
  const Owner owner(list, Owner::kEntry, block->claim);
  co_return Draft{{owner, Link(), entry.key, entry.value, block->claim, block->pointer}};
}

// Puts the draft on both machines, leading to `next` (I1).
Task<bool> Chains::write(Op& op, Draft& draft, Pointer next) {
  if (draft.leads_to(next)) co_return true;
  Round round(memory_, op);
  draft.write(round, next);
  co_return co_await round.run();
}

}  // namespace farlist
