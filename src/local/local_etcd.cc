#include "local/local_etcd.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <random>
#include <set>
#include <span>

#include "base/host_port.h"
#include "base/socket_owner.h"
#include "directory/etcd_store.h"
#include "local/etcd_gate.h"
#include "local/etcd_tls.h"

namespace farlist {
namespace {

// Below the range from which the kernel deals ports to outgoing connections, one of which could
// otherwise take a port before its member has started.
constexpr uint16_t kLeastPort = 10'000;
constexpr uint16_t kGreatestPort = 32'000;
constexpr size_t kDraws = 1000;

bool is_free(uint16_t port) {
  const sockaddr_in address = loopback_address(port);
  const int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const bool bound = bind(probe, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  close(probe);
  return bound;
}

}  // namespace

Answer<std::vector<std::string>> free_addresses(size_t count) {
  std::random_device entropy;
  std::uniform_int_distribution<uint16_t> ports(kLeastPort, kGreatestPort);
  std::set<std::string> addresses;
  for (size_t draw = 0; draw < kDraws + 2 * count; ++draw) {
    if (addresses.size() == count) return std::vector(addresses.begin(), addresses.end());
    if (const uint16_t port = ports(entropy); is_free(port)) {
      addresses.insert(fmt::format("127.0.0.1:{}", port));
    }
  }
  return failure("found no free ports on the loopback address");
}

// etcd's JSON gateway dials the member's own address for clients, and some releases cannot dial a
// Unix socket. So only the peers use those. Such a socket is the file HOST:PORT in the working
// folder.
EtcdPlan plan_etcd(const std::filesystem::path& folder, const EtcdAddresses& addresses,
                   std::optional<pid_t> resident) {
  const bool has_tls = resident == 0;
  const std::string peers_scheme = has_tls ? "unix://" : "http://";
  const size_t members = addresses.size() / 2;
  const auto clients = std::span(addresses).first(members);
  const auto peers = std::span(addresses).last(members);

  std::vector<std::string> initial_cluster;
  for (size_t i = 0; i < members; ++i)
    initial_cluster.push_back(fmt::format("e{}={}{}", i, peers_scheme, peers[i]));

  EtcdPlan plan{.url = fmt::format("etcd://{}/{}", fmt::join(clients, ","), kLocalName)};
  for (size_t i = 0; i < members; ++i) {
    std::vector<std::string>& words = plan.commands.emplace_back();
    const auto add = [&](const std::vector<std::string>& more) {
      words.insert(words.end(), more.begin(), more.end());
    };
    const uint16_t port = HostPort::parse(clients[i]).value_or(HostPort()).port;
    if (has_tls) add({"env", "--chdir", folder.string()});
    if (resident) {
      add(gate_command({port, *resident}));
      add({"--"});
    }
    add({
        "etcd",
        fmt::format("--name=e{}", i),
        fmt::format("--data-dir={}/e{}", folder.string(), i),
        has_tls ? fmt::format("--listen-client-urls=https://{}:{}", kHostBehindGate, port)
                : "--listen-client-urls=http://" + clients[i],
        "--advertise-client-urls=http://" + clients[i],
        "--listen-peer-urls=" + peers_scheme + peers[i],
        "--initial-advertise-peer-urls=" + peers_scheme + peers[i],
        fmt::format("--initial-cluster={}", fmt::join(initial_cluster, ",")),
        "--auto-compaction-retention=1",  // Hours. Nothing reads old revisions.
        "--logger=zap",
        "--log-level=warn",
    });
    if (!has_tls) continue;
    add({"--client-cert-auth", fmt::format("--trusted-ca-file={}", kEtcdCertificate),
         fmt::format("--cert-file={}", kEtcdCertificate), fmt::format("--key-file={}", kEtcdKey)});
  }
  return plan;
}

}  // namespace farlist
