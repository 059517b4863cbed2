// A node's TCP server, with a relay added if the cluster has a grid.
#include "fabric/tcp/server.h"

#include "fabric/relay/relay.h"

namespace farlist::fabric {

Answer<std::unique_ptr<Server>> start_tcp_server(const TcpServerSettings& settings,
                                                 NodeMemory& memory, ServerCounters& counters) {
  if (settings.relay.columns == 0) return tcp::start_server(settings, memory, counters, {});
  const auto make_relay = [&](const tcp::TlsContext& context, tcp::Poller& poller,
                              const Service& service) {
    return std::make_unique<relay::Relay>(settings.identity, settings.relay, context, poller,
                                          service);
  };
  return tcp::start_server(settings, memory, counters, make_relay);
}

}  // namespace farlist::fabric
