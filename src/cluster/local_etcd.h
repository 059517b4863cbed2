// An etcd cluster on this machine's loopback.
#pragma once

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
Answer<EtcdPlan> plan_local_etcd(const std::filesystem::path& folder, size_t members);

}  // namespace farlist
