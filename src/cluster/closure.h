// Stops all updates of a cluster whose gateways may still be running, so that a dump has every one
// that was ever acknowledged. The rules are Q1 to Q3, Q6 and Q7 of docs/rules/cluster.md.
#pragma once

#include <memory>
#include <string>

#include "client/engine.h"
#include "directory/cluster_directory.h"

namespace farlist {

// One run of `down` or `accept`. Of two runs, the later takes over, and the earlier then fails.
class Closure {
 public:
  static Answer<Closure> connect(const std::string& cluster, const std::string& secret_file);
  // `run` is a number that no other run has.
  Closure(std::unique_ptr<ClusterDirectory> directory, Engine& engine, uint64_t run)
      : directory_(std::move(directory)), engine_(&engine), run_(run) {}

  // Keeps new clients out. After a failure, no home has been closed by this run, but clients may be
  // kept out until `reopen`. If an earlier run has saved the cluster, this one goes on under that
  // run's name and in its phase, since that run may yet stop the cluster.
  Answer<void> announce();
  // Once this has succeeded, only clients for Purpose::kPassClosure are served.
  Answer<void> close_homes() { return set_homes(door_closed_by(run_), closed()); }
  // Fails unless the cluster has been closed ever since.
  Answer<void> check_still_closed();
  // Likewise, and then begins the phase `saved`, in which the cluster cannot be reopened.
  Answer<void> mark_saved();
  Phase saved() const { return {Phase::kSaved, run_}; }

  // Ends a reopening that another run has left half done, which `announce` would refuse.
  Answer<void> finish_reopening();

  Engine& engine() { return *engine_; }

  enum class Whose : uint8_t { kOwn, kAnybodys };
  // Lets all clients trade again. It may be repeated after a failure.
  Answer<void> reopen(Whose closure);

 private:
  // One try at some homes.
  struct Pass {
    Door wanted;
    std::vector<Door> replaced;
    std::vector<HomeId> due;
    std::vector<std::pair<HomeId, Door>> strangers;
    size_t failed = 0;
  };

  Phase closed() const { return {is_saved_already_ ? Phase::kSaved : Phase::kClosing, run_}; }
  Answer<void> set_homes(Door door, const Phase& own);
  Answer<void> check_phase(const Phase& own);
  Task<> set_all(Pass& pass);
  Task<> set_some(Pass& pass);

  std::unique_ptr<ClusterDirectory> directory_;
  Engine* engine_;
  std::unique_ptr<Engine> own_engine_;  // If `connect` has made it.
  uint64_t run_;
  bool is_saved_already_ = false;
  size_t changes_ = 0;  // How often a copy was not found as it was wanted.
};

}  // namespace farlist
