#include "membership/vouchers.h"

#include "directory/records.h"
#include "membership/lease_record.h"

namespace farlist {
namespace {

constexpr Nanos kTimeToVouch = kSecond;

// How the council's seats stand towards etcd as it is.
struct Vouchers {
  Council council;
  Seats in_favour;
  Seats ended;
  bool is_opposed = false;

  // Seats of the `barred` nodes are not asked. It waits for no more once `enough` are in favour.
  static Answer<Vouchers> ask(ClusterDirectory& directory, Ledgers& ledgers,
                              const std::set<NodeId>& barred = {}, size_t enough = SIZE_MAX);
};

Answer<Vouchers> Vouchers::ask(ClusterDirectory& directory, Ledgers& ledgers,
                               const std::set<NodeId>& barred, size_t enough) {
  const Answer<Council> council = directory.store().get(kCouncilKey).and_then(Council::decode);
  FARLIST_TRY(council);
  Seats members = council->members();
  const Answer<SeatNews> news = look_up(directory, members);
  FARLIST_TRY(news);
  news->apply_to(members);
  members = without(members, news->ended);
  std::erase_if(members, [&](const Seat& seat) { return barred.contains(seat.node); });

  Vouchers vouchers{.council = *council, .ended = news->ended};
  const uint32_t round = ledgers.begin_round();
  for (const Seat& seat : members) ledgers.read(seat, ledger::kMark);
  // Only the waits count, since the seats are not to blame for a slow etcd.
  for (Nanos left = kTimeToVouch;
       left > 0 && ledgers.awaits_reply() && vouchers.in_favour.size() < enough;) {
    const Nanos began = ledgers.now();
    const std::vector<Ledgers::Reply> replies = ledgers.collect(left);
    left -= ledgers.now() - began;
    for (const Ledgers::Reply& reply : replies) {
      if (reply.round != round || !reply.found) continue;
      const Answer<bool> is_there = Mark{*reply.found}.is_in(directory.store());
      FARLIST_TRY(is_there);
      if (*is_there) vouchers.in_favour.push_back(reply.seat);
      vouchers.is_opposed |= !*is_there;
    }
  }
  return vouchers;
}

Answer<std::set<NodeId>> nodes_being_given_up(ClusterDirectory& directory) {
  const Answer<std::set<fabric::Incarnation>> fenced = fenced_processes(directory.store());
  FARLIST_TRY(fenced);
  const Answer<std::vector<Registration>> registered = directory.registrations();
  FARLIST_TRY(registered);
  std::set<NodeId> nodes;
  for (const Registration& one : *registered) {
    if (one.node.heir_since != 0 || fenced->contains(one.node.incarnation))
      nodes.insert(one.node.id);
  }
  return nodes;
}

// C10
Answer<void> set_doubt(Store& store, const std::string& wanted) {
  const Answer<Record> held = store.get(kDoubtedKey);
  FARLIST_TRY(held);
  if (held->value != wanted) FARLIST_TRY(store.put(kDoubtedKey, wanted, held->version));
  return {};
}

// Raises this process's own mark to the latest write, and calls `then` before the ledger is served
// again. C2: whoever has changed the mark meanwhile knows this process, and so has a write as late.
Answer<void> catch_up(Store& store, fabric::Gate& gate, const std::function<void()>& then) {
  uint64_t& word = gate.ledger().region(0)[ledger::kMark / sizeof(uint64_t)];
  std::unique_lock lock(gate.ledgers_mutex());
  const Mark found{word};
  lock.unlock();
  const Answer<bool> is_there = found.is_in(store);
  FARLIST_TRY(is_there);
  const Answer<Mark> latest = Mark::latest_in(store);
  FARLIST_TRY(latest);
  lock.lock();
  if (*is_there && word == found.word) word = latest->word;
  then();
  return {};
}

}  // namespace

// A majority outvotes them, since a mark may be of a write that never counted.
Answer<void> check_marks_consent(ClusterDirectory& directory, Ledgers& ledgers, NodeId id,
                                 std::span<const Mark> marks) {
  // This comes first, or a directory that is rebuilt meanwhile would be doubted.
  const Answer<Record> generation = directory.store().get(etcd::kGenerationKey);
  FARLIST_TRY(generation);
  bool consent = true;
  for (const Mark& mark : marks) {
    const Answer<bool> is_there = mark.is_in(directory.store());
    FARLIST_TRY(is_there);
    consent &= *is_there;
  }
  if (consent) return {};
  const Answer<Vouchers> vouchers = Vouchers::ask(directory, ledgers);
  if (vouchers && vouchers->council.is_carried_by(vouchers->in_favour, {})) {
    return set_doubt(directory.store(), "");
  }
  FARLIST_TRY(set_doubt(directory.store(), generation->version == 0 ? "0" : generation->value));
  return failure(
      "etcd has gone back in time, and lacks a write that node {} has heard of. Put its true disks "
      "back, or rebuild the directory with `farlist recover`",
      id);
}

Answer<void> check_majority_without(ClusterDirectory& directory, Ledgers& ledgers, NodeId id) {
  Answer<std::set<NodeId>> barred = nodes_being_given_up(directory);
  FARLIST_TRY(barred);
  barred->insert(id);
  const Answer<Vouchers> vouchers = Vouchers::ask(directory, ledgers, *barred);
  FARLIST_TRY(vouchers);
  const auto& [council, in_favour, ended, is_opposed] = *vouchers;
  const bool may_excuse = !is_opposed && !in_favour.empty();  // C5
  if (council.is_carried_by(in_favour, may_excuse ? ended : Seats())) return {};
  return failure(
      "nothing shows that etcd is current: without node {0}, only {1} of the {2} machines that "
      "watch it vouch for it. Wake or reconnect the others. If they are gone or have lost their "
      "disks, and "
      "etcd has not been restored, say so with `farlist retire --node {0} --trust-etcd`, which "
      "--give-up-data implies. Beside a restored etcd that loses updates",
      id, in_favour.size(), council.members().size());
}

Answer<void> check_may_inherit(ClusterDirectory& directory, Ledgers& ledgers,
                               const NodeInfo& last) {
  const Answer<Vouchers> vouchers = Vouchers::ask(directory, ledgers, {}, /*enough=*/1);
  FARLIST_TRY(vouchers);
  const Seats members = vouchers->council.members();
  std::vector<NodeId> awaited;
  for (const Seat& seat : without(members, vouchers->ended)) awaited.push_back(seat.node);
  if (!includes(members, last.ledger) || awaited.empty() || !vouchers->in_favour.empty()) return {};
  return failure(
      "nothing shows that etcd is current: nodes {} may have gone on while node {} was stopped, "
      "and "
      "none of them vouches for it. Wake or reconnect one, or else `farlist retire` them",
      fmt::join(awaited, ", "), last.id);
}

Answer<void> catch_up_and_succeed(Store& store, fabric::Gate& gate, fabric::Incarnation last) {
  return catch_up(store, gate, [&] { gate.succeed(last); });
}

Answer<void> catch_up_with_own_end(Store& store, fabric::Gate& gate) {
  return catch_up(store, gate, [] {});
}

Answer<std::set<fabric::Incarnation>> fenced_processes(Store& store) {
  const Answer<std::vector<Record>> leases = store.list(records::kLeasePrefix);
  FARLIST_TRY(leases);
  std::set<fabric::Incarnation> fenced;
  for (const Record& record : *leases) {
    const Answer<LeaseRecord> lease = LeaseRecord::decode(record);
    if (lease && lease->is_fenced()) fenced.insert(lease->incarnation);
  }
  return fenced;
}

}  // namespace farlist
