#include "base/proc.h"

#include <sys/stat.h>
#include <unistd.h>

#include <string>
#include <vector>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/files.h"

namespace farlist::proc {

ino_t own_namespace(const char* kind) {
  struct stat status {};
  return stat(fmt::format("/proc/self/ns/{}", kind).c_str(), &status) == 0 ? status.st_ino : 0;
}

bool shows_own_pids() {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/self", ignored) == std::to_string(getpid());
}

std::optional<Status> status_of(pid_t thread) {
  // Fields of proc_pid_stat(5), counted from the end of the name, which may itself hold spaces.
  constexpr size_t kState = 1;
  constexpr size_t kThreads = 18;
  constexpr size_t kStartTime = 20;

  const std::string line = read_file(fmt::format("/proc/{}/stat", thread)).value_or("");
  const std::vector<std::string> fields = absl::StrSplit(line.substr(line.rfind(')') + 1), ' ');
  Status status;
  if (fields.size() <= kStartTime || !absl::SimpleAtoi(fields[kThreads], &status.threads) ||
      !absl::SimpleAtoi(fields[kStartTime], &status.start_ticks)) {
    return std::nullopt;
  }
  status.state = fields[kState].front();
  return status;
}

}  // namespace farlist::proc
