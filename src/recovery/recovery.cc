#include "recovery/recovery.h"

#include <thread>

#include "client/connect.h"
#include "directory/records.h"
#include "directory/runners.h"
#include "fabric/connect.h"
#include "recovery/from_host.h"
#include "recovery/home_recovery.h"

namespace farlist::recovery {
namespace {

constexpr Nanos kRetryPause = 50 * kMillisecond;
// A node looks for the request every second. A member of etcd that is silent, or a login, can keep
// it for much longer, so a node that is known to run is given more time.
constexpr Nanos kTimeBetweenReports = 3 * kSecond;
constexpr Nanos kTimeToReport = 15 * kSecond;

void pause() { std::this_thread::sleep_for(std::chrono::nanoseconds(kRetryPause)); }

// Whether the council believes etcd as it is, and if not, why. Its objection counts as a node's.
Answer<void> check_believed(const Location& location, const Options& options, Report& report) {
  const auto directory = location.open_directory(options.secret_file);
  FARLIST_TRY(directory);
  const Answer<std::optional<ClusterSettings>> settings = (*directory)->settings();
  FARLIST_TRY(settings);
  if (!*settings) return failure("etcd holds no cluster of this name");
  const Answer<Record> heard = (*directory)->store().get(kCouncilKey);
  report.objects |= (*directory)->store().condition() == Store::Condition::kGoneBack;
  FARLIST_TRY(heard);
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
Answer<Report> gather(Draft& draft) {
  Report all;
  for (Nanos until = monotonic_now() + kTimeToReport; !lacks_nobody(all); pause()) {
    const bool is_last_look = monotonic_now() > until;
    const size_t before = all.own_leases.size();
    FARLIST_TRY(draft.check_not_overtaken());
    FARLIST_TRY(draft.collect_reports(all));
    if (all.own_leases.size() != before) {
      until = monotonic_now() + (all.snapshot.empty() ? kTimeToReport : kTimeBetweenReports);
    } else if (is_last_look) {
      break;
    }
  }
  return all;
}

Answer<void> gather_from_stragglers(Draft& draft, Report& all, Members& members) {
  FARLIST_TRY(members.call_roll());
  const size_t before = all.own_leases.size();
  for (const Nanos until = monotonic_now() + kTimeToReport;
       !members.unreported().empty() && monotonic_now() < until; pause()) {
    FARLIST_TRY(draft.check_not_overtaken());
    FARLIST_TRY(draft.collect_reports(all));
  }
  return all.own_leases.size() == before ? Answer<void>() : members.call_roll();
}

Answer<ClusterSettings> settings_of(const Report& report) {
  const auto record = report.latest.find(std::string(records::kSettingsKey));
  if (record == report.latest.end() || report.snapshot.empty()) {
    return failure(
        "none of the nodes that remember the others has reported. Wake or reconnect them");
  }
  Answer<ClusterSettings> settings = records::decode_settings(record->second);
  FARLIST_TRY(settings.and_then(check_versions));
  return settings;
}

// etcd holds another cluster if its backup is older than the last `init`, or if `init` was run by
// mistake after the loss. Only the operator knows which, since that cluster's nodes may be running
// though none answers here.
Answer<void> check_no_other_cluster(Draft& draft, fabric::ClusterId own) {
  const Answer<Record> held = draft.get(records::kSettingsKey);
  FARLIST_TRY(held);
  const Answer<ClusterSettings> other = records::decode_settings(*held);
  if (held->version == 0 || !other || other->cluster_id == own) return {};
  return failure(
      "etcd holds another cluster of this name than the nodes have joined. Leave them running: "
      "they have the only copies of their lists. {}, and run this again",
      other->bootstrapped
          ? "If etcd is a backup from before the last `init`, run `etcdctl del --prefix "
            "/farlist/NAME/`, and run this again. If `init` was run after etcd was lost, save and "
            "end the new cluster with `farlist down --save FILE`"
          : "The other cluster was never founded, and has no lists. Stop its `init`, end it with "
            "`farlist down --give-up-data`, which spares these nodes");
}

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
constexpr std::string_view kAfterAPowerCut =
    "A durable node that has been started again reports once most of its witnesses show that its "
    "disk is current, and its log says what it is waiting for";
constexpr std::string_view kHalfDone =
    "Connected clients go on, but no home is repaired until a run of `recover` has finished";

// What one run has to work with, once the nodes have reported.
struct Run {
  const Options& options;
  const Location& location;
  const std::string& secret;
  const ClusterSettings& settings;
  Draft& draft;
  Report& report;
  Members& members;
};

Answer<Summary> confirm_current(const Members& members) {
  const std::vector<NodeId> unreported = members.unreported();
  if (unreported.empty()) {
    return Summary{.result = Summary::Result::kWasCurrent, .waiting = members.waiters().describe()};
  }
  return failure(
      "the nodes {} are running, but have not confirmed that they believe this etcd. Check that "
      "they reach it, and run this again. {}",
      fmt::join(unreported, ", "), kUnchanged);
}

// Steps 2 to 4, as far as they are needed.
Answer<Summary> rebuild_unless_current(const Run& run) {
  // After the request, since no earlier run can change it then.
  const Answer<uint64_t> generation = run.draft.generation();
  FARLIST_TRY(generation);
  const Answer<void> believed = check_believed(run.location, run.options, run.report);
  if (!run.report.objects && !etcd::is_being_rebuilt(*generation)) {
    if (believed) return confirm_current(run.members);
    if (run.members.carry_the_council()) FARLIST_TRY(with_note(believed, kUnchanged));
  }
  const auto engine = make_engine(run.location, run.settings, run.secret);
  FARLIST_TRY(engine);
  FARLIST_TRY(with_note(run.members.rehearse(), kUnchanged));
  HomeRecovery homes({run.options, run.report, run.members, run.draft, **engine});
  if (!believed || run.report.objects) {  // Otherwise an earlier run has done step 2.
    FARLIST_TRY(with_note(homes.rehearse(), kUnchanged));
    FARLIST_TRY(with_note(run.members.restore(), kHalfDone));
  }
  return with_note(homes.run(), kHalfDone);
}

Answer<Summary> recover_from_nodes(const Options& options, const Location& location, Draft& draft) {
  Answer<Report> report = gather(draft);
  FARLIST_TRY(report);
  if (report->own_leases.empty()) {
    const Answer<void> believed = check_believed(location, options, *report);
    const Answer<Waiters> waiters = draft.survey_waiters([](NodeId, const Wait&) { return true; });
    if (waiters && !waiters->empty()) {
      return failure("no node has reported. {}. {}. {}", waiters->describe(), kAfterAPowerCut,
                     kUnchanged);
    }
    return failure(
        "no node has reported to this etcd under this name{}. Check the URL and the secret. The "
        "nodes must be running, on TCP, with the same URL. {}. {}",
        believed ? "" : ", and " + believed.error(), kAfterAPowerCut, kUnchanged);
  }
  const Answer<std::string> secret = location.read_secret(options.secret_file);
  const Answer<ClusterSettings> settings = with_note(settings_of(*report), kUnchanged);
  FARLIST_TRY(secret);
  FARLIST_TRY(settings);
  FARLIST_TRY(with_note(check_no_other_cluster(draft, settings->cluster_id), kUnchanged));
  const auto ledgers = Ledgers::over_tcp(settings->cluster_id, *secret);
  FARLIST_TRY(ledgers);
  Members members(*report, **ledgers, draft, options.gives_up_data);
  FARLIST_TRY(with_note(gather_from_stragglers(draft, *report, members), kUnchanged));
  FARLIST_TRY(with_note(members.look_for_waiters(), kUnchanged));
  Answer<Summary> summary =
      rebuild_unless_current({options, location, *secret, *settings, draft, *report, members});
  const bool may_be_in_doubt = settings->is_durable && !members.silent().empty();
  return may_be_in_doubt ? with_note(std::move(summary), kAfterAPowerCut) : summary;
}

// Their ledgers answer nobody (G9), which may be all that is behind the `error`.
std::string naming_the_reloaded(Draft& draft, const std::string& error) {
  std::vector<NodeId> nodes;
  for (const OpenPlea& plea : draft.open_pleas().value_or(std::vector<OpenPlea>())) {
    nodes.push_back(plea.node);
  }
  if (nodes.empty()) return error;
  return fmt::format(
      "the nodes {} were loaded from snapshots, and answer nothing. Run `farlist vouch` first. As "
      "it is, {}",
      fmt::join(nodes, ", "), error);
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
  if (std::optional<HostCopy> host = find_host_copy(*location, *draft)) {
    const Answer<uint64_t> generation = draft->generation();
    FARLIST_TRY(generation);
    Report none;
    if (check_believed(*location, options, none) && !etcd::is_being_rebuilt(*generation)) {
      return Summary();
    }
    return with_note(rebuild_from(*host, *draft), kHalfDone);
  }
  Answer<Summary> summary = recover_from_nodes(options, *location, *draft);
  if (!summary) summary = failure("{}", naming_the_reloaded(*draft, summary.error()));
  draft->end();
  return summary;
}

}  // namespace farlist::recovery
