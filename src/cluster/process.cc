#include "cluster/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <cstdio>

#include <absl/cleanup/cleanup.h>

#include "base/wait_until.h"
#include "farlist/log.h"

namespace farlist {
namespace {

constexpr int kCouldNotRun = 127;  // As shells have it.
constexpr int kSignalled = 128;
constexpr int kLockFile = STDERR_FILENO + 1;  // Its descriptor in a child.
constexpr Nanos kExitTimeout = 30 * kSecond;  // Giving back gigabytes on a busy machine is slow.

// Gives a new child its own process group, its lifetime and default signal handling. Calls only
// what is safe between fork and exec.
void set_up_child(pid_t parent, ChildLifetime lifetime) {
  // Not a session of its own: the kernel schedules each session as a group, and processes that wait
  // by yielding to each other are then many times slower.
  setpgid(0, 0);
  if (lifetime == ChildLifetime::kTied) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) _exit(kCouldNotRun);  // It ended before the line above.
  }
  for (int number = 1; number < NSIG; ++number) std::signal(number, SIG_DFL);
  if (lifetime == ChildLifetime::kDetached) std::signal(SIGHUP, SIG_IGN);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
}

template <typename Body>
Answer<Process> start_child(ChildLifetime lifetime, const Body& body) {
  const pid_t parent = getpid();
  if (ProcessIdentity::of(parent).state() == ProcessIdentity::State::kUnknown) {
    return failure(
        "cannot watch the processes that this would start, because /proc is missing or "
        "belongs to another pid namespace; `unshare` needs --mount-proc");
  }
  const pid_t child = ::fork();
  if (child < 0) return system_failure("cannot start a process");
  if (child > 0) return Process(ProcessIdentity::of(child));
  set_up_child(parent, lifetime);
  _exit(body());
}

}  // namespace

Answer<Process> Process::spawn(const std::vector<std::string>& arguments,
                               const std::filesystem::path& log, ChildLifetime lifetime,
                               int lock_file) {
  const int output = open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR);
  if (output < 0) return system_failure("cannot open {}", log.string());
  const absl::Cleanup closer = [output] { close(output); };

  std::vector<char*> argv;
  argv.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) argv.push_back(const_cast<char*>(argument.c_str()));
  argv.push_back(nullptr);
  const std::string complaint = fmt::format("cannot run {}; is it installed?\n", arguments.front());

  return start_child(lifetime, [&] {
    dup2(output, STDOUT_FILENO);
    dup2(output, STDERR_FILENO);
    dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
    if (lock_file >= 0 && (dup2(lock_file, kLockFile) < 0 || fcntl(kLockFile, F_SETFD, 0) != 0)) {
      return kCouldNotRun;
    }
    // Close inherited files, or the reader of a pipe of the parent's would never see its end.
    closefrom(lock_file >= 0 ? kLockFile + 1 : kLockFile);
    // Only now, since closing another descriptor of the file would release the lock.
    if (lock_file >= 0 && !take_lock(kLockFile)) return kCouldNotRun;
    execvp(argv.front(), argv.data());
    std::ignore = write(STDERR_FILENO, complaint.data(), complaint.size());
    return kCouldNotRun;
  });
}

Answer<Process> Process::fork(const std::function<int()>& body) {
  std::fflush(nullptr);  // Otherwise both processes would print what is buffered.
  return start_child(ChildLifetime::kTied, [&] {
    const int status = body();
    flush_log();
    std::fflush(nullptr);
    return status;
  });
}

bool Process::alive() const {
  const ProcessIdentity::State state = identity_.state();
  return state == ProcessIdentity::State::kRunning || state == ProcessIdentity::State::kStopped;
}

void Process::signal(int number) const {
  // The handle is taken before the check, so the pid cannot change hands between check and signal.
  const auto handle = static_cast<int>(syscall(SYS_pidfd_open, pid(), 0));
  if (alive() && (handle < 0 || syscall(SYS_pidfd_send_signal, handle, number, nullptr, 0) != 0)) {
    kill(pid(), number);  // A kernel without such handles leaves that small gap.
  }
  if (handle >= 0) close(handle);
}

std::optional<int> Process::wait(Nanos limit) const {
  if (!wait_until(limit, [this] { return !alive(); })) return std::nullopt;
  int status = 0;
  const bool is_zombie = pid() > 0 && ProcessIdentity::of(pid()) == identity_;
  if (!is_zombie || waitpid(pid(), &status, WNOHANG) != pid()) return 0;
  return WIFSIGNALED(status) ? kSignalled + WTERMSIG(status) : WEXITSTATUS(status);
}

bool take_lock(int file) {
  struct flock whole = {.l_type = F_WRLCK};
  return fcntl(file, F_SETLK, &whole) == 0;
}

std::optional<pid_t> lock_holder(int file) {
  struct flock whole = {.l_type = F_RDLCK};
  if (fcntl(file, F_GETLK, &whole) != 0 || whole.l_type == F_UNLCK) return std::nullopt;
  return std::max(whole.l_pid, 0);  // It is negative for a holder on another machine.
}

Answer<void> kill_all(const std::vector<Process>& processes) {
  for (const Process& process : processes) process.signal(SIGKILL);
  for (const Process& process : processes) {
    if (!process.wait(kExitTimeout)) return failure("process {} would not end", process.pid());
  }
  return {};
}

std::filesystem::path this_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

}  // namespace farlist
