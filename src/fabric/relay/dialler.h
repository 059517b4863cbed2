#pragma once

#include <future>
#include <optional>

#include "fabric/server.h"
#include "fabric/tcp/address.h"
#include "fabric/tcp/channel.h"
#include "fabric/tcp/tls.h"

namespace farlist::fabric::relay {

// Makes a line to the process that the directory names as one neighbour, a step at a time, and
// never blocks.
class Dialler {
 public:
  Dialler(Identity self, NodeId neighbour, RelaySettings::Locator locate, tcp::TlsContext context)
      : self_(std::move(self)),
        neighbour_(neighbour),
        locate_(std::move(locate)),
        context_(std::move(context)) {}

  NodeId neighbour() const { return neighbour_; }
  // Whether an attempt is under way, so that the next step should come soon.
  bool busy() const { return whereabouts_.valid() || line_.channel; }
  // Gives the line once it is made. A further step starts on another.
  std::optional<tcp::Line> step(Nanos now, RefusalLog& log);

 private:
  struct Whereabouts {
    Peer peer;
    tcp::Address address;
  };

  void look_up();
  void call(const Whereabouts& found);
  bool shake_hands();

  Identity self_;
  NodeId neighbour_;
  RelaySettings::Locator locate_;
  tcp::TlsContext context_;
  std::future<Answer<Whereabouts>> whereabouts_;
  std::string endpoint_;  // Of the latest attempt.
  tcp::Line line_;
  Nanos next_attempt_ = 0;
};

}  // namespace farlist::fabric::relay
