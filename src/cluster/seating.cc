#include "cluster/seating.h"

#include <algorithm>
#include <random>
#include <set>

#include "base/wait_until.h"
#include "directory/council.h"
#include "directory/records.h"
#include "mirror/tuning.h"

namespace farlist {
namespace {

constexpr Nanos kShortestPause = 200 * kMillisecond;
constexpr Nanos kTimeToAnswer = 300 * kMillisecond;
constexpr size_t kMostCandidates = 8;
constexpr size_t kLeastSeats = 3;

}  // namespace

void Seating::tend(ClusterDirectory& directory) {
  const bool misses = lease_.misses_a_witness();
  if (misses && !missed_a_witness_) due_ = pause_ = 0;
  missed_a_witness_ = misses;
  if (monotonic_now() < due_) return;

  // The nodes come last, so that their records are no older than the seats.
  const Answer<Record> council = directory.store().get(kCouncilKey);
  const Seats held = lease_.record().witnesses;
  const Answer<std::vector<NodeInfo>> nodes = directory.nodes();
  if (!nodes) return;
  std::vector<NodeInfo> others = *nodes;
  std::erase_if(others, [&](const NodeInfo& node) { return node.machine == self_.machine; });
  const Seats wanted = choose(held, std::move(others), kLeastSeats - 1, Lease::kWitnesses);
  if (wanted != held || held.empty()) lease_.ask_for(wanted);
  const bool is_done = council && tend_council(directory, *council, *nodes) && wanted == held;
  pause_ = std::clamp(is_done ? 2 * pause_ : pause_ * 3 / 2, kShortestPause,
                      is_seated_ ? kSecond : tuning::following_period(nodes->size()));
  due_ = monotonic_now() + pause_;
}

// A silent seat goes to a machine that has none. Failing that it is dropped, if `least` are left,
// so that machines can die in turn until there are only two.
Seats Seating::choose(Seats held, std::vector<NodeInfo> nodes, size_t least, size_t most) {
  std::erase_if(held, [&](const Seat& seat) {
    const auto record = std::ranges::find(nodes, seat.node, &NodeInfo::id);
    return record != nodes.end() && seat.has_ended(*record);
  });
  std::set<std::string> machines;
  for (const Seat& seat : held) machines.insert(seat.peer.machine);
  std::ranges::shuffle(nodes, std::mt19937_64(fabric::draw_id()));
  Seats candidates;
  for (const NodeInfo& node : nodes) {
    if (node.ended || candidates.size() == kMostCandidates) continue;
    if (machines.insert(node.machine).second) candidates.push_back(Seat::of(node));
  }
  if (candidates.empty() && held.size() <= least) return held;

  auto answers = ledgers_.read_all(held, ledger::kMark, kTimeToAnswer);
  if (answers.size() == most) return held;
  answers.merge(ledgers_.read_all(candidates, ledger::kMark, kTimeToAnswer));
  const auto is_silent = [&](const Seat& seat) { return !answers.contains(seat.peer.incarnation); };
  std::erase_if(candidates, is_silent);
  for (const Seat& candidate : candidates) {
    if (held.size() < most) {
      held.push_back(candidate);
    } else if (const auto silent = std::ranges::find_if(held, is_silent); silent != held.end()) {
      *silent = candidate;
    }
  }
  while (held.size() > least && std::ranges::any_of(held, is_silent)) {
    held.erase(std::ranges::find_if(held, is_silent));
  }
  return held;
}

// C4. Each put counts only once the councils in its own record have heard of it. Anybody finishes a
// change that another has begun.
Answer<void> Seating::tend_council(ClusterDirectory& directory, Record record,
                                   const std::vector<NodeInfo>& nodes) {
  Answer<Council> council = Council::decode(record);
  FARLIST_TRY(council);
  is_seated_ = std::ranges::count(council->seats, Seat::of(self_)) != 0;
  const auto is_filled = [&](const Seat& seat) {
    const auto node = std::ranges::find(nodes, seat.node, &NodeInfo::id);
    return node != nodes.end() && !seat.has_ended(*node);
  };
  // A full council looks after itself, or hundreds of nodes would keep changing it.
  const auto filled = static_cast<size_t>(std::ranges::count_if(council->seats, is_filled));
  if (!is_seated_ && filled == Council::kSeats) return {};
  if (council->outgoing.empty()) {
    const Seats wanted = choose(council->seats, nodes, kLeastSeats, Council::kSeats);
    if (wanted == council->seats || wanted.empty()) return {};
    const Council joint{ledgers_.cluster(), wanted, council->seats};
    const Answer<Record> held = directory.store().put(kCouncilKey, joint.encode(), record.version);
    council = held.and_then(Council::decode);
    FARLIST_TRY(council);
    record = *held;
  }
  if (std::exchange(council->outgoing, {}).empty()) return {};
  FARLIST_TRY(directory.store().put(kCouncilKey, council->encode(), record.version));
  return {};
}

void await_seats(ClusterDirectory& directory) {
  const auto are_taken = [&] {
    std::set<std::string> machines;
    size_t nodes = 0;
    for (const NodeInfo& node : directory.nodes().value_or(std::vector<NodeInfo>())) {
      if (node.ended) continue;
      machines.insert(node.machine);
      ++nodes;
    }
    const Answer<Council> council = directory.store().get(kCouncilKey).and_then(Council::decode);
    const Answer<std::vector<Record>> leases = directory.store().list(records::kLeasePrefix);
    if (!council || !leases || !council->outgoing.empty()) return false;
    const auto is_witnessed = [&](const Record& record) {
      const Answer<LeaseRecord> lease = LeaseRecord::decode(record);
      return lease &&
             lease->witnesses.size() + 1 >= std::min(Lease::kWitnesses + 1, machines.size());
    };
    return council->seats.size() >= std::min(Council::kSeats, machines.size()) &&
           static_cast<size_t>(std::ranges::count_if(*leases, is_witnessed)) >= nodes;
  };
  std::ignore = wait_until(4 * kSecond, are_taken, 100 * kMillisecond);
}

}  // namespace farlist
