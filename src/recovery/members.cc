#include "recovery/members.h"

#include <algorithm>

#include "directory/records.h"
#include "mirror/roll_call.h"

namespace farlist::recovery {
namespace {

// A cluster that is being restored may be removed unasked, and this one may have been trading.
std::string with_a_restore_in_doubt(const Record& record) {
  Answer<ClusterSettings> settings = records::decode_settings(record);
  if (!settings || settings->phase.kind != Phase::kRestoring) return record.value;
  settings->phase.kind = Phase::kMaybeRestored;
  return records::encode(*settings);
}

constexpr size_t kLedgersAtOnce = 16;
constexpr Nanos kTimeToAnswer = 2 * kSecond;
constexpr int kMostAttempts = 8;
// In the trace of a void mark. It keeps for the next run what the marks before it have shown.
constexpr uint32_t kUnfollowedBit = 1;

Record record_in(const Records& records, const std::string& key) {
  const auto found = records.find(key);
  return found == records.end() ? Record{key} : found->second;
}

uint64_t term_of(Beat beat) { return Beat::Term::of(beat.word); }

// W18
Answer<void> follow_moves(Report& report) {
  for (const auto& [node, endpoint] : report.own_endpoints) {
    const auto record = report.latest.find(records::node_key(node));
    if (record == report.latest.end()) continue;
    Answer<Registration> one = records::decode_registration(record->second);
    FARLIST_TRY(one);
    if (!report.is_from(node, one->node.incarnation)) continue;
    one->node.endpoint = endpoint;
    record->second.value = records::encode(*one);
  }
  return {};
}

// Ledgers::read_all for any number of seats.
Ledgers::Words read_in_turns(Ledgers& ledgers, const Seats& seats, uint32_t offset) {
  Ledgers::Words words;
  for (size_t first = 0; first < seats.size(); first += kLedgersAtOnce) {
    const auto some =
        std::span(seats).subspan(first, std::min(kLedgersAtOnce, seats.size() - first));
    words.merge(ledgers.read_all({some.begin(), some.end()}, offset, kTimeToAnswer));
  }
  return words;
}

}  // namespace

Answer<std::vector<Registration>> registrations_in(const Records& records) {
  std::vector<Registration> all;
  for (const auto& [key, record] : records) {
    if (!key.starts_with(records::kNodePrefix)) continue;
    const Answer<Registration> one = records::decode_registration(record);
    FARLIST_TRY(one);
    all.push_back(*one);
  }
  std::ranges::sort(all, {}, [](const Registration& one) { return one.node.id; });
  return all;
}

Answer<void> Members::call_roll() {
  FARLIST_TRY(follow_moves(report_));
  const Answer<std::vector<Registration>> nodes = registrations_in(report_.latest);
  const Answer<Council> council =
      Council::decode(record_in(report_.latest, std::string(kCouncilKey)));
  FARLIST_TRY(nodes);
  FARLIST_TRY(council);
  nodes_ = *nodes;
  council_ = *council;
  council_.cluster = ledgers_.cluster();  // J5 needs it, even if no council is remembered.
  answering_.clear();
  Seats living;
  for (const NodeInfo& node : silent()) living.push_back(Seat::of(node));
  const Ledgers::Words answered = read_in_turns(ledgers_, living, ledger::kMark);
  for (const Seat& seat : living) {
    if (answered.contains(seat.ledger)) {
      answering_.push_back(seat);
    } else if (report_.is_from(seat.node, seat.peer.incarnation)) {
      return failure(
          "node {} has reported through etcd, but does not answer this host at {}. Check the "
          "secret and the network",
          seat.node, seat.peer.endpoint);
    }
  }
  may_have_missed_a_call_ = show_unfollowed_writes(answered);
  return {};
}

// A write that has counted is behind the marks of a majority of the council (C1).
bool Members::show_unfollowed_writes(const Ledgers::Words& marks) const {
  const auto is_followed = [this](NodeId node, Mark mark) {
    if (etcd::is_being_rebuilt(etcd::generation_of(mark.count()))) return true;
    const bool is_void = etcd::is_being_rebuilt(etcd::generation_of(mark.count() + 1));
    if (is_void) return (mark.trace() & kUnfollowedBit) == 0;
    const auto timely = report_.timely_marks.find(node);
    return mark.word == 0 || report_.followed_marks.contains(mark.word) ||
           (timely != report_.timely_marks.end() && timely->second == mark.word);
  };
  Seats followed;
  Seats unfollowed;
  for (const Seat& seat : council_.members()) {
    const auto mark = marks.find(seat.ledger);
    if (mark == marks.end()) continue;
    (is_followed(seat.node, {mark->second}) ? followed : unfollowed).push_back(seat);
  }
  return !unfollowed.empty() && !council_.is_carried_by(followed, {});
}

bool Members::answers(NodeId node) const {
  return std::ranges::count(answering_, node, &Seat::node) != 0;
}

std::vector<NodeId> Members::unreported() const {
  std::vector<NodeId> ids;
  for (const Seat& seat : answering_) {
    if (!report_.own_leases.contains(seat.node)) ids.push_back(seat.node);
  }
  return ids;
}

std::vector<NodeInfo> Members::silent() const {
  std::vector<NodeInfo> found;
  for (const Registration& one : nodes_) {
    if (!one.node.ended && one.node.ledger != 0 && !answers(one.node.id)) found.push_back(one.node);
  }
  return found;
}

Answer<void> Members::look_for_waiters() {
  const auto is_of_interest = [this](NodeId id, const Wait& wait) {
    const auto is_retired = [&](const Registration& one) {
      return one.node.ended && one.node.incarnation == wait.incarnation;
    };
    return wait.cluster == ledgers_.cluster() && !answers(id) &&
           std::ranges::none_of(nodes_, is_retired);
  };
  return draft_.survey_waiters(is_of_interest).map([this](Waiters found) {
    waiters_ = std::move(found);
  });
}

bool Members::is_durable() const {
  return std::ranges::any_of(nodes_, [](const Registration& one) { return one.node.is_durable; });
}

std::string Members::advise(const std::string& machines, std::string_view effect) const {
  if (!waiters_.empty())
    return waiters_.describe() +
           ". Mend that, or if you cannot, stop such nodes. Then run this again";
  return fmt::format(
      "{} or reconnect {}, and run this again. {}, {}", is_durable() ? "Start, wake" : "Wake",
      machines, is_durable() ? "Only if their disks are gone" : "If they have rebooted or are gone",
      effect);
}

Answer<void> Members::rehearse() {
  FARLIST_TRY(learn_of_later_processes());
  return check_enough(answering_);
}

Seats Members::ended_among(const Seats& seats) const {
  std::vector<NodeInfo> records;
  for (const Registration& one : nodes_) records.push_back(one.node);
  return SeatNews::of(seats, records).ended;
}

bool Members::carry_the_council(const Seats& present) const {
  return council_.is_carried_by(present, ended_among(council_.members()));
}

// L4
bool Members::can_fence_the_silent(const Seats& present) const {
  return std::ranges::all_of(silent(), [&](const NodeInfo& node) {
    const Seats witnesses = remembered_lease(node).witnesses;
    return is_quorum(witnesses, present, /*has_record=*/true, ended_among(witnesses));
  });
}

// Otherwise the silent ones could go on believing another state, or make one with another run.
Answer<void> Members::check_enough(const Seats& present) const {
  if (carry_the_council(present)) return {};
  const bool can_retire = can_fence_the_silent(present) && present.size() == answering_.size();
  if (can_retire && may_give_up_data()) return {};
  const Seats accounted_for = either_of(present, ended_among(council_.members()));
  std::set<std::string> machines;
  for (const Seat& seat : council_.members()) {
    if (!includes(accounted_for, seat.ledger)) machines.insert(seat.peer.machine);
  }
  const std::string_view effect = can_retire     ? "--give-up-data retires their last processes"
                                  : is_durable() ? "restore a dump into a new cluster"
                                                 : "the directory cannot be rebuilt";
  return failure("too few machines answer. {}",
                 advise(fmt::format("{}", fmt::join(machines, ", ")), effect));
}

// The reports may be out of date, and a process exits once its record names another.
Answer<void> Members::learn_of_later_processes() {
  Records held;
  for (const std::string_view prefix : {records::kNodePrefix, records::kLeasePrefix}) {
    const Answer<std::vector<Record>> listed = draft_.list(prefix);
    FARLIST_TRY(listed);
    for (const Record& record : *listed) held[record.key] = record;
  }
  bool has_learned = false;
  for (const Registration& one : nodes_) {
    const Answer<bool> learned = learn_of_later_process(one.node, held);
    FARLIST_TRY(learned);
    has_learned |= *learned;
  }
  return has_learned ? call_roll() : Answer<void>();
}

// A process that has served has left beats of its term with its witnesses. One that has only joined
// an old state has not. So what etcd holds of a later process is believed if they bear it out.
Answer<bool> Members::learn_of_later_process(const NodeInfo& node, const Records& held) {
  const std::array keys{records::node_key(node.id), LeaseRecord::key(node.id)};
  const LeaseRecord known = remembered_lease(node);
  const Answer<Registration> named = records::decode_registration(record_in(held, keys[0]));
  const LeaseRecord lease = LeaseRecord::decode(record_in(held, keys[1])).value_or(LeaseRecord());
  const bool names_a_later = named && named->node.incarnation != node.incarnation &&
                             term_of(lease.beat) > term_of(known.beat);
  if (!names_a_later && report_.is_from(node.id, node.incarnation)) return false;

  Seats witnesses = answering_;
  std::erase_if(witnesses, [&](const Seat& one) { return !includes(known.witnesses, one.ledger); });
  if (names_a_later) witnesses = either_of(std::move(witnesses), lease.witnesses);
  uint64_t term = 0;
  for (const auto& [ledger, word] : read_in_turns(ledgers_, witnesses, ledger::beat_of(node.id))) {
    term = std::max(term, term_of({word}));
  }
  if (term <= term_of(known.beat)) return false;
  if (names_a_later && term == term_of(lease.beat) &&
      lease.incarnation == named->node.incarnation) {
    for (const std::string& key : keys) {
      const Record& later = held.at(key);
      report_.latest[key] = {key, later.value,
                             std::max(later.version, record_in(report_.latest, key).version)};
    }
    return true;
  }
  // A process that was remembered before it had a lease has made those beats itself.
  if (known.incarnation != node.incarnation || may_give_up_data()) return false;
  return failure(
      "node {} has had a later process than the others remember, which may hold copies. {}",
      node.id, advise(node.machine, "add --give-up-data"));
}

// Gives every ledger a mark that no state has: the last count of the generation before the new one,
// which this gives. The request is checked after the marks were read, so a run that has been
// overtaken chooses no generation above that of its successor, and cannot void that.
Answer<uint64_t> Members::void_marks() {
  for (int tries = 0; tries < kMostAttempts; ++tries) {
    Ledgers::Words marks = read_in_turns(ledgers_, answering_, ledger::kMark);
    const Answer<uint64_t> held = draft_.generation();
    FARLIST_TRY(held);
    FARLIST_TRY(draft_.check_not_overtaken());
    uint64_t latest = *held;
    for (const auto& [ledger, word] : marks) {
      latest = std::max(latest, etcd::generation_of(Mark{word}.count() + 1));
    }
    const uint64_t generation = etcd::generation_for_rebuilding(latest);
    if (generation >= etcd::kGenerations - 1)
      return failure("the directory has used up its generations");
    may_have_missed_a_call_ |= show_unfollowed_writes(marks);
    uint32_t trace = fabric::draw_id() % etcd::kTraces & ~kUnfollowedBit;
    if (may_have_missed_a_call_) trace |= kUnfollowedBit;
    const Mark own = Mark::of({.trace = trace, .count = etcd::first_count_of(generation) - 1});
    for (const Seat& seat : answering_) {
      auto mark = marks.find(seat.ledger);
      while (mark != marks.end() && Mark{mark->second}.count() < own.count()) {
        ledgers_.cas(seat, ledger::kMark, mark->second, own.word);
        marks.erase(mark);
        marks.merge(ledgers_.read_all({seat}, ledger::kMark, kTimeToAnswer));
        mark = marks.find(seat.ledger);
      }
    }
    Seats present = answering_;
    std::erase_if(present, [&](const Seat& seat) { return !marks.contains(seat.ledger); });
    FARLIST_TRY(check_enough(present));
    const auto is_own = [&](const auto& mark) { return mark.second == own.word; };
    if (std::ranges::all_of(marks, is_own)) return generation;
  }
  return failure("another `recover` is running, on another etcd");
}

LeaseRecord Members::remembered_lease(const NodeInfo& node) const {
  if (report_.is_from(node.id, node.incarnation)) return report_.own_leases.at(node.id);
  return LeaseRecord::decode(record_in(report_.latest, LeaseRecord::key(node.id)))
      .value_or(LeaseRecord());
}

// A fence (L4) counts on the record, so the record must have its last beat again.
Answer<LeaseRecord> Members::lease_of(const NodeInfo& node) {
  Answer<LeaseRecord> lease =
      LeaseRecord::decode(record_in(report_.latest, LeaseRecord::key(node.id)));
  FARLIST_TRY(lease);
  const Beat last = lease->beat.last_of_term();
  bool is_fenced = lease->incarnation == node.incarnation && (node.ended || lease->beat == last);
  if (!is_fenced) lease = remembered_lease(node);
  Seats witnesses = answering_;
  std::erase_if(witnesses,
                [&](const Seat& one) { return !includes(lease->witnesses, one.ledger); });
  for (const auto& [ledger, word] : read_in_turns(ledgers_, witnesses, ledger::beat_of(node.id))) {
    is_fenced |= word == lease->beat.last_of_term().word;
  }
  if (is_fenced) lease->beat = lease->beat.last_of_term();
  if (node.is_durable && !node.ended && !report_.is_from(node.id, node.incarnation)) {  // W16
    if (lease->incarnation != node.incarnation) {
      lease = LeaseRecord{node.incarnation, lease->beat.first_of_next_term()};
    }
    lease->is_hearsay = true;
  }
  return lease;
}

uint64_t Members::fresh_version(const std::string& key) const {
  return record_in(report_.latest, key).version + kSpareVersions;
}

// The settings come last, since nodes that wait for them would take ids that are still free.
Answer<void> Members::restore() {
  const Answer<uint64_t> generation = void_marks();
  FARLIST_TRY(generation);
  // Again, since this run may have stalled, and only now can no process begin to serve.
  FARLIST_TRY(learn_of_later_processes());
  std::vector<Record> wanted;
  const auto add = [&](const std::string& key, const std::string& value) {
    wanted.push_back({key, value, fresh_version(key)});
  };
  add(std::string(kCouncilKey), council_.encode());
  // It fails the proposals that were checked in the lost state (R12).
  add(std::string(records::kBarrierKey), std::to_string(fabric::draw_id()));
  for (Registration one : nodes_) {
    NodeInfo& node = one.node;
    if (may_have_missed_a_call_ && !node.ended) {  // So the chroniclers tell a later run.
      node.missed_calls = std::max(node.missed_calls, RollCall::kCallsUntilAbsent / 2);
    }
    // Its homes may go on without it, as after a roll call, and a later run must know that (P4).
    if (!node.ended && !answers(node.id)) node.missed_calls = RollCall::kCallsUntilAbsent;
    add(records::node_key(node.id), records::encode(one));
    const Answer<LeaseRecord> lease = lease_of(node);
    FARLIST_TRY(lease);
    if (lease->incarnation != 0) add(LeaseRecord::key(node.id), lease->encode());
  }
  const Record settings = record_in(report_.latest, std::string(records::kSettingsKey));
  add(settings.key, with_a_restore_in_doubt(settings));
  FARLIST_TRY(draft_.put(wanted));
  return draft_.begin_generation(*generation);
}

}  // namespace farlist::recovery
