// Checks the traders' records against the promises.
//
//   outside_judge FOLDER LOSS_NS [LIST KEY]
//
// `lost` is a right answer from LOSS_NS on, and never if that is 0. Prints what it counted and
// every violation, and exits with 1 if there is one. With LIST and KEY it also prints that key's
// history.
#include <fmt/format.h>

#include <filesystem>
#include <map>
#include <queue>
#include <span>
#include <thread>
#include <vector>

#include "key_history.h"
#include "record.h"

namespace outside {
namespace {

constexpr std::array kVerbs = {"none", "open", "insert", "cancel", "replace",
                               "find", "walk", "remove", "take"};
constexpr std::array kAnswers = {"unanswered",  "ok",      "exists", "absent",  "differs", "full",
                                 "unavailable", "unknown", "lost",   "refused", "not_done"};
constexpr size_t kViolationsShownPerList = 10;
constexpr uint64_t kYoungNs = 150'000'000;  // About how long a client remembers its inserts.

struct Witness {
  std::string name;
  Record record;
};

bool is_update(const Call& call) {
  return call.verb == Verb::kInsert || call.verb == Verb::kCancel || call.verb == Verb::kReplace ||
         call.verb >= Verb::kRemove;
}

bool is_possible_success(const Call& call) {
  if (call.verb == Verb::kTake) {
    const bool takes_all = call.end_key == 0 || call.end_key >= call.expected;
    return call.key < kKeysTakenFrom && call.expected != kNoValue &&
           call.value == (takes_all ? kNoValue : call.expected - call.end_key);
  }
  if (call.verb == Verb::kRemove && call.expected != kNoValue) return call.value == call.expected;
  return (call.verb != Verb::kFind && call.verb != Verb::kRemove) || call.value != kNoValue;
}

bool is_possible(const Call& call) {
  switch (call.answer) {
    case Answer::kExists:
      return call.verb == Verb::kInsert;
    case Answer::kAbsent:
      return call.verb >= Verb::kCancel && call.verb != Verb::kWalk;
    case Answer::kDiffers:
      return call.value != call.expected && call.value != kNoValue;
    case Answer::kFull:
      return call.verb == Verb::kInsert || call.verb == Verb::kReplace ||
             (call.verb == Verb::kTake && call.end_key != 0);
    case Answer::kUnknown:
    case Answer::kNotDone:
      return is_update(call);
    case Answer::kOk:
      return is_possible_success(call);
    default:
      return call.answer != Answer::kRefused;
  }
}

Claim effect_of(const Call& call, bool doubtful) {
  if (call.verb == Verb::kInsert) return {kNoValue, call.value, doubtful};
  if (call.verb == Verb::kReplace) return {call.expected, call.value, doubtful};
  if (call.verb == Verb::kTake && doubtful) return {std::nullopt, kNoValue, true, call.end_key};
  if (call.verb == Verb::kTake) return {call.expected, call.value};
  if (call.verb == Verb::kRemove && !doubtful) return {call.value, kNoValue};
  if (call.verb == Verb::kRemove && call.expected != kNoValue)
    return {call.expected, kNoValue, true};
  return {std::nullopt, kNoValue, doubtful};
}

// An error that says "nothing changed" claims nothing, so that any trace of it goes unexplained.
std::optional<Claim> claim_of(const Call& call) {
  switch (call.answer) {
    case Answer::kOk:
      return is_update(call) ? effect_of(call, false) : Claim{call.value};
    case Answer::kExists:
      return Claim{};
    case Answer::kAbsent:
      return Claim{kNoValue};
    case Answer::kDiffers:
      return Claim{call.value};
    case Answer::kNone:
    case Answer::kUnknown:
      return is_update(call) ? std::optional(effect_of(call, true)) : std::nullopt;
    default:
      return std::nullopt;
  }
}

class ListJudge {
 public:
  ListJudge(uint16_t list, uint64_t loss_ns, std::optional<uint32_t> traced_key)
      : list_(list), loss_ns_(loss_ns), traced_key_(traced_key), keys_(kKeysOfList[list]) {}

  void hear(const std::vector<Witness>& witnesses) {
    for (const Witness& witness : witnesses) queue_call(witness, witness.record.calls);
    while (!events_.empty()) {
      const Event event = events_.top();
      events_.pop();
      if (!event.ticket) {
        begin(event);
        queue_call(*event.witness, event.call + 1);
      } else if (!keys_[event.key].end(*event.ticket)) {
        report(event, "no order of the calls explains this answer");
      }
    }
  }

  void add_counts(std::map<std::string, uint64_t>& counts) const {
    const std::string group = list_ == kCatalogue ? "catalogue." : "";
    for (size_t i = 1; i < kVerbs.size(); ++i) counts[group + kVerbs[i]] += verbs_[i];
    for (size_t i = 0; i < kAnswers.size(); ++i) counts[group + kAnswers[i]] += answers_[i];
    counts[group + "entries_walked"] += entries_walked_;
    counts["young_cancels_by_key"] += young_cancels_[0];
    counts["young_cancels_by_handle"] += young_cancels_[1];
    counts["violations"] += violations_;
  }

 private:
  // The beginning of a call, or with a ticket the end of one of its claims.
  struct Event {
    // On a tie beginnings come first, for then the two calls overlap.
    bool operator<(const Event& other) const {
      return std::pair(at_ns, ticket.has_value()) >
             std::pair(other.at_ns, other.ticket.has_value());
    }

    uint64_t at_ns;
    const Witness* witness;
    const Call* call;
    uint32_t key;
    std::optional<size_t> ticket;
  };

  void queue_call(const Witness& witness, const Call* call) {
    while (call->verb != Verb::kNone && call->list != list_) ++call;
    if (call->verb != Verb::kNone) events_.push({call->began_ns, &witness, call, call->key});
  }

  void begin(const Event& event) {
    const Call& call = *event.call;
    ++verbs_[static_cast<size_t>(call.verb)];
    ++answers_[static_cast<size_t>(call.answer)];
    if (!is_possible(call)) return report(event, "this call cannot have this answer");
    if (call.answer == Answer::kLost && (loss_ns_ == 0 || call.ended_ns < loss_ns_)) {
      report(event, "lost, though only one machine failed at a time");
    }
    if (call.verb == Verb::kOpen) return;
    if (call.verb == Verb::kWalk) return begin_walk(event);
    if (call.verb == Verb::kTake) return begin_take(event);
    if (call.verb == Verb::kCancel && call.expected != 0 && call.expected < kYoungNs) {
      ++young_cancels_[call.end_key];
    }
    if (list_ == kCatalogue && call.answer == Answer::kOk) pair_off(event);
    if (event.key == traced_key_) fmt::print("{}\n", describe(event));
    if (const std::optional<Claim> claim = claim_of(call)) begin_claim(event, *claim);
  }

  // `create` and `open` give each name one list, and each list one name.
  void pair_off(const Event& event) {
    const uint64_t list = event.call->expected;
    if (list_of_name_.emplace(event.key, list).first->second != list ||
        name_of_list_.emplace(list, event.key).first->second != event.key) {
      report(event, "names and lists do not pair off");
    }
  }

  // A walk is a separate look at every key that it passed, whether it returned that key or not.
  void begin_walk(Event event) {
    const Call& call = *event.call;
    if (call.answer == Answer::kNone) return;
    std::span<const Sighting> seen(event.witness->record.seen + call.value, call.expected);
    entries_walked_ += seen.size();
    uint32_t least = call.key;
    for (const Sighting& entry : seen) {
      if (entry.key == kGarbageKey || entry.value == kNoValue) return report(event, "garbage");
      if (entry.key < least || entry.key >= call.end_key) return report(event, "out of order");
      least = entry.key + 1;
    }
    for (; event.key < call.end_key; ++event.key) {
      const bool returned = !seen.empty() && seen.front().key == event.key;
      const uint64_t value = returned ? seen.front().value : kNoValue;
      if (returned) seen = seen.subspan(1);
      if (event.key == traced_key_) fmt::print("{} saw {:x}\n", describe(event), value);
      begin_claim(event, Claim{value});
    }
  }

  // A take looks at every key before the one that it changes.
  void begin_take(Event event) {
    const Call& call = *event.call;
    const std::optional<Claim> claim = claim_of(call);
    if (!claim) return;
    const bool has_key = call.answer == Answer::kOk;
    for (event.key = 0; event.key < (has_key ? call.key + 1U : kKeysTakenFrom); ++event.key) {
      if (event.key == traced_key_) fmt::print("{}\n", describe(event));
      begin_claim(event, has_key && event.key < call.key ? Claim{kNoValue} : *claim);
    }
  }

  void begin_claim(Event event, const Claim& claim) {
    event.ticket = keys_[event.key].begin(claim);
    event.at_ns = event.call->ended_ns;
    const bool ends = event.call->answer != Answer::kNone && event.at_ns != 0;
    if (event.ticket && ends) events_.push(event);
  }

  std::string describe(const Event& event) const {
    const Call& call = *event.call;
    return fmt::format("list {} key {}: {}..{} {} {} {} value {:x} expected {:x}", list_, event.key,
                       call.began_ns, call.ended_ns, event.witness->name,
                       kVerbs[static_cast<size_t>(call.verb)],
                       kAnswers[static_cast<size_t>(call.answer)], call.value, call.expected);
  }

  void report(const Event& event, std::string_view why) {
    if (++violations_ > kViolationsShownPerList) return;
    fmt::print("VIOLATION, {}: {}\n", why, describe(event));
  }

  uint16_t list_;
  uint64_t loss_ns_;
  std::optional<uint32_t> traced_key_;
  std::vector<KeyHistory> keys_;
  std::priority_queue<Event> events_;
  std::map<uint32_t, uint64_t> list_of_name_;
  std::map<uint64_t, uint32_t> name_of_list_;
  std::array<uint64_t, 2> young_cancels_{};
  std::array<uint64_t, kVerbs.size()> verbs_{};
  std::array<uint64_t, kAnswers.size()> answers_{};
  uint64_t entries_walked_ = 0;
  uint64_t violations_ = 0;
};

std::vector<Witness> witnesses_in(const std::filesystem::path& folder) {
  std::vector<Witness> witnesses;
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    // A trader that was killed as it began may have left an empty file.
    if (file.path().extension() != ".calls" || file.file_size() == 0) continue;
    const std::string name = file.path().stem();
    witnesses.push_back({name, Record(folder / name, /*create=*/false)});
  }
  return witnesses;
}

}  // namespace
}  // namespace outside

int main(int argc, char** argv) {
  using namespace outside;
  if (argc != 3 && argc != 5) {
    fmt::print(stderr, "usage: outside_judge FOLDER LOSS_NS [LIST KEY]\n");
    return 2;
  }
  const std::vector<Witness> witnesses = witnesses_in(argv[1]);
  std::vector<ListJudge> judges;
  for (uint16_t list = 0; list < kKeysOfList.size(); ++list) {
    std::optional<uint32_t> traced_key;
    if (argc == 5 && std::stoul(argv[3]) == list) traced_key = std::stoul(argv[4]);
    judges.emplace_back(list, std::stoull(argv[2]), traced_key);
  }
  {
    std::vector<std::jthread> threads;
    for (ListJudge& judge : judges) threads.emplace_back([&] { judge.hear(witnesses); });
  }
  std::map<std::string, uint64_t> counts;
  for (const ListJudge& judge : judges) judge.add_counts(counts);
  for (const auto& [name, count] : counts) {
    if (count != 0 || name == "violations") fmt::print("{}={} ", name, count);
  }
  fmt::print("\n");
  return counts["violations"] == 0 ? 0 : 1;
}
