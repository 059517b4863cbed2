// The worker processes that a run forks. The parent itself never connects to the cluster, so that
// it has only one thread and can fork at any time.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/connect.h"
#include "cluster/process.h"
#include "floor/workers/shared_state.h"

namespace farlist::floor {

// After this call, SIGINT, SIGTERM, SIGHUP and SIGPIPE make every wait in this file fail.
void catch_interrupts();
Answer<void> sleep_until(Nanos time);
bool was_interrupted();

struct ClusterAddress {
  std::string cluster;
  std::string secret_file;
};

class Worker {
 public:
  using Body = std::function<Answer<void>(AsyncClient&)>;

  Worker(std::string name, WorkerState& state, ClusterAddress address, Body body,
         Purpose purpose = Purpose::kUse)
      : name_(std::move(name)),
        state_(&state),
        address_(std::move(address)),
        body_(std::move(body)),
        purpose_(purpose) {}
  Worker(Worker&&) = default;
  ~Worker() { kill(); }

  const std::string& name() const { return name_; }
  WorkerState& state() const { return *state_; }
  pid_t pid() const { return process_->pid(); }  // Requires: it was started.
  bool running() const { return process_ && process_->alive(); }

  // Forks a process that connects and runs the body. Each further call starts a new incarnation.
  Answer<void> start();
  void signal(int number) const;
  void kill();
  // Ends a worker that hangs, in such a way that its last words say where.
  void end_as_hung();
  // Succeeds if the process exited with 0 or was ended by `kill`. Requires: it is not running.
  Answer<void> outcome();

  // Whether it has noted no progress during `patience`. Call it once in each of the parent's polls.
  bool stalls(Nanos patience);
  // Whether it has died of a signal, hung or seen a wrong answer. One that only gives up has not.
  bool went_wrong() const { return crashed_ || !state_->first_violation.empty(); }
  // Moves into `result` the violations that it saw, one more for each incarnation that failed, and
  // their last words. Times are given from `start`, when trading began. Requires: it has ended.
  void testify(Nanos start, CheckResult& result);

 private:
  struct Failure {
    std::string what;
    Nanos at = kNever;
    std::string last_words;
  };

  int live() const;
  void note_failure(std::string what);
  void note_status(int status);

  std::string name_;
  WorkerState* state_;
  ClusterAddress address_;
  Body body_;
  Purpose purpose_;
  std::unique_ptr<Process> process_;
  uint32_t lives_ = 0;
  std::vector<Failure> failures_;
  bool crashed_ = false;
  uint64_t steps_seen_ = 0;
  Nanos stalled_for_ = 0;
};

// Waits until every worker is ready. Fails if one of them ends or hangs first.
Answer<void> await_ready(std::vector<Worker>& workers);
// Returns when none is running, or at `limit`.
Answer<void> await_end(std::span<const Worker> workers, Nanos limit);
// Runs one worker to its end. It counts as hung if it notes no progress during `patience`.
Answer<void> run_to_end(Worker& worker, Nanos patience = kNever);

// Ends the workers that still run, as hung, and lets each testify.
void reap(std::vector<Worker>& workers, Nanos start, CheckResult& result);

}  // namespace farlist::floor
