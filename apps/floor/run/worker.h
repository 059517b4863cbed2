// The worker processes that a run forks. The parent itself never connects to the cluster, so that
// it has only one thread and can fork at any time.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/process.h"
#include "floor/workers/shared_state.h"

namespace farlist::floor {

// After this call, SIGINT, SIGTERM, SIGHUP and SIGPIPE make every wait in this file fail.
void catch_interrupts();
Answer<void> sleep_until(Nanos time);

struct ClusterAddress {
  std::string cluster;
  std::string secret_file;
};

class Worker {
 public:
  using Body = std::function<Answer<void>(AsyncClient&)>;

  Worker(std::string name, WorkerState& state, ClusterAddress address, Body body)
      : name_(std::move(name)),
        state_(&state),
        address_(std::move(address)),
        body_(std::move(body)) {}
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
  // Succeeds if the process exited with 0 or was ended by `kill`. Requires: it is not running.
  Answer<void> outcome();

 private:
  int live() const;

  std::string name_;
  WorkerState* state_;
  ClusterAddress address_;
  Body body_;
  std::unique_ptr<Process> process_;
  uint32_t lives_ = 0;
};

// Waits until every worker is ready. Fails if one of them ends first.
Answer<void> await_ready(std::vector<Worker>& workers);
// Returns when none is running, or at `limit`.
Answer<void> await_end(std::span<const Worker> workers, Nanos limit);
// Runs one worker to its end.
Answer<void> run_to_end(Worker worker);

// Kills the workers that still run. Adds to `result` the violations that each worker saw, and one
// for each that crashed or hung.
void reap(std::vector<Worker>& workers, CheckResult& result);
void collect_violations(const WorkerState& state, const std::string& name, CheckResult& result);

}  // namespace farlist::floor
