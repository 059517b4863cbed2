// Who is at the other end of a connection. An address cannot say: another process may listen there
// tomorrow.
#pragma once

#include <cstdint>
#include <random>
#include <string>

namespace farlist::fabric {

// Drawn when a cluster's settings are proposed.
using ClusterId = uint64_t;
// Drawn by each node process when it starts, so it also names that process's memory.
using Incarnation = uint64_t;

// A cluster id or an incarnation. Never zero, which stands for none.
inline uint64_t draw_id() {
  std::random_device entropy;
  return std::uniform_int_distribution<uint64_t>(1)(entropy);
}

// The process that a client means by a node's id, and where to look for it.
struct Peer {
  std::string endpoint;
  std::string machine;
  Incarnation incarnation = 0;

  bool operator==(const Peer&) const = default;
};

}  // namespace farlist::fabric
