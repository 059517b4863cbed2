#include "list/members/finisher.h"

#include "farlist/batch.h"

namespace farlist {
namespace {

constexpr size_t kMostSlips = 2 * kMostBatchSteps;  // A move has two keys.

}  // namespace

Task<bool> Finisher::finish(Attempt attempt, Slot& member, std::optional<uint64_t> value) {
  if (value == member.value) {
    co_await members::write_extra(attempt, member.self, member.lifted_extra());
    co_return false;
  }
  if (value) co_return co_await replace(attempt, member, *value);
  const Change change = co_await list_.mark(attempt, member, Link::kAnonymous, nullptr);
  if (change == Change::kUnknown) co_await attempt.interrupt();
  co_return true;  // A writer that marks it leaves the rest to us.
}

// Writing the value in place would not do, since a reader could get the old value and the new
// `extra`.
Task<bool> Finisher::replace(Attempt attempt, Slot& member, uint64_t value) {
  const std::optional<Held> block = co_await slots_.take_in_exchange_if_handy();
  if (!block) co_await attempt.fail(Error::kFull);
  const Attempt own = attempt.in_era(std::min(attempt.era(), block->claim.era()));  // E3
  NewEntry plain(own, locality_, member.owner.list(), {member.key, value, member.account()}, block);
  const Step<Change> step = co_await own.run(list_.mark(own, member, Link::kSigned, &plain));
  if (step == Change::kDone) {
    index_.add(own.era(), plain.slot(), Leaf(), Contention::kSome);
    co_return true;
  }
  if (step != Change::kUnknown) plain.discard(slots_, step.has_value());
  if (step == Change::kRefused) co_return false;
  const Interruption cause = step ? Interruption() : step.error();
  co_await attempt.interrupt(cause);
  co_return false;
}

Task<> Finisher::take_over(Attempt attempt, Slot slip) {
  if (!is_status(slip)) {  // It is needed for as long as its status is held (Z4).
    Slot status{.self = status_of(slip)};
    Round round(attempt);
    read_slot(round, status);
    co_await round.run();
    if (is_whole_slip(status) && status.claim.held()) co_return;
    slots_.retire(slip.held());
    ++memory_.stats().slots_swept;
    co_return;
  }
  if (taken_over_.contains(slip.self.bits())) co_return;
  if (!slip.decided()) {
    const uint64_t link = co_await memory_.settle(attempt, link_of(slip.self));
    slip.set_link(Link(link));
  }
  const Change change = co_await list_.mark(attempt, slip, kAbortMark, nullptr);
  if (change == Change::kUnknown) co_await attempt.interrupt();
  if (taken_over_.insert(slip.self.bits()).second) memory_.scheduler().spawn(finish_batch(slip));
}

// The chain breaks off if it was never wholly written, and so has no members, or if another client
// has finished the batch. What this fails to do is left to the sweep's next visit.
Task<> Finisher::finish_batch(Slot status) {
  bool is_done = true;
  Group group(memory_.scheduler());
  Slot slip = status;
  for (size_t slips = 1; slips <= kMostSlips; ++slips) {
    group.spawn(finish_key(slip, is_done));
    if (!next_of(slip)) break;
    slip = {.self = next_of(slip)};
    const auto read = [&](Attempt attempt) { return read_slip(attempt, slip); };
    const Result<void> was_read = co_await memory_.retry(memory_.begin(), read);
    if (!was_read) is_done = false;
    if (!was_read || !is_whole_slip(slip) || status_of(slip) != status.self) break;
  }
  co_await group.join();
  if (is_done) {
    slots_.retire(status.held(), is_committed(status));  // Z4, K4
    ++memory_.stats().slots_swept;
  }
  taken_over_.erase(status.self.bits());
}

Task<Result<void>> Finisher::read_slip(Attempt attempt, Slot& slip) {
  Round round(attempt);
  read_slot(round, slip);
  co_await round.run();
  co_return Result<void>();
}

Task<> Finisher::finish_key(Slot slip, bool& is_done) {
  const auto body = [&](Attempt attempt) { return try_to_finish_key(attempt, slip); };
  const Result<void> done = co_await memory_.retry(memory_.begin(), body);
  if (!done && done.error() != Error::kNoSuchList) is_done = false;
}

// It goes by what the member itself leads to, so it does no harm however late it comes.
Task<Result<void>> Finisher::try_to_finish_key(Attempt attempt, const Slot& slip) {
  Position at(slip.owner.list(), slip.key, Position::Goal::kEntry);
  // Settled, or a failover could bring out a member that is linked on one copy (Z4).
  const bool is_present = co_await list_.find_settled(attempt, at);
  if (!is_present) co_return Result<void>();
  Slot& entry = *at.found();
  if (!entry.is_conditional()) {
    // It may be lifted on this copy alone.
    co_await members::write_extra(attempt, entry.self, entry.extra);
    co_return Result<void>();
  }
  const Pointer named = entry.condition().slip();
  if (named != slip.self && named != status_of(slip)) co_return Result<void>();
  const std::optional<uint64_t> value =
      co_await members::decide_and_stamp(attempt, list_, entry, {});
  const bool is_ours_to_unlink = co_await finish(attempt, entry, value);
  if (is_ours_to_unlink) unlinker_.unlink_later(entry, attempt.era());
  co_return Result<void>();
}

}  // namespace farlist
