#include "list/amender.h"

namespace farlist {
namespace {

// Where an operation's next attempt gets its slot. Each attempt that lacks one goes on to the next.
enum Source : uint8_t {
  kNearTheEntry,
  kStock,
  kNone,
  kStockOrFail,  // It cannot do without, since a part of the entry is to stay.
};

}  // namespace

Task<Change> Amender::run(Attempt attempt, List list, Key key, Body body) {
  Operation& operation = attempt.operation();
  uint8_t& source = operation.slot_source;
  Task<Change> task =
      source == kNone ? body(attempt, nullptr) : run_with_a_slot(attempt, list, key, body);
  const Step<Change> step = co_await attempt.run(std::move(task));
  if (step && *step != Change::kNoSlot) co_return *step;

  Interruption why = step ? Interruption() : step.error();
  const bool may_take_no_slots = why.fatal == Error::kLost || operation.has_met_unproven_home;
  if (step && source < kStockOrFail) {
    ++source;
  } else if (may_take_no_slots && source < kNone) {
    source = kNone;
    why = {};
  }
  co_await attempt.interrupt(why);
  co_return Change::kRefused;
}

bool Amender::may_wait_for_memory(const Operation& operation) {
  return operation.slot_source == kStock || operation.slot_source == kStockOrFail;
}

Task<Change> Amender::run_with_a_slot(Attempt attempt, List list, Key key, Body body) {
  Operation& operation = attempt.operation();
  if (closer_.may_be_closed(list)) [[unlikely]] {
    co_await closer_.fail_if_closed(attempt, list, operation.slot_source != kStockOrFail);
  } else {
    closer_.note_update(list);
  }
  std::optional<Held> block;
  if (slots_.is_short() && operation.slot_source != kStockOrFail) {
    operation.slot_source = kStock;
    block = slots_.take_at_once();
    if (!block) co_return Change::kNoSlot;
  } else if (operation.slot_source == kStock) {
    block = co_await slots_.take_soon(operation);
    if (!block) co_return Change::kNoSlot;
  } else if (operation.slot_source == kStockOrFail) {
    const Result<Held> taken = co_await slots_.take(operation);
    if (!taken) co_await attempt.fail(taken.error());
    block = *taken;
  }
  const Attempt own = attempt.in_era(block ? block->claim.era() : attempt.era());  // E3
  NewEntry successor(own, locality_, list, {.key = key}, block);
  successor.become_receipt(key);
  const Step<Change> step = co_await own.run(body(own, &successor));
  if (step != Change::kDone && step != Change::kUnknown) {
    successor.discard(slots_, step.has_value());
  }
  if (!step) co_await attempt.interrupt(step.error());
  co_return *step;
}

Task<Change> Amender::amend(Attempt attempt, Slot& victim, std::optional<uint64_t> value,
                            NewEntry* successor) {
  if (successor == nullptr && value) co_return Change::kNoSlot;
  if (value) {
    successor->become({victim.key, *value, victim.account()});
  } else if (successor != nullptr) {
    successor->become_receipt(victim.key);
  }
  const Link::Mark mark = successor != nullptr ? Link::kSigned : Link::kAnonymous;
  Change change = co_await list_.mark(attempt, victim, mark, successor);
  if (change == Change::kUnknown) {
    change = co_await outcomes_.settle_mark(attempt, victim, mark, successor);
  }
  if (change != Change::kDone) co_return change;

  if (value) index_.add(attempt.era(), successor->slot(), Leaf(), Contention::kSome);
  if (value || successor == nullptr) {
    unlinker_.unlink_later(victim, attempt.era());
  } else {
    unlinker_.unlink_later(victim, successor->slot(), attempt.era());
  }
  co_return Change::kDone;
}

}  // namespace farlist
