#include "tunnel/network.h"

#include <algorithm>
#include <cstring>

#include "base/prefetch.h"
#include "floor/workload/draws.h"

namespace farlist::tunnel {

class Network::Port final : public fabric::Transport {
 public:
  Port(Network& network, Process& process)
      : turn(static_cast<Nanos>(network.ports_.size())),
        network_(network),
        process_(process),
        machine_(network.clients_ % network.memories_.size()),
        links_(network.memories_.size()) {}

  void set_endpoint(NodeId, const fabric::Peer&) override {}
  void send(NodeId node, std::span<const std::byte> message) override {
    Nanos& due = links_[node].last_message;
    due = std::max({due, next_tick(), now() + network_.delay(machine_, node, now())});
    network_.post(&Arrivals::messages, {.due = due, .port = this, .node = node}, message);
  }
  void flush() override {}
  void poll(fabric::Receiver& receiver) override {
    for (auto& left = network_.replies_; !left.empty() && left[0].port == this;
         left = left.subspan(1)) {
      const uint64_t* const words = &network_.calendar_.front().words[left[0].first_word];
      receiver.on_reply(left[0].node, {words, left[0].bytes / kWordBytes});
    }
    if (!network_.tracer) return;
    for (const TaskFrame task : process_.client->engine().scheduler().woken()) {
      network_.tracer->note_reply(task);
    }
  }
  void wait(Nanos) override {}
  Nanos now() override { return network_.now_; }

  void answer(NodeId node, Nanos sent, std::span<const uint64_t> reply) {
    Nanos& due = links_[node].last_reply;
    due = network_.next_turn(
        *this, std::max({due, next_tick(), sent + network_.delay(node, machine_, sent)}));
    network_.post(&Arrivals::replies, {.due = due, .port = this, .node = node},
                  std::as_bytes(reply));
  }
  void take_turn() {
    process_.begin_due_calls();
    process_.client->poll();
  }

  const Nanos turn;  // Its place within each tick.

 private:
  // When the latest packet of each way arrives. None overtakes it.
  struct Link {
    Nanos last_message = 0;
    Nanos last_reply = 0;
  };

  Nanos next_tick() const { return network_.tick_began_ + kTick; }

  Network& network_;
  Process& process_;
  NodeId machine_;
  std::vector<Link> links_;
};

Network::Network(meter::Cluster& cluster, uint64_t seed)
    : cluster_(cluster), seed_(mix(seed)), busy_until_(cluster.nodes.size()) {
  for (const NodeInfo& node : cluster.nodes) {
    memories_.push_back(fabric::NodeMemory::create(node.regions, cluster.region_bytes).value());
  }
}

void Network::connect(Process& process) {
  auto port = std::make_unique<Port>(*this, process);
  ports_.push_back(port.get());
  process.client = meter::make_client(cluster_, std::move(port), seed_ + ++clients_, true);
}

void Network::tick() {
  Arrivals& arrivals = calendar_.front();
  std::ranges::stable_sort(arrivals.messages, {}, &Packet::due);
  std::ranges::stable_sort(arrivals.replies, {}, &Packet::due);
  replies_ = arrivals.replies;
  std::span<const Packet> messages = arrivals.messages;
  const auto serve_until = [&](Nanos time) {
    constexpr size_t kPrefetchedAhead = 4;
    for (; !messages.empty() && messages[0].due <= time; messages = messages.subspan(1)) {
      const Packet& later = messages[std::min(kPrefetchedAhead, messages.size() - 1)];
      prefetch_line(&arrivals.words[later.first_word]);
      serve(messages[0]);
    }
    now_ = time;
  };
  for (Port* const port : ports_) {
    serve_until(next_turn(*port, tick_began_));
    port->take_turn();
  }
  serve_until(tick_began_ + kTick);
  tick_began_ = now_;

  arrivals.messages.clear();
  arrivals.replies.clear();
  arrivals.words.clear();
  calendar_.push_back(std::move(arrivals));
  calendar_.pop_front();
}

Nanos Network::next_turn(const Port& port, Nanos earliest) const {
  const Nanos offset = kTick * port.turn / static_cast<Nanos>(ports_.size());
  return (earliest - offset + kTick - 1) / kTick * kTick + offset;
}

void Network::post(std::vector<Packet> Arrivals::*kind, Packet packet,
                   std::span<const std::byte> bytes) {
  const auto tick = static_cast<size_t>((packet.due - tick_began_) / kTick);
  if (tick >= calendar_.size()) calendar_.resize(tick + 1);
  Arrivals& arrivals = calendar_[tick];
  packet.first_word = arrivals.words.size();
  packet.bytes = bytes.size();
  arrivals.words.resize(packet.first_word + (bytes.size() + kWordBytes - 1) / kWordBytes);
  std::memcpy(&arrivals.words[packet.first_word], bytes.data(), bytes.size());
  (arrivals.*kind).push_back(packet);
}

// Links are independent, so the two copies of a home see rivals in different orders. Each keeps its
// delay for a round trip. If every message drew its own, a busy link would be slower than asked,
// since none may overtake another.
Nanos Network::delay(NodeId from, NodeId to, Nanos sent) const {
  const double mean = weather.round_trip_ms * kMillisecond / 2;
  const uint64_t link = mix(seed_ + (uint64_t{from} << 32 | to)) >> 1;
  Random random(mix((link + sent) / (1 + static_cast<uint64_t>(2 * mean))));
  const bool is_slow = std::max(from, to) + weather.slow_machines >= memories_.size();
  const double own = mean + (is_slow ? weather.slow_ms * kMillisecond / 2 : 0);
  return static_cast<Nanos>(own * (1 - weather.jitter) +
                            floor::exponential(random, own * weather.jitter));
}

// A message runs when it arrives, and its reply waits for the bytes that are ahead of it.
void Network::serve(const Packet& message) {
  const auto bytes = std::as_bytes(std::span(calendar_.front().words).subspan(message.first_word));
  const size_t words = memories_[message.node].serve(bytes.first(message.bytes), reply_.data());
  Nanos& sent = busy_until_[message.node];
  sent = std::max(sent, message.due);
  if (weather.node_mb_s != 0) {
    const auto carried = static_cast<double>(message.bytes + words * kWordBytes);
    sent += static_cast<Nanos>(carried / weather.node_mb_s * kMicrosecond);
  }
  message.port->answer(message.node, sent, std::span(reply_).first(words));
}

}  // namespace farlist::tunnel
