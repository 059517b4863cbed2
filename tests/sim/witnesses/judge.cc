#include "sim/witnesses/judge.h"

#include <algorithm>

#include "directory/records.h"
#include "sim/witnesses/node.h"

namespace farlist::witnesses {

Judge::Life& Judge::life_of(const NodeInfo& process) {
  return lives_.try_emplace(process.incarnation, Life{process.id}).first->second;
}

void Judge::note_record(const Record& record) {
  if (record.key == kCouncilKey && record.version > 2) ++tally_[Rare::kCouncilChanged];
  if (record.key.starts_with(records::kLeasePrefix)) {
    uint64_t& latest = recorded_beats_[record.key];
    latest = std::max(latest, LeaseRecord::decode(record).value().beat.word);
  }
  if (!record.key.starts_with(records::kNodePrefix)) return;
  const NodeInfo node = records::decode_registration(record).value().node;
  const LedgerId last = std::exchange(ledgers_[node.id], node.ledger);
  if (last != node.ledger) gone_ledgers_.insert(last);
  if (node.ended) gone_ledgers_.insert(node.ledger);
  exited_ledgers_.erase(node.ledger);
  if (node.has_exited) exited_ledgers_.insert(node.ledger);
  served_.erase(last);
  if (!node.ended) served_.insert(node.ledger);
  const Seats members = etcd_.state().council.members();
  const auto is_served = [&](const Seat& seat) { return served_.contains(seat.ledger); };
  was_deserted_ |= !members.empty() && std::ranges::none_of(members, is_served);
}

void Judge::note_word(const NodeInfo& process) {
  life_of(process).has_word = true;
  note_end_without_majority(process.ledger);
}

void Judge::note_copy(const Node& original) {
  Life& life = life_of(original.info());
  life.is_copied = true;
  life.first_copied_at = std::min(life.first_copied_at, original.copied_at());
  copied_ledgers_.insert(original.info().ledger);
}

void Judge::note_vote(const Node& voter, uint32_t offset, uint64_t found, uint64_t left) {
  const auto is_of_a_fork = [&](const State& state) {
    return counted_ != nullptr && !counted_->has(state) && !state.has(*counted_);
  };
  // X3. A second history counts, of which the first is then a fork.
  const auto is_believed = [&](const State& state) {
    return is_of_a_fork(state) && council_has_forgotten_ && tally_[Rare::kCouncilForgot] != 0;
  };
  // `recover` leaves such a mark, which no state has.
  const auto is_void = [](Mark mark) {
    return etcd::generation_of(mark.count() + 1) != etcd::generation_of(mark.count());
  };
  if (offset == ledger::kMark && (is_void({found}) || is_void({left}))) {
    if (left < found) timeline_.fail("S6: the mark of {} goes back past a recovery", voter.name());
  } else if (offset == ledger::kMark && found != 0 && left != found &&
             !etcd_.state_of({left}).has(etcd_.state_of({found})) &&
             !is_of_a_fork(etcd_.state_of({found})) && !is_believed(etcd_.state_of({left}))) {
    timeline_.fail("S6: the mark of {} is replaced by one that lacks it", voter.name());
  }
  if (exited_ledgers_.contains(voter.info().ledger) &&
      copied_ledgers_.contains(voter.info().ledger)) {
    for (auto& [incarnation, life] : lives_) {
      life.has_vote_from_the_dead |= life.is_being_fenced && offset == ledger::beat_of(life.node);
    }
  }
  uint64_t& latest = words_[{voter.info().ledger, offset}];
  const bool has_forgotten = found != latest;
  if (left != found) latest = left;
  if (!has_forgotten) return;
  if (!copied_ledgers_.contains(voter.info().ledger)) {
    return timeline_.fail("the ledger of {} has lost a word", voter.name());
  }
  if (offset == ledger::kMark) council_has_forgotten_ |= etcd_.has_been_put_back();
  note_forgetting(offset);
}

void Judge::note_forgetting(uint32_t offset) {
  for (auto& [incarnation, life] : lives_) {
    if (offset < ledger::beat_of(life.node) || offset >= ledger::beat_of(life.node + 1)) continue;
    life.is_forgotten |= life.is_copied || life.is_being_fenced;
  }
}

void Judge::note_witnesses(const Node& process, const Seats& witnesses) {
  std::vector<Seats>& all = life_of(process.info()).witnesses;
  if (!all.empty() && all.back() == witnesses) return;
  if (!all.empty()) ++tally_[Rare::kWitnessesChanged];
  all.push_back(witnesses);
}

void Judge::note_quorum(const Node& process, Beat beat) {
  Life& life = life_of(process.info());
  if (process.lease().has_deputies()) life.had_deputies_at = timeline_.now();
  const auto is_known = [&](const Quorum& quorum) { return quorum.beat == beat; };
  if (std::any_of(life.quorums.rbegin(), life.quorums.rend(), is_known)) return;
  // A twin on a copied disk has the disk's beat, but never asks for it (L14). The original may hear
  // the votes for that one late, and it is no beat of its own.
  const std::optional<Quorum> rivals = stale_since(process);
  if (rivals && !rivals->holder->has_made(beat) && !excuses_stale(life)) {
    timeline_.fail("S1: {} has a quorum for a beat, and so has another copy", process.name());
  }
  if (process.is_a_copy()) ++tally_[Rare::kCopyWentOn];
  life.quorums.push_back({beat, timeline_.moment(), timeline_.now(), &process});
}

void Judge::note_question(const Node& process) {
  if (is_stale(process)) ++tally_[Rare::kStaleCopyAsked];
  if (life_of(process.info()).fence != nullptr) ++tally_[Rare::kFencedNodeAsked];
}

void Judge::note_write(uint64_t found, uint64_t value) { overwritten_[value] = found; }

void Judge::note_fence_begun(const NodeInfo& process) { life_of(process).is_being_fenced = true; }

void Judge::note_fence(const NodeInfo& process, const State& written) {
  ++tally_[Rare::kFenced];
  Life& life = life_of(process);
  if (life.fence != nullptr) return;
  life.fenced_at = timeline_.moment();
  life.fence = &written;
}

void Judge::note_word_left(const Node& voter, uint32_t offset, uint64_t left) {
  words_[{voter.info().ledger, offset}] = left;
}

void Judge::note_lag(const Node& voter, std::span<const uint64_t> ledger) {
  const auto given = [&](uint32_t offset) { return words_[{voter.info().ledger, offset}]; };
  const auto kept = [&](uint32_t offset) { return ledger[offset / sizeof(uint64_t)]; };
  for (auto& [incarnation, life] : lives_) {
    const uint32_t beat = ledger::beat_of(life.node);
    const uint32_t stamp = ledger::stamp_of(life.node);
    life.lags.push_back({{{given(beat)}, given(stamp)}, {{kept(beat)}, kept(stamp)}});
  }
}

// What its ledger has lost was a vote, or was never answered (S7).
void Judge::check_resumption(const Question& asked, const Node& process,
                             std::span<const uint64_t> ledger, uint64_t word, Vote of_disk) {
  ++tally_[Rare::kResumed];
  Life& life = life_of(process.info());
  if (process.is_a_copy()) {
    note_copy(process);
    const auto would_have_told = [&](const Lag& lag) {
      return lag.given.outruns(of_disk) && !lag.kept.outruns(of_disk);
    };
    life.is_forgotten |= std::ranges::any_of(life.lags, would_have_told);
  } else {
    for (auto& [place, latest] : words_) {
      if (place.first != process.info().ledger) continue;
      const uint64_t kept = ledger[place.second / sizeof(uint64_t)];
      if (std::exchange(latest, kept) == kept) continue;
      for (auto& [incarnation, other] : lives_) {
        other.is_forgotten |= other.is_copied && place.second == ledger::beat_of(other.node);
      }
    }
  }
  const bool may_be_unheard = life.had_deputies_at >= life.first_copied_at;
  const std::optional<Quorum> stale = stale_since(process);
  const bool was_stale = stale && stale->moment < asked.swap.asked_at;
  if (!was_stale && (descends_from(word, asked.swap.owed) || may_be_unheard)) return;
  if (life.is_copied && excuses_stale(life)) return;
  const bool is_unheard = asked.read != nullptr && has_an_old_record(*asked.read, process.info());
  if (life.is_copied && is_unheard && excuse(Rare::kUnheardRecord)) return;
  timeline_.fail("S8: {} resumes from an old disk", process.name());
}

void Judge::check_refusal(const Node& process, disk::Restart restart, bool is_of_a_copy) {
  const Life& life = life_of(process.info());
  if (is_of_a_copy) {
    ++tally_[Rare::kOldDiskRefused];
  } else if (restart != disk::Restart::kEmptyForASuccessor && !life.is_copied &&
             !life.is_being_fenced) {
    timeline_.fail("S9: the sound log of {} is refused", process.name());
  }
}

Judge::Swap Judge::begin_swap(fabric::Incarnation process) {
  const Moment moment = timeline_.moment();
  overwritten_.push_back(0);
  const auto life = lives_.find(process);
  const uint64_t owed = life != lives_.end() ? life->second.acknowledged : 0;
  return {moment, moment, owed, overwritten_.size() - 1};
}

void Judge::check_swap(const Swap& swap, const Node& server, Nanos answered_at, uint64_t found) {
  Life& life = life_of(server.info());
  if (!descends_from(life.acknowledged, swap.value)) life.acknowledged = swap.value;

  if (life.fence != nullptr && swap.asked_at > life.fenced_at) {
    const bool is_unheard =
        life.has_word && etcd_.has_been_put_back() && !counted_->has(*life.fence);
    const bool is_excused = (life.is_forgotten && excuse(Rare::kWitnessesForgot)) ||
                            (life.has_vote_from_the_dead && excuse(Rare::kVoteFromTheDead)) ||
                            (council_has_forgotten_ && excuse(Rare::kCouncilForgot)) ||
                            (is_unheard && excuse(Rare::kUnheardRecord));
    if (!is_excused) timeline_.fail("S3: {} answers after its fence", server.name());
  }
  const bool had_deputies = life.had_deputies_at >= life.first_copied_at;
  const std::optional<Quorum> stale = stale_since(server);
  if (stale && swap.asked_at > stale->moment) {
    // A copy's clock has stood still until it was woken.
    const Nanos lease_end =
        std::max(stale->time, server.woken_at()) + server.real_span(Lease::kLength);
    const bool is_late = had_deputies && swap.busy_since < stale->moment && answered_at < lease_end;
    if (!(is_late && excuse(Rare::kLateAnswerOfATwin)) && !excuses_stale(life)) {
      timeline_.fail("S1: {} answers from stale memory", server.name());
    }
  } else if (!descends_from(found, swap.owed)) {
    const bool may_be_unheard = had_deputies && !(server.has_vmclock() && server.is_a_copy());
    const bool is_excused =
        may_be_unheard ? excuse(Rare::kUnheardLoss) : life.is_copied && excuses_stale(life);
    if (!is_excused) timeline_.fail("S2: {} has lost a write", server.name());
  }
}

void Judge::check_end(const Start& own, const Node& process, const LeaseRecord& proof,
                      const State& read) {
  const Start& first =
      life_of(process.info()).proofs.try_emplace(proof.dying_beat.word, own).first->second;
  const Start& start = proof.is_fenced() ? first : own;
  const std::optional<Quorum> stale = stale_since(process);
  if (!stale || stale->moment > start.moment || excuses_stale(life_of(process.info()))) return;
  if (!read.has(*start.directory) && excuse(Rare::kUnheardRecord)) return;
  timeline_.fail("S4: the end of {} passes for the node's", process.name());
}

void Judge::check_directory(const Start& start, const State& answering) {
  const auto has_no_majority = [&](const Seats& seats) {
    return !seats.empty() && 2 * count_gone(seats) >= seats.size();
  };
  if (has_no_majority(answering.council.seats) || has_no_majority(answering.council.outgoing)) {
    ++tally_[Rare::kCarriedByThoseLeft];
    const Seats members = answering.council.members();
    const auto is_served = [&](const Seat& seat) { return served_.contains(seat.ledger); };
    was_deserted_ |= std::ranges::none_of(members, is_served);
    const auto has_ended_alone = [&](const Seat& seat) {
      return ended_alone_.contains(seat.ledger);
    };
    council_has_forgotten_ |= etcd_.has_been_put_back() &&
                              (was_deserted_ || std::ranges::any_of(members, has_ended_alone));
  }
  if (etcd_.has_been_put_back()) ++tally_[Rare::kAnswerAfterPutBack];
  const bool is_old = start.directory != nullptr && !answering.has(*start.directory);
  const bool is_latest = counted_ == nullptr || answering.has(*counted_);
  if (is_latest) counted_ = &answering;
  if (!is_old && (is_latest || counted_->has(answering))) return;
  if (council_has_forgotten_ && excuse(Rare::kCouncilForgot)) return;
  timeline_.fail("S5: revision {} of etcd is believed, which lacks revision {}", answering.revision,
                 counted_->revision);
}

std::optional<Judge::Quorum> Judge::stale_since(const Node& process) const {
  const auto life = lives_.find(process.info().incarnation);
  if (life == lives_.end() || !life->second.is_copied) return std::nullopt;
  for (const Quorum& quorum : life->second.quorums) {
    if (!process.has_made(quorum.beat)) return quorum;
  }
  return std::nullopt;
}

bool Judge::descends_from(uint64_t value, uint64_t earlier) const {
  while (value != earlier && value != 0) value = overwritten_[value];
  return value == earlier;
}

size_t Judge::count_gone(const Seats& seats) const {
  return std::ranges::count_if(
      seats, [&](const Seat& seat) { return gone_ledgers_.contains(seat.ledger); });
}

// Hearsay says that it may be old, and so misleads nobody (W16).
bool Judge::has_an_old_record(const State& state, const NodeInfo& process) {
  const std::string key = LeaseRecord::key(process.id);
  for (const State* earlier = &state; earlier != nullptr; earlier = earlier->before) {
    for (const auto& [written, value] : earlier->puts) {
      if (written.substr(Etcd::kRoot.size()) != key) continue;
      const LeaseRecord record =
          LeaseRecord::decode(without_base({key, value.bytes, value.version})).value();
      return !record.is_hearsay && record.beat.word < recorded_beats_[key];
    }
  }
  return recorded_beats_.contains(key);
}

bool Judge::excuses_stale(const Life& life) {
  const auto are_gone = [&](const Seats& seats) { return 2 * count_gone(seats) > seats.size(); };
  if (life.is_forgotten || std::ranges::any_of(life.witnesses, are_gone)) {
    return excuse(Rare::kWitnessesForgot);
  }
  return council_has_forgotten_ && excuse(Rare::kCouncilForgot);
}

bool Judge::excuse(Rare limit) {
  if (tally_[limit]++ == 0) timeline_.trace("{}", kRareTexts[static_cast<size_t>(limit)]);
  return true;
}

}  // namespace farlist::witnesses
