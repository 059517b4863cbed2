#include "membership/seating.h"

#include <algorithm>

#include "membership/lease.h"

namespace farlist {
namespace {

constexpr Nanos kTimeToTurnUp = 500 * kMillisecond;
constexpr size_t kMostCandidates = 8;
constexpr Nanos kPauseForTheMark = 2 * kSecond;
constexpr Nanos kLongestDispute = 60 * kSecond;

// The pauses double while a node is new. They end at a second for those on the council, and for
// the others at a length that keeps the listings of the nodes to ten a second in all.
constexpr Nanos kFirstPause = 50 * kMillisecond;
constexpr Nanos kPauseOfTheSeated = kSecond;
constexpr Nanos kPauseForEachNode = 100 * kMillisecond;

Answer<std::vector<NodeInfo>> nodes_with_ledgers(ClusterDirectory& directory) {
  const Answer<std::vector<Registration>> registered = directory.registrations();
  FARLIST_TRY(registered);
  std::vector<NodeInfo> nodes;
  for (const Registration& one : *registered) {
    if (one.node.ledger != 0) nodes.push_back(one.node);
  }
  return nodes;
}

Seats living_members(const Council& council, const std::vector<NodeInfo>& nodes) {
  return without(council.members(), SeatNews::of(council.members(), nodes).ended);
}

bool has_machine(const Seats& seats, const std::string& machine) {
  return std::ranges::any_of(seats, [&](const Seat& seat) { return seat.peer.machine == machine; });
}

// Adds seats of further machines, in order, until there are `most`.
void fill(Seats& seats, const Seats& offered, size_t most) {
  for (const Seat& seat : offered) {
    if (seats.size() < most && !has_machine(seats, seat.peer.machine)) seats.push_back(seat);
  }
}

// Those whose processes have not ended, or have stopped in order and are expected back.
Seats those_that_may_vote(const Seats& seats, const std::vector<NodeInfo>& nodes) {
  Seats left;
  for (const NodeInfo& node : nodes) {
    const bool may_vote = !node.ended || (node.has_bequeathed() && !node.draining);
    if (may_vote && includes(seats, node.ledger)) left.push_back(Seat::of(node));
  }
  return left;
}

Seats sorted(Seats seats) {
  std::ranges::sort(seats, {}, &Seat::node);
  return seats;
}

}  // namespace

Nanos Seating::tend(ClusterDirectory& directory, const Seats& held, const std::optional<Seat>& slow,
                    const Wish& wish) {
  // The nodes come last, so that their records are no older than the seats.
  const Answer<Record> council = directory.store().get(kCouncilKey);
  const Answer<std::vector<NodeInfo>> nodes = nodes_with_ledgers(directory);
  if (!nodes) return std::max(pause_, kPauseOfTheSeated);
  if (const Answer<Council> known = council.and_then(Council::decode)) council_ = known->seats;

  std::vector<NodeInfo> others = *nodes;
  std::erase_if(others, [&](const NodeInfo& node) { return node.machine == self_.machine; });
  const auto is_a_quorum = [&](const Seats& in_favour, const Seats& ended) {
    return is_quorum(held, in_favour, /*has_record=*/true, ended);
  };
  Seats wanted = choose(held, others, {kLeastMachines - 1, Lease::kWitnesses, is_a_quorum});
  wish(wanted);
  const Answer<Role> role =
      council ? tend_council(directory, *council, *nodes) : tend_deserted_council(directory);
  if (role == Role::kSeated) std::ignore = tend_own_mark(directory.store());
  if (wanted == held && (slow || !slow_witnesses_.is_idle())) {
    wanted = review_speeds(held, slow, std::move(others));
    if (wanted != held) wish(wanted);
  }

  const auto count = static_cast<Nanos>(nodes->size());
  const Nanos longest = role != Role::kSeated
                            ? std::max(kPauseOfTheSeated, count * kPauseForEachNode)
                            : kPauseOfTheSeated;
  // A new node looks again soon only for a vacancy. Hundreds may start at once.
  const bool is_content = role == Role::kOutside && wanted.size() == Lease::kWitnesses;
  const Nanos least = is_content ? std::max(kFirstPause, longest - kPauseOfTheSeated) : kFirstPause;
  pause_ = std::clamp(2 * pause_, least, longest);
  // A seat may have fallen silent for a moment only, and its machine is then wanted back soon.
  if (count_among(wanted, held) < held.size()) pause_ = std::min(pause_, kPauseOfTheSeated);
  return pause_;
}

// One seat for each machine, up to `most`. Those who answer keep their seats, and the others make
// way, so that machines can fail in turn. But nothing is gained by going below `least`. To that
// many it is made up from those that may come back. It takes no silent newcomer from outside the
// council, which may have died long ago.
Seats Seating::choose(Seats held, std::vector<NodeInfo> nodes, const Body& body) {
  const auto& [least, most, is_carried_by, disputed] = body;
  Seats unchanged = held;
  const SeatNews news = SeatNews::of(held, nodes);
  news.apply_to(held);
  held = without(held, news.ended);
  const Seats reserves = those_that_may_vote(council_, nodes);
  std::erase_if(nodes, [](const NodeInfo& node) { return node.ended; });

  const Seats present = answering(held);
  // No change can be made without a quorum. And it may be this node that is cut off, in which case
  // it would unseat sound machines as soon as it is back.
  if (!is_carried_by(present, news.ended)) return unchanged;
  Seats chosen = present;
  for (const Seat& seat : held) {
    if (includes(disputed, seat.ledger)) fill(chosen, {seat}, most);
  }
  if (chosen.size() >= most) return sorted(chosen);

  const Seats willing = answering(draw_candidates(std::move(nodes), held, chosen, kMostCandidates));
  fill(chosen, willing, most);
  fill(chosen, held, least);
  // A silent newcomer costs nothing as long as the others have a quorum without it.
  const size_t answering = count_among(either_of(present, willing), chosen);
  if (answering + 1 == least) fill(chosen, reserves, least);
  return sorted(chosen);
}

// Some nodes at random that are not `held`, each of a machine that has none of the `chosen`.
Seats Seating::draw_candidates(std::vector<NodeInfo> nodes, const Seats& held, const Seats& chosen,
                               size_t most) {
  for (size_t left = nodes.size(); left > 1; --left) {
    std::swap(nodes[left - 1], nodes[random_.below(left)]);
  }
  Seats candidates;
  for (const NodeInfo& node : nodes) {
    if (includes(held, node.ledger) || has_machine(chosen, node.machine)) continue;
    fill(candidates, {Seat::of(node)}, most);
  }
  return candidates;
}

Seats Seating::review_speeds(const Seats& held, const std::optional<Seat>& slow,
                             std::vector<NodeInfo> nodes) {
  std::erase_if(
      nodes, [](const NodeInfo& node) { return node.ended || node.draining || node.leaving != 0; });
  const Seats free = draw_candidates(std::move(nodes), held, held, SIZE_MAX);
  return sorted(slow_witnesses_.review(*ledgers_, held, slow, free));
}

Seats Seating::answering(const Seats& seats) {
  Seats present = ledgers_->answering(seats, kTimeToTurnUp);
  for (const Seat& seat : present) unseated_.erase(seat.peer.machine);
  return present;
}

// A machine that is back on the council, and still silent to the node that took it off, answers
// somebody else. Its seat is *disputed*. That node leaves it alone for a while, or the two would
// undo each other's changes every second for as long as the network is cut between them.
Seats Seating::disputed_among(Seats seats) {
  const Nanos oldest = ledgers_->now() - kLongestDispute;
  std::erase_if(unseated_, [&](const auto& entry) { return entry.second.at < oldest; });
  std::erase_if(seats, [&](const Seat& seat) {
    const auto last = unseated_.find(seat.peer.machine);
    return last == unseated_.end() || !last->second.processes.contains(seat.peer.incarnation);
  });
  return seats;
}

// Any of its nodes may take the seat next. But one that is started later has a fresh claim.
void Seating::note_unseated(const std::string& machine, const std::vector<NodeInfo>& nodes) {
  Unseating& unseating = unseated_[machine] = {.at = ledgers_->now()};
  for (const NodeInfo& node : nodes) {
    if (node.machine == machine) unseating.processes.insert(node.incarnation);
  }
}

// C2. A mark that is of a fork would otherwise keep this seat from voting for good.
Answer<void> Seating::tend_own_mark(Store& store) {
  if (ledgers_->now() < next_look_at_mark_) return {};
  next_look_at_mark_ = ledgers_->now() + kPauseForTheMark;
  const Seat own = Seat::of(self_);
  const Mark mark{ledgers_->read_all({own}, ledger::kMark, kTimeToTurnUp)[own.ledger]};
  if (mark.word == sound_mark_.word) return {};
  const Answer<bool> is_there = mark.is_in(store);
  FARLIST_TRY(is_there);
  if (*is_there) {
    sound_mark_ = mark;
    return {};
  }

  const Answer<Record> record = store.get(kCouncilKey);
  const Answer<Council> council = record.and_then(Council::decode);
  FARLIST_TRY(council);
  const std::string renewed = fmt::format("{}\t{}", council->encode(), random_.next());
  const Answer<Record> held = store.put(kCouncilKey, renewed, record->version);
  FARLIST_TRY(held);
  const Answer<Mark> head = Mark::latest_in(store);
  FARLIST_TRY(head);
  // `recover` voids a mark by the last count of a generation.
  const bool is_void = etcd::generation_of(mark.count() + 1) > etcd::generation_of(head->count());
  if (held->value != renewed || is_void) return {};
  ledgers_->cas(own, ledger::kMark, mark.word, head->word);
  ledgers_->answering({own}, kTimeToTurnUp);  // That sends it.
  return {};
}

// Nobody vouches for a council whose seats have all ended (C5), until the next one is written.
Answer<Seating::Role> Seating::tend_deserted_council(ClusterDirectory& directory) {
  const Answer<Record> record = unvouched_->store().get(kCouncilKey);
  const Answer<Council> council = record.and_then(Council::decode);
  FARLIST_TRY(council);
  const Answer<std::vector<NodeInfo>> nodes = nodes_with_ledgers(directory);
  FARLIST_TRY(nodes);
  if (!living_members(*council, *nodes).empty()) return Role::kOutside;
  return tend_council(directory, *record, *nodes);
}

// C4. Each put counts only once the councils in its own record have heard of it. Any member
// finishes a change that another has begun.
Answer<Seating::Role> Seating::tend_council(ClusterDirectory& directory, Record record,
                                            const std::vector<NodeInfo>& nodes) {
  Answer<Council> council = Council::decode(record);
  FARLIST_TRY(council);
  // The members look after the council, or hundreds of nodes would keep changing it. An outsider
  // only asks for a vacant seat, if its machine has none.
  const Seats members = living_members(*council, nodes);
  const bool is_seated = includes(members, self_.ledger);
  if (!is_seated && (members.size() >= Council::kSeats || has_machine(members, self_.machine))) {
    return Role::kOutside;
  }
  if (council->outgoing.empty()) {
    const auto is_a_majority = std::bind_front(&Council::is_carried_by, &*council);
    const Seats wanted =
        choose(council->seats, nodes,
               {kLeastMachines, Council::kSeats, is_a_majority, disputed_among(council->seats)});
    if (wanted == council->seats || wanted.empty())
      return is_seated ? Role::kSeated : Role::kOutside;

    const Council joint{ledgers_->cluster(), wanted, council->seats};
    // Several members often want the same change. Readers skip the last field, which shows who won.
    const std::string own = fmt::format("{}\t{}", joint.encode(), self_.id);
    const Answer<Record> held = directory.store().put(kCouncilKey, own, record.version);
    council = held.and_then(Council::decode);
    FARLIST_TRY(council);
    record = *held;
    for (const Seat& seat : joint.outgoing) {
      const bool is_unseated = record.value == own && !includes(wanted, seat.ledger);
      if (is_unseated) note_unseated(seat.peer.machine, nodes);
    }
  }
  if (!std::exchange(council->outgoing, {}).empty()) {
    FARLIST_TRY(directory.store().put(kCouncilKey, council->encode(), record.version));
  }
  return includes(council->seats, self_.ledger) ? Role::kSeated : Role::kOutside;
}

}  // namespace farlist
