// What all simulated processes share, and the shipped parts that they open on it.
#pragma once

#include "directory/cluster_directory.h"
#include "membership/fate.h"
#include "sim/witnesses/judge.h"

namespace farlist::witnesses {

class Stage {
 public:
  static constexpr fabric::ClusterId kCluster = 7;

  // A directory whose answers are judged. `latest_lease` is the state of its last about a lease.
  struct Directory {
    std::shared_ptr<const State*> latest_lease;
    std::unique_ptr<ClusterDirectory> shipped;

    ClusterDirectory& operator*() const { return *shipped; }
    ClusterDirectory* operator->() const { return shipped.get(); }
  };

  Stage(uint64_t seed, bool traced, size_t etcd_members, Network::Router router);

  template <typename Kind = Process, typename... Args>
  Kind& make(Args&&... args) {
    processes_.push_back(std::make_unique<Kind>(std::forward<Args>(args)...));
    return static_cast<Kind&>(*processes_.back());
  }
  void spawn(Process& process, std::function<void()> body) {
    fibers_.emplace_back(process, std::move(body));
  }

  std::unique_ptr<Ledgers> open_ledgers(Process& process);
  Directory open_directory(Process& process, Heed::Kind heed = Heed::kCouncil);
  // As in cluster/retirement.h, for a cluster without lists. `directory` heeds only objections.
  Answer<void> retire_process(Process& process, const Directory& directory, const NodeInfo& named,
                              EtcdIs etcd_is, ProcessIs said);
  // Neither gives the same twice. The real draws of traces and of beats can, by a small chance.
  uint64_t draw_serial() { return ++serials_; }  // For a process.
  uint64_t draw_unique() { return ++draws_; }

  // By default none are asked for, so that nodes are fenced in every state.
  std::function<Answer<void>()> check_grounds = [] { return Answer<void>(); };
  bool is_recovery_asked = false;  // In place of the request in etcd.
  bool has_vmclocks = false;       // Each copy then wakes in another generation (G9).
  Timeline timeline;
  Tally tally;
  Network network;
  Etcd etcd;
  Judge judge{timeline, etcd, tally};

 private:
  uint64_t serials_ = 0;
  uint64_t draws_ = 0;
  std::vector<std::unique_ptr<Process>> processes_;
  std::deque<Fiber> fibers_;
};

}  // namespace farlist::witnesses
