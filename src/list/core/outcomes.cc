#include "list/core/outcomes.h"

#include "list/members/members.h"
#include "mirror/cas_wait.h"

namespace farlist {

Task<Change> Outcomes::settle_link(Attempt attempt, const Slot& entry, Change change) {
  return settle(attempt, {.list = entry.owner.list(),
                          .key = entry.key,
                          .era = attempt.era(),
                          .may_land = change == Change::kUnknown,
                          .entry = entry.held()});
}

Task<Change> Outcomes::settle_mark(Attempt attempt, Slot& victim, Link::Mark mark,
                                   const NewEntry* successor) {
  Question question{.list = victim.owner.list(), .key = victim.key, .era = attempt.era()};
  if (successor != nullptr) question.entry = successor->slot().held();
  question.victim = victim.held();
  question.mark = victim.link.pointing_to(
      question.entry ? question.entry->pointer : victim.link.target(), mark);
  const Change change = co_await settle(attempt, question);
  if (change == Change::kDone) victim.set_link(question.mark);
  co_return change;
}

// The CAS cannot be repeated once its era is refused, which may be long before the deadline. The
// attempts that are made here are in the present era.
Task<Change> Outcomes::settle(Attempt attempt, Question question) {
  Operation& operation = attempt.operation();
  if (!memory_.late(operation)) {
    const auto body = [&](Attempt next) { return decide(next, question); };
    const Nanos deadline = operation.deadline;
    operation.deadline = std::min(deadline, memory_.scheduler().active_time() + kLongestDoubt);
    const Result<bool> is_done = co_await memory_.retry<Operation&>(operation, body);
    operation.deadline = deadline;
    if (is_done && *is_done) co_return Change::kDone;
    if (is_done) co_await attempt.interrupt();
  }
  add(operation, question);
  co_return Change::kUnknown;
}

Task<Result<Resolution>> Outcomes::resolve(Attempt attempt, Doubt doubt) {
  if (doubt.id < first_id_ || doubt.id >= next_id_) co_return tl::unexpected(Error::kInvalid);
  const std::optional<Question> asked = question(doubt);
  if (!asked) co_return Resolution{Resolution::kForgotten};
  Result<bool> is_done = asked->is_done.value_or(false);
  if (!asked->is_done) is_done = co_await decide(attempt, *asked);
  if (!is_done) co_return Resolution{Resolution::kForgotten};
  const auto found = questions_.find(doubt.id);
  if (found != questions_.end()) found->second.is_done = *is_done;
  co_return *is_done ? Resolution{Resolution::kDone, asked->answer}
                     : Resolution{Resolution::kNotDone};
}

Task<Result<bool>> Outcomes::decide(Attempt attempt, Question question) {
  // A CAS can still land in a doomed list, so the searches must not take that for one that has
  // ended.
  const bool passed = std::exchange(attempt.operation().passes_doom, true);
  const Step<Result<bool>> is_done = co_await attempt.run(shut_out_and_find_out(attempt, question));
  attempt.operation().passes_doom = passed;
  if (!is_done) co_await attempt.interrupt(is_done.error());
  co_return *is_done;
}

Task<Result<bool>> Outcomes::shut_out_and_find_out(Attempt attempt, Question question) {
  if (question.may_land) {  // K1
    const Step<void> shut =
        co_await attempt.run(shut_out_late_changes(attempt, question.list, question.key));
    // In a list that has been dropped every link is marked, so no CAS can land (X4).
    if (!shut && shut.error().fatal != Error::kNoSuchList) co_await attempt.interrupt(shut.error());
  }
  const std::optional<bool> is_done = co_await find_out(attempt, question);
  if (!is_done) co_return tl::unexpected(Error::kUnknown);
  co_return *is_done;
}

// A CAS that updates the key can win only while its link holds the value that it expects. For so
// long that link decides whether the key is present (S1), so a search ends there. Any later version
// of it makes the CAS a loser, be it this one or a rival's (O2).
Task<> Outcomes::shut_out_late_changes(Attempt attempt, List list, const Key& key) {
  Position at(list, key, Position::Goal::kEntry);
  co_await list_.find(attempt, at);
  co_await members::get_past(attempt, list_, at);  // For the CAS that commits a batch (Z8).
  const Slot& decider = at.deciding_entry();
  // The CAS was sent to two copies, and so under a fence key that this home no longer has.
  if (memory_.homes().read_only(decider.self.home())) co_return;
  Round round(attempt);
  const Link renewed = decider.link.pointing_to(decider.link.target());
  const CasResult cas = co_await list_.cas_link(round, decider, renewed);
  if (cas.outcome > CasResult::kLost) co_await attempt.interrupt();
}

void Outcomes::add(Operation& operation, const Question& question) {
  if (operation.doubt == nullptr) return;
  // Ids begin anywhere, so that another client's is not taken for one of these.
  if (next_id_ == 0) first_id_ = next_id_ = memory_.random().next() / 4 + 1;
  while (!questions_.empty() &&
         questions_.begin()->second.era + Claim::kErasKept + kLag < memory_.homes().era()) {
    questions_.erase(questions_.begin());
  }
  *operation.doubt = {next_id_++};
  questions_.emplace(operation.doubt->id, question);
}

void Outcomes::set_answer(const Operation& operation, const Resolution::Answer& answer) {
  if (operation.doubt != nullptr) questions_.at(operation.doubt->id).answer = answer;
}

std::optional<Outcomes::Question> Outcomes::question(Doubt doubt) const {
  const auto found = questions_.find(doubt.id);
  return found != questions_.end() ? std::optional(found->second) : std::nullopt;
}

Task<std::optional<bool>> Outcomes::find_out(Attempt attempt, Question question) {
  Slot slot;
  if (!question.victim) {
    // The search comes first. An entry that it misses was marked by then, or never linked.
    Position at(question.list, question.key, Position::Goal::kEntry);
    const Step<bool> present = co_await attempt.run(list_.find_settled(attempt, at));
    if (!present && present.error().fatal != Error::kNoSuchList)
      co_await attempt.interrupt(present.error());
    if (present == true && at.found()->self == question.entry->pointer &&
        at.found()->claim.is_same_use(question.entry->claim)) {
      co_return true;
    }
    const Use use = co_await look_at(attempt, *question.entry, question.era, slot);
    if (use == Use::kForgotten) co_return std::nullopt;
    co_return use == Use::kReusedAfterARival || slot.link.marked();
  }

  const Use use = co_await look_at(attempt, *question.victim, question.era, slot);
  if (use == Use::kForgotten) co_return std::nullopt;
  if (use == Use::kSame && slot.link != question.mark) co_return false;
  if (question.mark.mark() == Link::kAnonymous) co_return std::nullopt;  // V5
  if (use == Use::kReusedAfterARival) co_return false;
  if (question.mark.mark() == Link::kReserved) {
    // If the link's versions have come round since, a rival may have reserved the same one (K6).
    const bool has_gone_soon =
        !slot.claim.held() && !Eras::fits_a_lap(question.era, slot.claim.era());
    if (has_gone_soon) co_return true;
    const Era crossed_in = co_await Eras::last_crossing(attempt, slot.self.home());
    co_return Eras::fits_a_lap(question.era, crossed_in) ? std::nullopt : std::optional(true);
  }
  if (!question.entry) co_return true;
  // A pointer has few bits of a generation. So if the successor was never linked and has been
  // reused, the mark could be that of a later user.
  const Use of_successor = co_await look_at(attempt, *question.entry, question.era, slot);
  co_return of_successor == Use::kForgotten ? std::nullopt : std::optional(true);
}

// Reads a slot that was held in `era`.
Task<Outcomes::Use> Outcomes::look_at(Attempt attempt, Held block, Era era, Slot& slot) {
  const auto time_is_over = [era](const Round& round) {
    return round.min_era() > era + Claim::kErasKept;
  };
  slot.self = block.pointer;
  Round round(attempt);
  read_slot(round, slot);
  co_await round.run();
  if (time_is_over(round)) co_return Use::kForgotten;
  if (slot.claim.has_not_been_taken_since(block.claim)) co_return Use::kSame;

  // Only now, since a release notes its era before it frees anything (K5).
  Era released = 0;
  round.read(released_era_of(block.pointer.home()), 1, &released);
  co_await round.run();
  co_return time_is_over(round) || released >= era ? Use::kForgotten : Use::kReusedAfterARival;
}

}  // namespace farlist
