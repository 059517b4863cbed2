#include "node/readiness.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <cstddef>
#include <cstdlib>

#include "base/descriptor.h"
#include "base/log.h"
#include "base/thread.h"

namespace farlist {
namespace {

constexpr Nanos kShortestPause = 100 * kMillisecond;
constexpr Nanos kLongestPause = kSecond;
constexpr Nanos kTimeForJanitors = 3 * kSecond;

std::string_view notify_socket() {
  const char* const name = std::getenv("NOTIFY_SOCKET");
  return name != nullptr ? name : "";
}

Answer<void> send_datagram(std::string_view name, std::string_view text) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (name.size() >= sizeof(address.sun_path)) return failure("its name is too long");
  name.copy(address.sun_path, name.size());
  if (name.starts_with('@')) address.sun_path[0] = '\0';  // The abstract namespace.
  const Descriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // If the manager's queue is full, a while of waiting is better than a lost "READY=1".
  const timeval patience{.tv_sec = 5};
  setsockopt(sender.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof(patience));
  if (sendto(sender.get(), text.data(), text.size(), MSG_NOSIGNAL,
             reinterpret_cast<const sockaddr*>(&address),
             offsetof(sockaddr_un, sun_path) + name.size()) < 0) {
    return system_failure("cannot send to {}", name);
  }
  return {};
}

// An error may quote a server, whose words must not pass for another line of the protocol.
std::string status_line(std::string text) {
  std::ranges::replace(text, '\n', ' ');
  return "STATUS=" + text;
}

}  // namespace

void notify_service_manager(ServiceState state, const std::string& status) {
  if (notify_socket().empty()) return;
  std::string lines = status_line(status);
  if (state == ServiceState::kReady) lines += "\nREADY=1";
  if (state == ServiceState::kStopping) lines += "\nSTOPPING=1";
  if (const Answer<void> sent = send_datagram(notify_socket(), lines); !sent) {
    static log::RateLimit limit;
    log::warn(limit, "The service manager at NOTIFY_SOCKET was not notified: {}.", sent.error());
  }
}

Answer<void> Readiness::start(const std::string& cluster, const std::string& secret_file) {
  if (notify_socket().empty()) return {};
  auto started =
      start_thread<std::jthread>([this, cluster, secret_file](const std::stop_token& stop) {
        Lookout lookout(cluster, secret_file);
        watch(lookout, stop);
      });
  FARLIST_TRY(started);
  thread_ = std::move(*started);
  return {};
}

void Readiness::watch(Lookout& lookout, const std::stop_token& stop) const {
  std::string told;
  for (const Nanos began = monotonic_now();;) {
    const Answer<void> ready = check_ready(lookout);
    if (stop.stop_requested()) return;
    if (ready) return notify_service_manager(ServiceState::kReady, "");
    if (std::exchange(told, ready.error()) != ready.error()) {
      notify_service_manager(ServiceState::kStarting, "Not ready: " + told);
    }
    const Nanos waited = monotonic_now() - began;
    if (waited > kTimeForJanitors) lookout.stand_in_for_janitors();
    if (!sleep_unless_stopped(std::clamp(waited / 16, kShortestPause, kLongestPause), stop)) return;
  }
}

Answer<void> Readiness::check_ready(Lookout& lookout) const {
  const Answer<ClusterDirectory*> directory = lookout.directory();
  FARLIST_TRY(directory);
  const Answer<std::optional<ClusterSettings>> settings = (*directory)->settings();
  FARLIST_TRY(settings);
  if (!*settings || !(*settings)->bootstrapped) return {};
  const NodeId node = node_;
  if (node == Site::kNowhere) return failure("it has not joined the cluster; its log says why");

  const Answer<Observer*> seen = lookout.observe();
  FARLIST_TRY(seen);
  Observer& observer = **seen;
  const auto is_shown = [node](const Registration& one) { return one.node.id == node; };
  if (std::ranges::any_of(observer.nodes(), is_shown) && !observer.answers(node)) {
    return failure("it does not answer at its own address");
  }
  size_t unmirrored = 0;
  for (size_t home = 0; home < observer.homes().count(); ++home) {
    unmirrored += static_cast<size_t>(!observer.homes().lost(home) &&
                                      observer.protection(home) >= Protection::kUnmirrored);
  }
  if (unmirrored != 0) return failure("{} homes lack a second copy", unmirrored);
  if (!observer.has_leases()) return {};
  const Answer<Quorums> quorums = observer.survey_quorums();
  FARLIST_TRY(quorums);
  if (!quorums->are_whole() || quorums->are_being_seated()) {
    return failure("the nodes have too few votes to outlast a failure");
  }
  return {};
}

}  // namespace farlist
