#include "cluster/lease.h"

#include <poll.h>

#include <algorithm>

#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "base/log.h"
#include "base/thread.h"
#include "base/wait_until.h"
#include "directory/records.h"

namespace farlist {
namespace {

using fabric::Gate;

constexpr Nanos kLongestRound = kSecond;
constexpr Nanos kRetryPause = 20 * kMillisecond;
constexpr Nanos kLookPeriod = 200 * kMicrosecond;
// A witness that has owed a reply for so long is not waited for, if the record can stand in. The
// first is for when a client is waiting. The second keeps a crowded host's beats away from etcd.
constexpr Nanos kPatience = 20 * kMillisecond;
constexpr Nanos kPatienceOfABeat = 500 * kMillisecond;
constexpr Nanos kMissedAfter = 2 * kSecond;

size_t count_among(const Seats& some, const Seats& seats) {
  return std::ranges::count_if(seats,
                               [&](const Seat& seat) { return std::ranges::count(some, seat); });
}

// L1 and L6.
bool is_quorum(const Seats& witnesses, const Seats& for_it, bool record, const Seats& ended = {}) {
  if (2 * count_among(for_it, witnesses) + (record ? 1 : 0) > witnesses.size()) return true;
  return record && count_among(either_of(for_it, ended), witnesses) == witnesses.size();
}

Seats find_ended(Directory& directory, Seats seats) {
  std::vector<NodeId> ids;
  for (const Seat& seat : seats) ids.push_back(seat.node);
  const Directory::Answers<NodeInfo> nodes = directory.node_each(ids);
  Seats ended;
  for (size_t i = 0; i < seats.size(); ++i) {
    if (nodes[i] && seats[i].has_ended(*nodes[i])) ended.push_back(seats[i]);
  }
  return ended;
}

// The record of this very process, which is a new one, not yet put, if it has none. The node's own
// record is read second, so that a process which has been superseded cannot take its successor's.
Answer<LeaseRecord> record_of(ClusterDirectory& directory, const NodeInfo& process, bool& is_new) {
  const Answer<LeaseRecord> held = LeaseRecord::get(directory.store(), process.id);
  is_new = held && held->incarnation != process.incarnation;
  if (!is_new) return held;
  const Answer<NodeInfo> node = directory.node(process.id);
  FARLIST_TRY(node);
  if (node->incarnation != process.incarnation) {
    return failure("node {} has been started again", process.id);
  }
  return LeaseRecord{process.incarnation, held->beat.first_of_next_process(), {}, held->version};
}

}  // namespace

std::string LeaseRecord::key(NodeId node) {
  return fmt::format("{}{}", records::kLeasePrefix, node);
}

std::string LeaseRecord::encode() const {
  return fmt::format("{}\t{}\t{}", incarnation, beat.word, encode_seats(witnesses));
}

Answer<LeaseRecord> LeaseRecord::decode(const Record& record) {
  LeaseRecord lease{.version = record.version};
  if (record.version == 0) return lease;
  const std::vector<std::string> fields = absl::StrSplit(record.value, '\t');
  const std::optional<Seats> witnesses =
      fields.size() >= 3 ? decode_seats(fields[2]) : std::nullopt;
  if (!witnesses || !parse_decimal(fields[0], lease.incarnation) ||
      !parse_decimal(fields[1], lease.beat.word)) {
    return failure("the directory has a damaged record of a lease");
  }
  lease.witnesses = *witnesses;
  return lease;
}

Answer<LeaseRecord> LeaseRecord::get(Store& store, NodeId node) {
  return store.get(key(node)).and_then(decode);
}

Answer<void> LeaseRecord::put(Store& store, NodeId node) const {
  const std::string value = encode();
  const Answer<Record> held = store.put(key(node), value, version);
  FARLIST_TRY(held);
  if (held->value != value) return failure("the lease of node {} has just been renewed", node);
  return {};
}

// The record comes first, since the process could otherwise change its witnesses.
Answer<void> fence(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& node) {
  bool is_new = false;
  Answer<LeaseRecord> record = record_of(directory, node, is_new);
  FARLIST_TRY(record);
  const Seats& witnesses = record->witnesses;
  const uint32_t offset = ledger::beat_of(node.id);
  const auto too_few = [&](size_t count) {
    return failure(
        "node {} cannot be stopped from here: only {} of its {} witnesses answer, so it may be "
        "serving beside the others",
        node.id, count, witnesses.size());
  };
  auto words = ledgers.read_all(witnesses, offset, kLongestRound);
  if (2 * words.size() < witnesses.size()) return too_few(words.size());

  const Beat last = record->beat = record->beat.last();
  FARLIST_TRY(record->put(directory.store(), node.id));
  constexpr int kMostTries = 5;
  for (int tries = 0;; ++tries) {
    const auto has_it = [&](const auto& entry) { return entry.second >= last.word; };
    const size_t fenced = std::ranges::count_if(words, has_it);
    if (2 * fenced >= witnesses.size()) break;
    if (tries == kMostTries) return too_few(fenced);
    Seats answering = witnesses;
    std::erase_if(answering,
                  [&](const Seat& one) { return !words.contains(one.peer.incarnation); });
    for (const Seat& witness : answering) {
      const uint64_t word = words[witness.peer.incarnation];
      ledgers.cas(witness, offset, word, std::max(word, last.word));
    }
    words = ledgers.read_all(answering, offset, kLongestRound);
  }
  // A tenth more, for a clock that runs slow.
  std::this_thread::sleep_for(std::chrono::nanoseconds(Lease::kLength + Lease::kLength / 10));
  return {};
}

Answer<void> check_latest(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& node,
                          Beat beat) {
  bool is_new = false;
  const Answer<LeaseRecord> record = record_of(directory, node, is_new);
  FARLIST_TRY(record);
  if (is_new) return {};  // It has never served.
  beat.word = std::max(beat.word, Beat::Term::put(Beat::Term::of(record->beat.word)));
  const auto outrun = failure("a copy of that process has outlived it, so this machine is a clone");
  if (beat.is_outrun_by(record->beat.word)) return outrun;
  const Seats ended = find_ended(directory, record->witnesses);
  const uint32_t round = ledgers.begin_round();
  for (const Seat& witness : record->witnesses) ledgers.read(witness, ledger::beat_of(node.id));
  Seats for_it;
  for (const Nanos until = Gate::now() + kLongestRound;
       !is_quorum(record->witnesses, for_it, true, ended);) {
    if (!ledgers.awaits_reply() || Gate::now() > until) {
      return failure("too few of the witnesses of node {} answer", node.id);
    }
    for (const Ledgers::Reply& reply : ledgers.collect(kPatience)) {
      if (reply.round != round || !reply.found) continue;
      if (beat.is_outrun_by(*reply.found)) return outrun;
      for_it.push_back(reply.seat);
    }
  }
  return {};
}

Answer<void> Lease::start() {
  return start_thread([this] { keep(); }).map([&](std::thread&& own) { thread_ = std::move(own); });
}

Beat Lease::stop() {
  stopping_ = true;
  eventfd_write(parts_.gate.keepers_bell().get(), 1);
  if (thread_.joinable()) thread_.join();
  return beat_;
}

LeaseRecord Lease::record() const {
  const std::scoped_lock lock(mutex_);
  return {parts_.self.incarnation, recorded_, witnesses_};
}

void Lease::ask_for(Seats witnesses) {
  const std::scoped_lock lock(mutex_);
  wish_ = std::move(witnesses);
  eventfd_write(parts_.gate.keepers_bell().get(), 1);
}

// The first record has witnesses already. Hundreds of new nodes would otherwise all beat in etcd,
// and keep it too busy to take their witnesses.
void Lease::enrol() {
  for (bool has_chosen = false; !stopping_ && !is_outrun_ && beat_.word == 0;) {
    if (const std::scoped_lock lock(mutex_); !has_chosen && wish_) {
      witnesses_ = *std::exchange(wish_, std::nullopt);
      has_chosen = true;
    }
    if (has_chosen) visit_record(round_.number, false);
    std::ignore = wait_until(INT64_MAX, [this] {
      parts_.directory->poll();
      return !is_visiting_ || stopping_;
    });
    if (beat_.word == 0) nap(kBeatPeriod);
  }
  is_accepted_ = true;
}

// A challenge between two beats only has the last one confirmed.
void Lease::keep() {
  Gate& gate = parts_.gate;
  log::RateLimit limit;
  enrol();
  for (Nanos next_beat = 0, open_until = INT64_MAX; !stopping_ && !is_outrun_;) {
    const Nanos began = Gate::now();
    const bool had_next = next_.has_value();
    if (is_accepted_) take_up_wish();
    const bool is_due = began >= next_beat || (next_ && !had_next);
    if (is_accepted_ && !is_due && !next_ && !gate.is_challenged()) {
      nap(next_beat - began);
      continue;
    }
    if (is_accepted_ && is_due) {  // L2
      beat_ = beat_.next();
      is_accepted_ = false;
      next_beat = began + kBeatPeriod;
      parts_.lock.note_beat(beat_.word);
    }
    const Gate::Ticket ticket = gate.asked();
    if (!parts_.cut_off && hold_round()) {
      is_accepted_ = true;
      gate.open(ticket, open_until = began + kLength);  // L3
      continue;
    }
    if (!may_record_next_) next_.reset();
    if (Gate::now() > open_until) {
      log::warn(limit, "Node {} answers nothing, since too few of its witnesses answer it.",
                parts_.self.id);
    }
    if (!is_outrun_) std::this_thread::sleep_for(std::chrono::nanoseconds(kRetryPause));
  }
  gate.shut();
}

void Lease::take_up_wish() {
  const std::scoped_lock lock(mutex_);
  if (!next_ && wish_ != witnesses_) next_ = wish_;
  wish_.reset();
}

bool Lease::hold_round() {
  const Nanos began = Gate::now();
  const Seats& next = next_ ? *next_ : witnesses_;
  const Seats all = either_of(witnesses_, next);
  Round& round = round_ = {.number = parts_.ledgers->begin_round()};
  for (const Seat& witness : all) send_beat(witness, guesses_[witness.peer.incarnation]);

  const auto carries = [&](const Seats& for_it, bool record) {
    return is_quorum(witnesses_, for_it, record, round.record.ended) &&
           is_quorum(next, for_it, record, round.record.ended);
  };
  const auto is_silent_for = [&](const Seat& witness, Nanos span) {
    const auto since = owed_since_.find(witness.peer.incarnation);
    return since != owed_since_.end() && Gate::now() - since->second > span;
  };
  int visits = 0;  // The second is for L6.
  Nanos next_try = began + kBeatPeriod;
  bool is_carried = false;
  while (!stopping_ && !is_outrun_ &&
         Gate::now() - began < (visits == 0 ? kLongestRound : kLength)) {
    const bool has_record = round.record.vote == Vote::kFor;
    is_carried = carries(round.for_it, has_record) && (has_record || !may_record_next_);
    if (is_carried) break;

    if (Gate::now() > next_try) {  // So that a silent etcd does not hold the round up.
      next_try = Gate::now() + kBeatPeriod;
      for (const Seat& witness : round.broken) send_beat(witness, 0);
    }
    const Nanos patience = parts_.gate.is_challenged() ? kPatience : kPatienceOfABeat;
    Seats hoped = all;
    std::erase_if(hoped, [&](const Seat& witness) {
      return std::ranges::count(round.broken, witness) != 0 || is_silent_for(witness, patience);
    });
    const bool needs_record = may_record_next_ || !carries(hoped, false);
    const int wanted = !carries(hoped, true) ? 2 : static_cast<int>(needs_record);
    if (visits < wanted && !is_visiting_) visit_record(round.number, (visits = wanted) == 2);
    if (!is_visiting_ && Gate::now() - began > kLongestRound) break;
    if (!is_visiting_ && !parts_.ledgers->awaits_reply()) {
      nap(kBeatPeriod - (Gate::now() - began));
      break;
    }
    const Nanos look = std::clamp((Gate::now() - began) / 4, kLookPeriod, kPatience);
    for (const Ledgers::Reply& reply : parts_.ledgers->collect(is_visiting_ ? look : kPatience)) {
      hear(reply, round);
    }
    parts_.directory->poll();
  }
  misses_a_witness_ = std::ranges::any_of(
      witnesses_, [&](const Seat& witness) { return is_silent_for(witness, kMissedAfter); });
  if (!is_carried) return false;
  if (next_ && std::exchange(may_record_next_, true)) {  // L5
    const std::scoped_lock lock(mutex_);
    witnesses_ = *std::exchange(next_, std::nullopt);
    may_record_next_ = false;
  }
  return true;
}

void Lease::hear(const Ledgers::Reply& reply, Round& round) {
  const bool is_current = reply.round == round.number;
  if (!reply.found) {
    if (!is_current) return;
    round.broken = either_of(round.broken, {reply.seat});
    return;
  }
  owed_since_.erase(reply.seat.peer.incarnation);
  if (beat_.is_outrun_by(*reply.found)) {
    is_outrun_ = true;
  } else if (is_current && (reply.found == reply.expected || reply.found == beat_.word)) {
    round.for_it.push_back(reply.seat);
  } else if (is_current) {
    send_beat(reply.seat, *reply.found);
  } else if (reply.found != reply.expected) {
    guesses_[reply.seat.peer.incarnation] = *reply.found;
  }
}

void Lease::send_beat(const Seat& witness, uint64_t expected) {
  parts_.ledgers->cas(witness, ledger::beat_of(parts_.self.id), expected, beat_.word);
  guesses_[witness.peer.incarnation] = beat_.word;
  owed_since_.try_emplace(witness.peer.incarnation, Gate::now());
}

// It runs on the directory's thread, so that a silent etcd does not hold up the witnesses' beats.
void Lease::visit_record(uint32_t round, bool looks_for_ends) {
  const auto visit = std::make_shared<Visit>(Visit{.beat = beat_});
  const Seats to_record = may_record_next_ && next_ ? *next_ : witnesses_;
  const Seats all = looks_for_ends ? either_of(witnesses_, next_.value_or(Seats())) : Seats();
  auto job = [visit, to_record, all, self = parts_.self](Directory& plain) {
    auto& directory = static_cast<ClusterDirectory&>(plain);
    bool is_new = false;
    Answer<LeaseRecord> record = record_of(directory, self, is_new);
    if (!record) return;
    if (visit->beat.word == 0) visit->beat = {Beat::Term::put(Beat::Term::of(record->beat.word))};
    if (visit->beat.is_outrun_by(record->beat.word)) {
      visit->vote = Vote::kOutrun;
      return;
    }
    if (is_new || record->beat.word != visit->beat.word || record->witnesses != to_record) {
      record->beat = visit->beat;
      record->witnesses = to_record;
      if (!record->put(directory.store(), self.id)) return;
    }
    if (!all.empty()) visit->ended = find_ended(directory, all);
    visit->vote = Vote::kFor;
  };
  is_visiting_ = true;
  parts_.directory->submit(std::move(job), [this, visit, round] {
    is_visiting_ = false;
    if (visit->vote == Vote::kOutrun) is_outrun_ = true;
    if (round != round_.number) return;
    round_.record = *visit;
    const std::scoped_lock lock(mutex_);
    if (visit->vote == Vote::kFor) recorded_ = beat_ = visit->beat;
  });
}

void Lease::nap(Nanos span) const {
  pollfd bell{.fd = parts_.gate.keepers_bell().get(), .events = POLLIN, .revents = 0};
  span = std::max<Nanos>(span, 0);
  const timespec limit{span / kSecond, span % kSecond};
  eventfd_t rings = 0;
  if (ppoll(&bell, 1, &limit, nullptr) > 0) eventfd_read(bell.fd, &rings);
}

}  // namespace farlist
