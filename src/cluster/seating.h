// Who sits on the council (directory/council.h), and who is a node's witness (lease.h). Every node
// sees to both now and then. A bad choice costs availability, and never an answer.
#pragma once

#include "cluster/lease.h"

namespace farlist {

class Seating {
 public:
  Seating(const NodeInfo& self, Ledgers& ledgers, Lease& lease)
      : self_(self), ledgers_(ledgers), lease_(lease) {}

  // To be called often. While nothing changes, it soon lists the nodes only as often as a client.
  void tend(ClusterDirectory& directory);

 private:
  Seats choose(Seats held, std::vector<NodeInfo> nodes, size_t least, size_t most);
  Answer<void> tend_council(ClusterDirectory& directory, Record record,
                            const std::vector<NodeInfo>& nodes);

  const NodeInfo& self_;
  Ledgers& ledgers_;
  Lease& lease_;
  Nanos due_ = 0;
  Nanos pause_ = 0;
  bool missed_a_witness_ = false;
  bool is_seated_ = false;  // On the council.
};

// Waits a few seconds at most until all seats are taken, so that a new cluster outlives a death.
void await_seats(ClusterDirectory& directory);

}  // namespace farlist
