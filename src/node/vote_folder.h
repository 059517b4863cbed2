// Where a node whose lists are in memory alone keeps its votes (disk/vote_log.h): a folder for its
// cluster and id in $STATE_DIRECTORY, which systemd sets, or else in /var/tmp.
//
// What the next process finds there stands for the lock's file that a reboot has erased
// (membership/life_lock.h). A disk may be old or copied, but so may that file on a cloned machine.
// So the same proof applies: the witnesses must show no later beat, and any twin is fenced.
//
// In a cluster of `up` a reboot ends all nodes, and nobody takes a ledger over. There the folder is
// the process's own, beside its lock, and shows its mark to those who record its end.
#pragma once

#include "disk/vote_log.h"
#include "fabric/host_gate.h"
#include "membership/fate.h"

namespace farlist {

class VoteFolder {
 public:
  // Tells `coroner` what is there, and has the gate use the next log. A node can do without the
  // folder, so this only warns, and then gives null. `self` must have its id, and `host` is the one
  // that it will advertise.
  static std::unique_ptr<VoteFolder> open(fabric::ClusterId cluster, const NodeInfo& self,
                                          std::string_view host, Coroner& coroner,
                                          fabric::HostGate& gate, fabric::NodeMemory& regions);
  static std::unique_ptr<VoteFolder> open_beside(const LifeLock& lock, fabric::ClusterId cluster,
                                                 NodeId self, fabric::HostGate& gate,
                                                 fabric::NodeMemory& regions);

  // Requires that the directory names this process, and that its ledger is filled in.
  void begin_log(const NodeInfo& self);
  // A beat that was saved may never have been sent, and the record will name the last that was.
  void note_last_beat(Beat beat) { log_->note_beat(beat.word); }
  void save_soon() { log_->save_soon(); }
  void remove();  // Once the cluster is gone.

 private:
  void make_log(std::unique_ptr<disk::Drive> drive, fabric::HostGate& gate,
                fabric::NodeMemory& regions);

  fabric::ClusterId cluster_ = 0;
  std::filesystem::path path_;
  std::unique_ptr<disk::VoteLog> log_;
};

// The label of this process's log.
disk::Label label_of(fabric::ClusterId cluster, const NodeInfo& self);

}  // namespace farlist
