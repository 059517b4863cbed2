#include "cluster/local_etcd.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <random>
#include <set>
#include <span>

#include "base/host_port.h"
#include "base/socket_owner.h"
#include "cluster/etcd_gate.h"
#include "directory/etcd_store.h"

namespace farlist {
namespace {

// Below the range from which the kernel deals ports to outgoing connections, one of which could
// otherwise take a port before its member has started.
constexpr uint16_t kLeastPort = 10'000;
constexpr uint16_t kGreatestPort = 32'000;
constexpr int kDraws = 1000;

bool is_free(uint16_t port) {
  const sockaddr_in address = loopback_address(port);
  const int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const bool bound = bind(probe, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  close(probe);
  return bound;
}

Answer<std::vector<std::string>> free_addresses(size_t count) {
  std::random_device entropy;
  std::uniform_int_distribution<uint16_t> ports(kLeastPort, kGreatestPort);
  std::set<std::string> addresses;
  for (int draw = 0; draw < kDraws; ++draw) {
    if (const uint16_t port = ports(entropy); is_free(port)) {
      addresses.insert(fmt::format("127.0.0.1:{}", port));
    }
    if (addresses.size() == count) return std::vector(addresses.begin(), addresses.end());
  }
  return failure("found no free ports on the loopback address for etcd");
}

// `prefix` is given a member's port for clients, and returns the words through which it is run.
template <typename Prefix>
Answer<EtcdPlan> plan_members(const std::filesystem::path& folder, size_t members,
                              const std::string& scheme, const Prefix& prefix) {
  const Answer<std::vector<std::string>> for_clients_and_peers = free_addresses(2 * members);
  FARLIST_TRY(for_clients_and_peers);
  const auto clients = std::span(*for_clients_and_peers).first(members);
  const auto peers = std::span(*for_clients_and_peers).last(members);

  std::vector<std::string> initial_cluster;
  for (size_t i = 0; i < members; ++i)
    initial_cluster.push_back(fmt::format("e{}={}{}", i, scheme, peers[i]));

  EtcdPlan plan{.url = fmt::format("etcd://{}/{}", fmt::join(clients, ","), kLocalName)};
  for (size_t i = 0; i < members; ++i) {
    std::vector<std::string>& words =
        plan.commands.emplace_back(prefix(HostPort::parse(clients[i]).value_or(HostPort()).port));
    words.insert(words.end(),
                 {
                     "etcd",
                     fmt::format("--name=e{}", i),
                     fmt::format("--data-dir={}/e{}", folder.string(), i),
                     "--listen-client-urls=" + scheme + clients[i],
                     "--advertise-client-urls=" + scheme + clients[i],
                     "--listen-peer-urls=" + scheme + peers[i],
                     "--initial-advertise-peer-urls=" + scheme + peers[i],
                     fmt::format("--initial-cluster={}", fmt::join(initial_cluster, ",")),
                     "--auto-compaction-retention=1",  // Hours. Nothing reads old revisions.
                     "--logger=zap",
                     "--log-level=warn",
                 });
  }
  return plan;
}

}  // namespace

Answer<EtcdPlan> plan_local_etcd(const std::filesystem::path& folder, size_t members) {
  return plan_members(folder, members, "http://",
                      [](uint16_t) { return std::vector<std::string>(); });
}

Answer<EtcdPlan> plan_gated_etcd(const std::filesystem::path& folder, size_t members,
                                 pid_t resident) {
  const auto behind_gate = [&](uint16_t port) {
    std::vector<std::string> words = gate_command({port, resident});
    // etcd 3.4 takes no path in a URL. Its socket is the file HOST:PORT in the working folder.
    if (resident == 0) words.insert(words.begin(), {"env", "--chdir", folder.string()});
    words.emplace_back("--");
    return words;
  };
  return plan_members(folder, members, resident != 0 ? "http://" : "unix://", behind_gate);
}

}  // namespace farlist
