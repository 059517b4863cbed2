#include "sim/history.h"

#include <algorithm>
#include <set>

#include "list/core/search.h"
#include "sim/atomicity.h"

namespace farlist::sim {
namespace {

std::string show_value(uint64_t value) {
  if (value == kNothing) return "nothing";
  return value == kAnyValue ? "a value" : std::to_string(value);
}

std::string show_steps(std::vector<Step> steps) {
  std::ranges::sort(steps, {}, &Step::began);
  std::string text;
  for (const Step& step : steps) {
    text += fmt::format("\n  #{} to #{}: {}{} {}{}", step.began, static_cast<int64_t>(step.ended),
                        step.certain ? "" : "perhaps ", step.settles ? "found" : "walked past",
                        show_value(step.before),
                        step.after ? " and left " + show_value(*step.after) : "");
  }
  return text;
}

bool is_ascending_within_bounds(const History::Walk& walk) {
  const auto& entries = walk.entries;
  if (entries.empty()) return !walk.until || walk.from <= *walk.until;
  return std::ranges::adjacent_find(entries, std::greater_equal{}, &Entry::key) == entries.end() &&
         walk.from <= entries.front().key && (!walk.until || entries.back().key < *walk.until);
}

}  // namespace

std::string show(const Key& key) { return fmt::format("({} {} {})", key.price, key.time, key.id); }
std::string show(List list) {
  return fmt::format("list {}:{}", head_of(list).home(), head_of(list).index());
}

History::Call& History::begin(ProcessId process, Subject subject, uint64_t before,
                              std::optional<uint64_t> after) {
  const Step step{.began = timeline_.moment(), .before = before, .after = after, .certain = false};
  return calls_.emplace_back(Call{process, subject, step, after.has_value(), after.has_value()});
}

bool History::keep_in_order(Call& call) {
  std::vector<Call*>& convoy = convoys_[{call.process, call.subject}];
  convoy.push_back(&call);
  return convoy.size() > 1;
}

// The calls that must come after this one count as beginning only now. So the check allows no order
// in which they come first.
void History::leave_convoy(Call& call) {
  const auto found = convoys_.find({call.process, call.subject});
  if (found == convoys_.end() || std::ranges::count(found->second, &call) == 0) return;
  const bool leaves_absent =
      call.step.certain && call.step.after.value_or(call.step.before) == kNothing;
  const bool may_be_ridden = call.absent_from && (leaves_absent || !call.counts);
  bool is_later = false;
  for (Call* other : found->second) {
    is_later |= other == &call;
    if (other == &call || (!other->is_update && !call.is_update)) continue;
    if (is_later) {
      other->step.began = timeline_.moment();
      if (other->absent_from && !may_be_ridden) other->absent_from = other->step.began;
    } else if (call.step.certain) {
      timeline_.fail("p{}'s call on {} overtook an earlier one", call.process,
                     show(call.subject.second));
    }
  }
  std::erase(found->second, &call);
  if (found->second.empty()) convoys_.erase(found);
  if (!call.step.certain) return;
  // What lands from now on no longer excuses an earlier update for taking effect after this call.
  std::erase_if(doubts_, [&](const Call* doubt) {
    return doubt->process == call.process && doubt->subject == call.subject;
  });
}

void History::took_effect(Call& call) {
  call.step.ended = timeline_.moment();
  call.step.certain = call.counts = true;
  leave_convoy(call);
}

void History::only_saw(Call& call, uint64_t value) {
  call.step.before = value;
  call.step.after.reset();
  if (value == kNothing && call.absent_from) call.step.began = *call.absent_from;
  took_effect(call);
}

void History::failed(Call& call, Error error) {
  call.step.ended = timeline_.moment();
  if (error != Error::kUnknown) call.counts = false;
  leave_convoy(call);
  if (error != Error::kUnknown) return;
  if (call.step.after) {
    doubts_.push_back(&call);
  } else {
    timeline_.fail("p{} was told `unknown` of a call that changes nothing", call.process);
  }
}

void History::resolved(Call& call, bool took_effect) {
  std::erase(doubts_, &call);
  call.step.ended = timeline_.moment();
  call.step.certain = call.counts = took_effect;
}

void History::walked(Walk walk) {
  walk.ended = timeline_.moment();
  if (!is_ascending_within_bounds(walk)) {
    timeline_.fail("p{}'s walk of {} is out of order", walk.process, show(walk.list));
  }
  walks_.push_back(std::move(walk));
}

void History::abandon(ProcessId process) {
  for (Call& call : calls_) {
    if (call.process != process || call.step.ended != kForever) continue;
    failed(call, call.step.after ? Error::kUnknown : Error::kUnavailable);
  }
}

void History::landed(ProcessId process, Moment sent) {
  for (Call* call : doubts_) {
    if (call->process != process || sent < call->step.began || sent > call->step.ended) continue;
    call->step.ended = timeline_.moment();
  }
}

// A walk is a look at every key in its range, each at some time of its own during the batch.
void History::add_walk(const Walk& walk, std::map<Subject, std::vector<Step>>& steps) {
  auto entry = walk.entries.begin();
  for (auto at = steps.lower_bound({walk.list.id, walk.from}); at != steps.end(); ++at) {
    const auto& [list, key] = at->first;
    if (list != walk.list.id || (walk.until && key >= *walk.until)) break;
    const bool shown = entry != walk.entries.end() && entry->key == key;
    at->second.push_back({.began = walk.began,
                          .ended = walk.ended,
                          .before = shown ? (entry++)->value : kNothing,
                          .settles = false});
  }
  if (entry != walk.entries.end()) {
    timeline_.fail("p{}'s walk of {} showed {}, which nobody inserted", walk.process,
                   show(walk.list), show(entry->key));
  }
}

void History::check() {
  if (timeline_.failure()) return;
  std::map<Subject, std::vector<Step>> steps;
  for (const Call& call : calls_) {
    if (call.counts && call.has_key) steps[call.subject].push_back(call.step);
  }
  for (const Call& call : calls_) {
    if (!call.counts || call.has_key) continue;
    for (auto& [subject, of_key] : steps) {
      if (subject.first != call.subject.first) continue;
      std::set<uint64_t> values;
      for (const Mark& mark : marks_) {
        if (mark.process != call.process || mark.sent < call.step.began) continue;
        if (!mark.entry) values.insert(kAnyValue);
        if (mark.entry && mark.entry->key == subject.second) values.insert(mark.entry->value);
      }
      for (const uint64_t value : values) of_key.emplace_back(call.step).before = value;
    }
  }
  for (const Walk& walk : walks_) add_walk(walk, steps);
  for (const auto& [subject, of_key] : steps) {
    const std::optional<size_t> wrong = find_unexplained(of_key);
    if (!wrong) continue;
    return timeline_.fail("no order of the calls on {} of {} explains the one that began at #{}:{}",
                          show(subject.second), show(List{subject.first}), of_key[*wrong].began,
                          show_steps(of_key));
  }
  check_sights(steps);
  check_batches(steps);
}

void History::check_sights(const std::map<Subject, std::vector<Step>>& steps) {
  for (const Sight& sight : sights_) {
    const auto may_have_been_present = [&](const Subject& subject) {
      const auto found = steps.find(subject);
      if (found == steps.end()) return false;
      std::vector<Step> with_it = found->second;
      with_it.push_back(
          {.began = sight.began, .ended = sight.ended, .before = kAnyValue, .settles = false});
      return !find_unexplained(with_it);
    };
    if (std::ranges::any_of(sight.subjects, may_have_been_present)) continue;
    return timeline_.fail("p{}'s post at #{} crossed nothing", sight.process, sight.began);
  }
}

void History::check_batches(const std::map<Subject, std::vector<Step>>& steps) {
  const auto is_of_a_batch = [](const Step& step) { return step.batch != 0; };
  std::vector<std::vector<Step>> keys;
  for (const auto& [subject, of_key] : steps) {
    if (std::ranges::any_of(of_key, is_of_a_batch)) keys.push_back(of_key);
  }
  const std::optional<Moment> torn = find_torn_batch(std::move(keys));
  if (!torn) return;
  std::string text;
  for (const auto& [subject, of_key] : steps) {
    if (std::ranges::count(of_key, *torn, &Step::batch) == 0) continue;
    text += fmt::format("\n {}:{}", show(subject.second), show_steps(of_key));
  }
  timeline_.fail("the batch that began at #{} did not take effect at one moment:{}", *torn, text);
}

}  // namespace farlist::sim
