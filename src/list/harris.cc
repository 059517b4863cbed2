// The algorithm: one attempt at each step. chains_calls.cc sees a call through faults.
#include "list/harris.h"

namespace farlist {

// Points the predecessor's link at `target`, which also unlinks the marked entries that the search
// passed. After a loss the search goes on from the winner, never from the head.
Task<Swap> HarrisList::swing(Search& search, Pointer target) {
  const Slot& pred = search.pred();
  const Link desired = pred.link.pointing_to(target);
  Rival rival(search, desired);
  const Swap swap = co_await memory_.swap(search.op(), link_of(pred.self), pred.link.word(),
                                          desired.word(), Memory::Rider(rival));
  if (swap.outcome == Swap::kLost) rival.won_with(Link(swap.found));
  if (swap.decided()) {
    search.saw(pred.self, swap.outcome == Swap::kWon ? desired : Link(swap.found));
  }
  co_return swap;
}

Task<HarrisList::Try> HarrisList::link(Search& search, NewEntry& draft) {
  search.carry(draft);
  for (bool has_lost = false;; has_lost = true) {
    if (!co_await search.run()) co_return Try::kInterrupted;
    if (search.found() != nullptr) {
      if (!co_await settle(search)) co_return Try::kInterrupted;
      if (search.found() != nullptr) co_return Try::kRefused;
    }
    if (!co_await write(search.op(), draft, search.next())) co_return Try::kInterrupted;
    // A swap whose era expires between its two steps ends `unknown`. So an insert that has lost
    // races until its last era begins a new attempt now, as it soon would have to anyway.
    if (has_lost && search.op().era + kLag <= memory_.homes().era()) co_return Try::kInterrupted;
    // Linearization point, if this wins. A crash before it leaves a slot that the sweep recovers.
    const Swap swap = co_await swing(search, draft.slot.self);
    if (swap.outcome == Swap::kWon) co_return Try::kDone;
    if (swap.outcome == Swap::kInterrupted) co_return Try::kInterrupted;
    if (swap.outcome == Swap::kOvertaken) co_return Try::kOvertaken;
    if (swap.outcome == Swap::kUnknown) co_return Try::kInDoubt;
  }
}

// Marks `victim`. Its link keeps its target, or leads to the replacement. kRefused: another did.
Task<HarrisList::Try> HarrisList::mark_at(Op& op, Slot& victim, NewEntry* replacement,
                                          OnLoss on_loss) {
  while (!victim.link.marked()) {
    Pointer target = victim.link.target();
    if (replacement != nullptr) {
      if (!co_await write(op, *replacement, target)) co_return Try::kInterrupted;
      target = replacement->slot.self;
    }
    const Link marked = Link::mark(target, memory_.random().next());
    // Only a replacement makes the word unique: two cancels may draw the same signature.
    const auto authorship = replacement != nullptr ? Authorship::kByValue : Authorship::kByReply;
    const Swap swap = co_await memory_.swap(op, link_of(victim.self), victim.link.word(),
                                            marked.word(), std::nullopt, on_loss, authorship);
    switch (swap.outcome) {
      case Swap::kWon:
        // The linearization point was in the swap. A crash here leaves a marked entry, which every
        // search passes over, and which an insert beside it or the sweep unlinks.
        victim.link = marked;
        co_return Try::kDone;
      case Swap::kLost:
        // A link that was only remembered has lost no race.
        if (std::exchange(on_loss, OnLoss::kHelp) == OnLoss::kHelp) ++op.cost.failed_cas;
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

Task<bool> HarrisList::unlink(Search& search) {
  for (;;) {
    if (!co_await search.run()) co_return false;
    if (!search.passed_marked()) co_return true;
    const Swap swap = co_await swing(search, search.next());
    if (swap.outcome != Swap::kLost) co_return swap.outcome == Swap::kWon;
  }
}

// A change at the key that was half done before this attempt has held its link still ever since, so
// that link is the first decider. Waiting for a busy link to stand still could take for ever.
Task<bool> HarrisList::settle(Search& search) {
  if (!co_await search.run()) co_return false;
  const Slot& decider = search.decider();
  const std::optional<uint64_t> now =
      co_await memory_.confirm(search.op(), link_of(decider.self), decider.link.word());
  if (!now) co_return false;
  search.saw(decider.self, Link(*now));
  co_return co_await search.run();
}

// Marks the entry with the key, if it has the expected value. After kRefused the search says why.
Task<HarrisList::Try> HarrisList::mark(Search& search, std::optional<uint64_t> expected,
                                       NewEntry* replacement) {
  search.stop_at_key();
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
    if (marked == Try::kDone) bury({victim, search.op().era});
    if (marked != Try::kRefused) co_return marked;
    search.saw(victim.self, victim.link);
  }
}

// Puts the draft on both machines, leading to `next` (I1).
Task<bool> HarrisList::write(Op& op, NewEntry& draft, Pointer next) {
  if (draft.leads_to(next)) co_return true;
  Round round(memory_, op);
  draft.write(round, next);
  co_return co_await round.run();
}

}  // namespace farlist
