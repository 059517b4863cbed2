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
constexpr Nanos kTimeToVote = 300 * kMillisecond;

// For a lease to run out, with a tenth more for a clock that runs slow.
constexpr Nanos kTimeToExpire = Lease::kLength + Lease::kLength / 10;

// Changes a word in the witnesses' ledgers, until a quorum has the change. Gives those that have.
Seats change_in_quorum(Ledgers& ledgers, const Term& term, uint32_t offset,
                       const std::function<uint64_t(uint64_t)>& changed) {
  const uint32_t round = ledgers.begin_round();
  for (const Seat& witness : term.witnesses) ledgers.cas(witness, offset, 0, changed(0));
  Seats done;
  const Nanos until = ledgers.now() + 2 * kTimeToTestify;
  while (!term.is_quorum(done) && ledgers.awaits_reply() && ledgers.now() < until) {
    for (const Ledgers::Reply& reply : ledgers.collect(until - ledgers.now())) {
      if (reply.round != round || !reply.found) continue;
      if (changed(*reply.found) == *reply.found || reply.found == reply.expected) {
        done.push_back(reply.seat);
      } else {
        ledgers.cas(reply.seat, offset, *reply.found, changed(*reply.found));
      }
    }
  }
  return done;
}

Seats end_term(Ledgers& ledgers, NodeId node, const Term& term) {
  const uint64_t last = term.record.beat.last_of_term().word;
  return change_in_quorum(ledgers, term, ledger::beat_of(node),
                          [last](uint64_t beat) { return std::max(beat, last); });
}

Seats summon(Ledgers& ledgers, NodeId node, const Term& term) {
  return change_in_quorum(ledgers, term, ledger::beat_of(node) + sizeof(Beat),
                          [](uint64_t notch) { return notch | Notch::kSummons; });
}

tl::unexpected<std::string> too_few(NodeId node, const Term& term, const Seats& answering) {
  std::vector<NodeId> missing;
  for (const Seat& witness : term.missing_from(answering)) missing.push_back(witness.node);
  return failure(
      "node {0} cannot be stopped from here: only {1} of its {2} witnesses answer, so it may be "
      "serving beside the others. Wake or start nodes {3}. Only if you have made sure that its "
      "process has ended, say so with `farlist retire --node {0} --has-ended`",
      node, answering.size(), term.witnesses.size(), fmt::join(missing, ", "));
}

Record waiver_for(const NodeInfo& process) {
  return {fmt::format("waivers/{}", process.id),
          fmt::format("{}\t{}", process.incarnation, process.heir_since)};
}

bool has_waiver(Store& store, const NodeInfo& process) {
  const Record wanted = waiver_for(process);
  return store.get(wanted.key).map(&Record::value) == wanted.value;
}

}  // namespace

Answer<Term> Term::of(ClusterDirectory& directory, const NodeInfo& process) {
  const Answer<Enrolment> held = Enrolment::of(directory, process);
  FARLIST_TRY(held);
  return with(directory, held->record);
}

Answer<Term> Term::with(ClusterDirectory& directory, const LeaseRecord& record) {
  return look_up(directory, record.witnesses).map([&](const SeatNews& news) {
    Term term{record, record.witnesses, news.ended, news.gone};
    news.apply_to(term.witnesses);
    return term;
  });
}

bool Term::is_quorum(const Seats& in_favour) const {
  return have_quorum(witnesses, in_favour, excused, /*casting_vote=*/true);
}

Seats Term::missing_from(const Seats& in_favour) const {
  return without(witnesses, either_of(in_favour, excused));
}

bool is_seen_beating(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& process) {
  const Answer<Term> term = Term::of(directory, process);
  if (!term || term->witnesses.empty()) return false;
  const auto read = [&] {
    return ledgers.read_all(term->witnesses, ledger::beat_of(process.id), 2 * Lease::kBeatPeriod);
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

Answer<Term> check_latest(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& process,
                          Beat beat, Testimonies* testimonies) {
  Answer<Term> term = Term::of(directory, process);
  FARLIST_TRY(term);
  LeaseRecord& record = term->record;
  const auto outrun = failure("it was retired, or a copy of it on another machine has outlived it");
  beat.word = std::max(beat.word, record.beat.first_of_term().word);
  // A fence that was begun on the word of this very beat does not spoil that word.
  if (std::exchange(record.dying_beat, beat) == beat) beat = beat.last_of_term();
  if (beat.is_outrun_by(record.beat.word)) return outrun;

  const uint32_t round = ledgers.begin_round();
  for (const Seat& witness : term->witnesses) ledgers.read(witness, ledger::beat_of(process.id));
  Seats in_favour;
  const Nanos until = ledgers.now() + kTimeToTestify;
  while (!term->is_quorum(in_favour)) {
    if (!ledgers.awaits_reply() || ledgers.now() >= until) {
      const Seats silent = term->missing_from(in_favour);
      const auto beats = testimonies != nullptr
                             ? testimonies->read(directory.store(), silent, process.id)
                             : std::nullopt;
      if (!beats) return failure("too few of the witnesses of node {} answer", process.id);
      if (std::ranges::any_of(*beats, std::bind_front(&Beat::is_outrun_by, beat))) return outrun;
      term->excused = either_of(term->excused, silent);
      break;
    }
    for (const Ledgers::Reply& reply : ledgers.collect(until - ledgers.now())) {
      if (reply.round != round || !reply.found) continue;
      if (beat.is_outrun_by(*reply.found)) return outrun;
      in_favour.push_back(reply.seat);
    }
  }
  return term;
}

// The record comes first, since the process could otherwise change its witnesses.
Answer<void> stop_renewals(Store& store, Ledgers& ledgers, NodeId node, Term term) {
  if (!term.record.is_fenced()) {
    term.record.beat = term.record.beat.last_of_term();
    FARLIST_TRY(term.record.put(store, node));
  }
  const Seats fenced = end_term(ledgers, node, term);
  if (!term.is_quorum(fenced)) return too_few(node, term, fenced);
  return {};
}

Answer<void> fence(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& process,
                   const CheckGrounds& check_grounds, EtcdIs etcd, ProcessIs said) {
  const auto check_majority = [&]() -> Answer<void> {
    if (etcd == EtcdIs::kTrusted) return {};
    return check_majority_without(directory, ledgers, process.id);
  };
  FARLIST_TRY(check_majority());  // So that a refusal seldom leaves a fence behind.
  Answer<Term> term = Term::of(directory, process);
  FARLIST_TRY(term);
  const Seats answering = ledgers.answering(term->witnesses, kTimeToTestify);
  term->excused =
      said == ProcessIs::kEnded ? without(term->witnesses, answering) : term->gone;  // L4
  if (!term->is_quorum(answering)) return too_few(process.id, *term, answering);
  if (!term->record.is_fenced()) {
    const Seats summoning = summon(ledgers, process.id, *term);
    if (!term->is_quorum(summoning)) return too_few(process.id, *term, summoning);
  }
  FARLIST_TRY(check_grounds());
  FARLIST_TRY(stop_renewals(directory.store(), ledgers, process.id, *term));
  ledgers.pause(kTimeToExpire);
  return check_majority();
}

Answer<void> waive_copies(Store& store, const NodeInfo& process) {
  const Record waiver = waiver_for(process);
  const Answer<Record> held = store.get(waiver.key);
  FARLIST_TRY(held);
  FARLIST_TRY(store.put(waiver.key, waiver.value, held->version));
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

Fate Coroner::fate_of(const NodeInfo& process, const std::optional<Heir>& heir) {
  Testimonies* const testimonies = heir && heir->has_called ? &testimonies_ : nullptr;
  Remains remains = Remains::of(locks_, process.incarnation);
  const bool may_have_rebooted =
      remains.lock == Remains::Lock::kMissing && (testimonies != nullptr || process.ended);
  const bool goes_by_disk = may_have_rebooted && process.incarnation == owner_of_votes_;
  if (goes_by_disk) remains = votes_;
  const bool was_reloaded = (may_have_twins() && remains.shows_a_reload) ||
                            (heir && !remains.ledger.empty() &&
                             Vouching::in(remains.ledger).shows_a_reload_before(heir->machine));
  if (was_reloaded) remains.ledger.clear();  // W14
  if (process.has_bequeathed() && remains.last_beat.word == process.bequest) {
    return {.kind = Fate::kEnded, .ledger = std::move(remains.ledger), .is_mark_known = true};
  }
  if (process.ended || process.is_reservation()) {
    return {.kind = Fate::kEnded, .is_mark_known = true};  // No vote is left.
  }
  if (remains.lock == Remains::Lock::kMissing) return {Fate::kUnknown};
  if (remains.lock == Remains::Lock::kHeld) return {Fate::kRunning};
  const bool has_ledger = !remains.ledger.empty();
  if (!may_have_twins()) return {.kind = Fate::kEnded, .is_mark_known = has_ledger};

  const Answer<Term> term =
      check_latest(*directory_, *ledgers_, process, remains.last_beat, testimonies);
  // Others may need the testimony until the heir serves the ledger, which takes more than this
  // proof.
  if (testimonies != nullptr && has_ledger) {
    std::ignore = testimonies->give(directory_->store(), process, remains.ledger, ledgers_->now());
  }
  if (!term) return {Fate::kUnknown, term.error()};
  const bool may_be_a_copy = (goes_by_disk || was_reloaded) && !term->record.is_fenced();
  if (may_be_a_copy && testimonies == nullptr) return {Fate::kUnknown};  // Until the roll call.
  if (may_be_a_copy && !may_give_up_copies(process)) {
    return {Fate::kUnknown,
            fmt::format(
                "this machine may be a copy of one where it lives on, and a home may need it. If "
                "so, wake or reconnect that one. Otherwise, to lose such homes' entries, run "
                "`farlist retire --node {} --give-up-data`",
                process.id)};
  }
  return {.kind = Fate::kEnded,
          .ledger = std::move(remains.ledger),
          .term = *term,
          .is_mark_known = has_ledger};
}

// A twin can serve a home only together with its partner. So its lease need not be waited out if
// each home has a current copy on a node that is not being fenced too. That is asked after the
// fence, so that of two who end the partners at once, at least one waits.
Answer<void> Coroner::stop_twins(const NodeInfo& process, const Fate& fate) {
  if (!fate.term) return {};
  if (!silent_from_.contains(process.incarnation)) {
    FARLIST_TRY(stop_renewals(directory_->store(), *ledgers_, process.id, *fate.term));
    const Nanos expiry = ledgers_->now() + kTimeToExpire;
    silent_from_[process.incarnation] = is_dispensable(process.id) ? ledgers_->now() : expiry;
  }
  if (ledgers_->now() >= silent_from_[process.incarnation]) return {};
  return failure("the lease of the last process of node {} has yet to run out", process.id);
}

bool Coroner::is_dispensable(NodeId node) {
  return check_dispensable_ && check_dispensable_(*directory_, *ledgers_, node);
}

// A partner whose heir waits does not count. That heir may have been sent away only just now, and
// so may this one. Each looks at its own claim last, so of two at most one goes on.
bool Coroner::may_give_up_copies(const NodeInfo& claimed) {
  if (has_waiver(directory_->store(), claimed)) return true;
  return is_dispensable(claimed.id) &&
         directory_->node(claimed.id).map(&NodeInfo::heir_since) == claimed.heir_since;
}

void Coroner::note_votes_on_disk(fabric::Incarnation process, Remains votes) {
  owner_of_votes_ = process;
  votes_ = std::move(votes);
}

Answer<void> Coroner::check_may_forget(const NodeInfo& process, const Fate& fate) {
  if (!ledgers_ || fate.is_mark_known) return {};
  return check_majority_without(*directory_, *ledgers_, process.id);
}

Answer<void> Coroner::check_remains_consent(const NodeInfo& process) {
  if (!ledgers_) return {};
  std::vector<Mark> marks;
  for (const Remains& remains : {votes_, Remains::of(locks_, process.incarnation)}) {
    if (!remains.ledger.empty())
      marks.push_back({remains.ledger[ledger::kMark / sizeof(uint64_t)]});
  }
  if (marks.empty()) return {};
  return check_marks_consent(*directory_, *ledgers_, process.id, marks);
}

Answer<void> Coroner::check_not_beating(const NodeInfo& process) {
  if (!ledgers_ || !is_seen_beating(*directory_, *ledgers_, process)) return {};
  return failure(
      "node {} is still running, at {}: its witnesses hear it, although this host does not. "
      "Nothing changed; mend the network",
      process.id, process.endpoint);
}

Answer<void> Coroner::check_silent(const NodeInfo& process) {
  if (ledgers_ && process.ledger != 0 &&
      !ledgers_->answering({Seat::of(process)}, kTimeToVote).empty()) {
    return failure("node {} is running. To remove it, drain it and then stop it", process.id);
  }
  return check_not_beating(process);
}

// Its witnesses may be stopping in the same instant. So each serves its ledger until it has had its
// own answer, and one that has gone gets a moment to record that.
Answer<void> Coroner::record_own_end(const NodeInfo& self, Beat last, bool bequeaths,
                                     const std::function<void()>& stop_serving) {
  Answer<Term> is_the_node;
  std::ignore = wait_until(kTimeToTestify, [&] {
    if (may_have_twins()) is_the_node = check_latest(*directory_, *ledgers_, self, last);
    return is_the_node.has_value();
  });
  stop_serving();
  FARLIST_TRY(is_the_node);
  return directory_->declare_exited(self, /*for_good=*/false, bequeaths ? last.word : 0);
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
  if (fate.kind != Fate::kEnded || !check_remains_consent(last->node)) return;
  if (!check_may_forget(last->node, fate)) return;
  // The last step changes nothing if a new process has registered meanwhile.
  if (!stop_twins(last->node, fate) || !directory_->declare_exited(last->node)) return;
  log::warn("The process of node {}, incarnation {:016x}, has ended.", node, process);
}

Answer<void> Coroner::bring_to_an_end(const NodeInfo& process, bool for_good,
                                      const CheckGrounds& check_grounds, EtcdIs etcd,
                                      ProcessIs said) {
  FARLIST_TRY(check_remains_consent(process));
  const Fate fate = fate_of(process);
  if (fate.kind != Fate::kEnded && ledgers_) {
    FARLIST_TRY(fence(*directory_, *ledgers_, process, check_grounds, etcd, said));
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
  } else if (etcd != EtcdIs::kTrusted) {
    FARLIST_TRY(check_may_forget(process, fate));
  }
  if (Answer<void> stopped = stop_twins(process, fate); !stopped) {
    if (!silent_from_.contains(process.incarnation)) return stopped;
    ledgers_->pause(silent_from_[process.incarnation] - ledgers_->now());
  }
  const bool has_lock = fate.kind == Fate::kEnded && !process.ended;
  return has_lock || said == ProcessIs::kEnded ? directory_->declare_exited(process, for_good)
                                               : directory_->declare_ended(process, for_good);
}

}  // namespace farlist
