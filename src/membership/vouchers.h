// When a seat of the council (directory/council.h) may be given up. A seat that has ended no longer
// objects (C5), so an end that is recorded in an old etcd can make that count.
//
// V1: Whoever finds a mark that a process has left behind, and that etcd lacks, doubts that state
//     (C10), unless a majority vouches for it.
// V2: A seat whose mark is unknown is given up only if etcd counts without it, or if a seat that is
//     in a vigil (vigil.h) vouches for etcd and none objects. Otherwise it takes an operator's
//     word.
// V3: An heir retires its last process for its vote only if a quorum lacks one, and the council
//     will be carried once all who testify that they have lost their ledgers (testimony.h) have
//     done so.
#pragma once

#include "directory/cluster_directory.h"
#include "directory/council.h"

namespace farlist {

// These block for some seconds. `directory` heeds only objections.

// V1, for the marks that node `id` has left.
Answer<void> check_marks_consent(ClusterDirectory& directory, Ledgers& ledgers, NodeId id,
                                 std::span<const Mark> marks);
// V2
Answer<void> check_etcd_current(ClusterDirectory& directory, Ledgers& ledgers,
                                const std::function<UnixTime()>& time_of_day);
// V3
bool are_only_lost_votes_missed(ClusterDirectory& directory, Ledgers& ledgers);

}  // namespace farlist
