#include "cluster/retirement.h"

#include <algorithm>
#include <thread>

#include "client/connect.h"
#include "cluster/observer.h"
#include "directory/etcd_client.h"
#include "membership/fate.h"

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

// A home can do without the node if it has another copy, and all its other nodes answer. This asks
// their ledgers, since they may have lost their leases for want of this very node.
Answer<void> require_dispensable(ClusterDirectory& directory, const Observer& observer,
                                 Ledgers& ledgers, NodeId id) {
  const Answer<std::vector<Placement>> placements = directory.placements();
  FARLIST_TRY(placements);
  std::map<NodeId, bool> known{{Site::kNowhere, true}, {id, true}};
  const auto answers = [&](Site site) {
    const auto [entry, is_new] = known.try_emplace(site.node);
    if (!is_new) return entry->second;
    const Answer<NodeInfo> node = directory.node(site.node);
    return entry->second =
               node && !node->ended && !ledgers.answering({Seat::of(*node)}, kSecond).empty();
  };
  // A node that has been started again answers too, and has nothing.
  const auto is_seen_gone = [&](const Placement& at) {
    const auto home = static_cast<HomeId>(&at - placements->data());
    const Copies copies = observer.copies(home);
    const bool is_seen = observer.answers(at.primary.node) || observer.answers(at.mirror.node);
    return is_seen && ((!copies.primary && !copies.mirror) ||
                       observer.protection(home) == Protection::kUnproven);
  };
  const auto is_at_stake = [&](const Placement& at) {
    if (at.needs(id) && is_seen_gone(at)) return true;
    const auto is_elsewhere = [&](Site site) { return site.exists() && site.node != id; };
    const std::array copies{at.primary, at.mirror, at.fallback.site};
    return at.needs(id) && !(std::ranges::any_of(copies, is_elsewhere) &&
                             std::ranges::all_of(copies, answers) && answers(at.standby));
  };
  const auto homes = std::ranges::count_if(*placements, is_at_stake);
  if (homes == 0) return {};
  return failure(
      "node {} may have the last current copy of {} homes. If it is only paused or cut off, wake "
      "or reconnect it. Nothing changed. To lose those homes' entries, add --give-up-data",
      id, homes);
}

}  // namespace

// The record is read first, so that a process that starts meanwhile is not the one retired.
Answer<void> retire_node(const std::string& cluster, const std::string& secret_file, NodeId id,
                         bool for_good, bool gives_up_data) {
  Answer<Coroner> coroner = Coroner::open(cluster, secret_file);
  FARLIST_TRY(coroner);
  ClusterDirectory& directory = coroner->directory();
  FARLIST_TRY(compatible_settings(directory));
  const Answer<std::optional<Registration>> found = directory.registration(id);
  FARLIST_TRY(found);
  if (!*found) return failure("there is no node {}", id);
  const NodeInfo& node = (*found)->node;
  if (!node.is_reservation() && coroner->fate_of(node).kind == Fate::kEnded) {
    return coroner->bring_to_an_end(node, for_good);  // Nothing is left to give up.
  }

  Answer<Observer> observer = Observer::connect(cluster, secret_file);
  FARLIST_TRY(observer);
  Ledgers* const ledgers = coroner->ledgers();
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
  FARLIST_TRY(coroner->check_not_beating(node));
  if (ledgers != nullptr && !gives_up_data) {
    FARLIST_TRY(require_dispensable(directory, *observer, *ledgers, id));
  }
  return coroner->bring_to_an_end(node, for_good);
}

}  // namespace farlist
