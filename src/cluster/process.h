// Starting and signalling processes without ever hitting the wrong one.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/answer.h"
#include "base/time.h"
#include "directory/process_identity.h"

namespace farlist {

enum class ChildLifetime : uint8_t {
  kDetached,  // It runs on when its starter ends.
  kTied,      // It is killed when the thread that started it ends, however that ends.
};

// Names a process, and does not own it: copy it freely. Children get a process group of their own,
// so Ctrl-C reaches their starter alone, and they begin with no signal blocked or handled.
class Process {
 public:
  // Runs `arguments[0]`, looked up in $PATH, with no input, its output appended to `log`, and no
  // other open file. If `lock_file` is a descriptor, the child keeps that file open too, and holds
  // its lock from soon after it starts until it ends.
  static Answer<Process> spawn(const std::vector<std::string>& arguments,
                               const std::filesystem::path& log, ChildLifetime lifetime,
                               int lock_file = -1);
  // Runs `body` in a tied copy of this process, which exits with what it returns and runs no
  // destructors. Requires that this process has no other thread than the log's.
  static Answer<Process> fork(const std::function<int()>& body);

  Process() = default;  // One that has ended.
  explicit Process(ProcessIdentity identity) : identity_(std::move(identity)) {}

  pid_t pid() const { return identity_.pid; }
  const ProcessIdentity& identity() const { return identity_; }
  // A stopped process is alive, and a zombie is not.
  bool alive() const;

  // Does nothing to a process that has ended, even if its pid has been reused.
  void signal(int number) const;
  // Waits for it to end. If it is our child, reaps it and returns its exit status, or 128 plus the
  // signal that ended it; any other process counts as 0. Nothing if it outlives `limit`.
  std::optional<int> wait(Nanos limit) const;

 private:
  ProcessIdentity identity_;
};

// Takes the lock of a file that is open for writing. It lasts across exec, until the process closes
// the file or ends, and children do not inherit it.
bool take_lock(int file);
// Who holds that lock, if anybody. The pid is 0 if the holder is outside this pid namespace.
std::optional<pid_t> lock_holder(int file);

// Kills them, stopped or not, and waits until they are gone.
Answer<void> kill_all(const std::vector<Process>& processes);

// The program that this process runs.
std::filesystem::path this_program();

std::string host_name();

}  // namespace farlist
