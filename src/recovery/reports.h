// How `recover` learns what the nodes remember (chronicle.h). They talk through whatever state etcd
// has, since its address is all that they have in common.
//
//   recovery/request      a number that the latest `recover` has drawn, until that has ended
//   recovery/reports/ID   the request that the node has answered, and the count of its pages
//   recovery/pages/ID/N   its report, with a line for each record
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "directory/store.h"
#include "membership/lease_record.h"

namespace farlist::recovery {

constexpr std::string_view kRequestKey = "recovery/request";

// More writes than a record can have had since it was remembered. Clients ignore a node's record
// unless its version is above the last that they have read, and no late CAS may match by chance.
constexpr uint64_t kSpareVersions = uint64_t{1} << 24;

using Records = std::map<std::string, Record>;  // By key.

// What one node remembers of the directory, or what several do together.
struct Report {
  bool objects = false;  // Whether etcd lacks a write that a node has seen.
  Records latest;        // The settings, the council, the nodes and the leases.
  // The nodes' records at one time, and the homes' as they were read next. It may be empty.
  Records snapshot;
  std::set<NodeId> called;  // Those that have since missed enough calls to be absent by now.
  // Marks (council.h) up to which `called` leaves nobody out, since a reporter has read the nodes'
  // records after its ledger had them.
  std::set<uint64_t> followed_marks;
  // Each reporter's mark, as it was too soon after such a reading for a roll call to have passed.
  // That goes by its clock, which may have been frozen, so it speaks only for its own ledger.
  std::map<NodeId, uint64_t> timely_marks;
  // As each reporter has last put it. A listing could be older than a change of its witnesses.
  std::map<NodeId, LeaseRecord> own_leases;
  // Where each reporter that has resumed listens. The records may have its former address (W18).
  std::map<NodeId, std::string> own_endpoints;

  bool is_from(NodeId node, fabric::Incarnation process) const {
    const auto own = own_leases.find(node);
    return own != own_leases.end() && own->second.incarnation == process;
  }
  std::string encode() const;
  static Answer<Report> decode(const std::string& text);
  // Keeps the later of each record, and the later snapshot.
  void merge(Report other);
};

// Puts the value, whatever the key held. Gives the record.
Answer<Record> overwrite(Store& store, const std::string& key, const std::string& value);

Answer<void> send_report(Store& store, const Record& request, NodeId from, const Report& report);
// Merges those that are not among its `own_leases` yet into `all`.
Answer<void> collect_reports(Store& store, const Record& request, Report& all);

}  // namespace farlist::recovery
