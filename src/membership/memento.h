// What a node leaves on its machine's disk: the mark in its ledger (directory/council.h), which a
// reboot would otherwise erase. It lags by up to a second, and a disk may be restored or cloned. So
// it can object to a state of etcd, but gives no vote, and proves no end.
//
// The file has the process's incarnation and the mark. It is in $STATE_DIRECTORY, which systemd
// sets, or else in /var/tmp.
#pragma once

#include <filesystem>
#include <future>
#include <optional>

#include "directory/council.h"

namespace farlist {

struct Memento {
  fabric::Incarnation process = 0;
  Mark mark;

  // That of the node's latest process on this machine.
  static std::optional<Memento> read(fabric::ClusterId cluster, NodeId node);
};

class MementoWriter {
 public:
  MementoWriter(fabric::ClusterId cluster, const NodeInfo& self);

  // Never waits for the disk, and so must be called again and again.
  void note(Mark mark);
  void remove();  // Once the cluster is gone.

 private:
  std::filesystem::path path_;
  fabric::Incarnation self_;
  std::optional<uint64_t> written_;
  std::future<Answer<void>> writing_;
  bool has_warned_ = false;
};

}  // namespace farlist
