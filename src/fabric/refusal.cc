#include "fabric/refusal.h"

#include <poll.h>
#include <unistd.h>

#include <tuple>
#include <utility>

#include <fmt/format.h>

namespace farlist::fabric {
namespace {

constexpr Nanos kQuietPeriod = 5 * kSecond;

struct Wording {
  std::string_view for_caller;
  std::string_view for_node;
};

constexpr std::array<Wording, kRefusalKinds> kWordings = {{
    {"another version of farlist listens there", "it runs another version of farlist"},
    {"a node of another cluster listens there", "it wants a node of another cluster"},
    {"another node listens there", "it wants another node"},
    {"another incarnation of the node listens there", "it wants another incarnation of this node"},
    {"the node that listens there is on another machine", "it wants a node on another machine"},
    {"it needs the cluster's secret, and none was given", "it has no secret"},
    {"it has no secret, and one was given", "it has a secret, and this node has none"},
    {"its secret is not the one given", "it has the wrong secret"},
    {"what listens there is not farlist, or the handshake was tampered with",
     "it is not farlist, or its handshake was tampered with or replayed"},
}};

// Drops the line rather than wait for a full pipe, or be killed by one that nobody reads.
void write_to_stderr(const std::string& line) {
  pollfd sink{.fd = STDERR_FILENO, .events = POLLOUT};
  if (poll(&sink, 1, 0) != 1 || sink.revents != POLLOUT) return;
  std::ignore = write(STDERR_FILENO, line.data(), line.size());
}

}  // namespace

std::string_view tell_caller(Refusal refusal) {
  return kWordings[static_cast<size_t>(refusal)].for_caller;
}

void RefusalLog::refused(const std::string& caller, Refusal refusal) {
  const auto index = static_cast<size_t>(refusal);
  log(given_[index], fmt::format("Refused {}: {}", caller, kWordings[index].for_node));
}

void RefusalLog::was_refused(const std::string& node, Refusal refusal) {
  log(received_[static_cast<size_t>(refusal)],
      fmt::format("Cannot link to {}: {}", node, tell_caller(refusal)));
}

void RefusalLog::log(Kind& kind, const std::string& line) {
  const Nanos now = monotonic_now();
  if (now < kind.quiet_until) {
    ++kind.left_out;
    return;
  }
  kind.quiet_until = now + kQuietPeriod;
  const uint64_t left_out = std::exchange(kind.left_out, 0);
  write_to_stderr(left_out == 0 ? line + ".\n"
                                : fmt::format("{} ({} more like it not shown).\n", line, left_out));
}

}  // namespace farlist::fabric
