// What a cluster owes its users. Each call runs the simulation, and fails it if that is not given.
#pragma once

#include "sim/witnesses/cluster.h"

namespace farlist::witnesses {

// For so long the nodes of all machines but those `failed` keep their leases and answer new
// clients, and the directory answers too.
void demand_service(Cluster& cluster, Hosts failed, Nanos span);
// Three machines crash round and round, each at the instant at which the last is started again.
// Every time the two that are up must soon serve.
void demand_relay(Cluster& cluster, int crashes);
// Within `limit` every node answers, the quorums are whole, and with enough machines safe. Nodes
// that have ended are started again.
void demand_recovery(Cluster& cluster, Nanos limit);
// Within `limit` there are some seconds without a write to etcd.
void demand_rest(Cluster& cluster, Nanos limit);
// Within `limit` there are some seconds without a change of any seat.
void demand_steady_seats(Cluster& cluster, Nanos limit);

}  // namespace farlist::witnesses
