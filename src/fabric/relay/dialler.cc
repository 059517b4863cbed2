#include "fabric/relay/dialler.h"

#include <thread>
#include <utility>

namespace farlist::fabric::relay {
namespace {

constexpr Nanos kAttemptPeriod = kSecond;
constexpr size_t kReadBytes = 256;

}  // namespace

std::optional<Line> Dialler::step(Nanos now) {
  if (address_.valid()) {
    if (address_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return {};
    if (Answer<Descriptor> socket = address_.get().and_then(tcp::connect_to)) {
      socket_ = std::move(*socket);
    }
    session_ = tcp::ClientSession(*secret_);
    next_attempt_ = now + kAttemptPeriod;
  } else if (now >= next_attempt_) {
    socket_ = Descriptor();
    look_up();
  } else if (socket_ && !shake_hands()) {
    socket_ = Descriptor();
  } else if (socket_ && session_.admitted()) {
    return Line{std::exchange(socket_, Descriptor()), std::move(session_.pipes())};
  }
  return {};
}

// Afresh for each attempt, since a node that comes back may do so at another address.
void Dialler::look_up() {
  std::promise<Answer<tcp::Address>> promise;
  address_ = promise.get_future();
  std::thread([locate = locate_, neighbour = neighbour_, promise = std::move(promise)]() mutable {
    promise.set_value(locate(neighbour).and_then(tcp::Address::resolve));
  }).detach();
}

Answer<void> Dialler::shake_hands() {
  NoReceiver nobody;
  FARLIST_TRY(tcp::receive(socket_, session_.pipes().in, kReadBytes));
  FARLIST_TRY(session_.advance(neighbour_, nobody));
  return tcp::transmit(socket_, session_.pipes().out);
}

}  // namespace farlist::fabric::relay
