#include "list/taker.h"

namespace farlist {
namespace {

constexpr size_t kMemos = 4096;

}  // namespace

Task<Result<Taken>> Taker::take(Attempt attempt, List list, const Terms& terms) {
  list_.note_take(attempt.era());
  if (Amender::may_wait_for_memory(attempt.operation())) lines_.leave(list, attempt.operation());
  std::optional<Taken> taken;
  const auto body = [&](Attempt own, NewEntry* successor) {
    return try_to_take(own, list, terms, successor, taken);
  };
  const Change change = co_await amender_.run(attempt, list, Key(), body);
  lines_.leave(list, attempt.operation());
  if (!taken) co_return tl::unexpected(Error::kAbsent);
  if (change == Change::kUnknown) {
    outcomes_.set_answer(attempt.operation(), *taken);
    co_return tl::unexpected(Error::kUnknown);
  }
  if (unlinker_.is_behind(list)) co_await unlinker_.hold_back(attempt.operation(), list);
  co_return *taken;
}

// Leaves in `taken` the answer, unless that is `absent`.
Task<Change> Taker::try_to_take(Attempt attempt, List list, const Terms& terms, NewEntry* successor,
                                std::optional<Taken>& taken) {
  Memory& memory = attempt.memory();
  for (bool has_lost = false;; has_lost = true) {
    const std::optional<Change> change =
        co_await race(attempt, list, terms, successor, taken, has_lost);
    if (change) co_return *change;
    co_await lines_.wait(list, attempt.operation());  // It keeps its slot, since they may be short.
    // Otherwise every take of a long line would get its turn just too late to use it.
    const bool is_too_late = memory.time_left(attempt.operation()) < memory.deadline() / 4;
    if (is_too_late) co_await attempt.fail(Error::kUnavailable);
    if (!leaves_time(attempt.era(), memory.homes().era())) co_await attempt.interrupt();
  }
}

// Gives nothing if the take has to wait for its turn (O3).
Task<std::optional<Change>> Taker::race(Attempt attempt, List list, const Terms& terms,
                                        NewEntry* successor, std::optional<Taken>& taken,
                                        bool has_lost) {
  const Memo last = memo_of(list);
  memo_of(list).hints = {};  // One may lead out of reach, and must not stop the next attempt too.
  // Many takes find nothing to take, and would claim a slot in vain.
  const bool expects_to_take = last.price && *last.price <= terms.limit_price;
  Front front(attempt, search_, list_, walker_, list, terms.limit_price);
  co_await front.begin(last.hints, expects_to_take ? successor : nullptr);
  for (;;) {
    Slot* const first = co_await front.find();
    Memo memo{.list = list};
    memo.hints.stones = front.stones();
    const Slot* const seen = front.last();
    if (seen != nullptr) {
      memo.price = seen->key.price;
      memo.hints.slots[0] = seen->held();
    }
    memo_of(list) = memo;
    taken.reset();
    const bool self = first != nullptr && terms.account == first->account();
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
    const auto left = taken->left != 0 ? std::optional(taken->left) : std::nullopt;
    const Change change = co_await amender_.amend(attempt, *first, left, successor);
    has_lost = change == Change::kRefused;
    if (has_lost) continue;
    if (change == Change::kDone) {
      if (successor != nullptr) memo.hints.slots[1] = successor->slot().held();
      const Slot& last_marked = successor != nullptr ? successor->slot() : *first;
      if (!left) memo.hints.slots[2] = {last_marked.link.target()};
      memo_of(list) = memo;
    }
    co_return change;
  }
}

Taker::Memo& Taker::memo_of(List list) {
  memos_.resize(kMemos);
  Memo& memo = memos_[mix(list.id) % kMemos];
  if (memo.list != list) memo = {.list = list, .price = Key::min().price};
  return memo;
}

}  // namespace farlist
