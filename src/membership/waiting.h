// What a durable node that cannot serve yet tells the others. Its ledger answers nobody (G12), so
// it would otherwise pass for a silent one, whose data an operator may be asked to give up.
//
//   waiting/ID   the cluster, the log's incarnation, where the process listens, and why it waits
//
// The record leaves no trace, and goes into whatever state etcd has. So it proves nothing: it only
// says where else to ask, and holds back commands that would give data up.
#pragma once

#include <functional>
#include <map>

#include "directory/seats.h"
#include "directory/store.h"

namespace farlist {

struct Wait {
  // The record is written again so often, for as long as it has a reason.
  static constexpr Nanos kPeriod = kSecond;

  fabric::ClusterId cluster = 0;
  fabric::Incarnation incarnation = 0;
  std::string endpoint;  // Empty unless the process may be asked as a witness there.
  // A clause that ends with what an operator can do. Empty unless the log may be the node's latest.
  std::string reason;

  // `unheeding` is a store of Heed::kNothing.
  Answer<void> put(Store& unheeding, NodeId node) const;
  bool operator==(const Wait&) const = default;
};

// Those of the seats whose processes have named other addresses, with these.
Seats whereabouts_of(Store& store, const Seats& seats);

// The nodes that wait at this moment, and their reasons.
struct Waiters {
  using Filter = std::function<bool(NodeId, const Wait&)>;

  // It goes by no clock, but watches the records that are `of_interest` until they change. A node
  // that was killed while it waited costs all the `patience`.
  static Answer<Waiters> survey(Store& store, const Filter& of_interest,
                                Nanos patience = 8 * Wait::kPeriod);

  bool empty() const { return reasons.empty(); }
  // Sentences about the first few, without the last full stop.
  std::string describe() const;

  std::map<NodeId, std::string> reasons;
};

}  // namespace farlist
