#include "local/private_network.h"

#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "base/files.h"

namespace farlist {
namespace {

bool write_to(const char* path, std::string_view text) {
  return write_all(Descriptor(open(path, O_WRONLY | O_CLOEXEC)).get(), text, path).has_value();
}

// Without privileges that takes a user namespace too, in which the user keeps the same ids.
bool leave_network() {
  const std::string user = fmt::format("{0} {0} 1", geteuid());
  const std::string group = fmt::format("{0} {0} 1", getegid());
  if (unshare(CLONE_NEWNET) == 0) return true;
  return unshare(CLONE_NEWUSER | CLONE_NEWNET) == 0 && write_to("/proc/self/uid_map", user) &&
         write_to("/proc/self/setgroups", "deny") && write_to("/proc/self/gid_map", group);
}

bool turn_loopback_on() {
  ifreq loopback{{"lo"}};
  loopback.ifr_flags = IFF_UP;
  return ioctl(Descriptor(socket(AF_INET, SOCK_DGRAM, 0)).get(), SIOCSIFFLAGS, &loopback) == 0;
}

}  // namespace

std::optional<Process> make_private_network() {
  const Answer<Process> child = Process::fork(
      [] { return leave_network() && turn_loopback_on() ? raise(SIGSTOP) : EXIT_FAILURE; });
  int status = 0;
  if (!child || waitpid(child->pid(), &status, WUNTRACED) < 0 || !WIFSTOPPED(status)) return {};
  return *child;
}

Answer<void> enter_network_of(pid_t resident) {
  const auto enter = [&](const char* kind) {
    const std::string path = fmt::format("/proc/{}/ns/{}", resident, kind);
    return setns(Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)).get(), 0) == 0;
  };
  if (enter("net") || (enter("user") && enter("net"))) return {};
  return system_failure("cannot enter the network of process {}", resident);
}

}  // namespace farlist
