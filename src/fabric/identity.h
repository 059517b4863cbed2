// Who is at the other end of a connection. An address cannot say: another process may listen there
// tomorrow.
//
// F4: A message runs in the process whose identity its sender was given, or nowhere. To the sender,
//     any other process is a broken connection. Only a ledger outlives its process (G6 of gate.h).
#pragma once

#include <cstdint>
#include <string>

#include "fabric/wire.h"

namespace farlist::fabric {

// Drawn when a cluster's settings are proposed.
using ClusterId = uint64_t;
// Drawn by each node process when it starts, so it also names that process's memory.
using Incarnation = uint64_t;

// A random cluster id or incarnation. Never zero, which stands for none.
uint64_t draw_id();

// One node process. The wire version is a fifth part. It is not stored, being a constant.
struct Identity {
  ClusterId cluster = 0;
  NodeId node = 0;
  std::string machine;
  Incarnation incarnation = 0;

  // All five parts in one word, for envelopes and for shm. It catches mistakes among those who are
  // trusted already, and is not meant to resist forgery.
  uint64_t fingerprint() const;

  bool operator==(const Identity&) const = default;
};

// The process that a client means by a node's id, and where to look for it.
struct Peer {
  std::string endpoint;
  std::string machine;
  Incarnation incarnation = 0;

  Identity identity(ClusterId cluster, NodeId node) const {
    return {cluster, node, machine, incarnation};
  }

  bool operator==(const Peer&) const = default;
};

}  // namespace farlist::fabric
