// The files of a cluster on one machine. Only their owner can read them.
//
//   shm-name             with which the names of its shared memory begin; first in and last out
//   directory, secret    what a client needs (directory/location.h)
//   processes/ROLE-N     the latest process in each role: its pid and when it started
//   etcd/                the members' data
//   logs/ROLE-N.log      these stay when the cluster goes
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "cluster/process.h"

namespace farlist {

enum class Role : uint8_t { kNode, kJanitor, kEtcd };

class Folder {
 public:
  explicit Folder(const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path secret_file() const;
  std::filesystem::path etcd_data() const;
  std::filesystem::path log(Role role, size_t index) const;

  // Runs `work` while no other process does. For starting and stopping only: trading never waits.
  Answer<void> exclusively(const std::function<Answer<void>()>& work) const;

  // Fails if the folder holds no cluster.
  Answer<std::string> shm_name() const;
  // Makes this a cluster's folder. Refuses to touch files of the same names that are not ours.
  Answer<void> occupy(const std::string& shm_name) const;
  void vacate() const;

  Answer<void> record(Role role, size_t index, const Process& process) const;
  Process process(Role role, size_t index) const;
  // By index.
  std::map<size_t, Process> processes(Role role) const;
  // Clients first, so that none is left to repair what is being stopped.
  std::vector<Process> all_processes() const;

 private:
  std::filesystem::path path_;
};

}  // namespace farlist
