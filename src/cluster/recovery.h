// Rebuilding the directory from the nodes, after etcd has been restored from a backup or has lost
// its data. Connected clients trade on meanwhile.
//
// Nobody has acted on the old state (council.h), so the fence keys are all of one history, and a
// pair of open copies that name each other is its home's present pair.
//
//   1. The nodes are asked, through etcd, to report who they are.
//   2. Every node's mark is raised to the next generation. No state of etcd is believed after that.
//   3. Each pair gives up its standby, and is moved on by two epochs. So whoever has paused with a
//      placement of the next epoch can neither open it nor have it accepted.
//   4. The records are written, and last of all the generation. Janitors then make new standbys.
//
// It can be run again if it is interrupted. It refuses, before step 2, unless all nodes but those
// of one machine answer, and every home has a pair that serves.
#pragma once

#include "membership/lease_record.h"

namespace farlist {

// Gives the number of homes.
Answer<size_t> recover_directory(const std::string& cluster, const std::string& secret_file);

// Step 1, for a node that finds etcd behind. It writes nothing unless it has been asked.
Answer<void> report_if_asked(Store& unheeding, const ClusterSettings& settings,
                             const Registration& self, const LeaseRecord& lease);

}  // namespace farlist
