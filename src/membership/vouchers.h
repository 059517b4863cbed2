// When a seat of the council (directory/council.h) may be given up. A seat that has ended no longer
// objects (C5), so an end that is recorded in an old etcd can make that count.
//
// V1: Whoever finds a mark that a process has left behind, and that etcd lacks, doubts that state
//     (C10), unless a majority vouches for it.
// V2: A vote whose ledger cannot be read is given up only with a majority, or on the operator's
//     word. That is, etcd must count without excusing that seat, and without the help of seats that
//     are being given up too, by a fence or an heir. Whoever gives one up first fences it or
//     announces an heir, and then asks. So of two that act at once, one sees the other.
// V4: While a seat had ended, writes may have counted without it and without a majority (C5). So
//     its ledger votes again only once a seat that has not ended vouches for etcd, if there is any.
// V5: It may have lost its seat meanwhile, and nobody would then tell it of those writes, though it
//     answers for older councils (G6). So its heir first raises its mark to the latest write.
// V6: In an etcd that lacks the record of its end, it would pass for one that has crashed, and V4
//     would not apply. So a process that stops in order leaves a mark as late as that record.
#pragma once

#include <set>

#include "directory/cluster_directory.h"
#include "directory/council.h"
#include "fabric/gate.h"

namespace farlist {

// These block for some seconds. `directory` heeds only objections.

// V1, for the marks that node `id` has left.
Answer<void> check_marks_consent(ClusterDirectory& directory, Ledgers& ledgers, NodeId id,
                                 std::span<const Mark> marks);
// V2, for the vote of node `id`.
Answer<void> check_majority_without(ClusterDirectory& directory, Ledgers& ledgers, NodeId id);
// V4, for a process that has stopped in order.
Answer<void> check_may_inherit(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& last);
// V5, for a process that has just registered with the ledger of `last`. It then serves that.
Answer<void> catch_up_and_succeed(Store& store, fabric::Gate& gate, fabric::Incarnation last);
// V6, for a process that has just recorded its own end.
Answer<void> catch_up_with_own_end(Store& store, fabric::Gate& gate);

// What the operator has said of etcd.
enum class EtcdIs : uint8_t { kInDoubt, kTrusted };

// The processes whose leases' records are fenced (L4 of lease.h).
Answer<std::set<fabric::Incarnation>> fenced_processes(Store& store);

}  // namespace farlist
