// Decides when a busy client holds its messages back, so that more of them share a system call.
//
// A *wave* is all that one flush sends. Its replies come back one node at a time, and a client that
// answered each at once would make a `send` to every node for each of them. So after a large wave
// nothing leaves until its nodes have answered, or a short time has passed.
// journal/tcp-transport.md has the measurements.
#pragma once

#include <cstddef>
#include <vector>

#include "base/time.h"
#include "fabric/wire.h"

namespace farlist::fabric::tcp {

class Wave {
 public:
  // A wave with fewer bytes or nodes holds nothing back. A lone call, or a few, stay below these.
  static constexpr size_t kLeastBytes = 2048;
  static constexpr size_t kLeastNodes = 3;
  // The most that a slow node, or a slow network, can delay a message to another node.
  static constexpr Nanos kLongestHold = kMillisecond;

  // Whether to wait for a node that still owes replies to an earlier wave. Under load most do, for
  // their held replies. One that has also been silent is slow or dead.
  static constexpr bool awaits_debtor(Nanos silence) { return silence < 3 * kLongestHold; }

  // Starts the next wave, and stops waiting for the last.
  void begin(Nanos now) {
    awaited_.clear();
    bytes_ = 0;
    nodes_ = 0;
    deadline_ = now + kLongestHold;
  }
  // Adds what was sent to one node.
  void add(NodeId node, size_t bytes) {
    awaited_.push_back(node);
    bytes_ += bytes;
    ++nodes_;
  }
  // The node has answered its part, or never will.
  void finish(NodeId node) {
    if (is_large()) std::erase(awaited_, node);
  }

  bool holds_back(Nanos now) const { return is_large() && !awaited_.empty() && now < deadline_; }
  Nanos deadline() const { return deadline_; }

 private:
  bool is_large() const { return bytes_ >= kLeastBytes && nodes_ >= kLeastNodes; }

  std::vector<NodeId> awaited_;
  size_t bytes_ = 0;
  size_t nodes_ = 0;
  Nanos deadline_ = 0;
};

}  // namespace farlist::fabric::tcp
