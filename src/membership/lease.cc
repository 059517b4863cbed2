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
// Enough to connect to etcd again, and to log in.
constexpr Nanos kLongestLook = 250 * kMillisecond;

// Says whether the ledger now has the desired word, and makes the swap expect what it has.
bool settle(Ledgers::Swap& swap, uint64_t found) {
  swap.expected = found == swap.expected ? swap.desired : found;
  return swap.expected == swap.desired;
}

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
  if (batch_ && is_released_by(batch_->in_favour)) {
    gate.release(batch_->ticket);
    batch_.reset();
  }
  if (!round_) begin_round_if_due(host);
  if (!batch_) begin_batch_if_due(host);
  const Nanos now = gate.now();
  Nanos due = round_ || batch_ ? canvass(host, now) : next_beat_at_;
  if (!round_) due = std::clamp(next_beat_at_, now, std::max(now, due));
  if (change_ == Change::kAwaitsRecord || is_summoned()) visit_if_due(host, now, {});
  return std::min(due - now, vet_arrivals(host));
}

// L11. Gives the time until it should be called again.
Nanos Lease::vet_arrivals(Host& host) {
  fabric::Gate& gate = host.gate();
  const Nanos now = gate.now();
  if (look_ && (look_->is_answered || now >= look_->overdue_at)) {
    was_look_late_ = now >= look_->overdue_at;
  }
  if (look_ && look_->is_answered) {
    gate.vet(look_->arrival);
    look_.reset();
  }
  const fabric::Gate::Ticket latest = gate.arrivals();
  if (!gate.has_vetted(latest) && !look_ && !lacks_the_log_) {
    look_ = {latest, now + kLongestLook};
    host.begin_look();
  }
  // Clients take a node that keeps them waiting, while others do not, for failed.
  if (lacks_the_log_ || was_look_late_) gate.vet(latest);
  return look_ && now < look_->overdue_at ? look_->overdue_at - now : kBeatPeriod;
}

void Lease::hear_logged(const Answer<Beat>& logged) {
  lacks_the_log_ = !logged;
  if (logged && beat_.is_outrun_by(logged->word)) is_outrun_ = true;
}

void Lease::hear_look(const Answer<Beat>& logged) {
  hear_logged(logged);
  if (look_) look_->is_answered = true;
}

bool Lease::is_carried_by(const Seats& in_favour, bool has_record) const {
  return is_quorum(witnesses_, in_favour, has_record, ended_) &&
         (change_ == Change::kNone || is_quorum(next_witnesses_, in_favour, has_record, ended_));
}

// The first failure may be that of an old connection.
Seats Lease::refusing() const {
  Seats seats = electorate();
  std::erase_if(seats, [&](const Seat& witness) {
    const auto contact = contacts_.find(witness.peer.incarnation);
    return contact == contacts_.end() || contact->second.refusals < 2;
  });
  return seats;
}

bool Lease::is_released_by(const Seats& in_favour) const {
  const auto has_voted = [&](const Seat& deputy) { return includes(in_favour, deputy.ledger); };
  return is_carried_by(in_favour, /*has_record=*/false) ||
         (deputies_ && std::ranges::all_of(*deputies_, has_voted)) ||
         (is_carried_by(in_favour, /*has_record=*/true) && !refusing().empty() &&
          without(electorate(), either_of(in_favour, refusing())).empty());
}

bool Lease::is_summoned() const {
  return std::ranges::any_of(
      contacts_, [](const auto& entry) { return entry.second.summoned_in.has_value(); });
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
  Round round{{ballots_ + 1, gate.asked()}, gate.now()};
  if (change_ == Change::kNone) take_up_wish();
  if (round.began >= next_beat_at_) {  // L2
    beat_ = beat_.next(host.draw());
    host.note_beat(beat_);
    next_beat_at_ = round.began + kBeatPeriod;
    round.has_new_beat = true;
  } else if (!gate.is_challenged()) {
    return;
  }
  ++ballots_;
  round_ = round;
  host.ledgers().begin_round();
}

void Lease::end_round(fabric::Gate& gate, const Round& round) {
  carried_beat_ = beat_;
  gate.open(round.ticket, round.began + kLength);  // L3
  if (change_ == Change::kAwaitsQuorums) change_ = Change::kAwaitsRecord;
  if (is_carried_by(round.in_favour, /*has_record=*/false)) {
    deputies_.reset();
  } else if (round.has_new_beat) {
    deputies_ = round.in_favour;  // L8
  }
}

void Lease::begin_batch_if_due(Host& host) {
  if (!host.gate().holds_replies()) return;
  batch_ = {++ballots_, host.gate().close_batch()};
  notch_ = notch_.next(host.draw());  // L7
}

// Asks those who have not voted, and the record if they are unlikely to suffice. Gives the time at
// which to look again.
Nanos Lease::canvass(Host& host, Nanos now) {
  const Nanos patience =
      batch_ || host.gate().is_challenged()
          ? std::clamp(kPatienceInReplyTimes * usual_reply_time_, kLeastPatience, kMostPatience)
          : kMostPatience;
  const Seats all = electorate();
  Seats prompt;
  Nanos due = now + kRetryPause;
  for (const Seat& witness : all) {
    const auto lacks = [&](auto& one) { return one && !includes(one->in_favour, witness.ledger); };
    if (!lacks(round_) && !lacks(batch_)) continue;
    Contact& contact = contacts_[witness.peer.incarnation];
    if (contact.summoned_in && (contact.notch.expected & Notch::kSummons) == 0) continue;  // L10
    if (!contact.is_asked && (!contact.is_broken || now >= contact.sent_at + kRetryPause)) {
      contact.beat.desired = beat_.word;
      contact.notch.desired = notch_.word;
      host.ledgers().cas_two(witness, ledger::beat_of(self_), contact.beat, contact.notch);
      contact.is_asked = true;
      contact.sent_in = ballots_;
      contact.sent_at = now;
      if (!contact.silent_since) contact.silent_since = now;
    }
    const Nanos overdue_at = contact.silent_since.value_or(now) + patience;
    if (contact.is_broken || now >= overdue_at) continue;
    prompt.push_back(witness);
    due = std::min(due, overdue_at);
  }
  if (batch_ && is_released_by(batch_->in_favour)) due = now;  // It needs nobody (L6).
  if (!round_) {
    if (!is_released_by(either_of(batch_->in_favour, prompt))) next_beat_at_ = now;  // L8
    return due;
  }
  const Seats hoped = either_of(round_->in_favour, prompt);
  if (!is_carried_by(hoped, /*has_record=*/true)) {
    visit_if_due(host, now, all);  // Some may have ended (L6), or moved.
  } else if (!round_->has_record && !is_carried_by(hoped, /*has_record=*/false)) {
    visit_if_due(host, now, {});
  }
  return due;
}

void Lease::visit_if_due(Host& host, Nanos now, Seats to_look_up) {
  if (is_visiting_ || now < next_visit_at_) return;
  is_visiting_ = true;
  const Seats& witnesses = change_ == Change::kAwaitsRecord ? next_witnesses_ : witnesses_;
  host.begin_visit({ballots_, beat_, witnesses, std::move(to_look_up), is_summoned()});
}

void Lease::hear(const Ledgers::Reply& reply, Nanos now) {
  if (reply.found && beat_.is_outrun_by(*reply.found)) is_outrun_ = true;
  if (reply.found && notch_.is_outrun_by(reply.found_next)) is_outrun_ = true;
  Contact& contact = contacts_[reply.seat.peer.incarnation];
  FARLIST_CHECK(contact.is_asked);
  contact.is_asked = false;
  contact.is_broken = !reply.found;
  const bool is_refused = contact.is_broken && now - contact.sent_at < kRetryPause;
  contact.refusals = is_refused ? contact.refusals + 1 : 0;
  if (!reply.found) return;

  constexpr Nanos kSamplesInMean = 8;
  const Nanos taken = std::min(now - contact.sent_at, kMostPatience);
  usual_reply_time_ += (taken - usual_reply_time_) / kSamplesInMean;
  contact.silent_since.reset();
  // An heir may have taken up a ledger that had ended.
  std::erase_if(ended_, [&](const Seat& seat) { return seat.ledger == reply.seat.ledger; });
  // The reply to the swap that removed a summons may have been lost.
  if (((reply.found_next | contact.notch.expected) & Notch::kSummons) != 0) {
    contact.summoned_in = ++ballots_;
  }
  const bool has_beat = settle(contact.beat, *reply.found);
  if (!settle(contact.notch, reply.found_next) || !has_beat || contact.summoned_in) return;
  const auto count_in = [&](auto& ballot) {
    if (!ballot || contact.sent_in < ballot->number) return;
    if (!includes(ballot->in_favour, reply.seat.ledger)) ballot->in_favour.push_back(reply.seat);
  };
  count_in(round_);
  count_in(batch_);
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
  for (auto& [process, contact] : contacts_) {
    if (contact.summoned_in <= visit.round) contact.summoned_in.reset();
  }
  if (!is_enrolled()) {
    beat_ = visit.beat;
    notch_ = Notch::first_for(beat_);
    witnesses_ = visit.witnesses;
  } else if (round_ && visit.round >= round_->number) {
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
