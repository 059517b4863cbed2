#include "membership/fate.h"

#include <algorithm>
#include <functional>
#include <set>

#include "base/log.h"
#include "base/wait_until.h"
#include "membership/lease.h"
#include "membership/seating.h"

namespace farlist {
namespace {

constexpr Nanos kTimeToTestify = kSecond;

// With the processes that now serve their ledgers.
struct Witnesses {
  Seats seats;
  Seats ended;

  static Answer<Witnesses> of(ClusterDirectory& directory, const LeaseRecord& record) {
    return look_up(directory, record.witnesses).map([&](const SeatNews& news) {
      Witnesses witnesses{record.witnesses, news.ended};
      news.apply_to(witnesses.seats);
      return witnesses;
    });
  }
};

// With the record, so many meet every quorum (L1).
size_t half_of(const Seats& witnesses) { return (witnesses.size() + 1) / 2; }

// Puts the last beat of the record's term into its witnesses' ledgers. Gives how many have it, and
// waits for no more than half of them.
size_t end_term(Ledgers& ledgers, NodeId node, const LeaseRecord& record) {
  const uint32_t offset = ledger::beat_of(node);
  const uint64_t last = record.beat.last_of_term().word;
  const uint32_t round = ledgers.begin_round();
  for (const Seat& witness : record.witnesses) ledgers.cas(witness, offset, 0, last);
  size_t fenced = 0;
  const Nanos until = ledgers.now() + 2 * kTimeToTestify;
  while (fenced < half_of(record.witnesses) && ledgers.awaits_reply() && ledgers.now() < until) {
    for (const Ledgers::Reply& reply : ledgers.collect(until - ledgers.now())) {
      if (reply.round != round || !reply.found) continue;
      if (*reply.found >= last || reply.found == reply.expected) {
        ++fenced;
      } else {
        ledgers.cas(reply.seat, offset, *reply.found, last);
      }
    }
  }
  return fenced;
}

}  // namespace

bool is_seen_beating(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& process) {
  const Answer<Witnesses> witnesses =
      Enrolment::of(directory, process).and_then([&](const Enrolment& held) {
        return Witnesses::of(directory, held.record);
      });
  if (!witnesses || witnesses->seats.empty()) return false;
  const auto read = [&] {
    return ledgers.read_all(witnesses->seats, ledger::beat_of(process.id), 2 * Lease::kBeatPeriod);
  };
  const Ledgers::Words before = read();
  if (before.empty()) return false;
  ledgers.pause(3 * Lease::kBeatPeriod);
  return std::ranges::any_of(read(), [&](const auto& now) {
    const auto earlier = before.find(now.first);
    const bool is_a_fence = now.second == Beat{now.second}.last_of_term().word;
    return earlier != before.end() && earlier->second != now.second && !is_a_fence;
  });
}

Answer<LeaseRecord> check_latest(ClusterDirectory& directory, Ledgers& ledgers,
                                 const NodeInfo& process, Beat beat, Testimonies* testimonies) {
  const Answer<Enrolment> held = Enrolment::of(directory, process);
  FARLIST_TRY(held);
  if (held->is_new) return held->record;
  const auto outrun = failure("it was retired, or a copy of it on another machine has outlived it");
  beat.word = std::max(beat.word, held->record.beat.first_of_term().word);
  if (beat.is_outrun_by(held->record.beat.word)) return outrun;

  const Answer<Witnesses> found = Witnesses::of(directory, held->record);
  FARLIST_TRY(found);
  const auto& [witnesses, ended] = *found;
  const uint32_t round = ledgers.begin_round();
  for (const Seat& witness : witnesses) ledgers.read(witness, ledger::beat_of(process.id));
  Seats in_favour;
  const Nanos until = ledgers.now() + kTimeToTestify;
  while (!is_quorum(witnesses, in_favour, /*has_record=*/true, ended)) {
    if (!ledgers.awaits_reply() || ledgers.now() >= until) {
      Seats silent = witnesses;
      const Seats accounted_for = either_of(in_favour, ended);
      std::erase_if(silent, [&](const Seat& one) { return includes(accounted_for, one.ledger); });
      const auto beats = testimonies != nullptr
                             ? testimonies->read(directory.store(), silent, process.id)
                             : std::nullopt;
      if (!beats) return failure("too few of the witnesses of node {} answer", process.id);
      if (std::ranges::any_of(*beats, std::bind_front(&Beat::is_outrun_by, beat))) return outrun;
      break;
    }
    for (const Ledgers::Reply& reply : ledgers.collect(until - ledgers.now())) {
      if (reply.round != round || !reply.found) continue;
      if (beat.is_outrun_by(*reply.found)) return outrun;
      in_favour.push_back(reply.seat);
    }
  }
  return LeaseRecord{process.incarnation, held->record.beat, witnesses};
}

// The record comes first, since the process could otherwise change its witnesses.
Answer<void> fence(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& process) {
  Answer<Enrolment> held = Enrolment::of(directory, process);
  FARLIST_TRY(held);
  LeaseRecord& record = held->record;
  const Answer<Witnesses> found = Witnesses::of(directory, record);
  FARLIST_TRY(found);
  const Seats& witnesses = found->seats;
  const size_t needed = half_of(witnesses);
  const auto too_few = [&](size_t count) {
    return failure(
        "node {} cannot be stopped from here: only {} of its {} witnesses answer, so it may be "
        "serving beside the others",
        process.id, count, witnesses.size());
  };
  const size_t answering = ledgers.answering(witnesses, kTimeToTestify).size();
  if (answering < needed) return too_few(answering);

  record.beat = record.beat.last_of_term();
  FARLIST_TRY(record.put(directory.store(), process.id));
  record.witnesses = witnesses;
  const size_t fenced = end_term(ledgers, process.id, record);
  if (fenced < needed) return too_few(fenced);
  ledgers.pause(Lease::kLength + Lease::kLength / 10);  // A tenth more, for a clock that runs slow.
  return {};
}

Answer<Coroner> Coroner::open(const std::string& cluster, const std::string& secret_file) {
  const Answer<Location> location = Location::resolve(cluster);
  FARLIST_TRY(location);
  auto directory = location->open_directory(secret_file, Heed::kObjections);
  FARLIST_TRY(directory);
  const Answer<ClusterSettings> settings = (*directory)->required_settings();
  FARLIST_TRY(settings);
  Coroner coroner;
  coroner.locks_ = location->place_of_locks();
  coroner.is_on_one_host_ = !location->folder().empty();
  coroner.directory_ = std::move(*directory);
  auto ledgers = open_ledgers(*location, secret_file, *settings);
  FARLIST_TRY(ledgers);
  coroner.ledgers_ = std::move(*ledgers);
  return coroner;
}

Fate Coroner::fate_of(const NodeInfo& process) { return examine(process, nullptr); }

Fate Coroner::fate_of_absentee(const NodeInfo& process) { return examine(process, &testimonies_); }

Fate Coroner::examine(const NodeInfo& process, Testimonies* testimonies) {
  if (process.ended || process.is_reservation()) return {Fate::kEnded};
  Remains remains = Remains::of(locks_, process.incarnation);
  if (remains.lock == Remains::Lock::kMissing) return {Fate::kUnknown};
  if (remains.lock == Remains::Lock::kHeld) return {Fate::kRunning};
  const Answer<LeaseRecord> lease = check_not_a_twin(process, remains.last_beat, testimonies);
  if (!lease) {
    if (testimonies != nullptr && !remains.ledger.empty()) {
      std::ignore =
          testimonies->give(directory_->store(), process, remains.ledger, ledgers_->now());
    }
    return {Fate::kUnknown, lease.error()};
  }
  return {.kind = Fate::kEnded, .ledger = std::move(remains.ledger), .lease = *lease};
}

// Before the end is recorded, this would spoil the proof for a second try.
void Coroner::stop_twins(NodeId node, const Fate& fate) {
  if (!fate.lease.witnesses.empty()) end_term(*ledgers_, node, fate.lease);
}

Answer<void> Coroner::check_not_beating(const NodeInfo& process) {
  if (!ledgers_ || !is_seen_beating(*directory_, *ledgers_, process)) return {};
  return failure(
      "node {} is still running, at {}: its witnesses hear it, although this host does not. "
      "Nothing changed; mend the network",
      process.id, process.endpoint);
}

// Its witnesses may be stopping in the same instant. So each serves its ledger until it has had its
// own answer, and one that has gone gets a moment to record that.
Answer<void> Coroner::record_own_end(const NodeInfo& self, Beat last,
                                     const std::function<void()>& stop_serving) {
  Answer<LeaseRecord> is_the_node;
  std::ignore = wait_until(kTimeToTestify, [&] {
    is_the_node = check_not_a_twin(self, last);
    return is_the_node.has_value();
  });
  stop_serving();
  FARLIST_TRY(is_the_node);
  return directory_->declare_ended(self);
}

// A process in another pid namespace stands for one on another machine, and is left to the roll
// call.
bool Coroner::sees_the_end_of(const Registration& one) const {
  return Remains::of(locks_, one.node.incarnation).lock == Remains::Lock::kReleased &&
         one.process.state() == ProcessIdentity::State::kEnded;
}

// A recorded end gives up the ledger. If that left a council of two, the silence of either would
// stop the other, even after this node had been started again. On one host no death is silent.
bool Coroner::has_the_third_vote(const NodeInfo& process) {
  if (!ledgers_ || is_on_one_host_) return false;
  const Answer<Council> council = directory_->store().get(kCouncilKey).and_then(Council::decode);
  if (!council) return true;
  std::set<std::string> voters;
  for (const Seat& seat : council->seats) voters.insert(seat.peer.machine);
  if (voters.size() != kLeastMachines || !voters.contains(process.machine)) return false;

  const Answer<std::vector<Registration>> registered = directory_->registrations();
  if (!registered) return true;
  for (const Registration& one : *registered) {
    const bool may_vote = one.node.ledger != 0 && !one.node.ended && !sees_the_end_of(one);
    if (may_vote) voters.erase(one.node.machine);
  }
  return voters == std::set{process.machine};
}

void Coroner::record_end_if_seen(NodeId node, fabric::Incarnation process) {
  if (Remains::of(locks_, process).lock != Remains::Lock::kReleased) return;
  const std::optional<Registration> last = directory_->registration(node).value_or(std::nullopt);
  if (!last || last->node.ended || last->node.incarnation != process) return;
  if (!sees_the_end_of(*last) || has_the_third_vote(last->node)) return;
  const Fate fate = fate_of(last->node);
  // The last step changes nothing if a new process has registered meanwhile.
  if (fate.kind != Fate::kEnded || !directory_->declare_ended(last->node)) return;
  stop_twins(node, fate);
  log::warn("The process of node {}, incarnation {:016x}, has ended.", node, process);
}

Answer<void> Coroner::bring_to_an_end(const NodeInfo& process, bool for_good) {
  const Fate fate = fate_of(process);
  if (fate.kind != Fate::kEnded && ledgers_) {
    FARLIST_TRY(fence(*directory_, *ledgers_, process));
  } else if (fate.kind == Fate::kRunning) {
    return failure(
        "node {} is only paused or cut off: its process has not ended, and could serve again. "
        "Wake it, or end it first",
        process.id);
  } else if (fate.kind != Fate::kEnded) {
    return failure(
        "node {} may only be paused or cut off: {} has no proof that its process has ended. Give "
        "--cluster as the node was given it",
        process.id, locks_.string());
  }
  FARLIST_TRY(directory_->declare_ended(process, for_good));
  stop_twins(process.id, fate);
  return {};
}

// The clone of a host that has a whole cluster has a cluster of its own, where the twin is the
// node.
Answer<LeaseRecord> Coroner::check_not_a_twin(const NodeInfo& process, Beat last,
                                              Testimonies* testimonies) {
  if (!ledgers_ || is_on_one_host_) return LeaseRecord();
  return check_latest(*directory_, *ledgers_, process, last, testimonies);
}

}  // namespace farlist
