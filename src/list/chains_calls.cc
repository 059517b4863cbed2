// The calls: each claims what it needs, and repeats its attempt until there is an answer.
#include "list/chains.h"

namespace farlist {
namespace {

// Finding memory full can use up the deadline, and the call may have an answer that needs no slot.
constexpr Nanos kGraceWhenFull = kSecond;

}  // namespace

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
      op.deadline += kGraceWhenFull;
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
      op.deadline += kGraceWhenFull;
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
Task<> Chains::bury(Slot victim, Era era, Urgency urgency) {
  Op op = memory_.begin(urgency);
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

}  // namespace farlist
