#include "list/outcomes.h"

namespace farlist {

Outcomes::Question Outcomes::about_link(Era era, const Slot& entry) {
  return {.list = entry.owner.list(), .key = entry.key, .era = era, .entry = entry.held()};
}

void Outcomes::doubt_link(Attempt attempt, const Slot& entry) {
  add(attempt.operation(), about_link(attempt.era(), entry));
}

void Outcomes::doubt_mark(Attempt attempt, const Slot& victim, Link::Mark mark,
                          const NewEntry* successor) {
  Question question{.list = victim.owner.list(), .key = victim.key, .era = attempt.era()};
  if (successor != nullptr) question.entry = successor->slot().held();
  question.victim = victim.held();
  question.mark = victim.link.pointing_to(
      question.entry ? question.entry->pointer : victim.link.target(), mark);
  add(attempt.operation(), question);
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

void Outcomes::note(Doubt doubt, bool is_done) {
  const auto found = questions_.find(doubt.id);
  if (found != questions_.end()) found->second.is_done = is_done;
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
        at.found()->claim == question.entry->claim) {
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
