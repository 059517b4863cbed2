// The processes that a run forks. The parent itself never connects to the cluster, so that it keeps
// to one thread and can fork at any time.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/process.h"
#include "floor/workers/stage.h"

namespace farlist::floor {

// From now on Ctrl-C, and the other signals that ask for an end, make every wait below fail.
void catch_interrupts();
Answer<void> nap_until(Nanos time);

struct Address {
  std::string cluster;
  std::string secret_file;
};

class Worker {
 public:
  using Body = std::function<Answer<void>(AsyncClient&)>;

  Worker(std::string name, Seat& seat, Address address, Body body)
      : name_(std::move(name)),
        seat_(&seat),
        address_(std::move(address)),
        body_(std::move(body)) {}
  Worker(Worker&&) = default;
  ~Worker() { kill(); }

  const std::string& name() const { return name_; }
  Seat& seat() const { return *seat_; }
  pid_t pid() const { return process_->pid(); }  // Requires: it was started.
  bool running() const { return process_ && process_->alive(); }

  // Forks a process that connects and runs the body. Called again, it begins the seat's next life.
  Answer<void> start();
  void signal(int number) const;
  void kill();
  // Whether it ended as it should, or by `kill`. Requires: it is not running.
  Answer<void> outcome();

 private:
  int live() const;

  std::string name_;
  Seat* seat_;
  Address address_;
  Body body_;
  std::unique_ptr<Process> process_;
  uint32_t lives_ = 0;
};

// Fails if one of them ends first.
Answer<void> await_ready(std::vector<Worker>& workers);
// Returns when none is running, or at `limit`.
Answer<void> await_end(std::span<const Worker> workers, Nanos limit);
// Runs one worker to its end.
Answer<void> run_to_end(Worker worker);

// Kills those that still run, and adds to the verdict what each objected to and any that crashed.
void dismiss(std::vector<Worker>& workers, Verdict& verdict);
void hear(const Seat& seat, const std::string& name, Verdict& verdict);

}  // namespace farlist::floor
