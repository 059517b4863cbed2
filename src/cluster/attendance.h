// Which janitors a cluster has, and whether they are alive. Only `status` goes by this.
//
//   janitors/ID   host, process, and when it enrolled; empty once it is forgotten
//
// A sound cluster writes nothing to etcd, so a janitor's sign of life is elsewhere: twice a second
// it puts the time of day into the ledgers of the council. A cluster without ledgers is all on one
// host, where the process itself can be seen. The janitors of `up` are in the cluster's folder, and
// have no record.
#pragma once

#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "cluster/control_block.h"
#include "directory/cluster_directory.h"
#include "directory/ledgers.h"

namespace farlist {

struct JanitorStatus {
  uint32_t id = 0;
  std::string host;
  ProcessIdentity process;
  bool up = false;
  std::optional<UnixTime> down_since;  // Its last sign of life, by its own clock.
};

// Ascending by id. `ledgers` is null in a cluster without leases.
Answer<std::vector<JanitorStatus>> survey_janitors(Store& store, Ledgers* ledgers);

// Fails while that janitor is up.
Answer<void> forget_janitor(const std::string& cluster, const std::string& secret_file,
                            uint32_t id);

enum class Attended : uint8_t { kUntilStopped, kUntilRemoval };

// Enrols this process, in the place of a janitor that is down if there is one, and gives its signs
// of life until it is told to stop or the cluster is removed (removal.h). It outlasts any error.
// It gives no sign while the main thread hangs.
Attended attend(const std::string& cluster, const std::string& secret_file,
                const ClusterSettings& settings, const ProcessControl& own,
                const std::stop_token& stop);

}  // namespace farlist
