// An etcd cluster on this machine's loopback.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/answer.h"

namespace farlist {

struct EtcdPlan {
  std::string url;                                 // For open_etcd_store.
  std::vector<std::vector<std::string>> commands;  // One for each member.
};

// Picks free ports for `members` members that keep their data under `folder`. Starts nothing.
// Every user of the machine could reach them.
Answer<EtcdPlan> plan_local_etcd(const std::filesystem::path& folder, size_t members);
// The same for members behind gates (etcd_gate.h), in the private network of `resident` if that is
// not zero. Requires that this program is `farlist`.
Answer<EtcdPlan> plan_gated_etcd(const std::filesystem::path& folder, size_t members,
                                 pid_t resident);

}  // namespace farlist
