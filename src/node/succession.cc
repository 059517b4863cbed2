#include "node/succession.h"

#include <algorithm>
#include <thread>

#include "base/log.h"
#include "base/wait_until.h"
#include "cluster/etcd_view.h"
#include "cluster/stop_signals.h"
#include "directory/etcd_history.h"
#include "fabric/connect.h"
#include "inspect/observer.h"
#include "membership/vouchers.h"
#include "mirror/roll_call.h"

namespace farlist {
namespace {

constexpr Nanos kFirstTimeout = 2 * kSecond;
constexpr Nanos kLaterTimeout = 200 * kMillisecond;
constexpr Nanos kPause = 100 * kMillisecond;
// For a living process that only its heir cannot reach, to read the mark and clear it.
constexpr Nanos kTimeToObject = 4 * RollCall::kAnswerPeriod;

// One without an incarnation if there is none.
Answer<NodeInfo> last_record(ClusterDirectory& directory, NodeId id) {
  return directory.registration(id).map(
      [id](const std::optional<Registration>& last) { return last ? last->node : NodeInfo{id}; });
}

tl::unexpected<std::string> has_answered(const NodeInfo& node) {
  return failure("node {} is still running, at {}: it answers through the directory", node.id,
                 node.endpoint);
}

}  // namespace

Answer<void> Succession::check_may_follow(const NodeInfo& self) {
  const Answer<NodeInfo> last = last_record(parts_.directory, self.id);
  FARLIST_TRY(last);
  FARLIST_TRY(check_silent(*last));
  return check_fits(*last, self);
}

Answer<void> Succession::check_fits(const NodeInfo& last, const NodeInfo& self) const {
  if (last.incarnation == 0 || !parts_.settings.bootstrapped) return {};
  return check_succession(last, self);
}

Answer<LedgerId> Succession::take_id(Registration self) {
  const NodeId id = self.node.id;
  NodeInfo claimed;  // The record, as this process last announced itself in it.
  Nanos claimed_at = 0;
  for (log::RateLimit limit;; std::this_thread::sleep_for(std::chrono::nanoseconds(kPause))) {
    if (StopSignals::pending()) return failure("interrupted");
    if (parts_.storage != nullptr) FARLIST_TRY(parts_.storage->check_may_wait());
    disown_fallbacks();
    const Nanos asked_at = monotonic_now();
    Answer<NodeInfo> last = last_record(parts_.directory, id);
    if (last) FARLIST_TRY(check_fits(*last, self.node));
    const bool is_absent = last && last->incarnation == claimed.incarnation &&
                           last->heir_since != 0 && last->heir_since == claimed.heir_since &&
                           asked_at - claimed_at >= kTimeToObject;
    const Fate fate = last ? fate_of(*last, is_absent, self.process) : Fate();
    if (last && fate.ledger.empty()) {  // Otherwise this process will serve the mark.
      last = parts_.coroner.check_remains_consent(*last).map([&] { return *last; });
    }
    if (last && fate.kind == Fate::kEnded) {
      last = parts_.coroner.check_may_forget(*last, fate).map([&] { return *last; });
    }
    if (last && fate.kind != Fate::kEnded) {
      // Nothing but that process itself takes an heir out of its record.
      if (last->incarnation == claimed.incarnation && last->heir_since == 0) {
        return has_answered(*last);
      }
      FARLIST_TRY(check_silent(*last));
      // The heir comes first, so that the answer about the homes stays true (R12). Once is enough:
      // each announcement raises the barrier, and so fails the proposals that it is waiting for.
      const fabric::Incarnation asked = last->incarnation;
      if (asked != claimed.incarnation || last->heir_since != claimed.heir_since) {
        FARLIST_TRY(parts_.coroner.check_not_beating(*last));
        FARLIST_TRY(check_misses_a_call(*last));
        last = parts_.directory.announce_heir(*last);
        if (last && last->incarnation != asked) continue;
        if (last) claimed = *last;
        claimed_at = monotonic_now();
      }
      if (last && !last->ended) {
        if (!is_absent) continue;  // So the votes on disk get their turn first.
        last = check_not_needed(*last)
                   .and_then([&] { return parts_.coroner.check_may_forget(*last, fate); })
                   .map([&] { return *last; });
      }
    }
    // Where no witness had to be asked, nothing above has heard the council. Both of these do.
    if (last && fate.kind == Fate::kEnded && !fate.term) {
      Coroner& coroner = parts_.coroner;
      const Answer<void> heard =
          fate.ledger.empty() || coroner.ledgers() == nullptr
              ? parts_.directory.check_not_gone_back()
              : check_may_inherit(coroner.directory(), *coroner.ledgers(), *last);
      last = heard.map([&] { return *last; });
    }
    if (last) last = parts_.coroner.stop_twins(*last, fate).map([&] { return *last; });
    if (!last) {
      const bool has_gone_back =
          parts_.directory.store().condition() == Store::Condition::kGoneBack ||
          parts_.coroner.directory().store().condition() == Store::Condition::kGoneBack;
      if (has_gone_back && parts_.tombstone.ends_the_wait()) return failure("{}", last.error());
      const std::string way = parts_.storage != nullptr ? parts_.storage->way_back() : "";
      log::warn(limit, "Waiting: {}{}{}.", last.error(), way.empty() ? "" : ". ", way);
      continue;
    }
    // Until the founding, a process that has ended ties its id to no machine or size (R19).
    if (last->incarnation != 0 && !last->ended && fate.kind == Fate::kEnded &&
        !check_succession(*last, self.node)) {
      FARLIST_TRY(parts_.directory.declare_ended(*last));
      last->ended = true;
    }
    self.node.ledger = take_over_ledger(*last, fate, self.node.incarnation);
    const Answer<bool> registered = parts_.directory.put_node(self, &*last);
    if (!registered) parts_.lock.leave();  // The record may name this process all the same.
    FARLIST_TRY(registered);
    if (!*registered) continue;
    if (last->incarnation != self.node.incarnation) parts_.lock.remove(last->incarnation);
    if (parts_.gate != nullptr && self.node.ledger == last->ledger) {
      FARLIST_TRY(catch_up_and_succeed(parts_.directory.store(), *parts_.gate, last->incarnation)
                      .or_else([&](const std::string&) { parts_.lock.leave(); }));
    }
    // Not before, since the steps above must all be taken in one history.
    etcd::Sightings::of_this_process().allow_turns();
    return self.node.ledger;
  }
}

// On shm the segment admits one server for each node, which this process now is.
Fate Succession::fate_of(const NodeInfo& last, bool is_absent, const ProcessIdentity& self) {
  if (parts_.settings.transport == TransportKind::kShm) return {Fate::kEnded};
  const uint64_t generation = parts_.gate != nullptr ? parts_.gate->generation() : 0;
  Fate fate = parts_.coroner.fate_of(last, {{Vouching::at(generation, self), is_absent}});
  static log::RateLimit limit;
  if (!fate.doubt.empty()) {
    log::warn(limit, "The last process of node {} has ended here, but {}.", last.id, fate.doubt);
  }
  return fate;
}

// Gives the ledger the last process's words, if it has left them, and otherwise empties it.
LedgerId Succession::take_over_ledger(const NodeInfo& last, const Fate& fate, LedgerId fresh) {
  if (parts_.gate == nullptr) return 0;
  const std::span<uint64_t> words = parts_.gate->ledger().region(0);
  std::ranges::fill(words, 0);
  if (fate.ledger.size() != words.size() || last.ledger == 0) return fresh;
  std::ranges::copy(fate.ledger, words.begin());
  words[EtcdView::kOffset / kWordBytes] = EtcdView::kInUse;
  return last.ledger;
}

// This asks over the network, since that process may be on any host.
Answer<void> Succession::check_silent(const NodeInfo& last) {
  if (parts_.settings.transport != TransportKind::kTcp || last.is_reservation()) return {};
  const auto transport = fabric::make_tcp_transport(parts_.settings.cluster_id, parts_.secret);
  FARLIST_TRY(transport);
  (*transport)->set_endpoint(last.id, last.peer());
  const Nanos timeout = last.incarnation == silent_ ? kLaterTimeout : kFirstTimeout;
  if (fabric::ping_all(**transport, {&last.id, 1}, timeout) != 0) {
    return failure("node {} is still running, at {}", last.id, last.endpoint);
  }
  // A refused secret also shows that the node lives. Otherwise a newcomer with a wrong secret would
  // supersede a healthy node.
  if (const auto refusal = (*transport)->refusal(last.id);
      refusal && fabric::is_about_secret(*refusal)) {
    return failure("node {} is still running, at {}, and {}", last.id, last.endpoint,
                   fabric::tell_caller(*refusal));
  }
  silent_ = last.incarnation;
  return {};
}

// An heir drains even a living node, until that objects. Where no witnesses can show that it lives,
// it is called first. That is a courtesy on which R11 does not rest, so errors are passed over.
Answer<void> Succession::check_misses_a_call(const NodeInfo& last) {
  if (parts_.gate != nullptr || last.heir_since != 0) return {};
  Answer<NodeInfo> now = parts_.directory.call(last);
  if (!now || now->missed_calls == 0) return {};
  const auto is_the_same = [&] {
    return now && now->incarnation == last.incarnation && !now->ended;
  };
  const auto is_settled = [&] {
    now = parts_.directory.node(last.id);
    return !is_the_same() || now->missed_calls == 0;
  };
  if (wait_until(kTimeToObject, is_settled, kPause) && is_the_same()) return has_answered(last);
  return {};
}

Answer<void> Succession::check_not_needed(const NodeInfo& last) {
  // Until the founding, homes are empty and no janitor would move them. The founder remakes those
  // of a node that has an heir (R19).
  const Answer<ClusterSettings> settings = parts_.directory.required_settings();
  FARLIST_TRY(settings);
  if (!settings->bootstrapped) return {};
  const Answer<std::vector<Placement>> placements = parts_.directory.placements();
  FARLIST_TRY(placements);
  auto homes =
      std::ranges::count_if(*placements, [&](const Placement& at) { return at.needs(last.id); });
  const auto is_kept = [&](const Placement& at) { return at.fallback.site.node == last.id; };
  if (homes != 0 && homes == std::ranges::count_if(*placements, is_kept)) {
    const Answer<size_t> left = inherit_fallbacks(last.id, *placements);
    FARLIST_TRY(left);
    homes = static_cast<ptrdiff_t>(*left);
  }
  if (homes == 0) return {};
  if (last.is_durable) {
    return failure(
        "{1} homes still need the last process of node {0}. A janitor moves them away, unless a "
        "second machine is silent too. In that case start its node. Only if the log that node {0} "
        "had is gone or out of date, run `farlist retire --node {0}`",
        last.id, homes);
  }
  return failure(
      "the last process of node {0}, at {1}, is silent but may live on, and {2} homes still need "
      "it. A janitor moves them away, unless a second machine is silent too. In that case wake or "
      "reconnect the process. Only if you know that it has ended, run `farlist retire --node {0}`",
      last.id, last.endpoint, homes);
}

// Gives the number of homes whose fallbacks it could not inherit. A lone copy takes no writes, so
// it can be read while it serves. It must be open, and not sealed: a rejoin may then have given the
// old process a fence key of this epoch, with which that would pass for a copy of the next (R8).
Answer<size_t> Succession::inherit_fallbacks(NodeId id, std::span<const Placement> placements) {
  Answer<Observer> observer = Observer::connect(parts_.options.cluster, parts_.options.secret_file);
  FARLIST_TRY(observer);
  FARLIST_TRY(observer->refresh());
  std::vector<Route> homes;
  size_t left = 0;
  for (size_t home = 0; home < placements.size(); ++home) {
    const Route record = observer->homes().record(home);
    if (!record.at.needs(id)) continue;
    const Site site = record.at.fallback.site;
    const std::optional<Copy> survivor = observer->copies(home).primary;
    const bool fits = site.node == id && site.region < parts_.memory.regions();
    if (fits && survivor && survivor->key == record.primary().key) {
      homes.push_back(record);
    } else {
      ++left;
    }
  }
  if (left != 0) return left;

  std::vector<uint64_t> words(parts_.memory.region_bytes() / kWordBytes);
  for (const Route& record : homes) {
    if (StopSignals::pending()) return failure("interrupted");
    if (!observer->read_whole(record.primary(), words)) return homes.size() - inherited_.size();
    words[header::kFenceKey / kWordBytes] = FenceKey::sealed(record.home, record.at.epoch).word();
    inherited_.push_back(record.at.fallback.site.region);
    std::ranges::copy(words, parts_.memory.region(inherited_.back()).begin());
  }
  return 0;
}

// What was inherited is good only for the one try to take the id. The last process may since have
// sent this one away, and taken writes in those very regions.
void Succession::disown_fallbacks() {
  for (const RegionId region : std::exchange(inherited_, {})) {
    parts_.memory.region(region)[header::kFenceKey / kWordBytes] = FenceKey::free().word();
  }
}

}  // namespace farlist
