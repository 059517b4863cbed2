#include "recovery/recovery.h"

#include <thread>

#include "client/connect.h"
#include "directory/records.h"
#include "directory/runners.h"
#include "fabric/connect.h"
#include "membership/fate.h"
#include "mirror/transcript.h"
#include "recovery/chronicle.h"
#include "recovery/members.h"
#include "recovery/salvage.h"

namespace farlist::recovery {
namespace {

constexpr Nanos kPause = 50 * kMillisecond;
// A node looks for the request twice a second. A member of etcd that is silent, or a login, can
// keep it for much longer, so the first report is given more time if etcd is known to be wrong.
constexpr Nanos kTimeBetweenReports = 3 * kSecond;
constexpr Nanos kTimeForFirstReport = 15 * kSecond;
// For nodes to get their leases back, and for a home to hold still.
constexpr Nanos kPatience = 15 * kSecond;
// Keys that were read while a client changed them can look worse than they are.
constexpr int kLooksBeforeRefusing = 3;
constexpr size_t kMostHomesNamed = 20;

void pause() { std::this_thread::sleep_for(std::chrono::nanoseconds(kPause)); }

// Whether the council believes etcd as it is, and if not, why.
Answer<void> check_believed(const Location& location, const Options& options) {
  const auto directory = location.open_directory(options.secret_file);
  FARLIST_TRY(directory);
  const Answer<std::optional<ClusterSettings>> settings = (*directory)->settings();
  FARLIST_TRY(settings);
  if (!*settings) return failure("etcd holds no cluster of this name");
  FARLIST_TRY((*directory)->store().get(kCouncilKey));
  return {};
}

bool lacks_nobody(const Report& report) {
  const auto has_spoken = [&](const Registration& one) {
    return one.node.ended || report.own_leases.contains(one.node.id);
  };
  const Answer<std::vector<Registration>> nodes = registrations_in(report.latest);
  return !report.snapshot.empty() && nodes && std::ranges::all_of(*nodes, has_spoken);
}

// Step 1.
Answer<Report> gather(Draft& draft, Nanos time_for_first) {
  Report all;
  for (Nanos until = monotonic_now() + time_for_first; !lacks_nobody(all); pause()) {
    const bool is_last_look = monotonic_now() > until;
    const size_t before = all.own_leases.size();
    FARLIST_TRY(draft.check_not_overtaken());
    FARLIST_TRY(draft.collect_reports(all));
    if (all.own_leases.size() != before) {
      until = monotonic_now() + (all.snapshot.empty() ? kTimeForFirstReport : kTimeBetweenReports);
    } else if (is_last_look) {
      break;
    }
  }
  return all;
}

Answer<ClusterSettings> settings_of(const Report& report, Draft& draft) {
  const auto record = report.latest.find(std::string(records::kSettingsKey));
  if (record == report.latest.end() || report.snapshot.empty()) {
    return failure(
        "none of the nodes that remember the others has reported. Wake or reconnect them");
  }
  Answer<ClusterSettings> settings = records::decode_settings(record->second);
  FARLIST_TRY(settings.and_then(check_versions));
  const Answer<Record> held = draft.get(records::kSettingsKey);
  FARLIST_TRY(held);
  const Answer<ClusterSettings> other = records::decode_settings(*held);
  if (held->version != 0 && other && other->cluster_id != settings->cluster_id) {
    return failure(
        "etcd holds another cluster of this name than the nodes have joined. If `init` was run by "
        "mistake, delete the keys under /farlist/NAME/ and run this again. Otherwise stop the old "
        "nodes");
  }
  return settings;
}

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

// Steps 3 and 4.
class HomeRecovery {
 public:
  HomeRecovery(const Options& options, const Report& report, Draft& draft, Engine& engine)
      : options_(options),
        report_(report),
        draft_(draft),
        engine_(engine),
        salvage_(engine.memory()) {}

  // Only reads. It passes if some of the nodes that answer do not serve.
  Answer<void> rehearse(const Members& members) {
    Answer<void> verdict;
    for (int looks = 0; looks < kLooksBeforeRefusing; ++looks) {
      const Answer<std::optional<Findings>> findings = look(report_.latest, members, Wait::kForAll);
      FARLIST_TRY(findings);
      if (!*findings || options_.gives_up_data) return {};
      if (verdict = check_safe(plan_homes(**findings)); verdict) break;
    }
    return verdict;
  }

  // Requires that the directory is being rebuilt, so that it accepts no placement any more.
  Answer<Summary> run(const Members& members) {
    int refusals = 0;
    for (Nanos until = monotonic_now() + kPatience; monotonic_now() < until + kPatience; pause()) {
      FARLIST_TRY(draft_.check_not_overtaken());
      const Wait wait = monotonic_now() < until ? Wait::kForAll : Wait::kForNobody;
      const Answer<std::optional<Findings>> findings = recorded_nodes().and_then(
          [&](const Records& nodes) { return look(nodes, members, wait); });
      FARLIST_TRY(findings);
      if (!*findings) continue;
      std::vector<HomePlan> plans = plan_homes(**findings);
      const size_t homes = plans.size();
      std::erase_if(plans, [&](const HomePlan& plan) { return done_.contains(plan.next.home); });
      if (const Answer<void> safe = check_safe(plans); !safe) {
        if (++refusals < kLooksBeforeRefusing) continue;
        if (!options_.gives_up_data) return tl::unexpected(safe.error());
        FARLIST_TRY(retire_the_silent());
        until = monotonic_now() + kPatience;
        continue;
      }
      for (Salvaged& home : engine_.run(salvage_.carry_out(std::move(plans)))) {
        done_[home.route.home] = std::move(home);
        until = std::max(until, monotonic_now());
      }
      if (done_.size() >= homes) return record();
    }
    return failure("some homes keep changing, or their nodes keep falling silent");
  }

 private:
  enum class Wait : uint8_t { kForAll, kForNobody };  // Of the nodes whose ledgers have answered.

  Answer<Records> recorded_nodes() {
    return draft_.list(records::kNodePrefix).map([](const std::vector<Record>& listed) {
      Records nodes;
      for (const Record& record : listed) nodes[record.key] = record;
      return nodes;
    });
  }

  // Gives nothing if it is worth looking again.
  Answer<std::optional<Findings>> look(const Records& records, const Members& members, Wait wait) {
    const Answer<std::vector<Registration>> nodes = registrations_in(records);
    Answer<Findings> findings = nodes.and_then([&](const auto& all) { return recall(all); });
    FARLIST_TRY(findings);
    silent_.clear();
    for (const auto& [node, process] : *nodes) {
      if (node.ended || node.regions == 0) continue;
      engine_.memory().batcher().introduce(silent_.emplace_back(node));
    }
    std::optional<Salvage::Sight> sight = engine_.run(salvage_.look(silent_));
    if (!sight) return std::nullopt;
    std::erase_if(silent_, [&](const NodeInfo& node) {
      return std::ranges::binary_search(sight->answered, node.id);
    });
    for (const NodeInfo& node : silent_) {
      if (wait == Wait::kForAll && members.answers(node.id)) return std::nullopt;
      findings->nodes[node.id].is_silent = true;
    }
    findings->regions = std::move(sight->regions);
    return std::move(*findings);
  }

  // The findings that the snapshot gives.
  Answer<Findings> recall(const std::vector<Registration>& nodes) {
    Findings findings;
    for (const auto& [node, process] : nodes) {
      if (node.regions == 0) continue;
      const auto record = report_.snapshot.find(records::node_key(node.id));
      const Answer<Registration> then = record == report_.snapshot.end()
                                            ? Registration()
                                            : records::decode_registration(record->second);
      FARLIST_TRY(then);
      findings.nodes[node.id] = {
          .machine = node.machine,
          .has_changed =
              then->node.incarnation != node.incarnation || then->node.ended != node.ended,
          .was_called = report_.called.contains(node.id) || is_being_called(node)};
    }
    for (const auto& [key, record] : report_.snapshot) {
      if (!key.starts_with(records::kHomePrefix)) continue;
      const Answer<HomeId> home = records::decode_home(record);
      const Answer<Placement> placement = records::decode_placement(record);
      FARLIST_TRY(home);
      FARLIST_TRY(placement);
      if (*home >= findings.remembered.size()) findings.remembered.resize(*home + 1);
      findings.remembered[*home] = *placement;
    }
    // No record of the old state may be left, not even of a home that only it has.
    const Answer<std::vector<Record>> held = draft_.list(records::kHomePrefix);
    FARLIST_TRY(held);
    if (held->size() > findings.remembered.size()) {
      findings.remembered.resize(std::min(held->size(), kMaxHomes));
    }
    return findings;
  }

  Answer<void> retire_the_silent() {
    Answer<Coroner> coroner = Coroner::open(options_.cluster, options_.secret_file);
    FARLIST_TRY(coroner);
    for (const NodeInfo& node : silent_)
      FARLIST_TRY(coroner->bring_to_an_end(node, /*for_good=*/false));
    return {};
  }

  std::string silent_machines() const {
    std::set<std::string> machines;
    for (const NodeInfo& node : silent_) machines.insert(node.machine);
    return fmt::format("{}", fmt::join(machines, ", "));
  }

  Answer<void> check_safe(const std::vector<HomePlan>& plans) const {
    if (const std::string homes = name_homes(plans, Outcome::kNeedsSilent); !homes.empty()) {
      return failure(
          "the current copies of the homes {} may be on {}, which does not answer. Wake or "
          "reconnect that, and run this again. If it is gone for good, --give-up-data retires it, "
          "and leaves those homes unproven or lost",
          homes, silent_machines());
    }
    const std::string homes = name_homes(plans, Outcome::kLeftNoCopy);
    if (homes.empty() || options_.gives_up_data) return {};
    return failure("no node has a copy of the homes {}. --give-up-data records them as lost",
                   homes);
  }

  Answer<Summary> record() {
    Summary summary{
        .result = Summary::Result::kRebuilt, .homes = done_.size(), .silent = silent_machines()};
    std::vector<Record> wanted;
    for (auto& [id, home] : done_) {
      Placement& at = home.route.at;
      if (home.transcript.size() > Transcript::kMostBytes / done_.size()) at.fallback = {};
      if (at.fallback.exists()) {
        const records::Transcript transcript{at.fallback.epoch, std::move(home.transcript)};
        wanted.push_back({records::transcript_key(id, at), records::encode(transcript)});
      }
      wanted.push_back({records::home_key(id), records::encode(at), at.epoch});
      summary.lost += static_cast<size_t>(at.lost());
      summary.unproven += static_cast<size_t>(at.unproven);
      summary.alone += static_cast<size_t>(!at.lost() && !at.unproven && !at.mirror.exists());
    }
    // The nodes may not have heard of the founding yet. It must not be begun again (R19).
    Answer<ClusterSettings> settings =
        draft_.get(records::kSettingsKey).and_then(records::decode_settings);
    FARLIST_TRY(settings);
    settings->bootstrapped |= !done_.empty();
    wanted.push_back({std::string(records::kSettingsKey), records::encode(*settings)});
    FARLIST_TRY(draft_.put(wanted));
    const Answer<uint64_t> generation = draft_.generation();
    FARLIST_TRY(generation);
    FARLIST_TRY(draft_.begin_generation(*generation + 1));
    return summary;
  }

  const Options& options_;
  const Report& report_;
  Draft& draft_;
  Engine& engine_;
  Salvage salvage_;
  std::vector<NodeInfo> silent_;  // As of the last look.
  std::map<HomeId, Salvaged> done_;
};

// A client that knows no homes, and never visits its directory.
Answer<std::unique_ptr<Engine>> make_engine(const Location& location,
                                            const ClusterSettings& settings,
                                            const std::string& secret) {
  auto transport = fabric::make_tcp_transport(settings.cluster_id, secret);
  auto directory = location.open_directory();
  FARLIST_TRY(transport);
  FARLIST_TRY(directory);
  auto engine =
      std::make_unique<Engine>(std::move(*transport), make_inline_runner(std::move(*directory)),
                               EngineSettings{.geometry = Geometry(settings.region_bytes),
                                              .seed = fabric::draw_id(),
                                              .between_machines = true});
  engine->memory().batcher().rtt().never_be_hasty();
  return engine;
}

// Adds to a failure what the operator may assume.
template <typename T>
Answer<T> with_note(Answer<T> answer, std::string_view note) {
  if (answer) return answer;
  return failure("{}. {}", answer.error(), note);
}

constexpr std::string_view kUnchanged = "Nothing changed";
constexpr std::string_view kHalfDone =
    "Connected clients go on, but no home is repaired until a run of `recover` has finished";

// Steps 2 to 4. An earlier run has done step 2 if the directory `is_half_built`.
Answer<Summary> rebuild(const Options& options, const Location& location, const Report& report,
                        Draft& draft, bool is_half_built) {
  const Answer<std::string> secret = location.read_secret(options.secret_file);
  const Answer<ClusterSettings> settings = with_note(settings_of(report, draft), kUnchanged);
  FARLIST_TRY(secret);
  FARLIST_TRY(settings);
  const auto ledgers = Ledgers::over_tcp(settings->cluster_id, *secret);
  const auto engine = make_engine(location, *settings, *secret);
  FARLIST_TRY(ledgers);
  FARLIST_TRY(engine);
  Answer<Members> members = with_note(Members::find(report, **ledgers), kUnchanged);
  FARLIST_TRY(members);
  HomeRecovery homes(options, report, draft, **engine);
  if (!is_half_built) {
    FARLIST_TRY(with_note(homes.rehearse(*members), kUnchanged));
    FARLIST_TRY(with_note(members->restore(draft), kHalfDone));
  }
  return with_note(homes.run(*members), kHalfDone);
}

}  // namespace

Answer<Summary> recover(const Options& options) {
  const Answer<Location> location = Location::resolve(options.cluster);
  FARLIST_TRY(location);
  if (!location->on_etcd()) return failure("this cluster's directory is not in etcd");
  FARLIST_TRY(location->read_secret(options.secret_file));
  Answer<Draft> draft =
      location->open_store(options.secret_file, Heed::kNothing).and_then(Draft::begin);
  FARLIST_TRY(draft);
  // After the request, since no earlier run can change it then.
  const Answer<uint64_t> generation = draft->generation();
  FARLIST_TRY(generation);
  const Answer<void> believed = check_believed(*location, options);
  const bool seems_whole = believed && !etcd::is_being_rebuilt(*generation);

  const Answer<Report> report =
      gather(*draft, seems_whole ? kTimeBetweenReports : kTimeForFirstReport);
  FARLIST_TRY(report);
  if (seems_whole && !report->objects) return Summary{.result = Summary::Result::kWasCurrent};
  if (report->own_leases.empty()) {
    return failure(
        "no node has reported to this etcd under this name{}. Check the URL and the secret. The "
        "nodes must be running, on TCP, with the same URL. {}",
        believed ? "" : ", and " + believed.error(), kUnchanged);
  }
  return rebuild(options, *location, *report, *draft, believed && !report->objects);
}

}  // namespace farlist::recovery
