// Caller's batches. Each is entered in the history as one call for each of its keys.
#include "sim/caller.h"

namespace farlist::sim {

// Requires that no step is at odds with an earlier one.
std::vector<Caller::Part> Caller::begin_batch(std::span<const BatchStep> steps) {
  std::vector<Part> parts;
  const auto step_on = [&](size_t number, List list, const Key& key, uint64_t before) -> Step& {
    const History::Subject subject{list.id, key};
    for (const Part& part : parts) {
      if (part.call->subject == subject) return part.call->step;
    }
    History::Call& call = begin_in_order("a batch on", subject, before, before);
    parts.push_back({&call, number});
    call.step.batch = parts.front().call->step.began;
    return call.step;
  };
  for (size_t i = 0; i < steps.size(); ++i) {
    const BatchStep& step = steps[i];
    const bool inserts = step.kind == BatchStep::kInsert || step.kind == BatchStep::kPost;
    Step& on_key =
        step_on(i, step.list, step.key, inserts ? kNothing : step.expected.value_or(kAnyValue));
    const uint64_t found = *on_key.after;
    on_key.after = inserts || step.kind == BatchStep::kReplace ? step.value : kNothing;
    if (step.kind == BatchStep::kMove)
      step_on(i, step.list, step.new_key(), kNothing).after = found;
  }
  return parts;
}

// A refusal tells of the key that is to blame, and that the earlier steps found what they needed.
void Caller::end_batch(std::span<const BatchStep> steps, std::span<const Part> parts,
                       const Result<Batched>& answer) {
  world_.timeline().trace("p{} ends #{}: {} {}", process_.id, parts.front().call->step.batch,
                          answer ? "verdict" : code(answer.error()),
                          answer ? static_cast<int>(answer->verdict) : 0);
  if (!answer) note(answer.error());
  for (const auto& [call, number] : parts) {
    if (!answer) {
      history_.failed(*call, answer.error());
      continue;
    }
    if (answer->done()) {
      history_.took_effect(*call);
      continue;
    }
    call->step.batch = 0;
    const BatchStep& refused = steps[answer->step];
    const bool is_taken = answer->verdict == Batched::kExists;
    const Key blamed =
        is_taken && refused.kind == BatchStep::kMove ? refused.new_key() : refused.key;
    if (call->subject == History::Subject{refused.list.id, blamed}) {
      const uint64_t seen = answer->verdict == Batched::kAbsent ? kNothing : answer->value;
      history_.only_saw(*call, is_taken ? kAnyValue : seen);
    } else if (number <= answer->step && (number < answer->step || is_taken)) {
      call->step.settles = false;
      history_.only_saw(*call, call->step.before);
    } else {
      history_.failed(*call, Error::kAbsent);
    }
  }
}

void Caller::keep(Doubt doubt, std::span<const Part> parts) {
  if (doubt.id == 0) return;
  InDoubt& kept = doubts_.emplace_back(InDoubt{doubt, parts.front().call});
  for (const Part& part : parts.subspan(1)) kept.others.push_back(part.call);
}

Task<Result<Batched>> Caller::batch(std::vector<BatchStep> steps, Cost* cost) {
  const std::vector<Part> parts = begin_batch(steps);
  Doubt doubt;
  const Result<Batched> answer =
      co_await watch("batch", process_.client().batch(steps, cost, &doubt));
  keep(doubt, parts);
  if (answer && !answer->done() && answer->step >= steps.size()) {
    world_.timeline().fail("p{} was refused a step that it had not asked for", process_.id);
    co_return answer;
  }
  end_batch(steps, parts, answer);
  co_return answer;
}

Task<Result<Moved>> Caller::move(List list, Key key, Key to, Cost* cost) {
  const BatchStep step = BatchStep::move(list, key, to.price, to.time);
  const std::span<const BatchStep> steps(&step, 1);
  const std::vector<Part> parts = begin_batch(steps);
  Doubt doubt;
  const Result<Moved> moved =
      co_await watch("move", process_.client().move(list, key, to.price, to.time, cost, &doubt));
  keep(doubt, parts);
  Result<Batched> answer = Batched();
  if (moved) {
    parts.front().call->step.before = moved->value;
    parts.back().call->step.after = moved->value;
    if (moved->key != to) world_.timeline().fail("p{}'s move named the wrong key", process_.id);
  } else if (moved.error() == Error::kAbsent || moved.error() == Error::kExists) {
    answer->verdict = moved.error() == Error::kAbsent ? Batched::kAbsent : Batched::kExists;
  } else {
    answer = tl::unexpected(moved.error());
  }
  end_batch(steps, parts, answer);
  co_return moved;
}

// Besides its insert, a post that rests has found the keys under its ban absent, all at one moment.
Task<Result<Posted>> Caller::post(List list, Entry entry, Ban ban, Crossing crossing, Cost* cost) {
  const BatchStep step = BatchStep::post(list, entry, ban.list, ban.limit_price);
  std::vector<Part> parts = begin_batch({&step, 1});
  History::Call& own = *parts.front().call;
  const Moment began = world_.timeline().moment();
  std::vector<History::Subject> banned;
  for (const Key& key : crossing.keys) {
    const History::Subject subject{ban.list.id, key};
    if (ban.covers(ban.list, key) && subject != own.subject) banned.push_back(subject);
  }
  const auto add_looks = [&](Moment batch) {
    for (const History::Subject& subject : banned) {
      History::Call& look = history_.begin(process_.id, subject, kNothing, kNothing);
      look.step.began = began;
      look.step.settles = false;
      look.step.batch = batch;
      parts.push_back({&look, 0});
    }
  };
  if (crossing.only_posts) add_looks(own.step.batch);

  Doubt doubt;
  const Result<Posted> posted = co_await watch(
      "post", process_.client().post(list, entry, ban.list, ban.limit_price, cost, &doubt));
  keep(doubt, parts);
  if (posted) ++world_.tally()[posted->done ? Rare::kPosted : Rare::kCrossed];
  if (posted && posted->done && !crossing.only_posts) add_looks(began);
  if (posted && !posted->done) {
    for (const Part& part : parts) history_.failed(*part.call, Error::kAbsent);
    if (!crossing.keys.empty()) history_.saw_one_of(process_.id, began, banned);
    co_return posted;
  }
  Result<Batched> answer = posted.map([](Posted) { return Batched(); });
  if (!posted && posted.error() == Error::kExists) {
    for (const Part& look : std::span(parts).subspan(1))
      history_.failed(*look.call, Error::kAbsent);
    parts.resize(1);
    answer = Batched{Batched::kExists};
  }
  end_batch({&step, 1}, parts, answer);
  co_return posted;
}

Task<Result<Changes>> Caller::changed(uint64_t token) {
  const Result<Changes> changes = co_await process_.client().changed(token);
  if (!changes) note(changes.error());
  world_.timeline().trace("p{} is told of {} changes: {}", process_.id,
                          changes ? changes->names.size() : 0,
                          changes ? "ok" : code(changes.error()));
  co_return changes;
}

}  // namespace farlist::sim
