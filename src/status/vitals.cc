#include "base/thread.h"
#include "directory/location.h"
#include "inspect/observer.h"
#include "local/local_cluster.h"
#include "status/health.h"

namespace farlist {
namespace {

// Nothing if no node is down.
Answer<Waiters> survey_waiters(const std::string& cluster, fabric::ClusterId id,
                               const ClusterStatus& status) {
  std::vector<NodeStatus> all = status.nodes;
  all.insert(all.end(), status.witnesses.begin(), status.witnesses.end());
  if (std::ranges::none_of(all, &NodeStatus::is_missing)) return {};
  const auto is_of_interest = [&](NodeId node, const Wait& wait) {
    return wait.cluster == id && std::ranges::none_of(all, [&](const NodeStatus& one) {
             const NodeInfo& record = one.registration.node;
             return record.id == node &&
                    (one.up || (record.ended && record.incarnation == wait.incarnation));
           });
  };
  return open_directory(cluster, "", Heed::kNothing).and_then([&](const auto& directory) {
    return Waiters::survey(directory->store(), is_of_interest, 3 * Wait::kPeriod);
  });
}

Answer<ClusterStatus> read_with_janitors(const std::string& cluster, const std::string& secret_file,
                                         StatusDepth depth) {
  std::vector<JanitorStatus> enrolled;
  ClusterSettings settings;
  std::map<NodeId, DiskTrouble> troubles;
  const auto read_the_rest = [&](ClusterDirectory& directory, Ledgers* ledgers) -> Answer<void> {
    Answer<std::vector<JanitorStatus>> janitors = survey_janitors(directory.store(), ledgers);
    FARLIST_TRY(janitors);
    enrolled = std::move(*janitors);
    FARLIST_TRY(directory.required_settings().map([&](const auto& held) { settings = held; }));
    if (!settings.is_durable) return {};
    return DiskTrouble::list(directory.store()).map([&](const auto& held) { troubles = held; });
  };
  Answer<Observer> observer = Observer::connect(cluster, secret_file, read_the_rest);
  FARLIST_TRY(observer);
  // The homes come last, since operators act on what is said of them.
  Answer<ClusterStatus> status =
      StatusReader(std::make_unique<Observer>(std::move(*observer))).read(depth);
  FARLIST_TRY(status);
  status->phase = settings.phase;
  status->is_durable = settings.is_durable;
  if (settings.is_durable) {
    Answer<Waiters> waiters = survey_waiters(cluster, settings.cluster_id, *status);
    FARLIST_TRY(waiters);
    status->waiters = std::move(*waiters);
  }
  for (std::vector<NodeStatus>* group : {&status->nodes, &status->witnesses}) {
    for (NodeStatus& one : *group) {
      const auto trouble = troubles.find(one.registration.node.id);
      if (trouble != troubles.end()) one.disk_trouble = trouble->second;
    }
  }
  if (const Answer<LocalCluster> local = LocalCluster::open(cluster)) {
    const Answer<std::vector<Member>> members = local->janitors();
    FARLIST_TRY(members);
    const Answer<ControlBlock> control = Folder::open(cluster).and_then(&Folder::control_block);
    for (uint32_t id = 0; const Member& member : *members) {
      const bool hangs = control && control->of_janitor(id).hangs();
      status->janitors.push_back(
          {id++, "localhost", member.process.identity(), member.is_up() && !hangs});
    }
  }
  status->janitors.insert(status->janitors.end(), enrolled.begin(), enrolled.end());
  return status;
}

}  // namespace

Answer<Vitals> Vitals::take(const std::string& cluster, const std::string& secret_file,
                            StatusDepth depth, std::optional<Nanos> limit) {
  const Answer<Location> location = Location::resolve(cluster);
  FARLIST_TRY(location);
  FARLIST_TRY(location->read_secret(secret_file));
  if (location->on_etcd()) FARLIST_TRY(location->open_store(secret_file));

  const auto until = std::chrono::steady_clock::now() + std::chrono::nanoseconds(limit.value_or(0));
  const auto await = [&](auto& answer) -> decltype(answer.get()) {
    if (!limit || answer.wait_until(until) == std::future_status::ready) return answer.get();
    return failure("no answer has come in {} s", *limit / kSecond);
  };
  std::future<Answer<EtcdStatus>> etcd;
  if (location->on_etcd()) {
    etcd = answer_soon([at = *location] { return Answer<EtcdStatus>(survey_etcd(at)); });
  }
  const auto read = [=] { return read_with_janitors(cluster, secret_file, depth); };
  auto status = limit ? answer_soon(read) : std::async(std::launch::deferred, read);
  Vitals vitals{await(status)};
  if (!etcd.valid()) return vitals;
  const Answer<EtcdStatus> surveyed = await(etcd);
  EtcdStatus& members = vitals.etcd.emplace(surveyed.value_or(EtcdStatus()));
  if (vitals.cluster)
    vitals.cluster->etcd_has_no_vote_to_spare = !surveyed || members.has_no_vote_to_spare();
  if (surveyed) return vitals;
  for (const std::string& member : location->etcd_members()) {
    members.members.push_back({member, tl::unexpected(surveyed.error())});
  }
  return vitals;
}

}  // namespace farlist
