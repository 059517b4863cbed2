#include "cluster/retirement.h"

#include <map>
#include <set>
#include <thread>

#include "client/connect.h"
#include "cluster/observer.h"
#include "directory/etcd_client.h"
#include "directory/records.h"

namespace farlist {
namespace {

// More than it takes to drop a copy, since that can be undone.
constexpr uint32_t kCalls = 2 * RollCall::kCallsUntilAbsent;
// A login that is lost in an election of etcd's keeps a node away for up to 12 s.
constexpr uint32_t kCallsWithAPassword = 4 * kCalls;

constexpr Nanos kTimeToVote = 300 * kMillisecond;

// Calls that the node missed earlier do not count, since it may have woken just now.
Answer<void> require_absence(ClusterDirectory& directory, NodeInfo seen) {
  const bool has_password = !EtcdAccess::from_environment().credentials_file.empty();
  for (uint32_t missed = 0; missed < (has_password ? kCallsWithAPassword : kCalls);) {
    FARLIST_TRY(directory.call(seen));
    std::this_thread::sleep_for(std::chrono::nanoseconds(RollCall::kCallPeriod));
    const Answer<NodeInfo> now = directory.node(seen.id);
    FARLIST_TRY(now);
    if (now->incarnation != seen.incarnation) {
      return failure("node {} has just been started again; nothing changed", seen.id);
    }
    if (now->ended) return {};
    // A call does nothing if an heir has changed the record first.
    const bool was_called = now->heir_since != seen.revision;
    missed += static_cast<uint32_t>(was_called);
    if (was_called && now->missed_calls <= seen.missed_calls) {  // Only the node lowers the count.
      return failure(
          "node {} is running: it answers a roll call through the directory, although this host "
          "cannot reach it at {}. Nothing changed; mend the network",
          seen.id, seen.endpoint);
    }
    seen = *now;
  }
  return {};
}

// Whether what the fence keys show of the home is enough for it to go on.
bool has_current_copy(const Sighting& seen) {
  const auto& [home, at, stage] = seen.record;
  if (seen.key_at(at.fallback.site).is_fallback_of(home, at)) return true;
  const Copies copies = seen.copies();
  return (copies.primary || copies.mirror) && seen.protection() != Protection::kUnproven;
}

// For a node that cannot be fenced, as when most of its witnesses have died since it did. If
// no home needs it, it can do no more harm than a superseded one, and is given up in the same steps
// (R11). Only the whole council's word will do for that.
Answer<void> end_if_unneeded(ClusterDirectory& directory, const NodeInfo& node, bool for_good,
                             const CheckGrounds& check_grounds) {
  const auto require_unneeded = [&]() -> Answer<void> {
    const Answer<std::vector<Placement>> homes = directory.placements();
    FARLIST_TRY(homes);
    if (std::ranges::none_of(*homes, [&](const Placement& at) { return at.needs(node.id); }))
      return {};
    return failure("homes still need it");
  };
  FARLIST_TRY(require_unneeded());
  const Answer<NodeInfo> claimed = directory.announce_heir(node);
  FARLIST_TRY(claimed);
  if (claimed->incarnation != node.incarnation) return failure("it has just been started again");
  FARLIST_TRY(check_grounds());
  FARLIST_TRY(require_unneeded());
  return directory.declare_ended_as_heir(*claimed, for_good);
}

}  // namespace

// That a home's other nodes answer is not enough, since one that has been started again has
// nothing. They are probed past their gates: they may lack their leases for want of this very node.
Answer<void> require_dispensable(ClusterDirectory& directory, Ledgers& ledgers, NodeId id) {
  const Answer<std::vector<Placement>> placements = directory.placements();
  FARLIST_TRY(placements);
  const Answer<std::vector<NodeInfo>> nodes = directory.nodes();
  FARLIST_TRY(nodes);
  const Answer<std::vector<Record>> leases = directory.store().list(records::kLeasePrefix);
  FARLIST_TRY(leases);
  std::set<fabric::Incarnation> fenced;
  for (const Record& record : *leases) {
    const Answer<LeaseRecord> lease = LeaseRecord::decode(record);
    if (lease && lease->is_fenced()) fenced.insert(lease->incarnation);
  }
  std::map<NodeId, Seat> others;
  for (const NodeInfo& node : *nodes) {
    if (node.id != id && !node.ended && !fenced.contains(node.incarnation))
      others[node.id] = Seat::of(node);
  }
  const auto key_at = [&](Site site) {
    const auto other = others.find(site.node);
    if (other == others.end()) return FenceKey();
    const std::optional<uint64_t> word = ledgers.probe(other->second, site.region, kSecond);
    if (!word) others.erase(other);
    return FenceKey(word.value_or(0));
  };
  size_t homes = 0;
  for (size_t home = 0; home < placements->size(); ++home) {
    const Route record{static_cast<HomeId>(home), (*placements)[home]};
    if (record.at.needs(id) && !has_current_copy({record, record, key_at})) ++homes;
  }
  if (homes == 0) return {};
  return failure(
      "node {} may have the last current copy of {} homes. If it is only paused or cut off, wake "
      "or reconnect it. Nothing changed. To lose those homes' entries, add --give-up-data",
      id, homes);
}

Answer<Coroner> open_coroner(const std::string& cluster, const std::string& secret_file) {
  Answer<Coroner> coroner = Coroner::open(cluster, secret_file);
  if (coroner) coroner->spare_waits_by(require_dispensable);
  return coroner;
}

// The record is read first, so that a process that starts meanwhile is not the one retired.
Answer<void> retire_node(const std::string& cluster, const std::string& secret_file, NodeId id,
                         bool for_good, bool gives_up_data) {
  Answer<Coroner> coroner = open_coroner(cluster, secret_file);
  FARLIST_TRY(coroner);
  ClusterDirectory& directory = coroner->directory();
  FARLIST_TRY(compatible_settings(directory));
  const Answer<std::optional<Registration>> found = directory.registration(id);
  FARLIST_TRY(found);
  if (!*found) return failure("there is no node {}", id);
  return retire_process(*coroner, cluster, secret_file, (*found)->node, {for_good, gives_up_data});
}

Answer<void> retire_process(Coroner& coroner, const std::string& cluster,
                            const std::string& secret_file, const NodeInfo& node, Retirement how) {
  const auto [for_good, gives_up_data] = how;
  const NodeId id = node.id;
  ClusterDirectory& directory = coroner.directory();
  // This process may stall after any check. So these are repeated once the node can no longer wake
  // unnoticed. Only a cluster with leases gets that far.
  const CheckGrounds check_grounds = [&]() -> Answer<void> {
    FARLIST_TRY(coroner.check_silent(node));
    if (how.gives_up_data) return {};
    return require_dispensable(directory, *coroner.ledgers(), id);
  };
  if (const Fate fate = coroner.fate_of(node);
      !node.is_reservation() && fate.kind == Fate::kEnded) {
    if (!fate.term) FARLIST_TRY(directory.check_not_gone_back());  // No witness was asked.
    if (!gives_up_data) FARLIST_TRY(coroner.check_may_forget(fate));
    return coroner.bring_to_an_end(node, for_good, check_grounds);  // Nothing is left to give up.
  }

  Answer<Observer> observer = Observer::connect(cluster, secret_file);
  FARLIST_TRY(observer);
  Ledgers* const ledgers = coroner.ledgers();
  const auto require_silence = [&]() -> Answer<void> {
    FARLIST_TRY(observer->refresh());
    const bool votes = ledgers != nullptr && node.ledger != 0 &&
                       !ledgers->answering({Seat::of(node)}, kTimeToVote).empty();
    if (!votes && !observer->answers(id)) return {};
    return failure("node {} is running. To remove it, drain it and then stop it", id);
  };
  FARLIST_TRY(require_silence());
  FARLIST_TRY(require_absence(directory, node));
  FARLIST_TRY(require_silence());
  FARLIST_TRY(coroner.check_not_beating(node));
  if (ledgers != nullptr && !gives_up_data) {
    // A process that had only just been killed has let go of its lock by now.
    const Fate fate = coroner.fate_of(node);
    if (fate.kind != Fate::kEnded) FARLIST_TRY(require_dispensable(directory, *ledgers, id));
    FARLIST_TRY(coroner.check_may_forget(fate));
  }
  Answer<void> ended = coroner.bring_to_an_end(node, for_good, check_grounds);
  if (ended || ledgers == nullptr) return ended;
  const auto strict = open_directory(cluster, secret_file);
  FARLIST_TRY(strict);
  FARLIST_TRY(compatible_settings(**strict));
  return end_if_unneeded(**strict, node, for_good, check_grounds).or_else([&](const std::string&) {
    return ended;
  });
}

}  // namespace farlist
