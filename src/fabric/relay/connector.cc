#include "fabric/relay/connector.h"

#include <array>
#include <utility>

#include "base/thread.h"
#include "fabric/tcp/handshake.h"
#include "fabric/tcp/socket.h"

namespace farlist::fabric::relay {
namespace {

constexpr Nanos kAttemptPeriod = kSecond;
constexpr size_t kScratchBytes = 1024;

}  // namespace

std::optional<tcp::Connection> Connector::step(Nanos now, RefusalLog& log) {
  if (location_.valid()) {
    if (location_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return {};
    if (const Answer<Location> found = location_.get()) start_connection(*found);
    next_attempt_ = now + kAttemptPeriod;
  } else if (now >= next_attempt_) {
    connection_ = {};
    ++attempts_;
    look_up();
  } else if (connection_.channel && !advance_handshake()) {
    if (const std::optional<Refusal> refusal = connection_.channel.refusal()) {
      log.was_refused(fmt::format("node {} at {}", neighbour_, endpoint_), *refusal);
    }
    connection_ = {};
  } else if (connection_.channel.established()) {
    return std::exchange(connection_, {});
  }
  return {};
}

// Afresh for each attempt, since a node that comes back is another incarnation, and may be at
// another address.
void Connector::look_up() {
  location_ = answer_soon([locate = locate_, neighbour = neighbour_] {
    return locate(neighbour).and_then([](const Peer& peer) {
      return tcp::SocketAddress::resolve(peer.endpoint).map([&](const tcp::SocketAddress& address) {
        return Location{peer, address};
      });
    });
  });
}

void Connector::start_connection(const Location& found) {
  Answer<Descriptor> socket = tcp::connect_to(found.address);
  if (!socket) return;
  tcp::PskIdentity identity =
      tcp::PskIdentity::of_client(found.peer.identity(self_.cluster, neighbour_), context_);
  identity.packs = 1;
  identity.caller = self_.node;
  identity.caller_incarnation = self_.incarnation;
  connection_.channel = {std::move(*socket),
                         std::make_unique<tcp::CallerCipher>(context_, identity)};
  endpoint_ = found.peer.endpoint;
}

bool Connector::advance_handshake() {
  std::array<std::byte, kScratchBytes> scratch{};
  return connection_.receive(scratch) && connection_.transmit();
}

}  // namespace farlist::fabric::relay
