#include "local/local_etcd.h"

#include "base/files.h"
#include "base/host_port.h"
#include "directory/etcd_store.h"
#include "local/etcd_gate.h"
#include "local/etcd_tls.h"

namespace farlist {
namespace {

// A member's database has each member as JSON: {"id":7,"peerURLs":["URL"],"name":"e0",...
std::vector<std::string> peer_urls_in(std::string_view database) {
  std::vector<std::string> urls;
  for (size_t i = 0; i < kEtcdMembers; ++i) {
    const size_t end = database.find(fmt::format(R"("],"name":"e{}")", i));
    if (end == std::string_view::npos) break;
    const std::string_view before = database.substr(0, end);
    urls.emplace_back(before.substr(before.rfind('"') + 1));
  }
  return urls;
}

}  // namespace

std::filesystem::path data_of_member(const std::filesystem::path& folder, size_t index) {
  return folder / fmt::format("e{}", index);
}

EtcdPeers EtcdPeers::at(const std::vector<std::string>& addresses) {
  EtcdPeers peers;
  for (const std::string& address : addresses) peers.urls.push_back("http://" + address);
  return peers;
}

// Such a socket is the file HOST:PORT in the working folder.
EtcdPeers EtcdPeers::in_the_folder() {
  EtcdPeers peers;
  for (size_t i = 1; i <= kEtcdMembers; ++i) {
    peers.urls.push_back(fmt::format("unixs://127.0.0.1:{}", i));
  }
  return peers;
}

std::optional<EtcdPeers> EtcdPeers::remembered_in(const std::filesystem::path& folder) {
  for (size_t i = 0; i < kEtcdMembers; ++i) {
    const Answer<std::string> database = read_file(data_of_member(folder, i) / "member/snap/db");
    if (!database) continue;
    EtcdPeers peers{peer_urls_in(*database)};
    if (peers.urls.size() == kEtcdMembers) return peers;
  }
  return std::nullopt;
}

void tidy_up_after_etcd(const std::filesystem::path& folder) {
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(folder, ignored)) {
    if (file.is_socket(ignored)) remove(file.path(), ignored);
    remove_all(file.path() / "fixtures", ignored);
  }
}

std::string local_etcd_url(const std::vector<std::string>& clients) {
  return fmt::format("etcd://{}/{}", fmt::join(clients, ","), kLocalName);
}

// etcd's JSON gateway dials the member's own address for clients, and some releases cannot dial a
// Unix socket. So only the peers use those.
std::vector<std::vector<std::string>> etcd_commands(const std::filesystem::path& folder,
                                                    const std::vector<std::string>& clients,
                                                    const EtcdPeers& peers,
                                                    std::optional<pid_t> resident) {
  const bool has_tls = resident == 0;
  std::vector<std::string> initial_cluster;
  initial_cluster.reserve(kEtcdMembers);
  for (size_t i = 0; i < kEtcdMembers; ++i)
    initial_cluster.push_back(fmt::format("e{}={}", i, peers.urls[i]));

  std::vector<std::vector<std::string>> commands;
  for (size_t i = 0; i < kEtcdMembers; ++i) {
    std::vector<std::string>& words = commands.emplace_back();
    const auto add = [&](const std::vector<std::string>& more) {
      words.insert(words.end(), more.begin(), more.end());
    };
    const uint16_t port = HostPort::parse(clients[i]).value_or(HostPort()).port;
    if (!peers.are_in_the_clear()) add({"env", "--chdir", folder.string()});
    if (resident) {
      add(gate_command({port, *resident}));
      add({"--"});
    }
    add({
        "etcd",
        fmt::format("--name=e{}", i),
        "--data-dir=" + data_of_member(folder, i).string(),
        has_tls ? fmt::format("--listen-client-urls=https://{}:{}", kHostBehindGate, port)
                : "--listen-client-urls=http://" + clients[i],
        "--advertise-client-urls=http://" + clients[i],
        "--listen-peer-urls=" + peers.urls[i],
        "--initial-advertise-peer-urls=" + peers.urls[i],
        fmt::format("--initial-cluster={}", fmt::join(initial_cluster, ",")),
        "--auto-compaction-retention=1",  // Hours. Nothing reads old revisions.
        "--logger=zap",
        "--log-level=warn",
    });
    if (peers.use_tls()) add({"--peer-auto-tls"});
    if (!has_tls) continue;
    add({"--client-cert-auth", fmt::format("--trusted-ca-file={}", kEtcdCertificate),
         fmt::format("--cert-file={}", kEtcdCertificate), fmt::format("--key-file={}", kEtcdKey)});
  }
  return commands;
}

}  // namespace farlist
