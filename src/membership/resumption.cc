#include "membership/resumption.h"

#include <poll.h>

#include "base/socket_owner.h"
#include "base/trust.h"
#include "directory/council.h"
#include "fabric/tcp/socket.h"
#include "membership/beat_log.h"
#include "membership/fate.h"

namespace farlist {
namespace {

using disk::Standing;

constexpr Nanos kTimeToShowAVote = kSecond;

// One without an incarnation if there is none.
Answer<NodeInfo> record_in(ClusterDirectory& directory, NodeId id) {
  return directory.registration(id).map(
      [](const std::optional<Registration>& held) { return held ? held->node : NodeInfo(); });
}

// What the witnesses say of a disk.
struct Poll {
  bool is_objected_to = false;
  Seats in_favour;
  std::string refusal;  // By one that runs, with another secret.

  // The operator's word is for witnesses that are gone, so it does not stand in for one that runs.
  Answer<Standing> verdict(bool is_carried, const Seats& missing, bool has_operators_word) const;
};

Answer<Standing> Poll::verdict(bool is_carried, const Seats& missing,
                               bool has_operators_word) const {
  if (is_objected_to) return Standing::kOutrun;
  if (is_carried) return Standing::kCurrent;
  if (!refusal.empty()) return failure("{}. Give all nodes the same secret", refusal);
  if (has_operators_word) return Standing::kCurrent;
  std::vector<NodeId> ids;
  for (const Seat& witness : missing) ids.push_back(witness.node);
  if (ids.empty()) return failure("it had no witnesses. See --trust-disk in `farlist node --help`");
  return failure(
      "too few of its witnesses answer. Start nodes {}. If their disks are gone, see --trust-disk "
      "in `farlist node --help`",
      fmt::join(ids, ", "));
}

// All that answer in time are heard, and not only a quorum, since their disks may be old too.
Poll ask_witnesses(const Resumer& resumer, Beat beat, const Seats& witnesses, Ledgers& ledgers) {
  const Seats moved = resumer.whereabouts ? resumer.whereabouts(witnesses) : Seats();
  const uint32_t round = ledgers.begin_round();
  for (const Seat& witness : witnesses) ledgers.read_vote(witness, resumer.self.id);
  for (const Seat& witness : moved) ledgers.read_vote(witness, resumer.self.id);
  Poll poll;
  const Nanos until = ledgers.now() + kTimeToShowAVote;
  while (ledgers.awaits_reply() && ledgers.now() < until) {
    for (const Ledgers::Reply& reply : ledgers.collect(until - ledgers.now())) {
      if (reply.round != round) continue;
      if (!reply.found) {
        const std::optional<fabric::Refusal> refusal = ledgers.refusal(reply.seat);
        if (!refusal || !fabric::is_about_secret(*refusal)) continue;
        poll.refusal = fmt::format("its witness, node {}, runs at {}, but {}", reply.seat.node,
                                   reply.seat.peer.endpoint, fabric::tell_caller(*refusal));
        continue;
      }
      if (beat.is_outrun_by(*reply.found)) return {.is_objected_to = true};
      if (reply.found_stamp > beat.stamp_of(resumer.stamp)) return {.is_objected_to = true};
      poll.in_favour.push_back(reply.seat);
    }
  }
  return poll;
}

// The kernel takes connections for a process that hangs. Nothing if the host itself is silent.
std::optional<bool> has_silent_listener(const std::string& endpoint) {
  constexpr int kPatienceMs = 500;
  // Another user of this machine has no copy of the log, and must not keep the node stopped.
  if (const auto user = listener_at(endpoint); user && !is_caller_or_system(*user)) return false;
  const Answer<fabric::tcp::SocketAddress> address = fabric::tcp::SocketAddress::resolve(endpoint);
  const Answer<Descriptor> socket = address.and_then(fabric::tcp::connect_to);
  if (!socket) return false;
  pollfd watched{.fd = socket->get(), .events = POLLOUT};
  if (poll(&watched, 1, kPatienceMs) <= 0) return std::nullopt;
  watched.events = POLLIN;  // A refusal, or a proxy that has nobody behind it.
  return poll(&watched, 1, kPatienceMs) <= 0;
}

// Nothing unless it is this process's, and is hearsay.
Answer<std::optional<LeaseRecord>> hearsay_about(Store& store, const NodeInfo& self) {
  const Answer<LeaseRecord> held =
      store.get(LeaseRecord::key(self.id)).and_then(LeaseRecord::decode);
  FARLIST_TRY(held);
  if (held->incarnation != self.incarnation || !held->is_hearsay) return std::nullopt;
  return *held;
}

}  // namespace

Answer<Standing> Resumer::find_standing(ClusterDirectory& unvouched, ClusterDirectory& vouched,
                                        Ledgers& ledgers) const {
  Answer<NodeInfo> record = record_in(unvouched, self.id);
  // An etcd that has gone back would say that of a good log too.
  if (record && record->incarnation != self.incarnation && !record->ended) {
    FARLIST_TRY(vouched.store().get(kCouncilKey));
    record = record_in(vouched, self.id);
  }
  FARLIST_TRY(record);
  if (record->incarnation != self.incarnation) return Standing::kSuperseded;
  if (record->ended) return Standing::kRetired;

  const Answer<Term> term = Term::of(unvouched, self);
  FARLIST_TRY(term);
  const Answer<Beat> logged = BeatLog::read(unvouched.store(), self);
  FARLIST_TRY(logged);
  // A process that has made no beat has still enrolled with the first of its term.
  const Beat own{std::max(beat.word, term->record.beat.first_of_term().word)};
  if (own.is_outrun_by(term->record.beat.word) || own.is_outrun_by(logged->word)) {
    return Standing::kOutrun;
  }
  if (term->record.is_hearsay) {
    const Answer<std::optional<Standing>> settled = settle_hearsay(unvouched.store(), ledgers);
    FARLIST_TRY(settled);
    return settled->value_or(Standing::kUnknown);
  }
  const Answer<Term> of_disk = Term::with(unvouched, lease());  // W20
  FARLIST_TRY(of_disk);
  const Poll poll =
      ask_witnesses(*this, own, either_of(term->witnesses, of_disk->witnesses), ledgers);
  const bool is_carried = term->is_quorum(poll.in_favour) && of_disk->is_quorum(poll.in_favour);
  const Seats missing =
      either_of(term->missing_from(poll.in_favour), of_disk->missing_from(poll.in_favour));
  return poll.verdict(is_carried, missing, has_operators_word);
}

Answer<Standing> Resumer::find_standing_alone(Ledgers& ledgers) const {
  const Poll poll = ask_witnesses(*this, beat, electorate.all(), ledgers);
  return poll.verdict(electorate.is_met_by(poll.in_favour),
                      without(electorate.all(), poll.in_favour), has_operators_word);
}

LeaseRecord Resumer::lease() const {
  return {self.incarnation, beat, electorate.next.value_or(electorate.witnesses)};
}

Answer<std::optional<Standing>> Resumer::settle_hearsay(Store& store, Ledgers& ledgers) const {
  const Answer<std::optional<LeaseRecord>> held = hearsay_about(store, self);
  FARLIST_TRY(held);
  const std::optional<LeaseRecord>& hearsay = *held;
  if (!hearsay) return std::nullopt;
  if (beat.is_outrun_by(hearsay->beat.word)) return Standing::kOutrun;
  const Answer<Standing> standing = find_standing_alone(ledgers);
  FARLIST_TRY(standing);
  LeaseRecord own = lease();
  own.version = hearsay->version;
  if (*standing == Standing::kCurrent) FARLIST_TRY(own.put(store, self.id));
  return *standing;
}

Signature::Signature(NodeId self, std::span<uint64_t> ledger) : word_(fabric::draw_id()) {
  ledger[ledger::beat_of(self) / sizeof(uint64_t) + 1] = word_;
}

// One that listens on all of its host's addresses may answer at both.
Answer<void> Signature::check_move(const NodeInfo& self, const std::string& former,
                                   Ledgers& ledgers) {
  if (former == self.endpoint) return {};
  Seat there = Seat::of(self);
  there.peer.endpoint = former;
  const uint32_t round = ledgers.begin_round();
  for (const Seat& seat : {Seat::of(self), there}) ledgers.read_vote(seat, self.id);
  bool is_here = false;
  bool is_there = false;
  const Nanos until = ledgers.now() + kTimeToShowAVote;
  while (ledgers.awaits_reply() && ledgers.now() < until) {
    for (const Ledgers::Reply& reply : ledgers.collect(until - ledgers.now())) {
      if (reply.round != round || !reply.found) continue;
      if (reply.found_next != word_) {
        return failure("another process runs from a copy of its log, at {}",
                       reply.seat.peer.endpoint);
      }
      (reply.seat == there ? is_there : is_here) = true;
    }
  }
  const std::optional<fabric::Refusal> refusal = ledgers.refusal(there);
  const bool is_known = is_there || (refusal && !fabric::is_about_secret(*refusal));
  may_be_hung_ = !is_known && has_silent_listener(former).value_or(may_be_hung_);
  if (may_be_hung_) {
    return failure(
        "a process still listens at {}, where it was, and may have a copy of its log. Wake that or "
        "end it. If its machine has since been switched off, restart this node",
        former);
  }
  if (is_here) return {};
  return failure("it was at {}, and does not answer at {}. Check --listen and --advertise", former,
                 self.endpoint);
}

Answer<void> confirm_record(Store& store, const NodeInfo& self) {
  Answer<std::optional<LeaseRecord>> held = hearsay_about(store, self);
  FARLIST_TRY(held);
  std::optional<LeaseRecord>& hearsay = *held;
  if (!hearsay) return {};
  hearsay->is_hearsay = false;
  return hearsay->put(store, self.id);
}

}  // namespace farlist
