#include "list/names/dropper.h"

#include "list/members/members.h"
#include "list/names/name.h"

namespace farlist {
namespace {

constexpr uint64_t kEntriesInADeadline = 256;

// A name can be found though one of its neighbours is lost. If that name were cancelled, nobody
// could tell that it is absent, so it could not be made anew, and a rescue would bring the list
// back.
Task<Result<void>> check_name(Attempt attempt, HarrisList& harris, List list) {
  Slot head{.self = head_of(list)};
  Round round(attempt);
  read_slot(round, head);
  co_await round.run();
  if (!head.heads(list)) co_return tl::unexpected(Error::kNoSuchList);
  const Name name = Name::of_head(head);
  Position at(name.catalogue(), name.key, Position::Goal::kGap);
  co_await harris.find(attempt, at);
  // A search for the absent name would also have to read what follows it.
  if (at.found() != nullptr && at.found()->link.target()) {
    co_await attempt.memory().read(attempt, link_of(at.found()->link.target()));
  }
  co_return Result<void>();
}

}  // namespace

Task<Result<void>> Dropper::drop(List list) {
  // A list that has lost a part could never be emptied, and is better left as it is. This client
  // need not have heard of the loss, and a part that is out of reach may yet prove lost.
  Result<void> whole = co_await emptier_.check_whole(list);
  const auto check = [&](Attempt attempt) { return check_name(attempt, list_, list); };
  if (whole) whole = co_await memory_.retry(memory_.begin(), check);
  if (!whole && whole.error() != Error::kNoSuchList) co_return whole;
  bool has_begun = false;
  uint64_t passed = 0;
  const Result<void> done = co_await drop(list, has_begun, passed);
  co_return done || !has_begun ? done : tl::unexpected(Error::kUnknown);
}

Task<> Dropper::take_over(Attempt attempt, Slot head) {
  if (quarantine_.has(head)) co_return;
  bool has_begun = true;
  if (head.link.marked()) {
    std::ignore = co_await advance(attempt, head.headed_list(), has_begun);
  } else {
    memory_.scheduler().spawn(finish(head.headed_list()));
  }
}

Task<> Dropper::help_if_dropped(Attempt attempt, List list) {
  Slot head{.self = head_of(list)};
  if (!memory_.homes().writable(head.self.home())) co_return;
  Round round(attempt);
  read_slot(round, head);
  co_await round.run();
  if (!head.heads(list) || !has_begun_on(head)) co_return;
  memory_.scheduler().spawn(finish(list));
  Operation& operation = attempt.operation();
  for (uint64_t credited = 0; !memory_.late(operation);) {
    co_await memory_.pause(operation, memory_.rtt().round_trip());
    const auto finishing = finishing_.find(list.number());
    if (finishing == finishing_.end()) break;
    if (finishing->second < credited + kEntriesInADeadline) continue;
    credited = finishing->second;
    operation.deadline = memory_.begin().deadline;
  }
  co_await attempt.interrupt();
}

Task<> Dropper::finish(List list) {
  if (finishing_.contains(list.number())) co_return;
  uint64_t& passed = finishing_[list.number()];
  bool has_begun = true;
  std::ignore = co_await drop(list, has_begun, passed);
  finishing_.erase(list.number());
}

// Whoever has not heard of the doom may go on inserting for some eras, so it may take several
// turns.
Task<Result<void>> Dropper::drop(List list, bool& has_begun, uint64_t& passed) {
  const auto body = [&](Attempt attempt) { return advance(attempt, list, has_begun); };
  std::optional<Operation> later_turns;
  for (;;) {
    const Result<Stage> stage = co_await memory_.retry(memory_.begin(), body);
    if (!stage) co_return tl::unexpected(stage.error());
    if (stage == Stage::kGone) co_return Result<void>();
    if (later_turns) {
      if (memory_.late(*later_turns)) co_return tl::unexpected(Error::kUnavailable);
      co_await memory_.pause(*later_turns, memory_.rtt().round_trip());
    } else if (stage == Stage::kDoomed) {
      // If this fails, those who insert hear of the doom only as they come to the head.
      memory_.scheduler().spawn_background(quarantine_.announce_drop());
    }
    const Result<void> emptied = co_await empty(list, passed);
    if (!emptied && emptied.error() == Error::kLost) {
      if (stage == Stage::kAbandoned) co_return Result<void>();
      co_return co_await abandon(list);
    }
    if (!emptied && emptied.error() != Error::kNoSuchList) co_return emptied;
    if (!later_turns) later_turns = memory_.begin();
  }
}

// Takes all the steps that it can without emptying the list.
Task<Result<Dropper::Stage>> Dropper::advance(Attempt attempt, List list, bool& has_begun) {
  Slot head{.self = head_of(list)};
  Round round(attempt);
  const bool had_begun = has_begun;
  for (bool must_read = true; must_read || !head.link.marked();) {
    if (std::exchange(must_read, false)) {
      read_slot(round, head);
      co_await round.run();
      if (!head.heads(list)) co_return Stage::kGone;
      if (!head.decided()) co_await finish_link(round, head);
      continue;
    }
    const Pointer first = head.link.target();
    if (first && head.is_closed() && !has_begun_on(head)) co_return tl::unexpected(Error::kLost);
    // A home's last copy takes no CAS, and so must not take the doom either.
    const bool dooms = first && memory_.homes().writable(head.self.home());
    has_begun |= dooms || head.is_doomed();
    if (first && head.is_doomed()) {
      const bool is_abandoned = had_begun && co_await has_lost_its_name(attempt, head);
      co_return is_abandoned ? Stage::kAbandoned : Stage::kDoomed;
    }

    const uint64_t doomed = head.owner.as_doomed().word();
    if (dooms) round.write(head.address(), std::span(&doomed, 1));
    // Without entries this is the linearization point, if it wins. With them the link only gets a
    // new version, so that the sweep sees a change.
    const Link desired = head.link.pointing_to(first, first ? Link::kUnmarked : Link::kAnonymous);
    const CasResult cas = co_await list_.cas_link(round, head, desired);
    has_begun |= cas.outcome != CasResult::kLost && desired.marked();
    if (cas.outcome > CasResult::kLost) co_await attempt.interrupt();
    must_read = first || cas.outcome == CasResult::kLost;
    if (!must_read) head.set_link(desired);
  }

  has_begun = true;
  co_await cancel_name(attempt, head);
  head.self = Pointer::to_block(list.id, head.claim.generation());
  quarantine_.admit(head);
  co_return Stage::kGone;
}

Task<> Dropper::cancel_name(Attempt attempt, const Slot& head) {
  const Name name = Name::of_head(head);
  const Emptier::Condition names_it = [list = head.headed_list()](const Slot& entry) {
    return entry.value == list.number();
  };
  Emptier::Job job;
  std::ignore = co_await emptier_.cancel_if(attempt, name.catalogue(), name.key, names_it, job);
}

// False also if the catalogue cannot tell.
Task<bool> Dropper::has_lost_its_name(Attempt attempt, const Slot& head) {
  const Name name = Name::of_head(head);
  Position at(name.catalogue(), name.key, Position::Goal::kEntry);
  const Step<bool> present = co_await attempt.run(list_.find(attempt, at));
  co_return present.has_value() && (!*present || at.found()->value != head.headed_list().number());
}

// For a doomed list that can never be emptied (X7).
Task<Result<void>> Dropper::abandon(List list) {
  const Result<void> is_known_to_all = co_await quarantine_.outlast_sightings();  // I2
  if (!is_known_to_all) co_return is_known_to_all;
  const auto body = [&](Attempt attempt) { return free_name(attempt, list); };
  co_return co_await memory_.retry(memory_.begin(), body);
}

Task<Result<void>> Dropper::free_name(Attempt attempt, List list) {
  Slot head{.self = head_of(list)};
  Round round(attempt);
  read_slot(round, head);
  co_await round.run();
  if (head.heads(list)) co_await cancel_name(attempt, head);
  co_return Result<void>();
}

Task<Result<void>> Dropper::empty(List list, uint64_t& passed) {
  Emptier::Job job{.is_of_a_drop = true, .passed = &passed};
  Result<void> done = co_await emptier_.clear(list, job);
  const auto body = [&](Attempt attempt) { return find_last_fan(attempt, list); };
  for (const Operation whole = memory_.begin(); done && !memory_.late(whole);) {
    const Result<std::optional<Held>> fan = co_await memory_.retry(memory_.begin(), body);
    if (!fan) co_return tl::unexpected(fan.error());
    if (!*fan) break;
    std::vector<Held> fans(1, **fan);
    done = co_await lifter_.lift(std::move(fans));
  }
  co_return done;
}

// Unlinks the marked nodes at the list's end. Gives the fan that then ends it, if one does.
Task<Result<std::optional<Held>>> Dropper::find_last_fan(Attempt attempt, List list) {
  Position at(list, Key::max(), Position::Goal::kGap);
  co_await list_.unlink(attempt, at);
  // No walk shows a member of a batch whose key is absent, so the emptier has left it.
  while (at.found() != nullptr ? members::has_found_one(at) : at.pred().is_conditional()) {
    Slot& member = at.found() != nullptr ? *at.found() : at.pred();
    co_await members::make_plain(attempt, list_, member);
    co_await list_.unlink(attempt, at);
  }
  const Slot& last = at.pred();
  if (!last.self.is_stone()) co_return std::nullopt;
  co_return Held{Pointer::to_block(last.self.fan().block(), last.claim.generation()), last.claim};
}

}  // namespace farlist
