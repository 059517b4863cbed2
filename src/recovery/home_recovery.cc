#include "recovery/home_recovery.h"

#include <thread>

#include "base/check.h"
#include "directory/records.h"
#include "membership/fate.h"
#include "mirror/transcript.h"
#include "recovery/chronicle.h"

namespace farlist::recovery {
namespace {

constexpr Nanos kPause = 50 * kMillisecond;
// For the nodes to get their leases back, and then as long again for the homes to hold still.
constexpr Nanos kPatience = 20 * kSecond;
// Keys that were read while a client changed them can look worse than they are.
constexpr int kLooksBeforeRefusing = 3;
constexpr size_t kMostHomesNamed = 20;

std::string name_homes(const std::vector<HomePlan>& plans, Outcome outcome) {
  std::vector<HomeId> homes;
  for (const HomePlan& plan : plans) {
    if (plan.outcome == outcome) homes.push_back(plan.next.home);
  }
  const size_t unnamed = homes.size() - std::min(homes.size(), kMostHomesNamed);
  homes.resize(homes.size() - unnamed);
  return fmt::format("{}{}", fmt::join(homes, ", "),
                     unnamed == 0 ? "" : fmt::format(" and {} more", unnamed));
}

}  // namespace

bool transcripts_fit(const SalvagedHomes& homes) {
  size_t bytes = 0;
  for (const auto& [id, home] : homes) bytes += home.transcript.size();
  return bytes <= Transcript::kMostBytes;
}

std::vector<Record> records_of(const SalvagedHomes& homes) {
  std::vector<Record> wanted;
  for (const auto& [id, home] : homes) {
    const Placement& at = home.route.at;
    if (at.fallback.exists()) {
      const records::Transcript transcript{at.fallback.epoch, home.transcript};
      wanted.push_back({records::transcript_key(id, at), records::encode(transcript)});
    }
    wanted.push_back({records::home_key(id), records::encode(at), at.epoch});
  }
  return wanted;
}

Answer<void> complete_directory(Draft& draft, const SalvagedHomes& homes, ShownSettings shown) {
  std::vector<Record> wanted = records_of(homes);
  Answer<ClusterSettings> settings =
      draft.get(records::kSettingsKey).and_then(records::decode_settings);
  FARLIST_TRY(settings);
  if (!settings->bootstrapped && !homes.empty()) {  // The founding must not be begun again (R19).
    settings->bootstrapped = true;
    settings->is_durable |= shown.is_durable;
  }
  if (shown.is_closed && settings->phase.lets_clients_in()) {
    settings->phase = {Phase::kClosing, fabric::draw_id()};
  }
  wanted.push_back({std::string(records::kSettingsKey), records::encode(*settings)});
  FARLIST_TRY(draft.put(wanted));
  const Answer<uint64_t> generation = draft.generation();
  FARLIST_TRY(generation);
  if (!etcd::is_being_rebuilt(*generation)) return failure("etcd has changed under this run");
  return draft.begin_generation(*generation + 1);
}

Answer<void> HomeRecovery::rehearse() {
  Answer<void> verdict;
  for (int looks = 0; looks < kLooksBeforeRefusing && !parts_.members.may_give_up_data(); ++looks) {
    const Answer<std::optional<Findings>> findings = look(parts_.report.latest, Wait::kForAll);
    FARLIST_TRY(findings);
    const std::optional<Findings>& found = *findings;
    if (!found) return {};
    if (verdict = check_safe(plan_homes(*found)); verdict) break;
  }
  return verdict;
}

Answer<Summary> HomeRecovery::run() {
  if (!parts_.members.carry_the_council()) FARLIST_TRY(retire_the_silent());
  int refusals = 0;
  std::string obstacle;  // What ended the last try.
  for (Nanos until = monotonic_now() + kPatience; monotonic_now() < until + kPatience;
       std::this_thread::sleep_for(std::chrono::nanoseconds(kPause))) {
    const Wait wait = monotonic_now() < until ? Wait::kForAll : Wait::kForNobody;
    const Answer<std::optional<Findings>> findings =
        recorded_nodes().and_then([&](const Records& nodes) { return look(nodes, wait); });
    FARLIST_TRY(findings);
    // After the look, so that a later run replaces every key that this one may go on to change.
    FARLIST_TRY(parts_.draft.check_not_overtaken());
    const std::optional<Findings>& found = *findings;
    obstacle = "the nodes' fence keys could not all be read";
    if (!found) continue;
    std::vector<HomePlan> plans = plan_homes(*found);
    std::erase_if(plans, [&](const HomePlan& plan) { return done_.contains(plan.next.home); });
    if (const Answer<void> safe = check_safe(plans); !safe) {
      obstacle = safe.error();
      if (++refusals < kLooksBeforeRefusing) continue;
      if (!parts_.members.may_give_up_data() || has_retired_) return tl::unexpected(safe.error());
      FARLIST_TRY(retire_the_silent());
      refusals = 0;
      until = monotonic_now() + kPatience;  // Some may have lacked their leases for want of this.
      continue;
    }
    note_settings(*found, plans);
    const size_t due = plans.size();
    std::vector<Salvaged> moved = parts_.engine.run(salvage_.carry_out(std::move(plans)));
    for (Salvaged& home : moved) done_[home.route.home] = std::move(home);
    if (moved.size() == due) return record();
    obstacle = fmt::format("{} homes could not be moved on", due - moved.size());
    if (!moved.empty()) until = std::max(until, monotonic_now());
  }
  return failure("some homes keep changing, or their nodes keep falling silent: {}", obstacle);
}

Answer<Records> HomeRecovery::recorded_nodes() {
  return parts_.draft.list(records::kNodePrefix).map([](const std::vector<Record>& listed) {
    Records nodes;
    for (const Record& record : listed) nodes[record.key] = record;
    return nodes;
  });
}

Answer<std::optional<Findings>> HomeRecovery::look(const Records& records, Wait wait) {
  const Answer<std::vector<Registration>> nodes = registrations_in(records);
  Answer<std::vector<Placement>> remembered = remembered_placements();
  FARLIST_TRY(nodes);
  FARLIST_TRY(remembered);
  Findings findings{.remembered = std::move(*remembered)};
  std::vector<NodeInfo> asked;
  for (const auto& [node, process, installation] : *nodes) {
    if (node.regions == 0) continue;
    const Answer<NodeFinding> known = recall(node);
    FARLIST_TRY(known);
    findings.nodes[node.id] = *known;
    if (node.is_durable) durable_.insert(node.id);
    // Anew each time, which ends any suspicion of it.
    if (!node.ended) parts_.engine.memory().batcher().introduce(asked.emplace_back(node));
  }
  Salvage::Sight sight = parts_.engine.run(salvage_.look(asked));
  if (sight.is_torn) return std::nullopt;
  silent_.clear();
  for (const NodeInfo& node : asked) {
    if (sight.answered.contains(node.id)) continue;
    if (wait == Wait::kForAll && parts_.members.answers(node.id)) return std::nullopt;
    findings.nodes[node.id].is_silent = true;
    silent_.push_back(node);
  }
  findings.regions = std::move(sight.regions);
  return findings;
}

Answer<std::vector<Placement>> HomeRecovery::remembered_placements() {
  // No record of the old state may be left, not even of a home that only that state has.
  const Answer<std::vector<Record>> held = parts_.draft.list(records::kHomePrefix);
  FARLIST_TRY(held);
  std::vector<Placement> placements(std::min(held->size(), kMaxHomes));
  for (const auto& [key, record] : parts_.report.snapshot) {
    if (!key.starts_with(records::kHomePrefix)) continue;
    const Answer<HomeId> home = records::decode_home(record);
    const Answer<Placement> placement = records::decode_placement(record);
    FARLIST_TRY(home);
    FARLIST_TRY(placement);
    if (*home >= placements.size()) placements.resize(*home + 1);
    placements[*home] = *placement;
  }
  return placements;
}

Answer<NodeFinding> HomeRecovery::recall(const NodeInfo& node) const {
  const Report& report = parts_.report;
  NodeFinding finding{.machine = node.machine,
                      .has_changed = true,
                      .was_called = report.called.contains(node.id) || is_being_called(node) ||
                                    parts_.members.may_have_missed_a_call(),
                      .has_heir = node.heir_since != 0};
  const auto record = report.snapshot.find(records::node_key(node.id));
  if (record == report.snapshot.end()) return finding;
  return records::decode_registration(record->second).map([&](const Registration& then) {
    finding.has_changed =
        then.node.incarnation != node.incarnation || then.node.ended != node.ended;
    return finding;
  });
}

Answer<void> HomeRecovery::check_safe(const std::vector<HomePlan>& plans) const {
  if (const std::string homes = name_homes(plans, Outcome::kNeedsSilent); !homes.empty()) {
    return failure("the current copies of the homes {} may be on machines that do not answer. {}",
                   homes,
                   parts_.members.advise(silent_machines(),
                                         "--give-up-data retires their last processes, and leaves "
                                         "those homes unproven or lost"));
  }
  const std::string homes = name_homes(plans, Outcome::kLeftNoCopy);
  if (homes.empty() || parts_.members.may_give_up_data()) return {};
  const Waiters& waiters = parts_.members.waiters();
  return failure("no node that answers has a copy of the homes {}. {}", homes,
                 waiters.empty() ? "--give-up-data records them as lost" : waiters.describe());
}

// Only the current copies count. Another may date from an earlier closure, and a node without any
// may have joined with the wrong options.
void HomeRecovery::note_settings(const Findings& findings, const std::vector<HomePlan>& plans) {
  std::set<std::pair<NodeId, RegionId>> closed;
  for (const RegionFinding& region : findings.regions) {
    const Site site = region.copy.site;
    if ((region.min_era & fabric::kClosedBit) != 0) closed.emplace(site.node, site.region);
  }
  const auto is_closed = [&](const Copy& copy) {
    return closed.contains({copy.site.node, copy.site.region});
  };
  for (const HomePlan& plan : plans) {
    if (plan.next.at.lost()) continue;
    shown_.is_durable |= durable_.contains(plan.kept.site.node);
    shown_.is_closed |= is_closed(plan.kept) ||
                        (plan.outcome == Outcome::kPair && plan.other && is_closed(*plan.other));
  }
}

// A node whose ledger answers is spared, even if it shows no keys. It may only lack its lease.
Answer<void> HomeRecovery::retire_the_silent() {
  FARLIST_CHECK(parts_.options.gives_up_data);
  FARLIST_TRY(parts_.members.look_for_waiters());  // Some may have been started meanwhile.
  if (const Waiters& waiters = parts_.members.waiters(); !waiters.empty()) {
    return failure("no node is retired while one waits. {}", waiters.describe());
  }
  if (std::exchange(has_retired_, true)) return {};
  Answer<Coroner> coroner = Coroner::open(parts_.options.cluster, parts_.options.secret_file);
  FARLIST_TRY(coroner);
  for (const NodeInfo& node : parts_.members.silent()) {
    if (node.is_witness() && parts_.members.carry_the_council()) continue;
    const auto check_silent = [&] { return coroner->check_silent(node); };
    FARLIST_TRY(coroner->bring_to_an_end(node, /*for_good=*/false, check_silent, EtcdIs::kTrusted));
  }
  return {};
}

std::string HomeRecovery::silent_machines() const {
  std::set<std::string> machines;
  for (const NodeInfo& node : silent_) machines.insert(node.machine);
  return fmt::format("{}", fmt::join(machines, ", "));
}

Answer<void> HomeRecovery::give_up_fallbacks() {
  if (!parts_.members.may_give_up_data()) {
    return failure(
        "the homes have too many entries to serve alone while machines may only be paused. {}",
        parts_.members.advise(silent_machines(), "--give-up-data retires their last processes"));
  }
  FARLIST_TRY(retire_the_silent());
  for (auto& [id, home] : done_) {
    Fallback& fallback = home.route.at.fallback;
    if (!parts_.members.answers(fallback.site.node)) fallback = {};
  }
  if (!transcripts_fit(done_)) return failure("{} must show their copies first", silent_machines());
  silent_.clear();
  return {};
}

Answer<Summary> HomeRecovery::record() {
  if (!silent_.empty() && !transcripts_fit(done_)) FARLIST_TRY(give_up_fallbacks());
  Summary summary{.result = Summary::Result::kRebuilt,
                  .homes = done_.size(),
                  .silent = silent_machines(),
                  .waiting = parts_.members.waiters().describe()};
  for (const auto& [id, home] : done_) {
    const Placement& at = home.route.at;
    summary.lost += static_cast<size_t>(at.lost());
    summary.unproven += static_cast<size_t>(at.unproven);
    summary.alone += static_cast<size_t>(!at.lost() && !at.unproven && !at.mirror.exists());
  }
  FARLIST_TRY(complete_directory(parts_.draft, done_, shown_));
  return summary;
}

}  // namespace farlist::recovery
