#include "local/revival.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "base/files.h"
#include "base/wait_until.h"
#include "client/connect.h"
#include "directory/location.h"
#include "inspect/observer.h"

namespace farlist {
namespace {

constexpr std::string_view kPlanFormat = "1";

std::filesystem::path plan_file(const Folder& folder) { return folder.durable_data() / "plan"; }

Answer<void> sync_path(const std::filesystem::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || fsync(file.get()) != 0) return system_failure("cannot sync {}", path.string());
  return {};
}

Answer<void> await_service(const Folder& folder, std::span<const NodeOptions> nodes) {
  Answer<Observer> observer = failure("nobody has looked");
  const auto serves = [&](const NodeOptions& node) { return observer->answers(*node.id); };
  const auto all_serve = [&] {
    if (!observer) observer = Observer::connect(folder.path(), folder.secret_file());
    return observer && observer->refresh() && std::ranges::all_of(nodes, serves);
  };
  if (wait_until(60 * kSecond, all_serve, 100 * kMillisecond)) return {};
  return failure("the nodes have started, but do not all serve; see `farlist status`");
}

}  // namespace

bool holds_durable_cluster(const Folder& folder) {
  std::error_code error;
  return folder.holds_cluster() && (exists(plan_file(folder), error) || error);
}

Answer<void> write_revival_plan(const Folder& folder, size_t janitors, const EtcdAddresses& etcd) {
  for (const auto& path :
       {folder.path() / Location::kShmNameFile, folder.path() / Location::kStoreAddressFile,
        folder.secret_file(), folder.etcd_data(), folder.path()}) {
    FARLIST_TRY(sync_path(path));
  }
  const std::string plan = fmt::format("{}\t{}\t{}", kPlanFormat, janitors, fmt::join(etcd, "\t"));
  return WatchedPath(plan_file(folder)).replace([&](int file) {
    return write_all(file, plan, plan_file(folder));
  });
}

NodeOptions options_of(const Folder& folder, const NodeInfo& node,
                       const ClusterSettings& settings) {
  constexpr uint64_t kMib = 1 << 20;
  const uint64_t bytes = uint64_t{node.regions} * settings.region_bytes;
  NodeOptions options{.machine = node.machine,
                      .id = node.id,
                      .memory_mib = static_cast<uint32_t>((bytes + kMib - 1) / kMib)};
  if (settings.transport == TransportKind::kTcp) options.listen = node.endpoint;
  if (node.is_durable) options.data_dir = folder.data_of_node(node.id);
  return options;
}

Answer<void> revive_directory(const Folder& folder, ChildLifetime lifetime) {
  const Answer<std::map<size_t, Member>> members = folder.members(Role::kEtcd);
  FARLIST_TRY(members);
  if (!std::ranges::all_of(*members, [](const auto& one) { return one.second.ended(); })) return {};
  const Answer<std::string> plan = read_own_file(plan_file(folder));
  FARLIST_TRY(plan);
  const std::vector<std::string> fields = absl::StrSplit(*plan, '\t');
  uint16_t janitors = 0;
  if (fields.size() != 2 + 2 * Launcher::kEtcdMembers || fields[0] != kPlanFormat ||
      !parse_decimal(fields[1], janitors)) {
    return failure("{} is damaged, or of a later release", plan_file(folder).string());
  }
  if (open_directory(folder.path()).and_then([](auto held) { return held->settings(); })) {
    return failure(
        "another etcd answers at the ports of {}. Is that a copy of a running cluster's folder?",
        folder.path().string());
  }
  FARLIST_TRY(folder.make_shared_files());

  const Launcher launcher(folder, lifetime);
  FARLIST_TRY(launcher.start_etcd({fields.begin() + 2, fields.end()}));
  for (size_t index = 0; index < janitors; ++index) {
    const Answer<Member> janitor = folder.member(Role::kJanitor, index);
    FARLIST_TRY(janitor);
    if (janitor->ended()) FARLIST_TRY(launcher.start_janitor(index));
  }
  return {};
}

Answer<void> revive_cluster(const Folder& folder, ChildLifetime lifetime) {
  FARLIST_TRY(revive_directory(folder, lifetime));
  const auto directory = open_directory(folder.path());
  FARLIST_TRY(directory);
  const Answer<ClusterSettings> settings = compatible_settings(**directory);
  const Answer<std::vector<NodeInfo>> known = (*directory)->nodes();
  FARLIST_TRY(settings);
  FARLIST_TRY(known);
  std::vector<NodeOptions> nodes;
  for (const NodeInfo& node : *known) {
    const Answer<Member> member = folder.member(Role::kNode, node.id);
    FARLIST_TRY(member);
    if (member->ended() && !node.ended) nodes.push_back(options_of(folder, node, *settings));
  }
  FARLIST_TRY(Launcher(folder, lifetime).start_nodes(nodes));
  return await_service(folder, nodes);
}

}  // namespace farlist
