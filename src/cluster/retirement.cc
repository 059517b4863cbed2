#include "cluster/retirement.h"

#include <map>
#include <set>
#include <thread>

#include "base/wait_until.h"
#include "client/connect.h"
#include "directory/etcd_client.h"
#include "inspect/observer.h"
#include "membership/lease.h"
#include "membership/waiting.h"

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

// For a node whose witnesses have rebooted with it. They cannot take a fence before their own heirs
// serve. Its heir has the proof of its end, and may lack only the operator's word (fate.h).
bool leave_to_its_heir(ClusterDirectory& directory, const NodeInfo& node) {
  constexpr Nanos kTimeToTakeOver = 3 * Lease::kLength;
  const Answer<NodeInfo> claimed = directory.node(node.id);
  if (!claimed || claimed->incarnation != node.incarnation || claimed->heir_since == 0)
    return false;
  const auto has_passed = [&] {
    return directory.node(node.id).value_or(node).incarnation != node.incarnation;
  };
  return waive_copies(directory.store(), *claimed) &&
         wait_until(kTimeToTakeOver, has_passed, RollCall::kCallPeriod);
}

// Gives the homes that need the node, and show no current copy elsewhere.
// That a home's other nodes answer is not enough, since one that has been started again has
// nothing. They are probed past their gates: they may lack their leases for want of this very node.
Answer<std::vector<Placement>> homes_resting_on(ClusterDirectory& directory, Ledgers& ledgers,
                                                NodeId id) {
  const Answer<std::vector<Placement>> placements = directory.placements();
  FARLIST_TRY(placements);
  const Answer<std::vector<NodeInfo>> nodes = directory.nodes();
  FARLIST_TRY(nodes);
  const Answer<std::set<fabric::Incarnation>> fenced = fenced_processes(directory.store());
  FARLIST_TRY(fenced);
  std::map<NodeId, Seat> others;
  for (const NodeInfo& node : *nodes) {
    const bool is_being_given_up = node.heir_since != 0 || fenced->contains(node.incarnation);
    if (node.id != id && !node.ended && !is_being_given_up) others[node.id] = Seat::of(node);
  }
  const auto key_at = [&](Site site) {
    const auto other = others.find(site.node);
    if (other == others.end()) return FenceKey();
    const std::optional<uint64_t> word = ledgers.probe(other->second, site.region, kSecond);
    if (!word) others.erase(other);
    return FenceKey(word.value_or(0));
  };
  std::vector<Placement> homes;
  for (size_t home = 0; home < placements->size(); ++home) {
    const Route record{static_cast<HomeId>(home), (*placements)[home]};
    if (record.at.needs(id) && !has_current_copy({record, record, key_at}))
      homes.push_back(record.at);
  }
  return homes;
}

// Fails if a node that waits with its log has a copy of one of these homes. No option overrides it.
Answer<void> require_no_waiter(ClusterDirectory& directory, NodeId id,
                               std::span<const Placement> homes) {
  const auto has_a_copy = [&](NodeId node, const Wait& wait) {
    const NodeInfo record = directory.node(node).value_or(NodeInfo());
    return record.incarnation == wait.incarnation && !record.ended &&
           std::ranges::any_of(homes, [&](const Placement& at) { return at.needs(node); });
  };
  const Answer<Waiters> waiters = Waiters::survey(directory.store(), has_a_copy);
  FARLIST_TRY(waiters);
  if (waiters->empty()) return {};
  return failure(
      "{} homes of node {} have no other copy that serves, but need not be lost. {}. Nothing "
      "changed. If that cannot be mended, stop such nodes first",
      homes.size(), id, waiters->describe());
}

// For an operator who gives data up.
Answer<void> require_no_way_back(ClusterDirectory& directory, Ledgers& ledgers,
                                 const NodeInfo& node) {
  if (!node.is_durable) return {};
  return homes_resting_on(directory, ledgers, node.id).and_then([&](const auto& homes) {
    return require_no_waiter(directory, node.id, homes);
  });
}

}  // namespace

Answer<void> require_dispensable(ClusterDirectory& directory, Ledgers& ledgers, NodeId id) {
  const Answer<std::vector<Placement>> homes = homes_resting_on(directory, ledgers, id);
  FARLIST_TRY(homes);
  if (homes->empty()) return {};
  if (directory.node(id).map(&NodeInfo::is_durable) == true) {
    FARLIST_TRY(require_no_waiter(directory, id, *homes));
    return failure(
        "node {} may have the last current copy of {} homes. Start, wake or reconnect it, and "
        "every "
        "other node that is down. Nothing changed. Only if their disks are gone, add "
        "--give-up-data, "
        "which loses those homes' entries",
        id, homes->size());
  }
  return failure(
      "node {} may have the last current copy of {} homes. If it is only paused or cut off, wake "
      "or reconnect it. Nothing changed. To lose those homes' entries, add --give-up-data",
      id, homes->size());
}

Answer<Coroner> open_coroner(const std::string& cluster, const std::string& secret_file) {
  Answer<Coroner> coroner = Coroner::open(cluster, secret_file);
  if (coroner) coroner->judge_copies_by(require_dispensable);
  return coroner;
}

// The record is read first, so that a process that starts meanwhile is not the one retired.
Answer<void> retire_node(const std::string& cluster, const std::string& secret_file, NodeId id,
                         Retirement how) {
  Answer<Coroner> opened = open_coroner(cluster, secret_file);
  FARLIST_TRY(opened);
  Coroner& coroner = *opened;
  ClusterDirectory& directory = coroner.directory();
  const Answer<ClusterSettings> settings = compatible_settings(directory);
  FARLIST_TRY(settings);
  const Answer<std::optional<Registration>> found = directory.registration(id);
  FARLIST_TRY(found);
  if (!*found) return failure("there is no node {}", id);
  const NodeInfo& node = (*found)->node;
  const auto [for_good, gives_up_data, etcd, said] = how;
  // This process may stall after any check. So these are repeated once the node can no longer wake
  // unnoticed. Only a cluster with leases gets that far.
  const CheckGrounds check_grounds = [&]() -> Answer<void> {
    FARLIST_TRY(coroner.check_silent(node));
    if (how.gives_up_data) return require_no_way_back(directory, *coroner.ledgers(), node);
    return require_dispensable(directory, *coroner.ledgers(), id);
  };
  if (const Fate fate = coroner.fate_of(node);
      !node.is_reservation() && fate.kind == Fate::kEnded) {
    if (!fate.term) FARLIST_TRY(directory.check_not_gone_back());  // No witness was asked.
    return coroner.bring_to_an_end(node, for_good, check_grounds, etcd, said);  // No copy is left.
  }

  Ledgers* const ledgers = coroner.ledgers();
  // Until the founding no client can connect, but heirs may already wait for the operator's word.
  std::optional<Observer> observer;
  if (settings->bootstrapped || ledgers == nullptr) {
    Answer<Observer> connected = Observer::connect(cluster, secret_file);
    FARLIST_TRY(connected);
    observer.emplace(std::move(*connected));
  }
  const auto require_silence = [&]() -> Answer<void> {
    if (observer) FARLIST_TRY(observer->refresh());
    const bool votes = ledgers != nullptr && node.ledger != 0 &&
                       !ledgers->answering({Seat::of(node)}, kTimeToVote).empty();
    if (!votes && !(observer && observer->answers(id))) return {};
    return failure("node {} is running. To remove it, drain it and then stop it", id);
  };
  FARLIST_TRY(require_silence());
  FARLIST_TRY(require_absence(directory, node));
  FARLIST_TRY(require_silence());
  FARLIST_TRY(coroner.check_not_beating(node));
  if (ledgers != nullptr && !gives_up_data) {
    // A process that had only just been killed has let go of its lock by now.
    if (coroner.fate_of(node).kind != Fate::kEnded)
      FARLIST_TRY(require_dispensable(directory, *ledgers, id));
  }
  if (ledgers != nullptr && gives_up_data)
    FARLIST_TRY(require_no_way_back(directory, *ledgers, node));
  Answer<void> ended = coroner.bring_to_an_end(node, for_good, check_grounds, etcd, said);
  if (ended || ledgers == nullptr) return ended;
  if (gives_up_data && leave_to_its_heir(directory, node)) return {};
  const auto strict = open_directory(cluster, secret_file);
  FARLIST_TRY(strict);
  FARLIST_TRY(compatible_settings(**strict));
  const CheckGrounds check_with_majority = [&] {
    return check_grounds().and_then([&] { return coroner.check_may_forget(node, Fate()); });
  };
  return end_if_unneeded(**strict, node, for_good, check_with_majority)
      .or_else([&](const std::string&) { return ended; });
}

}  // namespace farlist
