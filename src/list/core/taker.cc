#include "list/core/taker.h"

#include "list/core/ambush.h"

namespace farlist {
namespace {

constexpr size_t kMemos = 4096;

}  // namespace

Task<Result<Taken>> Taker::take(Attempt attempt, List list, const Terms& terms) {
  list_.note_take(attempt.era());
  Operation& operation = attempt.operation();
  // Taking all of an entry makes room, so only a take that has met a larger one waits for a slot.
  std::optional<Held> block;
  if (operation.needs_stock) {
    lines_.leave(list, operation);
    const Result<Held> slot = co_await slots_.take_in_exchange(operation);
    if (!slot) co_return tl::unexpected(slot.error());
    block = *slot;
  }
  const Attempt own = attempt.in_era(block ? block->claim.era() : attempt.era());  // E3
  NewEntry rest(own, locality_, list, {}, block);
  std::optional<Taken> taken;
  NewEntry* const if_any = block || !slots_.is_short() ? &rest : nullptr;
  Vigil vigil(list);
  const Step<Change> step = co_await own.run(try_to_take(own, list, terms, if_any, taken, vigil));
  vigil.end(attempt.memory());
  const bool has_marked = step == Change::kDone || step == Change::kUnknown;
  if (!has_marked || taken->left == 0) rest.discard(slots_, step.has_value());
  if (!step) {
    memo_of(list).hints = {.may_read_ahead = false};  // One may lead out of reach.
    co_await attempt.interrupt(step.error());
  }
  if (step == Change::kNoSlot) {
    operation.needs_stock = true;
    co_await attempt.interrupt();
  }

  lines_.leave(list, operation);
  if (!taken) co_return tl::unexpected(Error::kAbsent);
  if (step == Change::kUnknown) {
    calls_.outcomes().set_answer(operation, *taken);
    co_return tl::unexpected(Error::kUnknown);
  }
  if (calls_.unlinker().is_behind(list)) co_await calls_.unlinker().hold_back(operation, list);
  co_return *taken;
}

// Leaves in `taken` the answer, unless that is `absent`.
Task<Change> Taker::try_to_take(Attempt attempt, List list, const Terms& terms, NewEntry* rest,
                                std::optional<Taken>& taken, Vigil& vigil) {
  Memory& memory = attempt.memory();
  for (bool has_lost = false;;) {
    const std::optional<Change> change =
        co_await race(attempt, list, terms, rest, taken, vigil, has_lost);
    if (change) co_return *change;
    if (vigil.has_failed()) {
      vigil.note_failure(memory);
      continue;
    }
    has_lost = true;
    vigil.end(memory);
    co_await lines_.wait(list, attempt.operation());  // It keeps its slot, since they may be short.
    // Otherwise every take of a long line would get its turn just too late to use it.
    const bool is_too_late = memory.time_left(attempt.operation()) < memory.deadline() / 4;
    if (is_too_late) co_await attempt.fail(Error::kUnavailable);
    if (!leaves_time(attempt.era(), memory.homes().era())) co_await attempt.interrupt();
  }
}

// Gives nothing if the take has to wait for its turn (O3), or if its pass does not count (Z15).
Task<std::optional<Change>> Taker::race(Attempt attempt, List list, const Terms& terms,
                                        NewEntry* rest, std::optional<Taken>& taken, Vigil& vigil,
                                        bool has_lost) {
  const Memo last = memo_of(list);
  // Many takes find nothing to take, or leave nothing, and would claim a slot in vain.
  const bool expects_a_rest = last.price && *last.price <= terms.limit_price &&
                              terms.quantity < (last.left != 0 ? last.left : last.size) &&
                              !calls_.closer().may_be_closed(list);
  Front front(attempt, search_, vigil, list, terms.limit_price);
  co_await front.begin(last.hints, expects_a_rest ? rest : nullptr);
  for (;;) {
    Slot* const first = co_await front.find(list_, walker_);
    Memo memo{.list = list};
    memo.hints.stones = front.stones();
    memo.hints.trail = front.trail();
    const Slot* const seen = front.last();
    if (seen != nullptr) {
      memo.price = seen->key.price;
      const bool is_own_rest = last.left != 0 && seen->self == last.hints.slots[1].pointer;
      memo.size = is_own_rest ? last.size : seen->value;
      memo.hints.slots[0] = seen->held();
    }
    memo_of(list) = memo;
    taken.reset();
    const bool self = first != nullptr && terms.account == first->account();
    if (first == nullptr || self) co_await vigil.counts(attempt);
    if (vigil.has_failed()) co_return std::nullopt;
    if (first == nullptr || self) {
      lines_.dismiss(list, attempt.operation(), [seen](const Terms& other) {
        return seen == nullptr || seen->key.price > other.limit_price ||
               other.account == seen->account();
      });
    }
    if (first == nullptr) co_return Change::kRefused;

    const uint64_t quantity = self ? 0 : std::min(terms.quantity, first->value);
    taken = Taken{first->key, quantity, first->value - quantity, first->account(), self};
    if (self) co_return Change::kRefused;
    if (has_lost && !lines_.join(list, attempt.operation(), terms)) co_return std::nullopt;
    const Remover::Rivals rivals =
        front.is_at_a_post() ? Remover::Rivals::kUnlikely : Remover::Rivals::kLikely;
    Task<Change> marking =
        taken->left != 0
            ? leave_rest(attempt, list, *first, taken->left, rest, front.is_at_a_post(), vigil)
            : calls_.remover().remove(attempt, *first, Remover::Signing::kAlways, rivals, nullptr,
                                      &vigil);
    const Change change = co_await marking;
    if (vigil.has_failed()) co_return std::nullopt;
    has_lost = change == Change::kRefused;
    if (has_lost) continue;
    if (change != Change::kDone) co_return change;
    const Slot pred = front.pred().value_or(Slot());
    calls_.unlinker().unlink_later(*first, pred.self, pred.link, attempt.era());
    memo.hints.slots[1] = taken->left != 0 ? rest->slot().held() : Held{first->link.target()};
    memo.hints.gone = first->held();
    memo.left = taken->left;
    memo_of(list) = memo;
    co_return change;
  }
}

Task<Change> Taker::leave_rest(Attempt attempt, List list, Slot& first, uint64_t left,
                               NewEntry* rest, bool is_a_post, Vigil& vigil) {
  if (calls_.closer().may_be_closed(list)) [[unlikely]] {
    co_await calls_.closer().fail_if_closed(attempt, list);  // H8, H9
  } else {
    calls_.closer().note_update(list);
  }
  if (rest == nullptr) co_return Change::kNoSlot;
  rest->become({first.key, left, first.account()});
  if (is_a_post) {
    co_await Ambush::prepare(attempt, list_, first, *rest, vigil);
  } else if (!vigil.has_verdict()) {
    co_await Ambush::take_step(attempt, first, *rest, vigil);
  }
  if (vigil.has_failed()) co_return Change::kRefused;
  const Leaf unread;
  co_return co_await calls_.replace_by(attempt, first, *rest, unread);
}

Taker::Memo& Taker::memo_of(List list) {
  memos_.resize(kMemos);
  Memo& memo = memos_[mix(list.id) % kMemos];
  if (memo.list != list) memo = {.list = list, .price = Key::min().price, .size = UINT64_MAX};
  return memo;
}

}  // namespace farlist
