#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace farlist {

// Names one process for ever, which a pid alone does not: pids are reused, and mean something else
// in another container, on another machine or after a reboot.
struct ProcessIdentity {
  enum class State : uint8_t { kRunning, kStopped, kEnded, kUnknown };

  std::string host;  // The boot id, and the pid and time namespaces. Empty if they are hidden.
  pid_t pid = 0;
  uint64_t start_ticks = 0;

  // Safe from reuse of the pid only for this process, or for a child that it has not reaped.
  static ProcessIdentity of(pid_t pid);

  static std::optional<ProcessIdentity> parse(const std::string& text);
  std::string to_string() const;

  // The same for all processes under one running kernel, whatever containers they are in.
  std::string_view boot_id() const;
  // kUnknown for a process that cannot be seen from here.
  State state() const;

  bool operator==(const ProcessIdentity&) const = default;
};

}  // namespace farlist
