#include "directory/process_identity.h"

#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/files.h"

namespace farlist {
namespace {

struct Host {
  std::string name;
  bool can_look = false;  // The pids in /proc are those of this process's pid namespace.
};

// Zero if the kernel has no namespaces of this kind.
ino_t own_namespace(const char* kind) {
  struct stat status {};
  return stat(fmt::format("/proc/self/ns/{}", kind).c_str(), &status) == 0 ? status.st_ino : 0;
}

// The time namespace counts because /proc shifts every start time by the reader's clock offset.
Host describe_host() {
  Answer<std::string> boot = read_file("/proc/sys/kernel/random/boot_id");
  const ino_t pids = own_namespace("pid");
  if (!boot || pids == 0) return {};
  absl::StripTrailingAsciiWhitespace(&*boot);
  std::error_code ignored;
  const bool can_look =
      std::filesystem::read_symlink("/proc/self", ignored) == std::to_string(getpid());
  // A start time that was read from the wrong /proc must match no other process's view.
  return {fmt::format("{}.{}.{}{}", *boot, pids, own_namespace("time"), can_look ? "" : ".blind"),
          can_look};
}

// Never destroyed, since a client with static lifetime may ask while the process exits.
const Host& this_host() {
  static const auto* const host = new Host(describe_host());
  return *host;
}

struct KernelView {
  char state = 0;
  uint32_t threads = 0;
  uint64_t start_ticks = 0;
};

std::optional<KernelView> look_at(pid_t pid) {
  // Fields of proc_pid_stat(5), counted from the end of the name, which may itself hold spaces.
  constexpr size_t kState = 1;
  constexpr size_t kThreads = 18;
  constexpr size_t kStartTime = 20;

  const std::string line = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  const std::vector<std::string> fields = absl::StrSplit(line.substr(line.rfind(')') + 1), ' ');
  KernelView view;
  if (fields.size() <= kStartTime || !absl::SimpleAtoi(fields[kThreads], &view.threads) ||
      !absl::SimpleAtoi(fields[kStartTime], &view.start_ticks)) {
    return std::nullopt;
  }
  view.state = fields[kState].front();
  return view;
}

}  // namespace

ProcessIdentity ProcessIdentity::of(pid_t pid) {
  return {this_host().name, pid, look_at(pid).value_or(KernelView{}).start_ticks};
}

std::optional<ProcessIdentity> ProcessIdentity::parse(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, ' ');
  ProcessIdentity identity{.host = fields.front()};
  if (fields.size() != 3 || !absl::SimpleAtoi(fields[1], &identity.pid) || identity.pid <= 0 ||
      !absl::SimpleAtoi(fields[2], &identity.start_ticks)) {
    return std::nullopt;
  }
  return identity;
}

std::string ProcessIdentity::to_string() const {
  return fmt::format("{} {} {}", host, pid, start_ticks);
}

std::string_view ProcessIdentity::boot_id() const {
  return std::string_view(host).substr(0, host.find('.'));
}

ProcessIdentity::State ProcessIdentity::state() const {
  if (!this_host().can_look || host != this_host().name) return State::kUnknown;
  const std::optional<KernelView> view = look_at(pid);
  // /proc may hide other users' processes, or we may be out of files; kill() is not fooled.
  if (!view) return kill(pid, 0) != 0 && errno == ESRCH ? State::kEnded : State::kUnknown;
  if (view->start_ticks != start_ticks) return State::kEnded;
  // A process shows as a zombie once its first thread has gone, though others may still serve.
  if ((view->state == 'Z' || view->state == 'X') && view->threads <= 1) return State::kEnded;
  return view->state == 'T' ? State::kStopped : State::kRunning;
}

}  // namespace farlist
