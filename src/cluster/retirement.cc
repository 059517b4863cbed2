#include "cluster/retirement.h"

#include <algorithm>
#include <thread>

#include "client/connect.h"
#include "cluster/lease.h"
#include "cluster/observer.h"
#include "directory/etcd_client.h"
#include "directory/location.h"

namespace farlist {
namespace {

// More than it takes to drop a copy, since a mistake here may cost both.
constexpr uint32_t kCalls = 2 * RollCall::kCallsUntilAbsent;
// A login that is lost in an election of etcd's keeps a node away for up to 12 s.
constexpr uint32_t kCallsWithAPassword = 4 * kCalls;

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

// The partner of one of the node's copies, in a home that could fail over at once.
// Janitors fail it over as soon as they miss the node. So if they go on raising its minimum era
// under one fence key, they reach the node, even if that is cut off from the directory.
struct Partner {
  Copy copy;
  Era min_era;
};

std::vector<Partner> find_partners(Observer& observer, NodeId node) {
  std::vector<Partner> partners;
  for (size_t home = 0; home < observer.homes().count(); ++home) {
    const Route record = observer.homes().record(home);
    if (record.at.primary.node != node && record.at.mirror.node != node) continue;
    if (!observer.answers(record.at.standby.node)) continue;
    if (observer.protection(home) == Protection::kUnproven) continue;
    const Copy copy = record.at.primary.node == node ? record.mirror() : record.primary();
    if (const std::optional<Era> era = observer.min_era(copy)) {
      partners.push_back({copy, *era});
    }
  }
  return partners;
}

// Whether some home waits for memory that may be on the node.
bool is_awaited(const Observer& observer, NodeId node) {
  for (size_t home = 0; home < observer.homes().count(); ++home) {
    const Placement at = observer.homes().record(home).at;
    if (!at.needs(node)) continue;
    const Copies copies = observer.copies(home);
    if (!copies.primary && !copies.mirror) return true;
    if (observer.protection(home) == Protection::kUnproven) return true;
  }
  return false;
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
    return entry->second = node && !node->ended &&
                           !ledgers.read_all({Seat::of(*node)}, ledger::kMark, kSecond).empty();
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
  const Answer<Location> location = Location::resolve(cluster);
  FARLIST_TRY(location);
  const auto directory = location->open_directory(secret_file, Heed::kObjections);
  FARLIST_TRY(directory);
  const Answer<ClusterSettings> settings = compatible_settings(**directory);
  FARLIST_TRY(settings);
  const Answer<std::optional<Registration>> found = (*directory)->registration(id);
  FARLIST_TRY(found);
  if (!*found) return failure("there is no node {}", id);
  const auto& [node, process] = **found;
  Answer<Observer> observer = Observer::connect(cluster, secret_file);
  FARLIST_TRY(observer);
  if (node.ended) return (*directory)->declare_ended(node, for_good);

  const auto require_silence = [&]() -> Answer<void> {
    FARLIST_TRY(observer->refresh());
    if (observer->answers(id)) {
      return failure("node {} is running. To remove it, drain it and then stop it", id);
    }
    if (process.state() == ProcessIdentity::State::kStopped && is_awaited(*observer, id)) {
      return failure("node {} is only paused, and homes need its memory. `kill -CONT {}` wakes it",
                     id, process.pid);
    }
    return {};
  };
  FARLIST_TRY(require_silence());
  const std::vector<Partner> partners = find_partners(*observer, id);
  FARLIST_TRY(require_absence(**directory, node));
  FARLIST_TRY(require_silence());
  const auto is_still_served = [&](const Partner& partner) {
    return observer->min_era(partner.copy).value_or(0) > partner.min_era + kLag;
  };
  if (std::ranges::any_of(partners, is_still_served)) {
    return failure(
        "node {} is running: the janitors still use its copies, although it reaches neither this "
        "host nor the directory. Nothing changed; mend the network",
        id);
  }
  if (has_leases(*location, *settings)) {
    const auto ledgers = location->read_secret(secret_file).and_then([&](const auto& secret) {
      return Ledgers::make(settings->cluster_id, secret);
    });
    FARLIST_TRY(ledgers);
    if (!gives_up_data) FARLIST_TRY(require_dispensable(**directory, *observer, **ledgers, id));
    FARLIST_TRY(fence(**directory, **ledgers, node));
  }
  return (*directory)->declare_ended(node, for_good);
}

}  // namespace farlist
