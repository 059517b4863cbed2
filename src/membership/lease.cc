#include "membership/lease.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace farlist {
namespace {

// Before a witness whose connection broke is asked again, or a record that has not sufficed.
constexpr Nanos kRetryPause = 100 * kMillisecond;
// How long a witness is waited for before the record is asked to stand in. While a client waits
// that is a few of the usual reply times. Otherwise it is long, to keep beats away from etcd.
constexpr Nanos kLeastPatience = 3 * kMillisecond;
constexpr Nanos kMostPatience = 500 * kMillisecond;
constexpr Nanos kPatienceInReplyTimes = 4;

}  // namespace

Nanos Lease::step(Host& host) {
  fabric::Gate& gate = host.gate();
  if (is_outrun_) {
    gate.shut();
    return kBeatPeriod;
  }
  if (!is_enrolled()) {
    enrol(host, gate.now());
    return kRetryPause;
  }
  if (round_ && is_carried_by(round_->in_favour, round_->has_record)) {
    end_round(gate, *round_);
    round_.reset();
  }
  if (!round_) begin_round_if_due(host);
  const Nanos now = gate.now();
  const Nanos due = round_ ? canvass(host, *round_, now) : next_beat_at_;
  if (change_ == Change::kAwaitsRecord) visit_if_due(host, now, {});
  return due - now;
}

bool Lease::is_carried_by(const Seats& in_favour, bool has_record) const {
  return is_quorum(witnesses_, in_favour, has_record, ended_) &&
         (change_ == Change::kNone || is_quorum(next_witnesses_, in_favour, has_record, ended_));
}

void Lease::enrol(Host& host, Nanos now) {
  if (!wish_ || is_visiting_) return;
  witnesses_ = *wish_;
  visit_if_due(host, now, {});
}

void Lease::take_up_wish() {
  const std::optional<Seats> wish = std::exchange(wish_, std::nullopt);
  if (!wish || *wish == witnesses_) return;
  next_witnesses_ = *wish;
  change_ = Change::kAwaitsQuorums;
  next_beat_at_ = 0;
}

// A challenge between two beats only has the last one confirmed.
void Lease::begin_round_if_due(Host& host) {
  fabric::Gate& gate = host.gate();
  const Round round{.began = gate.now(), .ticket = gate.asked()};
  if (change_ == Change::kNone) take_up_wish();
  if (round.began >= next_beat_at_) {  // L2
    beat_ = beat_.next(host.draw());
    host.note_beat(beat_);
    next_beat_at_ = round.began + kBeatPeriod;
  } else if (!gate.is_challenged()) {
    return;
  }
  ++rounds_;
  round_ = round;
  host.ledgers().begin_round();
}

void Lease::end_round(fabric::Gate& gate, const Round& round) {
  gate.open(round.ticket, round.began + kLength);  // L3
  if (change_ == Change::kAwaitsQuorums) change_ = Change::kAwaitsRecord;
}

// Asks those who have not voted, and the record if they are unlikely to suffice. Gives the time at
// which to look again.
Nanos Lease::canvass(Host& host, const Round& round, Nanos now) {
  const Nanos patience =
      host.gate().is_challenged()
          ? std::clamp(kPatienceInReplyTimes * usual_reply_time_, kLeastPatience, kMostPatience)
          : kMostPatience;
  const Seats all = electorate();
  Seats hoped = round.in_favour;
  Nanos due = now + kRetryPause;
  for (const Seat& witness : all) {
    if (includes(round.in_favour, witness.ledger)) continue;
    Contact& contact = contacts_[witness.peer.incarnation];
    if (!contact.is_asked && (!contact.is_broken || now >= contact.sent_at + kRetryPause)) {
      host.ledgers().cas(witness, ledger::beat_of(self_), contact.guess, beat_.word);
      contact.is_asked = true;
      contact.sent = beat_;
      contact.sent_in = rounds_;
      contact.sent_at = now;
      if (!contact.silent_since) contact.silent_since = now;
    }
    const Nanos overdue_at = contact.silent_since.value_or(now) + patience;
    if (contact.is_broken || now >= overdue_at) continue;
    hoped.push_back(witness);
    due = std::min(due, overdue_at);
  }
  if (!is_carried_by(hoped, /*has_record=*/true)) {
    visit_if_due(host, now, all);  // Some may have ended (L6), or moved.
  } else if (!round.has_record && !is_carried_by(hoped, /*has_record=*/false)) {
    visit_if_due(host, now, {});
  }
  return due;
}

void Lease::visit_if_due(Host& host, Nanos now, Seats to_look_up) {
  if (is_visiting_ || now < next_visit_at_) return;
  is_visiting_ = true;
  const Seats& witnesses = change_ == Change::kAwaitsRecord ? next_witnesses_ : witnesses_;
  host.begin_visit({rounds_, beat_, witnesses, std::move(to_look_up)});
}

void Lease::hear(const Ledgers::Reply& reply, Nanos now) {
  if (reply.found && beat_.is_outrun_by(*reply.found)) is_outrun_ = true;
  Contact& contact = contacts_[reply.seat.peer.incarnation];
  FARLIST_CHECK(contact.is_asked);
  contact.is_asked = false;
  contact.is_broken = !reply.found;
  if (!reply.found) return;

  constexpr Nanos kSamplesInMean = 8;
  const Nanos taken = std::min(now - contact.sent_at, kMostPatience);
  usual_reply_time_ += (taken - usual_reply_time_) / kSamplesInMean;
  contact.silent_since.reset();
  // An heir may have taken up a ledger that had ended.
  std::erase_if(ended_, [&](const Seat& seat) { return seat.ledger == reply.seat.ledger; });
  const bool has_it = reply.found == reply.expected || reply.found == contact.sent.word;
  contact.guess = has_it ? contact.sent.word : *reply.found;
  if (has_it && round_ && contact.sent_in == rounds_) round_->in_favour.push_back(reply.seat);
}

void Lease::hear(const RecordVisit& visit, Nanos now) {
  FARLIST_CHECK(is_visiting_);
  is_visiting_ = false;
  if (visit.vote == RecordVisit::Vote::kOutrun) is_outrun_ = true;
  const bool is_in_favour = visit.vote == RecordVisit::Vote::kInFavour;
  const bool is_short_of_votes = !visit.to_look_up.empty();
  next_visit_at_ = !is_in_favour || is_short_of_votes ? now + kRetryPause : 0;
  if (!is_in_favour) return;

  recorded_beat_ = visit.beat;
  if (!is_enrolled()) {
    beat_ = visit.beat;
    witnesses_ = visit.witnesses;
  } else if (round_ && visit.round == rounds_) {
    round_->has_record = true;
  }
  if (change_ == Change::kAwaitsRecord && visit.witnesses == next_witnesses_) {
    witnesses_ = std::exchange(next_witnesses_, {});
    change_ = Change::kNone;
  }
  visit.news.apply_to(witnesses_);
  visit.news.apply_to(next_witnesses_);
  ended_ = either_of(std::move(ended_), visit.news.ended);
  forget_former_witnesses();
}

void Lease::forget_former_witnesses() {
  const Seats all = electorate();
  std::erase_if(ended_, [&](const Seat& seat) { return !includes(all, seat.ledger); });
  std::erase_if(contacts_, [&](const auto& entry) {
    const auto is_its = [&](const Seat& seat) { return seat.peer.incarnation == entry.first; };
    return !entry.second.is_asked && std::ranges::none_of(all, is_its);
  });
}

size_t Lease::missed_witnesses(Nanos now) const {
  return std::ranges::count_if(witnesses_, [&](const Seat& witness) {
    const auto contact = contacts_.find(witness.peer.incarnation);
    return contact != contacts_.end() &&
           now - contact->second.silent_since.value_or(now) > kMostPatience;
  });
}

}  // namespace farlist
