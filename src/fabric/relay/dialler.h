#pragma once

#include <future>
#include <optional>

#include "fabric/server.h"
#include "fabric/tcp/session.h"
#include "fabric/tcp/socket.h"

namespace farlist::fabric::relay {

// A connection on which both ends have proved that they know the secret.
struct Line {
  Descriptor socket;
  tcp::Pipes pipes;
};

// Makes a line to one neighbour, a step at a time, and never blocks.
class Dialler {
 public:
  Dialler(NodeId neighbour, RelaySettings::Locator locate, const tcp::Secret& secret)
      : neighbour_(neighbour), locate_(std::move(locate)), secret_(&secret), session_(secret) {}

  NodeId neighbour() const { return neighbour_; }
  // Whether an attempt is under way, so that the next step should come soon.
  bool busy() const { return address_.valid() || socket_; }
  // Gives the line once it is made. A further step starts on another.
  std::optional<Line> step(Nanos now);

 private:
  void look_up();
  Answer<void> shake_hands();

  NodeId neighbour_;
  RelaySettings::Locator locate_;
  const tcp::Secret* secret_;
  std::future<Answer<tcp::Address>> address_;
  Descriptor socket_;
  tcp::ClientSession session_;
  Nanos next_attempt_ = 0;
};

}  // namespace farlist::fabric::relay
