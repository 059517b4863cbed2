#include "fabric/relay/dialler.h"

#include <array>
#include <thread>
#include <utility>

#include "fabric/tcp/handshake.h"
#include "fabric/tcp/socket.h"

namespace farlist::fabric::relay {
namespace {

constexpr Nanos kAttemptPeriod = kSecond;
constexpr size_t kReadBytes = 1024;

}  // namespace

std::optional<tcp::Line> Dialler::step(Nanos now, RefusalLog& log) {
  if (whereabouts_.valid()) {
    if (whereabouts_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return {};
    if (const Answer<Whereabouts> found = whereabouts_.get()) call(*found);
    next_attempt_ = now + kAttemptPeriod;
  } else if (now >= next_attempt_) {
    line_ = {};
    look_up();
  } else if (line_.channel && !shake_hands()) {
    if (const std::optional<Refusal> refusal = line_.channel.refusal()) {
      log.was_refused(fmt::format("node {} at {}", neighbour_, endpoint_), *refusal);
    }
    line_ = {};
  } else if (line_.channel.established()) {
    return std::exchange(line_, {});
  }
  return {};
}

// Afresh for each attempt, since a node that comes back is another incarnation, and may be at
// another address.
void Dialler::look_up() {
  std::promise<Answer<Whereabouts>> promise;
  whereabouts_ = promise.get_future();
  std::thread([locate = locate_, neighbour = neighbour_, promise = std::move(promise)]() mutable {
    promise.set_value(locate(neighbour).and_then([](const Peer& peer) {
      return tcp::Address::resolve(peer.endpoint).map([&](const tcp::Address& address) {
        return Whereabouts{peer, address};
      });
    }));
  }).detach();
}

void Dialler::call(const Whereabouts& found) {
  Answer<Descriptor> socket = tcp::connect_to(found.address);
  if (!socket) return;
  tcp::Claim claim = tcp::Claim::on(found.peer.identity(self_.cluster, neighbour_), context_);
  claim.caller = self_.node;
  claim.caller_incarnation = self_.incarnation;
  line_.channel = {std::move(*socket), std::make_unique<tcp::CallerCipher>(context_, claim)};
  endpoint_ = found.peer.endpoint;
}

bool Dialler::shake_hands() {
  std::array<std::byte, kReadBytes> scratch{};
  return line_.receive(scratch) && line_.transmit();
}

}  // namespace farlist::fabric::relay
