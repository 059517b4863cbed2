// How a process that has read its disk learns whether that is the node's latest state (W10 of
// disk/restart.h).
//
// After a power cut every node is in doubt (G12), so the council has no votes to give. A node can
// therefore be shown to be current without it. That only lets it vote. It answers no client before
// its lease has begun, which does need the council, and compares the beat and the stamp once more.
//
// W15: Without the record, it takes more than half of the witnesses that the disk names, and during
//      a change of both sets. Whoever has gone on from that disk has left a later beat or stamp
//      with one of those. Only then does a process that has resumed report to `recover`.
// W16: A record that `recover` has written without that report is *hearsay*, and gives no vote. A
//      process that has resumed neither learns its standing from it nor enrols in it. It goes by
//      W15, and then *confirms* the record. So does one that has only been silent, by its life.
// W18: A process may resume at a new address. Nothing above rests on addresses, so at worst it is a
//      twin (L14). But a copy of a disk must not take a node's place, or speak for it, while that
//      can be helped. So the process names its address (waiting.h) only once neither etcd nor a
//      witness has objected, and nobody else answers or hangs at the old one. Witnesses are asked
//      at both, and either can object. The node's record gets the address only after the
//      resumption.
// W20: The record may be an old etcd's, and name witnesses that the process had left. So those that
//      the disk names last must have a quorum too. Mostly they are the same.
#pragma once

#include <functional>

#include "disk/restart.h"
#include "membership/electorate.h"
#include "membership/lease_record.h"

namespace farlist {

struct Resumer {
  NodeInfo self;
  Beat beat;  // These three are the disk's.
  fabric::Disk::Group stamp = 0;
  Electorate electorate;
  bool has_operators_word = false;                 // It then needs no quorum, only no objection.
  std::function<Seats(const Seats&)> whereabouts;  // W18. It may be empty.

  // Blocks for a second at most, besides the directory. Fails with the reason if it cannot tell
  // yet. `unvouched` heeds only objections, and `vouched` the council.
  Answer<disk::Standing> find_standing(ClusterDirectory& unvouched, ClusterDirectory& vouched,
                                       Ledgers& ledgers) const;
  // W15
  Answer<disk::Standing> find_standing_alone(Ledgers& ledgers) const;
  // What its record is to say, if it is current. A change of witnesses counts as made, since the
  // last process needs the new ones whether it was or not.
  LeaseRecord lease() const;
  // W16, for one that has yet to enrol. Nothing unless its record is hearsay.
  Answer<std::optional<disk::Standing>> settle_hearsay(Store& store, Ledgers& ledgers) const;
};

// W18. A random word by which a process tells its own ledger from that of a twin. It lies where the
// node's own notch would, which no witness needs.
class Signature {
 public:
  Signature() = default;
  // Before the ledger is served.
  Signature(NodeId self, std::span<uint64_t> ledger);

  // Fails unless this process answers at its address, and no other listens at the `former` one.
  Answer<void> check_move(const NodeInfo& self, const std::string& former, Ledgers& ledgers);

 private:
  uint64_t word_ = 0;
  bool may_be_hung_ = false;  // It outlasts a silence, since the listener's backlog fills up.
};

// W16, for one that has enrolled.
Answer<void> confirm_record(Store& store, const NodeInfo& self);

}  // namespace farlist
