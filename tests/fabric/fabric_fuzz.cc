// A libFuzzer target for all that the fabric reads from others. The first byte chooses the reader.
#include <sys/socket.h>

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "fabric/memory.h"
#include "fabric/relay/relay.h"
#include "fabric/tcp/session.h"

namespace farlist::fabric {
namespace {

using Bytes = std::span<const std::byte>;

constexpr RegionId kRegions = 3;
constexpr size_t kRegionBytes = 512;

class Node {
 public:
  Memory& wiped() {
    std::ranges::fill(words(), 0);
    return memory_;
  }
  std::span<uint64_t> words() const {
    return {memory_.region(0).data(), kRegions * kRegionBytes / sizeof(uint64_t)};
  }
  // The sanitizer does not watch mapped memory, so this looks for stray writes past its end.
  bool kept_within_bounds() const {
    return std::ranges::count(std::span(words().data() + words().size(), kMargin), 0) == kMargin;
  }

 private:
  static constexpr ptrdiff_t kMargin = 256;  // Words, all within the last page.

  Memory memory_ = Memory::create(kRegions, kRegionBytes).value();
};

Node node;
Node twin;
const tcp::Secret secret = tcp::Secret::from("secret").value();

struct Reader final : Receiver {
  void on_reply(NodeId /*node*/, std::span<const uint64_t> reply) override {
    last.assign(reply.begin(), reply.end());
  }
  void on_broken(NodeId /*node*/) override {}

  std::vector<uint64_t> last;
};

// A message fits the room that its check announced, and does the same whole as step by step.
void fuzz_message(Bytes input) {
  Memory& memory = node.wiped();
  const std::optional<CheckedMessage> message = memory.check(input);
  if (!message) return;
  FARLIST_CHECK(message->reply_words * sizeof(uint64_t) <= kMaxReplyBytes);
  std::vector<uint64_t> reply(message->reply_words);
  reply.resize(memory.run(*message, reply.data()));

  std::vector<uint64_t> twin_reply(message->reply_words);
  Execution execution(twin.wiped(), *message, twin_reply.data());
  while (!execution.done()) execution.step();
  FARLIST_CHECK(std::ranges::equal(execution.reply(), reply));
  FARLIST_CHECK(std::ranges::equal(node.words(), twin.words()));
}

void append(FrameQueue& queue, Bytes bytes) {
  std::ranges::copy(bytes, queue.reserve(bytes.size()));
  queue.commit(bytes.size());
}

// A connection whose two ends have come `steps` of the way through the handshake.
struct Connection {
  explicit Connection(size_t steps) {
    for (size_t step = 0; step < steps; ++step) {
      FrameQueue& out = step % 2 == 0 ? server.pipes().out : client.pipes().out;
      FARLIST_CHECK(step % 2 == 0 ? to_client(out.bytes()) : to_server(out.bytes()));
      out = {};
    }
  }

  bool to_server(Bytes bytes) {
    append(server.pipes().in, bytes);
    return server.advance(memory, counters);
  }
  bool to_client(Bytes bytes) {
    append(client.pipes().in, bytes);
    return client.advance(0, reader).has_value();
  }

  Memory& memory = node.wiped();
  ServerCounters counters;
  Reader reader;
  tcp::NodeSession server{secret};
  tcp::ClientSession client{secret};
};

// Whatever arrives, in whatever pieces, lets nobody in.
void fuzz_stream(Bytes input, bool to_server, size_t handshake_steps, size_t piece_bytes) {
  Connection connection(handshake_steps);
  const bool server_was_open = connection.server.admitted();
  const bool client_was_open = connection.client.admitted();
  for (int i = 0; i < 4; ++i) connection.client.send({});  // So that it expects replies.
  for (bool open = true; open && !input.empty();) {
    const Bytes piece = input.first(std::min(piece_bytes, input.size()));
    input = input.subspan(piece.size());
    open = to_server ? connection.to_server(piece) : connection.to_client(piece);
  }
  FARLIST_CHECK(connection.server.admitted() == server_was_open);
  FARLIST_CHECK(connection.client.admitted() == client_was_open);
  FARLIST_CHECK(server_was_open || connection.counters.messages == 0);
  FARLIST_CHECK(client_was_open || connection.reader.last.empty());
}

// The far end of a link to a relay.
class Peer {
 public:
  Peer(relay::Relay& relay, tcp::Poller& poller) {
    std::array<int, 2> ends{};
    FARLIST_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
    socket_ = Descriptor(ends[0]);
    relay::Line line{Descriptor(ends[1])};
    FARLIST_CHECK(poller.watch(line.socket, EPOLLIN, 0).has_value());
    relay.adopt(std::move(line));
  }

  void send(Bytes bytes, bool as_frame) {
    as_frame ? pipes_.out.push(bytes) : append(pipes_.out, bytes);
    std::ignore = tcp::transmit(socket_, pipes_.out);  // The relay may have hung up.
  }

  // Whatever it was sent itself, a relay sends only parcels that a relay would take.
  void check_arrivals() {
    while (tcp::receive(socket_, pipes_.in, kMaxReplyBytes).value_or(0) != 0) continue;
    for (; pipes_.in.front(); pipes_.in.pop()) {
      const Bytes parcel = *pipes_.in.front();
      const std::optional<relay::Label> label = relay::label_of(parcel);
      FARLIST_CHECK(label.has_value());
      FARLIST_CHECK(parcel.size() <=
                    (label->outbound() ? relay::kMaxRequestBytes : relay::kMaxParcelBytes));
    }
  }

 private:
  Descriptor socket_;
  tcp::Pipes pipes_;
};

// Two neighbours and two clients, which may claim to be others, send to a relay in turns. Each turn
// is a header and so many bytes.  High to low: | bytes 12 | framed 1 | tick 1 | peer 2 |
void fuzz_relay(Bytes input) {
  constexpr Nanos kTick = 100 * kMillisecond;
  ServerCounters counters;
  tcp::Poller poller = tcp::Poller::create().value();
  // Node 0 dials nobody.
  relay::Relay relay({.columns = 2, .node = 0}, secret, poller, node.wiped(), counters);
  std::array<Peer, 4> peers{{{relay, poller}, {relay, poller}, {relay, poller}, {relay, poller}}};
  for (const NodeId neighbour : {1, 2}) {
    const relay::Label greeting{.origin = neighbour, .kind = relay::Label::kGreeting};
    peers[neighbour].send(std::as_bytes(std::span(&greeting, 1)), /*as_frame=*/true);
  }
  Nanos now = 0;
  for (uint16_t header = 0; input.size() >= sizeof header;) {
    std::memcpy(&header, input.data(), sizeof header);
    input = input.subspan(sizeof header);
    const Bytes piece = input.first(std::min<size_t>(header >> 4, input.size()));
    input = input.subspan(piece.size());
    peers[header & 3].send(piece, (header & 8) != 0);
    for (const epoll_event& event : poller.ready()) relay.attend(event.data.u64);
    if ((header & 4) != 0) relay.tick(now += kTick);
  }
  relay.tick(now + kTick);
  for (Peer& peer : peers) peer.check_arrivals();
}

// High to low: | log of the bytes in a piece 4 | handshake steps 2 | to the server 1 | stream 1 |
// What is not a stream is parcels for a relay if the second bit is set, and otherwise a message.
void fuzz(uint8_t choice, Bytes input) {
  if ((choice & 3) == 0) {
    fuzz_message(input);
  } else if ((choice & 3) == 2) {
    fuzz_relay(input);
  } else {
    fuzz_stream(input, (choice & 2) != 0, choice >> 2 & 3, size_t{1} << (choice >> 4));
  }
  FARLIST_CHECK(node.kept_within_bounds());
}

}  // namespace
}  // namespace farlist::fabric

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) farlist::fabric::fuzz(data[0], std::as_bytes(std::span(data + 1, size - 1)));
  return 0;
}
