#include "mirror/repair.h"

#include "base/check.h"
#include "base/log.h"

namespace farlist {
namespace {

// A client takes on few homes at a time, so that a dead node's homes spread over all who noticed.
constexpr size_t kMostAtOnce = 2;
constexpr Nanos kShortestWatch = 200 * kMicrosecond;
constexpr Nanos kRetryPause = 10 * kMillisecond;
constexpr Nanos kLongestBackoff = 1400 * kMillisecond;  // Longer than anyone watches an intent.
constexpr Nanos kReloadPause = 250 * kMillisecond;

// Says what has become of a home, `took` after this client began to work on it.
void log_change(const Route& before, const Route& after, Nanos took) {
  const auto& [home, at] = after;
  const log::Duration duration{took};
  if (at.lost()) {
    log::error("Home {} is lost: its copies on nodes {} and {} are both gone.", home,
               before.at.primary, before.at.mirror);
  } else if (!after.mirrored()) {
    log::warn("Home {} goes on with its copy on node {} alone, and takes no writes (epoch {}, {}).",
              home, at.primary, at.epoch, duration);
  } else {
    log::info("Home {} went from nodes {} and {} to nodes {} and {} (epoch {}, {}).", home,
              before.at.primary, before.at.mirror, at.primary, at.mirror, at.epoch, duration);
  }
}

}  // namespace

void Repair::start(HomeId home) {
  if (running_.insert(home).second) scheduler_.spawn(run(home));
}

Task<> Repair::run(HomeId home) {
  const Route route = homes_.route(home);
  bool solved = true;
  if (home >= homes_.count()) {
    solved = co_await homes_.reload();
  } else if (const bool own_turn = co_await await_turn(route); own_turn) {
    solved = co_await repair(route);
    --repairing_;
  }
  backoff_ = solved ? 0 : std::clamp(2 * backoff_, kRetryPause, kLongestBackoff);
  if (!solved) {
    // Perhaps a node has joined or moved. Either way, failing again at once helps nobody (R5).
    if (scheduler_.now() >= next_reload_) {
      next_reload_ = scheduler_.now() + kReloadPause;
      co_await homes_.reload_nodes();
    }
    co_await scheduler_.sleep(kRetryPause + scheduler_.random().below(kRetryPause));
  }
  running_.erase(home);
}

// Watches the home until it serves again (false), or until this client should repair it (true).
// That is when nobody has announced a repair by an Intent, or when the intent has stood still for
// too long.
Task<bool> Repair::await_turn(Route route) {
  uint64_t watched = 0;
  Nanos watched_since = 0;
  for (;;) {
    const Examination found = co_await examine(route);
    if (found.sound() || homes_.route(route.home).at.epoch != route.at.epoch) co_return false;

    const Finding& survivor = found.survivor();
    if (std::exchange(watched, survivor.intent) != survivor.intent) {
      watched_since = scheduler_.now();
    }
    const bool in_hand = Intent(watched).epoch() == route.at.epoch &&
                         scheduler_.now() - watched_since < 2 * batcher_.rtt().timeout() + backoff_;
    if (!in_hand && repairing_ < kMostAtOnce) {
      ++repairing_;
      const bool mistaken = co_await asked_an_old_process(found);
      if (!mistaken && !survivor.holds()) co_return true;
      if (!mistaken) {
        if (const bool taken = co_await take_intent(route, survivor); taken) co_return true;
      }
      --repairing_;
    }
    co_await scheduler_.sleep(std::max(kShortestWatch, 2 * batcher_.rtt().round_trip()));
  }
}

// Whether a copy seemed silent only because this client called an earlier incarnation of its node.
// That happens when a node has restarted, and has since been given the copy.
Task<bool> Repair::asked_an_old_process(const Examination& found) {
  for (const Finding* finding : std::array{&found.primary, &found.mirror}) {
    const Site site = finding->copy.site;
    if (finding->holds() || !site.exists()) continue;
    if (homes_.record_predates(site.node, found.route.home)) co_await homes_.reload_node(site.node);
    if (homes_.incarnation(site.node) != finding->asked) co_return true;
  }
  co_return false;
}

Task<bool> Repair::take_intent(Route route, Finding survivor) {
  // A client that cannot reach the directory must not take the intent, as that would hold up the
  // clients that can.
  if (directory_failed_) {
    const std::optional<Route> known = co_await homes_.look_up(route.home);
    directory_failed_ = !known;
  }
  if (directory_failed_) {
    co_await scheduler_.sleep(kReloadPause);
    co_return false;
  }
  uint64_t before = 0;
  Batch batch(batcher_);
  batch.add(survivor.copy, kTimeless, &before)
      .cas(header::kIntent, survivor.intent, Intent(route.at.epoch, scheduler_.random()).word());
  if (const bool served = co_await batch.run(); !served) co_return false;
  co_return before == survivor.intent;
}

Task<Repair::Examination> Repair::examine(Route route) {
  const FenceKey sealed = FenceKey::sealed(route.home, route.at.epoch);
  Examination found{route, {route.primary()}, {route.mirror()}, scheduler_.now()};
  const std::array findings{&found.primary, &found.mirror};
  Batch batch(batcher_);
  for (Finding* finding : findings) {
    finding->asked = homes_.incarnation(finding->copy.site.node);
    batch.add(finding->copy, kTimeless, &finding->intent).read(header::kIntent);
    batch.add({finding->copy.site, sealed}, kTimeless, &finding->intent).read(header::kIntent);
  }
  co_await batch.run();

  for (size_t i = 0; i < findings.size(); ++i) {
    Finding& finding = *findings[i];
    const Completion as_sealed = batch[2 * i + 1];
    homes_.learn(as_sealed);
    if (as_sealed.served()) {
      finding.state = Finding::kSealed;
      finding.copy.key = sealed;
    } else if (batch[2 * i].served()) {
      finding.state = Finding::kOpen;
    } else if (as_sealed.status == Completion::kWrongKey) {
      // The region may hold a copy that has yet to be opened, which is no sign that the home is
      // lost.
      const FenceKey key = as_sealed.key();
      const bool unopened = key == finding.copy.key ||
                            key == FenceKey::sealed(route.home, route.at.epoch - 1) ||
                            key == FenceKey::reserved(route.home, route.at.epoch, route.at.nonce);
      if (!unopened) finding.state = Finding::kForeign;
    }
  }
  co_return found;
}

// Gives whether the home serves again. The directory is asked first: a client that cannot reach it
// could not finish, and would leave a copy sealed (R4).
Task<bool> Repair::repair(Route suspected) {
  const std::optional<Route> route = co_await homes_.look_up(suspected.home);
  directory_failed_ = !route;
  if (!route) {
    static log::RateLimit limit;
    log::warn(limit, "Home {} needs repair, and the directory does not answer: {}", suspected.home,
              homes_.last_error());
    co_return false;
  }
  co_await regions_.open(*route);
  if (route->at.epoch != suspected.at.epoch || route->at.lost()) co_return true;

  for (const Site site : std::array{route->at.primary, route->at.mirror}) {
    if (site.exists() && homes_.node(site.node) == nullptr) {
      co_return co_await homes_.reload_nodes();
    }
  }
  const Examination found = co_await examine(*route);
  if (found.sound()) {
    batcher_.post(route->primary(), kTimeless, Urgency::kNow).write(header::kIntent, 0);
    batcher_.post(route->mirror(), kTimeless, Urgency::kNow).write(header::kIntent, 0);
    co_return true;
  }
  if (!found.survivor().holds()) co_return co_await declare_lost(found);
  if (found.other().holds()) co_return co_await renew(found);

  const Copy survivor = found.survivor().copy;
  Spares spares = co_await regions_.find_spares(survivor.site.node);
  if (!spares.regions.empty()) {
    co_return co_await remirror(found, survivor, std::move(spares.regions));
  }
  // A region that a crashed repairer reserved comes free only when its home's epoch passes.
  for (const HomeId home : spares.reserved_for) start(home);
  // A home that has one copy already needs a new epoch only to undo the seal or the reservation of
  // a repair that failed.
  const bool tried = found.survivor().state == Finding::kSealed ||
                     std::ranges::count(spares.reserved_for, route->home) != 0;
  if (!route->mirrored() && !tried) co_return false;
  co_return co_await go_alone(found);
}

// The *null repair*. Both copies answer, but one was sealed for a repair that is no longer needed,
// so the same pair goes on in the next epoch.
Task<bool> Repair::renew(const Examination& found) {
  if (const bool sealed = co_await seal(found.route, found.primary.copy); !sealed) co_return false;
  if (const bool sealed = co_await seal(found.route, found.mirror.copy); !sealed) co_return false;
  Route next = found.route;
  ++next.at.epoch;
  co_return co_await commit(found, next);
}

// A crash anywhere in here leaves a sealed copy, which makes the next client finish the job, and
// perhaps a reserved region, which is collected once the epoch has passed.
Task<bool> Repair::remirror(const Examination& found, Copy survivor, std::vector<Copy> spares) {
  const Route route = found.route;
  if (const bool sealed = co_await seal(route, survivor); !sealed) co_return false;
  survivor.key = FenceKey::sealed(route.home, route.at.epoch);

  Route next = route;
  ++next.at.epoch;
  for (const Copy& spare : spares) {
    // Each try has its own nonce. Otherwise an unanswered reservation could land after its node has
    // restarted, and make an empty region pass for the one that was filled (R3).
    next.at.nonce = scheduler_.random().below(FenceKey::kNonces);
    const FenceKey reservation = FenceKey::reserved(next.home, next.at.epoch, next.at.nonce);
    if (const bool rekeyed = co_await regions_.rekey(spare, reservation); !rekeyed) continue;
    const Copy fresh{spare.site, reservation};
    if (const bool filled = co_await regions_.fill(fresh, survivor); !filled) break;
    (survivor.site == route.at.primary ? next.at.mirror : next.at.primary) = spare.site;
    // The copies are alike now, so either can be the primary. Taking turns keeps a node that was
    // once alone from having all the primaries.
    if (!route.mirrored() && route.home % 2 == 0) std::swap(next.at.primary, next.at.mirror);
    co_return co_await commit(found, next);
  }
  co_return false;
}

// With nowhere to put a mirror, the survivor serves reads in an epoch that takes no writes.
Task<bool> Repair::go_alone(const Examination& found) {
  const bool gone = co_await is_gone(found.other());
  const NodeId other = found.other().copy.site.node;
  if (!gone && !RollCall::is_absent(*homes_.node(other))) {  // I4
    scheduler_.spawn(call_roll(other));
    co_return false;
  }
  if (const bool sealed = co_await seal(found.route, found.survivor().copy); !sealed)
    co_return false;
  const Route next{found.route.home, {found.route.at.epoch + 1, found.survivor().copy.site}};
  co_return co_await commit(found, next);
}

Task<> Repair::call_roll(NodeId node) {
  const bool absent = co_await roll_call_.call(node);
  if (!absent) co_return;
  log::warn("Node {} is absent from the roll call, so its copies may be dropped.", node);
  backoff_ = 0;  // The repairs that failed for want of this can now succeed.
}

// The copies may also look gone because the home has moved on and they were freed. The directory
// then refuses this change, since the epoch has passed.
Task<bool> Repair::declare_lost(const Examination& found) {
  if (const bool gone = co_await is_gone(found.primary); !gone) co_return false;
  if (const bool gone = co_await is_gone(found.mirror); !gone) co_return false;
  const Route next{found.route.home, {found.route.at.epoch + 1}};
  co_return co_await commit(found, next);
}

// Requires that the placement was read before, so that the node's record is at least as new.
Task<bool> Repair::is_gone(const Finding& finding) {
  if (!finding.copy.site.exists()) co_return true;
  const bool reloaded = co_await homes_.reload_node(finding.copy.site.node);
  if (!reloaded) co_return false;
  // A process that has been superseded may still answer, but not for its successor's regions.
  const NodeInfo& node = *homes_.node(finding.copy.site.node);
  co_return node.ended || (finding.state == Finding::kForeign && finding.asked == node.incarnation);
}

Task<bool> Repair::seal(Route route, Copy copy) {
  return regions_.rekey(copy, FenceKey::sealed(route.home, route.at.epoch));
}

Task<bool> Repair::commit(const Examination& found, Route next) {
  FARLIST_CHECK(!next.mirrored() || homes_.node(next.at.primary.node)->machine !=
                                        homes_.node(next.at.mirror.node)->machine);
  const std::optional<Route> accepted = co_await homes_.advance(next);
  if (!accepted) co_return false;
  co_await regions_.open(*accepted);
  if (accepted->at == next.at) {
    ++scheduler_.stats().repairs;
    log_change(found.route, next, scheduler_.now() - found.at);
  }
  co_return true;
}

Task<bool> Repair::move(HomeId home, Site from, Copy to) {
  const std::optional<Route> route = co_await homes_.look_up(home);
  if (!route || (from != route->at.primary && from != route->at.mirror)) co_return false;
  const Copy survivor = from == route->at.primary ? route->mirror() : route->primary();
  const NodeInfo* stays = homes_.node(survivor.site.node);
  const NodeInfo* joins = homes_.node(to.site.node);
  if (stays == nullptr || joins == nullptr || stays->machine == joins->machine) co_return false;

  // A broken home is left alone: each try to move it would renew the intent, and so keep its real
  // repairers waiting.
  const Examination found = co_await examine(*route);
  if (!found.sound()) co_return false;

  Batch batch(batcher_);
  const uint64_t intent = Intent(route->at.epoch, scheduler_.random()).word();
  batch.add(route->primary(), kTimeless).write(header::kIntent, intent);
  batch.add(route->mirror(), kTimeless).write(header::kIntent, intent);
  if (const bool served = co_await batch.run(); !served) co_return false;
  log::info("Moving a copy of home {} from node {} to node {}.", home, from, to.site);
  std::vector<Copy> spares(1, to);
  co_return co_await remirror(found, survivor, std::move(spares));
}

}  // namespace farlist
