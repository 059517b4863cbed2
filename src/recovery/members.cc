#include "recovery/members.h"

#include <algorithm>

#include "directory/records.h"
#include "mirror/roll_call.h"

namespace farlist::recovery {
namespace {

constexpr size_t kLedgersAtOnce = 16;
constexpr Nanos kTimeToAnswer = 2 * kSecond;
constexpr int kMostAttempts = 8;
// More writes than a record can have had since it was remembered. Clients ignore a node's record
// unless its version is above the last that they have read, and no late CAS may match by chance.
constexpr uint64_t kSpareVersions = uint64_t{1} << 24;

Record record_in(const Records& records, const std::string& key) {
  const auto found = records.find(key);
  return found == records.end() ? Record{key} : found->second;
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

Answer<Members> Members::find(const Report& report, Ledgers& ledgers) {
  const Answer<std::vector<Registration>> nodes = registrations_in(report.latest);
  const Answer<Council> council =
      Council::decode(record_in(report.latest, std::string(kCouncilKey)));
  FARLIST_TRY(nodes);
  FARLIST_TRY(council);
  Members members(report, ledgers);
  members.nodes_ = *nodes;
  members.council_ = *council;
  Seats living;
  for (const auto& [node, process, installation] : *nodes) {
    if (!node.ended && node.ledger != 0) living.push_back(Seat::of(node));
  }
  const Ledgers::Words answered = members.read_all(living, ledger::kMark);
  for (const Seat& seat : living) {
    const auto own = report.own_leases.find(seat.node);
    if (answered.contains(seat.ledger)) {
      members.answering_.push_back(seat);
    } else if (own != report.own_leases.end() && own->second.incarnation == seat.peer.incarnation) {
      return failure(
          "node {} has reported through etcd, but does not answer this host at {}. Check the "
          "secret and the network",
          seat.node, seat.peer.endpoint);
    }
  }
  FARLIST_TRY(members.check_enough(answered));
  return members;
}

bool Members::answers(NodeId node) const {
  return std::ranges::count(answering_, node, &Seat::node) != 0;
}

Ledgers::Words Members::read_all(const Seats& seats, uint32_t offset) {
  Ledgers::Words words;
  for (size_t first = 0; first < seats.size(); first += kLedgersAtOnce) {
    const auto some =
        std::span(seats).subspan(first, std::min(kLedgersAtOnce, seats.size() - first));
    words.merge(ledgers_.read_all({some.begin(), some.end()}, offset, kTimeToAnswer));
  }
  return words;
}

// Otherwise the silent ones could go on believing another state, or make one with another run.
Answer<void> Members::check_enough(const Ledgers::Words& answered) const {
  std::vector<NodeInfo> records;
  for (const Registration& one : nodes_) records.push_back(one.node);
  const Seats ended = SeatNews::of(council_.members(), records).ended;
  Seats present;
  std::set<std::string> silent;
  for (const Seat& seat : council_.members()) {
    if (answered.contains(seat.ledger)) {
      present.push_back(seat);
    } else if (!includes(ended, seat.ledger)) {
      silent.insert(seat.peer.machine);
    }
  }
  if (council_.is_carried_by(present, ended)) return {};
  return failure("too few machines answer. Wake or reconnect {}", fmt::join(silent, ", "));
}

// Gives every ledger a mark that no state has: the last count of the generation before the new one,
// which this gives. The request is checked after the marks were read, so a run that has been
// overtaken chooses no generation above that of its successor, and cannot void that.
Answer<uint64_t> Members::void_marks(Draft& draft) {
  for (int tries = 0; tries < kMostAttempts; ++tries) {
    Ledgers::Words marks = read_all(answering_, ledger::kMark);
    const Answer<uint64_t> held = draft.generation();
    FARLIST_TRY(held);
    FARLIST_TRY(draft.check_not_overtaken());
    uint64_t latest = *held;
    for (const auto& [ledger, word] : marks) {
      latest = std::max(latest, etcd::generation_of(Mark{word}.count() + 1));
    }
    const uint64_t generation = etcd::generation_for_rebuilding(latest);
    if (generation >= etcd::kGenerations - 1)
      return failure("the directory has used up its generations");
    const Mark own = Mark::of({.trace = static_cast<uint32_t>(fabric::draw_id() % etcd::kTraces),
                               .count = etcd::first_count_of(generation) - 1});
    for (const Seat& seat : answering_) {
      auto mark = marks.find(seat.ledger);
      while (mark != marks.end() && Mark{mark->second}.count() < own.count()) {
        ledgers_.cas(seat, ledger::kMark, mark->second, own.word);
        marks.erase(mark);
        marks.merge(ledgers_.read_all({seat}, ledger::kMark, kTimeToAnswer));
        mark = marks.find(seat.ledger);
      }
    }
    FARLIST_TRY(check_enough(marks));
    const auto is_own = [&](const auto& mark) { return mark.second == own.word; };
    if (std::ranges::all_of(marks, is_own)) return generation;
  }
  return failure("another `recover` is running, on another etcd");
}

// A fence (L4) counts on the record, so the record must have its last beat again.
Answer<LeaseRecord> Members::lease_of(const NodeInfo& node) {
  Answer<LeaseRecord> lease =
      LeaseRecord::decode(record_in(report_.latest, LeaseRecord::key(node.id)));
  FARLIST_TRY(lease);
  const Beat last = lease->beat.last_of_term();
  bool is_fenced = lease->incarnation == node.incarnation && (node.ended || lease->beat == last);
  const auto own = report_.own_leases.find(node.id);
  if (!is_fenced && own != report_.own_leases.end() &&
      own->second.incarnation == node.incarnation) {
    lease = own->second;
  }
  Seats witnesses = answering_;
  std::erase_if(witnesses,
                [&](const Seat& one) { return !includes(lease->witnesses, one.ledger); });
  for (const auto& [ledger, word] : read_all(witnesses, ledger::beat_of(node.id))) {
    is_fenced |= word == lease->beat.last_of_term().word;
  }
  if (is_fenced) lease->beat = lease->beat.last_of_term();
  return lease;
}

uint64_t Members::fresh_version(const std::string& key) const {
  return record_in(report_.latest, key).version + kSpareVersions;
}

// The settings come last, since nodes that wait for them would take ids that are still free.
Answer<void> Members::restore(Draft& draft) {
  const Answer<uint64_t> generation = void_marks(draft);
  FARLIST_TRY(generation);
  std::vector<Record> wanted;
  const auto add = [&](const std::string& key, const std::string& value) {
    wanted.push_back({key, value, fresh_version(key)});
  };
  add(std::string(kCouncilKey), council_.encode());
  // It fails the proposals that were checked in the lost state (R12).
  add(std::string(records::kBarrierKey), std::to_string(fabric::draw_id()));
  for (Registration one : nodes_) {
    NodeInfo& node = one.node;
    // Its homes may go on without it, as after a roll call, and a later run must know that (P4).
    if (!node.ended && !answers(node.id)) node.missed_calls = RollCall::kCallsUntilAbsent;
    add(records::node_key(node.id), records::encode(one));
    const Answer<LeaseRecord> lease = lease_of(node);
    FARLIST_TRY(lease);
    if (lease->incarnation != 0) add(LeaseRecord::key(node.id), lease->encode());
  }
  const Record settings = record_in(report_.latest, std::string(records::kSettingsKey));
  add(settings.key, settings.value);
  FARLIST_TRY(draft.put(wanted));
  return draft.begin_generation(*generation);
}

}  // namespace farlist::recovery
