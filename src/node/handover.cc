#include "node/handover.h"

#include <algorithm>

#include "base/log.h"
#include "base/thread.h"
#include "mirror/tuning.h"
#include "node/readiness.h"

namespace farlist {
namespace {

constexpr Nanos kShortestPeriod = 100 * kMillisecond;
constexpr Nanos kTellingPeriod = 5 * kSecond;
// These two count from the last change in the cluster.
constexpr Nanos kLongestStandstill = 2 * kSecond;
constexpr Nanos kPatience = 30 * kSecond;

// A record that the observer read later than `at` proves nothing about it.
bool is_settled(const Observer& observer, HomeId home, const Placement& at) {
  const Homes& homes = observer.homes();
  if (home >= homes.count() || homes.record(home).at != at || at.lost()) return false;
  if (at.mirror.exists()) return observer.protection(home) <= Protection::kMirrored;
  const std::optional<Copy> only = observer.copies(home).primary;
  return only && only->key == homes.record(home).primary().key;
}

}  // namespace

Handover::Outcome Handover::run(const std::stop_token& stop) {
  notify_service_manager(ServiceState::kStopping, "Handing on what it holds");
  while (!stop.stop_requested()) {
    const Nanos began = monotonic_now();
    const Answer<DepartureStep> step = take_step();
    if (step && step->kind == DepartureStep::kEnd) return Outcome::kMayEnd;
    if (step && step->kind == DepartureStep::kAnnounce) continue;
    tell(step);
    const Nanos now = monotonic_now();
    // All nodes may be waiting at once, and each look reads the whole directory.
    const bool is_idle = !step || step->kind == DepartureStep::kAwaitTurn;
    if (is_idle) standing_since_ = now;
    if (now - standing_since_ > kLongestStandstill) lookout_.stand_in_for_janitors();
    const Nanos period = tuning::following_period(nodes_);
    sleep_unless_stopped(is_idle ? period : std::clamp(now - began, kShortestPeriod, period), stop);
  }
  return Outcome::kCalledOff;
}

Answer<DepartureStep> Handover::take_step() {
  const Answer<ClusterDirectory*> opened = lookout_.directory();
  FARLIST_TRY(opened);
  ClusterDirectory& directory = **opened;
  // A directory that has lost its records may be rebuilt from this very node. Another cluster in
  // its place does not show that this one was removed: `init` may have been run after the loss.
  const Answer<ClusterSettings> settings = directory.required_settings();
  FARLIST_TRY(settings);
  if (settings->cluster_id != leaver_.cluster_id) {
    return failure("the directory holds another cluster of this name");
  }

  const Answer<DepartureView> view = look(directory, settings->bootstrapped);
  FARLIST_TRY(view);
  const NodeInfo& record = view->self;
  if (record.incarnation != leaver_.node.incarnation || record.ended) {
    return DepartureStep{DepartureStep::kEnd};  // Nobody counts on this process any more.
  }
  const DepartureStep step = next_departure_step(*view, note_progress(*view));
  if (step.kind == DepartureStep::kEnd && view->is_founded && record.ledger != 0) {
    return weigh_own_vote();
  }
  if (step.kind == DepartureStep::kAnnounce) {
    // Each notice differs from the last, so that a withdrawal which got no answer cannot land
    // later.
    const uint64_t notice = fabric::draw_id();
    FARLIST_TRY(directory.set_leaving(leaver_.node, notice));
    notice_ = notice;
  } else if (step.gives_way() && record.leaving != 0) {
    notice_ = 0;
    FARLIST_TRY(directory.set_leaving(leaver_.node, 0));
  }
  return step;
}

// The observer believes the directory more readily than a node may, so it gives only the fence
// keys.
Answer<DepartureView> Handover::look(ClusterDirectory& directory, bool is_founded) {
  const Answer<std::vector<Registration>> registered = directory.registrations();
  FARLIST_TRY(registered);
  DepartureView view{.is_founded = is_founded};
  for (const auto& [node, process, installation] : *registered) {
    view.nodes.push_back({node});
    if (node.id == leaver_.node.id) view.self = node;
  }
  if (view.self.incarnation == 0) return failure("the directory has no record of it");
  view.has_announced = notice_ != 0 && view.self.leaving == notice_;
  nodes_ = view.nodes.size();
  if (!is_founded) return view;

  const Answer<std::vector<Placement>> placements = directory.placements();
  FARLIST_TRY(placements);
  for (const Placement& at : *placements) view.homes.push_back({at});
  if (view.homes_that_need(view.self.id) == 0) return view;

  const Answer<Observer*> observer = lookout_.observe();
  FARLIST_TRY(observer);
  for (auto& [record, answers] : view.nodes) answers = (*observer)->answers(record.id);
  for (HomeId home = 0; auto& [at, settled] : view.homes) {
    settled = is_settled(**observer, home++, at);
  }
  return view;
}

// The last step, once the homes can do without the node. Its next process has no vote until a
// quorum seats it, so a cluster that stopped for want of this one would stay so after its return.
Answer<DepartureStep> Handover::weigh_own_vote() {
  const Answer<Observer*> observer = lookout_.observe();
  FARLIST_TRY(observer);
  const Answer<Quorums> without = (*observer)->survey_quorums(leaver_.node.id);
  FARLIST_TRY(without);
  if (without->are_whole()) return DepartureStep{DepartureStep::kEnd};
  const Answer<Quorums> with = (*observer)->survey_quorums();
  FARLIST_TRY(with);
  const bool is_needed = !without->has_council ||
                         without->nodes_without_quorum.size() > with->nodes_without_quorum.size();
  return DepartureStep{is_needed ? DepartureStep::kAwaitVoters : DepartureStep::kEnd};
}

Patience Handover::note_progress(const DepartureView& view) {
  const std::tuple<size_t, size_t, size_t> standing(
      std::ranges::count_if(view.nodes, &DepartureView::NodeSeen::answers),
      view.homes_that_need(view.self.id), view.homes_short_of_a_copy());
  const Nanos now = monotonic_now();
  if (std::exchange(standing_, standing) != standing) standing_since_ = now;
  return now - standing_since_ < kPatience ? Patience::kLeft : Patience::kUsedUp;
}

void Handover::tell(const Answer<DepartureStep>& step) {
  const auto kind = step ? std::optional(step->kind) : std::nullopt;
  const Nanos now = monotonic_now();
  if (std::exchange(told_, kind) == kind && now < tell_again_at_) return;
  tell_again_at_ = now + kTellingPeriod;
  const std::string reason =
      step ? step->reason() : "it cannot tell whether it is needed: " + step.error();
  notify_service_manager(ServiceState::kStopping, "Waiting to stop: " + reason);
  if (kind == DepartureStep::kAwaitMoves || kind == DepartureStep::kAwaitTurn) {
    log::info("Node {} waits to stop: {}.", leaver_.node.id, reason);
  } else {
    log::warn("Node {} waits to stop: {}. SIGQUIT ends it all the same, and may lose data.",
              leaver_.node.id, reason);
  }
}

}  // namespace farlist
