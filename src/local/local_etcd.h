// An etcd cluster on this machine's loopback.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/answer.h"

namespace farlist {

constexpr size_t kEtcdMembers = 3;

std::filesystem::path data_of_member(const std::filesystem::path& folder, size_t index);

// The URLs at which the members reach each other. etcd keeps those that it was founded with.
struct EtcdPeers {
  // By plain HTTP, which is safe only in a private network.
  static EtcdPeers at(const std::vector<std::string>& addresses);
  // Through Unix sockets in the members' private folder, which is safe anywhere.
  static EtcdPeers in_the_folder();
  // Nothing if the folder has no member's data.
  static std::optional<EtcdPeers> remembered_in(const std::filesystem::path& folder);

  bool are_in_the_clear() const { return urls.front().starts_with("http:"); }
  bool use_tls() const { return urls.front().starts_with("unixs:"); }

  std::vector<std::string> urls;
};

// Removes what members leave behind and make anew: their sockets, which some programs cannot copy,
// and the certificates for their peers, which they do not sync.
void tidy_up_after_etcd(const std::filesystem::path& folder);

// For open_etcd_store. Each of `clients` is the HOST:PORT of a member.
std::string local_etcd_url(const std::vector<std::string>& clients);

// One for each member, which keeps its data under `folder`. With a `resident` they are behind gates
// (etcd_gate.h), which requires that this program is `farlist`. Without, every user of the machine
// could reach them.
std::vector<std::vector<std::string>> etcd_commands(const std::filesystem::path& folder,
                                                    const std::vector<std::string>& clients,
                                                    const EtcdPeers& peers,
                                                    std::optional<pid_t> resident);

}  // namespace farlist
