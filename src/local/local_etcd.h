// An etcd cluster on this machine's loopback.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/answer.h"

namespace farlist {

struct EtcdPlan {
  std::string url;                                 // For open_etcd_store.
  std::vector<std::vector<std::string>> commands;  // One for each member.
};

// Each HOST:PORT. For etcd, the members' for clients come first, and then as many for peers.
using EtcdAddresses = std::vector<std::string>;
// Their ports are not among those that the kernel deals out, so they are likely to stay free.
Answer<std::vector<std::string>> free_addresses(size_t count);

// For members that keep their data under `folder`. Starts nothing. With a `resident` they are
// behind gates (etcd_gate.h), which requires that this program is `farlist`. Without, every user of
// the machine could reach them.
EtcdPlan plan_etcd(const std::filesystem::path& folder, const EtcdAddresses& addresses,
                   std::optional<pid_t> resident);

}  // namespace farlist
