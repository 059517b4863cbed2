// Caller's updates for a matcher, and what it learns of those that ended `unknown`.
#include "sim/caller.h"

namespace farlist::sim {

Task<Result<Removed>> Caller::remove(List list, Key key, std::optional<uint64_t> expected) {
  History::Call& call =
      begin_in_order("remove", {list.id, key}, expected.value_or(kAnyValue), kNothing);
  call.absent_from = call.step.began;
  Doubt doubt;
  const Result<Removed> removed =
      co_await watch("remove", process_.client().remove(list, key, expected, nullptr, &doubt));
  keep(doubt, call);
  if (removed && removed->done != (expected.value_or(removed->value) == removed->value)) {
    world_.timeline().fail("p{}'s remove reported the wrong value", process_.id);
  }
  if (removed) call.step.before = removed->value;
  if (removed && !removed->done) call.step.after.reset();
  co_return end(call, removed, Error::kAbsent);
}

// A take is a walk up to the entry at which it ends, and perhaps an update of that entry.
Task<Result<Taken>> Caller::take(List list, int64_t limit_price, uint64_t quantity,
                                 std::optional<uint32_t> account, Cost* cost) {
  History::Call& call = begin("take", {list.id, Key::min()}, kAnyValue, kNothing);
  call.has_key = false;
  call.step.takes = quantity;
  History::Walk walk{process_.id, list, world_.timeline().moment(), Key::min()};
  Doubt doubt;
  const Result<Taken> taken = co_await watch(
      "take", process_.client().take(list, limit_price, quantity, account, cost, &doubt));
  keep(doubt, call);
  if (doubt.id != 0) {
    const auto question = process_.engine().calls().outcomes().question(doubt);
    describe_take(call, std::get<Taken>(question->answer));
  }
  if (!taken && taken.error() != Error::kAbsent) co_return end(call, taken, Error::kAbsent);

  if (taken && (taken->key.price > limit_price || taken->self != (account == taken->account))) {
    world_.timeline().fail("p{}'s take went against its terms", process_.id);
  }
  walk.until = taken ? taken->key : Key{limit_price, UINT64_MAX, UINT64_MAX}.successor();
  if (taken && taken->self) {
    walk.entries.push_back({taken->key, taken->left, taken->account});
    walk.until = taken->key.successor();
  }
  history_.walked(std::move(walk));
  if (!taken || taken->self) {
    history_.failed(call, Error::kAbsent);
    co_return taken;
  }
  describe_take(call, *taken);
  co_return end(call, taken, Error::kAbsent);
}

void Caller::describe_take(History::Call& call, const Taken& taken) {
  const uint64_t before = taken.quantity + taken.left;
  if (taken.quantity != std::min(before, std::exchange(call.step.takes, 0))) {
    world_.timeline().fail("p{} took the wrong quantity", process_.id);
  }
  call.has_key = true;
  call.subject.second = taken.key;
  call.step.before = before;
  call.step.after = taken.left != 0 ? taken.left : kNothing;
}

void Caller::keep(Doubt doubt, History::Call& call) {
  if (doubt.id != 0) doubts_.push_back({doubt, &call});
}

Task<Result<Resolution>> Caller::resolve() {
  const auto [doubt, call, others] = InDoubt(doubts_.front());
  doubts_.pop_front();
  const Result<Resolution> result = co_await watch("resolve", process_.client().resolve(doubt));
  if (!result) {
    doubts_.push_back({doubt, call, others});
    note(result.error());
    co_return result;
  }
  constexpr std::array kVerdicts{Rare::kResolvedDone, Rare::kResolvedNotDone, Rare::kForgotten};
  const Rare verdict = kVerdicts.at(result->verdict);
  ++world_.tally()[verdict];
  world_.timeline().trace("p{} asks about #{}: {}", process_.id, call->step.began,
                          kRareInfos[static_cast<size_t>(verdict)].text);
  if (result->verdict == Resolution::kDone) check_answer(*call, result->answer);
  if (result->verdict != Resolution::kForgotten) {
    history_.resolved(*call, result->verdict == Resolution::kDone);
    for (History::Call* other : others)
      history_.resolved(*other, result->verdict == Resolution::kDone);
    world_.tally()[Rare::kBatchResolved] += call->step.batch != 0 ? 1 : 0;
  } else if (!may_forget(doubt)) {
    world_.timeline().fail("p{} was told `forgotten` without cause", process_.id);
  }
  co_return result;
}

void Caller::check_answer(History::Call& call, const Resolution::Answer& answer) {
  const auto* const removed = std::get_if<Removed>(&answer);
  const auto* const replaced = std::get_if<Replaced>(&answer);
  const auto* const handle = std::get_if<Handle>(&answer);
  const bool removed_another =
      removed != nullptr && call.step.before != kAnyValue && call.step.before != removed->value;
  if (removed_another || (replaced != nullptr && replaced->value != call.step.after) ||
      (handle != nullptr && handle->key != call.subject.second)) {
    world_.timeline().fail("p{} was given the answer of another call", process_.id);
  }
  if (removed != nullptr) call.step.before = removed->value;
  if (const auto* const moved = std::get_if<Moved>(&answer)) call.step.before = moved->value;
}

// K6
bool Caller::may_forget(Doubt doubt) {
  Engine& engine = process_.engine();
  const auto question = engine.calls().outcomes().question(doubt);
  if (!question) return true;
  const Era now = engine.memory().homes().era();
  const Link::Mark mark = question->mark.mark();
  const auto has_crossed_late = [&] {
    const auto& copies = world_.route(question->victim->pointer.home()).at;
    return std::ranges::any_of(std::array{copies.primary, copies.mirror}, [&](Site site) {
      if (!site.exists()) return false;
      const uint64_t note = world_.words(site)[header::kWrapGuard / kWordBytes];
      return Eras::fits_a_lap(question->era, Eras::last_crossing(note));
    });
  };
  return mark == Link::kAnonymous || (mark == Link::kReserved && has_crossed_late()) ||
         now > question->era + Claim::kErasKept || world_.tally()[Rare::kRelease] != 0;
}

}  // namespace farlist::sim
