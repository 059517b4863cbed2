#include "membership/lease.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "membership/slow_witnesses.h"

namespace farlist {
namespace {

// Before a witness whose connection broke is asked again, or a record that has not sufficed.
constexpr Nanos kRetryPause = 100 * kMillisecond;
// How long a witness is waited for before the record is asked to stand in. While a client waits
// that is a few of the usual reply times. Otherwise it is long, to keep beats away from etcd.
constexpr Nanos kLeastPatience = 3 * kMillisecond;
constexpr Nanos kMostPatience = 500 * kMillisecond;
constexpr Nanos kPatienceInReplyTimes = 4;
// Between two batches. Beyond that rate, votes would cost more in cores than they save in waiting.
constexpr Nanos kLeastSpacing = 100 * kMicrosecond;
constexpr uint32_t kAnswersInLongMean = 128;  // By which a witness's speed is judged.
constexpr Nanos kLeastSpacingInBulk = 600 * kMicrosecond;
// Enough to connect to etcd again, and to log in.
constexpr Nanos kLongestLook = 250 * kMillisecond;

// What a word is after a CAS that found `found`.
uint64_t after_cas(uint64_t found, uint64_t expected, uint64_t desired) {
  return found == expected ? desired : found;
}

void add_to_mean(Nanos& mean, Nanos sample) {
  constexpr Nanos kSamplesInMean = 8;
  mean += (std::min(sample, kMostPatience) - mean) / kSamplesInMean;
}

}  // namespace

Nanos Lease::step(Host& host) {
  fabric::Gate& gate = host.gate();
  if (is_outrun_) {
    gate.disown();
    return kBeatPeriod;
  }
  if (!is_enrolled()) {
    enrol(host, gate.now());
    return kRetryPause;
  }
  if (awaits_vouching(host)) {
    const Nanos now = gate.now();
    if (is_summoned()) visit_if_due(host, now, {});
    return std::max(canvass(host, now) - now, kLeastPatience);
  }
  if (round_ && is_carried_by(round_->in_favour, round_->has_record)) {
    end_round(host, *round_);
    round_.reset();
  }
  // Witnesses that have gone back with it carry nothing once they know that (G13).
  if (!gate.is_open() && carried_beat_ != Beat() && std::exchange(is_log_due_, false)) {
    host.begin_logging(log_);
  }
  release_batches(gate);
  if (!round_) begin_round_if_due(host);
  begin_batch_if_due(host);
  const Nanos now = gate.now();
  Nanos due = round_ || !batches_.empty() ? canvass(host, now) : INT64_MAX;
  if (gate.holds_replies()) due = std::min(due, std::max(now, next_batch_at(gate)));
  if (!round_) due = std::max(now, std::min(due, next_round_at(now)));
  if (change_ == Change::kAwaitsRecord || is_summoned()) visit_if_due(host, now, {});
  return std::min(due - now, vet_arrivals(host));
}

// L12. Each step asks this first. So every vote that releases a reply is older than a reading of
// the generation, and that is enough though the machine may be reloaded at any instant.
bool Lease::awaits_vouching(Host& host) {
  fabric::Gate& gate = host.gate();
  const uint64_t generation = gate.generation();
  if (gate.is_vouched_for(generation)) return false;
  gate.shut();
  if (!round_ || round_->generation != generation) {
    round_ = Round{{++ballots_, gate.asked()}, gate.now(), generation};
    host.ledgers().begin_round();
  }
  if (!is_carried_by(round_->in_favour, /*has_record=*/false)) return true;
  gate.vouch_for(generation);
  return false;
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
  if (!logged) return;
  if (log_.is_foreign(*logged)) {  // L9
    is_outrun_ = true;
  } else {
    log_.hear(*logged);
  }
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

// L7
bool Lease::is_outrun_by_notch(uint64_t found) const {
  const auto has_it = [&](const Batch& batch) {
    return batch.notch.word == (found & ~Notch::kSummons);
  };
  const Notch oldest = batches_.empty() ? notch_ : batches_.front().notch;
  return oldest.is_outrun_by(found) && std::ranges::none_of(batches_, has_it);
}

bool Lease::is_summoned() const {
  return std::ranges::any_of(
      contacts_, [](const auto& entry) { return entry.second.summoned_in.has_value(); });
}

void Lease::enrol(Host& host, Nanos now) {
  if (!wish_ || is_visiting_) return;
  if (resumed_ != Beat() && !has_drawn_after(resumed_, host)) return;  // L14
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

// L13. The disk wakes the keeper once it has the beat.
bool Lease::has_drawn_after(Beat last, Host& host) {
  fabric::Disk* const disk = host.gate().disk();
  if (drawn_ == Beat()) {
    drawn_ = last.next(host.draw());
    if (disk != nullptr && is_enrolled()) {
      host.save_electorate(change_ == Change::kNone ? Electorate{witnesses_}
                                                    : Electorate{witnesses_, next_witnesses_});
    }
    if (disk != nullptr) drawn_in_ = disk->note_beat(drawn_.word);
  }
  return disk == nullptr || disk->may_send_beat(drawn_in_);
}

Nanos Lease::next_round_at(Nanos now) const {
  return drawn_ != Beat() ? now + kBeatPeriod : next_beat_at_;
}

// A challenge between two beats only has the last one confirmed.
void Lease::begin_round_if_due(Host& host) {
  fabric::Gate& gate = host.gate();
  Round round{{ballots_ + 1, gate.asked()}, gate.now(), gate.vouched_generation()};
  if (change_ == Change::kNone && drawn_ == Beat()) take_up_wish();
  if ((drawn_ != Beat() || round.began >= next_beat_at_) && has_drawn_after(beat_, host)) {  // L2
    beat_ = std::exchange(drawn_, {});
    host.note_beat(beat_);
    next_beat_at_ = round.began + kBeatPeriod;
    round.has_new_beat = true;
  } else if (!gate.is_challenged() || change_ == Change::kAwaitsQuorums) {  // L5
    return;
  }
  ++ballots_;
  round_ = round;
  host.ledgers().begin_round();
}

void Lease::end_round(Host& host, const Round& round) {
  carried_beat_ = beat_;
  host.gate().open(round.ticket, round.began + kLength);  // L3
  if (round.has_new_beat && std::exchange(is_log_due_, false)) {
    log_.offer_if_due(beat_);
    host.begin_logging(log_);
  }
  if (change_ == Change::kAwaitsQuorums) change_ = Change::kAwaitsRecord;
  if (is_carried_by(round.in_favour, /*has_record=*/false)) {
    deputies_.reset();
  } else if (round.has_new_beat) {
    deputies_ = round.in_favour;  // L8
  }
}

void Lease::release_batches(fabric::Gate& gate) {
  for (; !batches_.empty() && is_released_by(batches_.front().in_favour); batches_.pop_front()) {
    gate.release(batches_.front().ticket);
    add_to_mean(usual_batch_time_, gate.now() - batches_.front().began);
  }
}

// A batch costs eight packets, and the links slow down with their number. So the next one waits for
// the last, but for no longer than one usually takes. journal/cheap-votes.md has other paces.
Nanos Lease::next_batch_at(const fabric::Gate& gate) const {
  if (batches_.size() == kMostOpenBatches) return INT64_MAX;
  const Nanos least = gate.is_in_bulk() ? kLeastSpacingInBulk : kLeastSpacing;
  return last_batch_at_ + std::max(least, batches_.empty() ? 0 : usual_batch_time_);
}

void Lease::begin_batch_if_due(Host& host) {
  fabric::Gate& gate = host.gate();
  if (!gate.holds_replies() || gate.now() < next_batch_at(gate)) return;
  notch_ = notch_.next(host.draw());  // L7
  last_batch_at_ = gate.now();
  batches_.push_back({{++ballots_, gate.close_batch()}, last_batch_at_, notch_});
}

void Lease::ask_if_due(Host& host, const Seat& witness, Contact& contact, Nanos now) {
  std::deque<Request>& unanswered = contact.unanswered;
  const bool is_due = unanswered.empty()
                          ? !contact.is_broken || now >= contact.sent_at + kRetryPause
                          : contact.is_in_step && unanswered.size() <= kMostOpenBatches &&
                                unanswered.back().sent_in < ballots_ &&
                                contact.endpoint == witness.peer.endpoint;
  if (!is_due) return;
  contact.endpoint = witness.peer.endpoint;
  const Words expected = unanswered.empty() ? contact.held : unanswered.back().desired;
  if (const fabric::Disk* disk = host.gate().disk()) stamp_ = beat_.stamp_of(disk->stamp());
  unanswered.push_back({expected, {beat_.word, notch_.word, stamp_}, ballots_, now});
  host.ledgers().ask_for_vote(witness, self_, {expected.beat, beat_.word},
                              {expected.notch, notch_.word}, {expected.stamp, stamp_});
  contact.sent_at = now;
  if (!contact.silent_since) contact.silent_since = now;
}

// Asks those who have not voted, and the record if they are unlikely to suffice. Gives the time at
// which to look again.
Nanos Lease::canvass(Host& host, Nanos now) {
  const Nanos patience =
      !batches_.empty() || host.gate().is_challenged()
          ? std::clamp(kPatienceInReplyTimes * usual_reply_time_, kLeastPatience, kMostPatience)
          : kMostPatience;
  const Seats all = electorate();
  Seats prompt;
  Nanos due = now + kRetryPause;
  for (const Seat& witness : all) {
    const auto lacks = [&](const Ballot& one) { return !includes(one.in_favour, witness.ledger); };
    if (!(round_ && lacks(*round_)) && std::ranges::none_of(batches_, lacks)) continue;
    Contact& contact = contacts_[witness.peer.incarnation];
    if (contact.summoned_in && (contact.held.notch & Notch::kSummons) == 0) continue;  // L10
    ask_if_due(host, witness, contact, now);
    const Nanos overdue_at = contact.silent_since.value_or(now) + patience;
    if (contact.is_broken || now >= overdue_at) continue;
    prompt.push_back(witness);
    due = std::min(due, overdue_at);
  }
  const bool needs_nobody = !batches_.empty() && is_released_by(batches_.front().in_favour);  // L6
  if (needs_nobody) due = now;
  if (!round_) {
    if (!is_released_by(either_of(batches_.front().in_favour, prompt))) next_beat_at_ = now;  // L8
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
  const bool ends_a_change = change_ == Change::kAwaitsRecord;
  const Seats& witnesses = ends_a_change ? next_witnesses_ : witnesses_;
  RecordVisit visit{ballots_,      beat_,        witnesses, std::move(to_look_up),
                    is_summoned(), ends_a_change};
  if (!is_enrolled()) {  // L14
    visit.beat = drawn_;
    visit.resumed = resumed_;
  }
  host.begin_visit(std::move(visit));
}

void Lease::hear(const Ledgers::Reply& reply, Nanos now) {
  if (reply.found && beat_.is_outrun_by(*reply.found)) is_outrun_ = true;
  if (reply.found && is_outrun_by_notch(reply.found_next)) is_outrun_ = true;
  if (reply.found_stamp > stamp_) is_outrun_ = true;  // L13
  Contact& contact = contacts_[reply.seat.peer.incarnation];
  FARLIST_CHECK(!contact.unanswered.empty());
  const Request request = contact.unanswered.front();
  contact.unanswered.pop_front();
  contact.is_in_step = false;
  contact.is_broken = !reply.found;
  const bool is_refused = contact.is_broken && now - request.sent_at < kRetryPause;
  // Requests that shared a connection fail together, which shows no more than one would.
  contact.refusals = is_refused ? contact.refusals + (contact.unanswered.empty() ? 1 : 0) : 0;
  if (!reply.found) return;

  add_to_mean(usual_reply_time_, now - request.sent_at);
  contact.answers = std::min(contact.answers + 1, kAnswersInLongMean);
  contact.mean_reply_time += (now - request.sent_at - contact.mean_reply_time) / contact.answers;
  contact.silent_since = contact.unanswered.empty() ? std::nullopt : std::optional(now);
  // An heir may have taken up a ledger that had ended.
  std::erase_if(ended_, [&](const Seat& seat) { return seat.ledger == reply.seat.ledger; });
  // The reply to the swap that removed a summons may have been lost.
  if (((reply.found_next | request.expected.notch) & Notch::kSummons) != 0) {
    contact.summoned_in = ++ballots_;
  }
  contact.held = {after_cas(*reply.found, request.expected.beat, request.desired.beat),
                  after_cas(reply.found_next, request.expected.notch, request.desired.notch),
                  after_cas(reply.found_stamp, request.expected.stamp, request.desired.stamp)};
  contact.is_in_step = contact.held == request.desired && !contact.summoned_in;
  if (!contact.is_in_step) return;
  const auto count_in = [&](Ballot& ballot) {
    if (request.sent_in < ballot.number || includes(ballot.in_favour, reply.seat.ledger)) return;
    ballot.in_favour.push_back(reply.seat);
  };
  if (round_) count_in(*round_);
  std::ranges::for_each(batches_, count_in);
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
    if (resumed_ != Beat()) wish_.reset();  // It was made without knowing these.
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
    return entry.second.unanswered.empty() && std::ranges::none_of(all, is_its);
  });
}

std::optional<Seat> Lease::slow_witness() const {
  std::vector<TimedSeat> timed;
  for (const Seat& witness : witnesses_) {
    const auto contact = contacts_.find(witness.peer.incarnation);
    if (contact == contacts_.end() || contact->second.answers < kAnswersInLongMean) continue;
    timed.push_back({witness, contact->second.mean_reply_time});
  }
  return slow_one_among(timed);
}

size_t Lease::missed_witnesses(Nanos now) const {
  return std::ranges::count_if(witnesses_, [&](const Seat& witness) {
    const auto contact = contacts_.find(witness.peer.incarnation);
    return contact != contacts_.end() &&
           now - contact->second.silent_since.value_or(now) > kMostPatience;
  });
}

}  // namespace farlist
