// The calls: each claims what it needs, and repeats its attempt until there is an answer.
#include "list/harris.h"

namespace farlist {
namespace {

constexpr Nanos kGraceWhenFull = kSecond;

}  // namespace

// The link has moved on, so the swap is over, and looking does settle it: the draft was linked if
// it is in the list, or else if it is marked. kInterrupted: it was not.
Task<HarrisList::Try> HarrisList::was_linked(Search& search, const NewEntry& draft) {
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

Task<Result<Handle>> HarrisList::insert(Op& op, List list, Entry entry, Era latest) {
  co_await warm_up(list, entry.key);
  for (Search search(memory_, index_, op, list, entry.key);; search.reset()) {
    Result<NewEntry> drafted = co_await draft(op, list, entry);
    if (!drafted && drafted.error() == Error::kFull) {
      const Result<uint64_t> present = co_await find_when_full(op, list, entry.key);
      if (present) co_return tl::unexpected(Error::kExists);
    }
    if (!drafted) co_return tl::unexpected(drafted.error());
    op.era = std::min(op.era, latest);

    const Era era = op.era;
    Try linked = co_await link(search, *drafted);
    if (linked == Try::kDone) remember(search, drafted->slot);
    if (linked == Try::kOvertaken) linked = co_await was_linked(search, *drafted);
    if (linked == Try::kInDoubt) co_return tl::unexpected(Error::kUnknown);
    if (linked == Try::kDone) {
      op.era = era;
      index_.publish(op, drafted->slot, search.leaf(), search.bustle());
      co_return drafted->slot.handle();
    }
    // Never used again, since a write to it may still be on its way (M4).
    slots_.retire(drafted->slot.held());
    if (linked == Try::kRefused) co_return tl::unexpected(Error::kExists);
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return tl::unexpected(ready.error());
    if (latest < op.era - kLag) co_return tl::unexpected(Error::kUnavailable);
  }
}

Task<Result<void>> HarrisList::cancel(Op& op, Handle hint) {
  co_await warm_up(hint.list, hint.key);
  Try marked = co_await mark_without_search(op, hint);
  while (marked == Try::kInterrupted) {
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return ready;
    marked = co_await mark_without_search(op, hint);
  }
  if (marked == Try::kRefused) marked = co_await mark_by_key(op, hint.list, hint.key);
  while (marked == Try::kDone && is_behind(hint.list) && !memory_.late(op)) {
    co_await memory_.scheduler().sleep(memory_.rtt().round_trip());
  }
  if (marked == Try::kDone) co_return Result<void>();
  if (marked == Try::kRefused) co_return tl::unexpected(Error::kAbsent);
  if (marked == Try::kInDoubt) co_return tl::unexpected(Error::kUnknown);
  co_return tl::unexpected(op.hopeless.value_or(Error::kUnavailable));
}

// kInterrupted: and there is no time or hope for another attempt.
Task<HarrisList::Try> HarrisList::mark_by_key(Op& op, List list, Key key) {
  for (Search search(memory_, index_, op, list, key);; search.reset()) {
    const Try marked = co_await mark(search, std::nullopt, nullptr);
    if (marked != Try::kInterrupted) co_return marked;
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return marked;
  }
}

Task<Result<Replaced>> HarrisList::replace(Op& op, List list, Entry entry, uint64_t expected) {
  for (Search search(memory_, index_, op, list, entry.key);; search.reset()) {
    Result<NewEntry> drafted = co_await draft(op, list, entry);
    if (!drafted && drafted.error() == Error::kFull) {
      const Result<uint64_t> value = co_await find_when_full(op, list, entry.key);
      if (!value) co_return tl::unexpected(value.error());
      if (*value != expected) co_return Replaced{false, *value};
    }
    if (!drafted) co_return tl::unexpected(drafted.error());

    const Try marked = co_await mark(search, expected, &*drafted);
    if (marked == Try::kInDoubt) co_return tl::unexpected(Error::kUnknown);
    if (marked == Try::kDone) {
      index_.publish(op, drafted->slot, search.leaf());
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

Task<Result<uint64_t>> HarrisList::find(Op& op, List list, Key key) {
  Search search(memory_, index_, op, list, key);
  search.stop_at_key();
  while (!co_await settle(search)) {
    search.reset();
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return tl::unexpected(ready.error());
  }
  if (search.found() == nullptr) co_return tl::unexpected(Error::kAbsent);
  co_return search.found()->value;
}

// Finding memory full can use up the deadline, and the call may have an answer that needs no slot.
Task<Result<uint64_t>> HarrisList::find_when_full(Op& op, List list, Key key) {
  op.deadline += kGraceWhenFull;
  return find(op, list, key);
}

// What the client knows of one list among thousands is seldom in the processor's cache.
Scheduler::Pass HarrisList::warm_up(List list, const Key& key) {
  index_.prefetch(list);
  recent_.prefetch(list, key);
  return memory_.scheduler().pass();
}

Task<Result<NewEntry>> HarrisList::draft(Op& op, List list, Entry entry) {
  const Result<Held> block = co_await slots_.take(op);
  if (!block) co_return tl::unexpected(block.error());
  op.era = block->claim.era();  // E3
  const Owner owner(list, Owner::kEntry, block->claim);
  co_return NewEntry{{owner, Link(), entry.key, entry.value, block->claim, block->pointer}};
}

}  // namespace farlist
