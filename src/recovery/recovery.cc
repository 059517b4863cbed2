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
// A node looks for the request twice a second. A member of etcd that is silent, or a login, can
// keep it for much longer, so the first report is given more time if etcd is known to be wrong.
constexpr Nanos kTimeBetweenReports = 3 * kSecond;
constexpr Nanos kTimeForFirstReport = 15 * kSecond;

void pause() { std::this_thread::sleep_for(std::chrono::nanoseconds(kRetryPause)); }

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
  HomeRecovery homes({options, report, *members, draft, **engine});
  if (!is_half_built) {
    FARLIST_TRY(with_note(homes.rehearse(), kUnchanged));
    FARLIST_TRY(with_note(members->restore(draft), kHalfDone));
  }
  return with_note(homes.run(), kHalfDone);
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
  if (std::optional<HostCopy> host = find_host_copy(*location, *draft)) {
    return seems_whole ? Summary() : with_note(rebuild_from(*host, *draft), kHalfDone);
  }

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
