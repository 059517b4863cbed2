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

#include "census.h"
#include "claims.h"
#include "lives.h"
#include "record.h"

namespace outside {
namespace {

constexpr std::array kVerbs = {"none",  "open",  "insert", "cancel", "replace",
                               "find",  "walk",  "remove", "take",   "clear",
                               "count", "depth", "create", "drop",   "names"};
constexpr std::array kAnswers = {"unanswered", "ok",          "exists",      "absent", "differs",
                                 "full",       "unavailable", "unknown",     "lost",   "refused",
                                 "not_done",   "self",        "no_such_list"};
constexpr size_t kViolationsShownPerList = 10;
constexpr uint64_t kYoungNs = 150'000'000;  // About how long a client remembers its inserts.

struct Witness {
  std::string name;
  Record record;
};

using Counts = std::map<std::string, uint64_t>;

std::string describe_call(const Witness& witness, const Call& call, uint32_t key) {
  const std::string book =
      call.list == kDayBook ? fmt::format(" (day.{}, life {:x})", call.name, call.life) : "";
  return fmt::format("list {}{} key {}: {}..{} {} {} {} value {:x} expected {:x}", call.list, book,
                     key, call.began_ns, call.ended_ns, witness.name,
                     kVerbs[static_cast<size_t>(call.verb)],
                     kAnswers[static_cast<size_t>(call.answer)], call.value, call.expected);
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
      } else if (event.ticket == kEndOfCensus) {
        end_census(event);
      } else if (!keys_[event.key].end(*event.ticket)) {
        report(event, "no order of the calls explains this answer");
      }
    }
  }

  void add_counts(Counts& counts) const {
    const std::string group = list_ == kCatalogue ? "catalogue." : list_ == kDayBook ? "day." : "";
    for (size_t i = 1; i < kVerbs.size(); ++i) counts[group + kVerbs[i]] += verbs_[i];
    for (size_t i = 0; i < kAnswers.size(); ++i) counts[group + kAnswers[i]] += answers_[i];
    counts[group + "entries_walked"] += entries_walked_;
    counts["young_cancels_by_key"] += young_cancels_[0];
    counts["young_cancels_by_handle"] += young_cancels_[1];
    counts["exact_sums"] += exact_sums_;
    counts["violations"] += violations_;
  }

 private:
  static constexpr size_t kEndOfCensus = SIZE_MAX;  // In place of a ticket.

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
    if (is_by_name(call)) return;
    if (call.verb == Verb::kClear) return begin_clear(event);
    if (call.verb == Verb::kCount || call.verb == Verb::kDepth) return begin_census(event);
    if (call.verb == Verb::kWalk) return begin_walk(event);
    if (call.verb == Verb::kTake) return begin_take(event);
    if (call.verb == Verb::kCancel && call.expected != 0 && call.expected < kYoungNs) {
      ++young_cancels_[call.end_key];
    }
    if (list_ == kCatalogue && call.answer == Answer::kOk) pair_off(event);
    if (event.key == traced_key_) fmt::print("{}\n", describe(event));
    if (std::optional<Claim> claim = claim_of(call)) {
      if (list_ != kCatalogue) claim->client = event.witness;
      begin_claim(event, *claim);
    }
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
    const bool has_key = call.answer == Answer::kOk || call.answer == Answer::kSelf;
    for (event.key = 0; event.key < (has_key ? call.key + 1U : kKeysTakenFrom); ++event.key) {
      if (event.key == traced_key_) fmt::print("{}\n", describe(event));
      begin_claim(event, has_key && event.key < call.key ? Claim{kNoValue} : *claim);
    }
  }

  // A clear may cancel its customer's keys at any time. If it succeeds, none was present
  // throughout.
  void begin_clear(Event event) {
    const Call& call = *event.call;
    if (!claim_of(call)) return;
    begin_census(event);
    for (event.key = 0; event.key < keys_.size(); ++event.key) {
      if (call.customer != 0 && call.customer != customer_of(event.key)) continue;
      if (event.key == traced_key_) fmt::print("{}\n", describe(event));
      begin_claim(event, {.after = kNoValue, .doubtful = true, .repeats = true});
      if (call.answer == Answer::kOk) begin_claim(event, Claim{kNoValue});
    }
  }

  void begin_census(Event event) {
    if (event.call->answer != Answer::kOk) return;
    censuses_.try_emplace(event.call, *event.call, keys_);
    event.at_ns = event.call->ended_ns;
    event.ticket = kEndOfCensus;
    events_.push(event);
  }

  void end_census(const Event& event) {
    const Census::Verdict verdict = censuses_.at(event.call).end(event.witness->record.seen);
    censuses_.erase(event.call);
    if (verdict == Census::Verdict::kWrong) report(event, "the entries do not add up to this");
    if (verdict == Census::Verdict::kExact) ++exact_sums_;
  }

  void begin_claim(Event event, const Claim& claim) {
    event.ticket = keys_[event.key].begin(claim);
    event.at_ns = event.call->ended_ns;
    const bool ends = event.call->answer != Answer::kNone && event.at_ns != 0;
    if (event.ticket && ends) events_.push(event);
  }

  static std::string describe(const Event& event) {
    return describe_call(*event.witness, *event.call, event.key);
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
  std::map<const Call*, Census> censuses_;
  std::map<uint32_t, uint64_t> list_of_name_;
  std::map<uint64_t, uint32_t> name_of_list_;
  std::array<uint64_t, 2> young_cancels_{};
  std::array<uint64_t, kVerbs.size()> verbs_{};
  std::array<uint64_t, kAnswers.size()> answers_{};
  uint64_t entries_walked_ = 0;
  uint64_t exact_sums_ = 0;
  uint64_t violations_ = 0;
};

// Each life is judged as a list of its own, to which a drop is a clear that never ends.
void judge_day_books(const std::vector<Witness>& witnesses, uint64_t loss_ns,
                     std::optional<uint32_t> traced_key, Counts& counts) {
  std::map<uint16_t, Lives> names;
  std::map<std::pair<uint16_t, uint32_t>, std::map<const Witness*, std::vector<Call>>> books;
  for (const Witness& witness : witnesses) {
    for (const Call* call = witness.record.calls; call->verb != Verb::kNone; ++call) {
      if (call->list != kDayBook) break;  // Day traders have records of their own.
      names[call->name].hear(*call);
      books[{call->name, call->life}][&witness].push_back(*call);
    }
  }
  for (auto& [name, lives] : names) lives.conclude();
  for (auto& [book, calls_by_witness] : books) {
    const Lives& lives = names.at(book.first);
    std::vector<Witness> of_book;
    for (auto& [witness, calls] : calls_by_witness) {
      for (const Call& call : calls) {
        const std::optional<std::string_view> why = lives.objection_to(call);
        if (!why || ++counts["violations"] > kViolationsShownPerList) continue;
        fmt::print("VIOLATION, {}: {}\n", *why, describe_call(*witness, call, call.key));
      }
      calls.emplace_back();
      of_book.emplace_back(*witness).record.calls = calls.data();
    }
    std::array<Call, 2> doom = {Call{.began_ns = lives.doomed_ns(book.second),
                                     .life = book.second,
                                     .name = book.first,
                                     .list = kDayBook,
                                     .verb = Verb::kClear}};
    Witness droppers{"droppers", of_book.front().record};
    droppers.record.calls = doom.data();
    of_book.push_back(droppers);
    ListJudge judge(kDayBook, loss_ns, traced_key);
    judge.hear(of_book);
    judge.add_counts(counts);
    --counts["day.clear"];  // The doom is no call.
    --counts["day.unanswered"];
  }
}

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
  const uint64_t loss_ns = std::stoull(argv[2]);
  std::array<std::optional<uint32_t>, kKeysOfList.size()> traced_keys;
  if (argc == 5) traced_keys.at(std::stoul(argv[3])) = std::stoul(argv[4]);
  std::vector<ListJudge> judges;
  for (uint16_t list = 0; list < kDayBook; ++list) {
    judges.emplace_back(list, loss_ns, traced_keys[list]);
  }
  Counts counts;
  {
    std::vector<std::jthread> threads;
    for (ListJudge& judge : judges) threads.emplace_back([&] { judge.hear(witnesses); });
    judge_day_books(witnesses, loss_ns, traced_keys[kDayBook], counts);
  }
  for (const ListJudge& judge : judges) judge.add_counts(counts);
  for (const auto& [name, count] : counts) {
    if (count != 0 || name == "violations") fmt::print("{}={} ", name, count);
  }
  fmt::print("\n");
  return counts["violations"] == 0 ? 0 : 1;
}
