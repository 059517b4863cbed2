// A libFuzzer target for all that the fabric reads from others. The first byte chooses the reader.
#include <sys/socket.h>

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/check.h"
#include "fabric/memory.h"
#include "fabric/relay/relay.h"
#include "fabric/tcp/handshake.h"
#include "fabric/tcp/session.h"
#include "message.h"

namespace farlist::fabric {
namespace {

using Bytes = std::span<const std::byte>;

constexpr RegionId kRegions = 3;
constexpr size_t kRegionBytes = 2560;  // Room for the longest run.

class Node {
 public:
  NodeMemory& wiped() {
    std::ranges::fill(words(), 0);
    return memory_;
  }
  // From the first region's start to the last one's end.
  std::span<uint64_t> words() const {
    return {memory_.region(0).data(), std::to_address(memory_.region(kRegions - 1).end())};
  }
  // The sanitizer does not watch mapped memory, so this looks for stray writes past its end.
  bool kept_within_bounds() const {
    return std::ranges::count(std::span(words().data() + words().size(), kMargin), 0) == kMargin;
  }

 private:
  static constexpr ptrdiff_t kMargin = 32;  // Words, all within the last page.

  NodeMemory memory_ = NodeMemory::create(kRegions, kRegionBytes).value();
};

Node node;
Node twin;
const tcp::TlsContext context = tcp::TlsContext::create("secret").value();
const Identity identity{.cluster = 1, .machine = "m", .incarnation = 1};

struct Reader final : Receiver {
  void on_reply(NodeId /*node*/, std::span<const uint64_t> reply) override {
    last.assign(reply.begin(), reply.end());
  }
  void on_broken(NodeId /*node*/) override {}

  std::vector<uint64_t> last;
};

// A message fits the room that its check announced, and does the same whole as step by step.
void fuzz_message(Bytes input) {
  NodeMemory& memory = node.wiped();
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

// Random bits are hardly ever a verb that lies within a region, least of all a run. So this builds
// a message from four bytes for each verb, and aims them at a region or just beyond its end.
// The same verbs, written out a word at a time, must leave the same memory.
// High to low: | word 16 | length of a run 8 | unused 2 | run 1 | region 2 | new chain 1 | kind 2 |
void fuzz_verbs(Bytes input) {
  constexpr uint32_t kWordsAimedAt = kRegionBytes / sizeof(uint64_t) + 2;
  Message message = Message().chain(0);
  Message written_out = message;
  for (uint32_t bits = 0; input.size() >= sizeof bits; input = input.subspan(sizeof bits)) {
    std::memcpy(&bits, input.data(), sizeof bits);
    if ((bits & 4) != 0) {
      message.chain(bits >> 3 & 3);
      written_out.chain(bits >> 3 & 3);
    }
    const Verb verb(static_cast<Verb::Kind>(bits & 3),
                    (bits >> 16) % kWordsAimedAt * sizeof(uint64_t),
                    (bits & 32) != 0 ? (bits >> 8 & 0xff) + 1 : 1);
    // A CAS expects zero, and stores values that differ from each other.
    std::vector<uint64_t> operands(verb.operand_bytes() / sizeof(uint64_t));
    std::iota(operands.end() - verb.stored_values(), operands.end(), uint64_t{bits});
    message.run(verb, operands);
    for (uint32_t i = 0; i < verb.words() && written_out.bytes().size() <= kMaxMessageBytes; ++i) {
      const uint32_t offset = verb.offset() + i * sizeof(uint64_t);
      if (verb.kind() == Verb::kWrite) written_out.write(offset, bits);
      if (verb.kind() == Verb::kCas) written_out.cas(offset, 0, bits);
      if (verb.kind() == Verb::kCasEach) written_out.cas(offset, 0, uint64_t{bits} + i);
    }
  }
  fuzz_message(message.bytes());
  static std::vector<uint64_t> reply(kMaxReplyBytes / sizeof(uint64_t));
  if (node.wiped().serve(message.bytes(), reply.data()) == 0) return;
  if (twin.wiped().serve(written_out.bytes(), reply.data()) == 0) return;  // It is too long.
  FARLIST_CHECK(std::ranges::equal(node.words(), twin.words()));
}

// Gives `input` to `take` in pieces, until that returns false.
void in_pieces(Bytes input, size_t piece_bytes, const auto& take) {
  for (bool open = true; open && !input.empty();) {
    const Bytes piece = input.first(std::min(piece_bytes, input.size()));
    input = input.subspan(piece.size());
    open = take(piece);
  }
}

// What an end that has proved itself can send: any plain bytes.
void fuzz_frames(Bytes input, bool to_server, size_t piece_bytes) {
  NodeMemory& memory = node.wiped();
  ServerCounters counters;
  Reader reader;
  tcp::PlainBuffers server;
  tcp::ClientSession client;
  for (int i = 0; i < 4; ++i) client.send({});  // So that it expects replies.
  in_pieces(input, piece_bytes, [&](Bytes piece) {
    (to_server ? server : client.buffers()).in.append(piece);
    Pass pass;
    Service service(memory, counters);
    return to_server ? serve_frames(server, service, pass) == tcp::Served::kAll
                     : client.deliver(0, reader, /*now=*/0);
  });
}

// The same on a connection that packs (X1). A fuzzer would be slow to learn that a block must begin
// with its length, so the input is also tried behind the right one.
void fuzz_unpacking(Bytes input, size_t piece_bytes) {
  const auto length = static_cast<uint32_t>(input.size());
  for (const Bytes front : {Bytes(), Bytes(std::as_bytes(std::span(&length, 1)))}) {
    tcp::Unpacker unpacker;
    FrameQueue plain;
    unpacker.arrived().append(front);
    in_pieces(input, piece_bytes, [&](Bytes piece) {
      unpacker.arrived().append(piece);
      return unpacker.unpack(plain);
    });
    FARLIST_CHECK(plain.bytes().size() <= tcp::kMostExpansion * input.size());
    for (; !plain.empty(); plain.pop()) {
      FARLIST_CHECK(plain.front() && plain.front_length() <= tcp::kMaxReplyFrameBytes);
    }
  }
}

// Y6. Any contents come out of their parcel as they went in.
void fuzz_parcels(Bytes input) {
  relay::Parcels parcels;
  if (const auto contents = parcels.open(input, kMaxMessageBytes)) {
    FARLIST_CHECK(contents->size() <=
                  std::min(kMaxMessageBytes, tcp::kMostExpansion * input.size()));
  }
  if (const auto parcel = input.size() <= kMaxReplyBytes ? parcels.wrap(input) : std::nullopt) {
    FARLIST_CHECK(std::ranges::equal(parcels.open(*parcel, input.size()).value(), input));
  }
}

// Any frames come out as they went in.
void fuzz_packing(Bytes input, size_t frame_bytes) {
  tcp::Packer packer;
  tcp::Unpacker unpacker;
  FrameQueue plain;
  in_pieces(input, frame_bytes, [&](Bytes frame) {
    plain.push(frame);
    unpacker.arrived().append(packer.pack_block(plain));
    FARLIST_CHECK(plain.empty() && unpacker.unpack(plain));
    FARLIST_CHECK(plain.front() && std::ranges::equal(*plain.front(), frame));
    plain.pop();
    return true;
  });
}

// What a peer without the secret can send, to an end that has come so many flights through a true
// handshake. Whatever arrives, in whatever pieces, lets nobody in and yields no plain byte.
void fuzz_handshake(Bytes input, bool to_server, size_t flights, size_t piece_bytes) {
  const tcp::PskIdentity psk_identity = tcp::PskIdentity::of_client(identity, context);
  tcp::RecentHellos recent;
  tcp::NodeCipher server(context, psk_identity, recent);
  tcp::CallerCipher client(context, psk_identity);
  const std::array<tcp::Cipher*, 2> hearers = {&server, &client};
  FrameQueue plain;
  FrameQueue flight;
  if (flights > 0) FARLIST_CHECK(client.seal(plain, flight));
  for (size_t i = 0; i < flights; ++i) {
    const FrameQueue heard = std::exchange(flight, {});
    FARLIST_CHECK(hearers[i % 2]->open(heard.bytes(), plain, flight));
  }
  tcp::Cipher& victim = *hearers[to_server ? 0 : 1];
  const bool was_open = victim.established();
  in_pieces(input, piece_bytes, [&](Bytes piece) { return victim.open(piece, plain, flight); });
  FARLIST_CHECK(victim.established() == was_open && plain.empty());
}

// In place of TLS on a relay's links, where four handshakes would take far longer than an input.
struct NoCipher final : tcp::Cipher {
  bool open(Bytes arrived, FrameQueue& plain, FrameQueue& /*to_send*/) override {
    plain.append(arrived);
    return true;
  }
  bool seal(FrameQueue& plain, FrameQueue& to_send) override {
    to_send.append(std::exchange(plain, {}).bytes());
    return true;
  }
  bool established() const override { return true; }
  std::optional<Refusal> refusal() const override { return std::nullopt; }
};

// The far end of a link to a relay.
class FarEnd {
 public:
  FarEnd(relay::Relay& relay, std::optional<NodeId> neighbour) {
    std::array<int, 2> ends{};
    FARLIST_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
    connection_.channel = {Descriptor(ends[0]), std::make_unique<NoCipher>()};
    relay.add_link({{Descriptor(ends[1]), std::make_unique<NoCipher>()}}, neighbour);
  }

  void send(Bytes bytes, bool as_frame) {
    as_frame ? connection_.buffers.out.push(bytes) : connection_.buffers.out.append(bytes);
    std::ignore = connection_.transmit();  // The relay may have hung up.
  }

  // Whatever it was sent itself, a relay sends only envelopes that a relay would take.
  void check_arrivals() {
    std::array<std::byte, 4096> scratch{};
    while (connection_.receive(scratch).value_or(0) != 0) continue;
    for (; connection_.buffers.in.front(); connection_.buffers.in.pop()) {
      const Bytes envelope = *connection_.buffers.in.front();
      const std::optional<relay::RouteHeader> route = relay::route_header_of(envelope);
      FARLIST_CHECK(route.has_value());
      FARLIST_CHECK(envelope.size() <=
                    (route->outbound() ? tcp::kMaxRequestFrameBytes : tcp::kMaxReplyFrameBytes));
    }
  }

 private:
  tcp::Connection connection_;
};

// A fuzzer could hardly guess the node's fingerprint, without which no envelope is served. So that
// is what zero stands for.
std::vector<std::byte> with_fingerprint(Bytes frame) {
  std::vector<std::byte> copy(frame.begin(), frame.end());
  if (std::optional<relay::RouteHeader> route = relay::route_header_of(frame)) {
    route->fingerprint ^= identity.fingerprint();
    std::memcpy(copy.data(), &*route, sizeof *route);
  }
  return copy;
}

// Two neighbours and two clients, which may claim to be others, send to a relay in turns. Each turn
// is a header and so many bytes.  High to low: | bytes 12 | framed 1 | tick 1 | peer 2 |
void fuzz_relay(Bytes input) {
  constexpr Nanos kTick = 100 * kMillisecond;
  ServerCounters counters;
  tcp::Poller poller = tcp::Poller::create().value();
  // Node 0 connects to nobody.
  relay::Relay relay(identity, {.columns = 2}, context, poller, {node.wiped(), counters});
  std::array<FarEnd, 4> peers{{{relay, {}}, {relay, 1}, {relay, 2}, {relay, {}}}};
  Nanos now = 0;
  for (uint16_t header = 0; input.size() >= sizeof header;) {
    std::memcpy(&header, input.data(), sizeof header);
    input = input.subspan(sizeof header);
    const Bytes piece = input.first(std::min<size_t>(header >> 4, input.size()));
    input = input.subspan(piece.size());
    const bool framed = (header & 8) != 0;
    peers[header & 3].send(framed ? Bytes(with_fingerprint(piece)) : piece, framed);
    for (const epoll_event& event : poller.ready()) relay.handle_event(event.data.u64);
    if ((header & 4) != 0) relay.tick(now += kTick);
  }
  relay.tick(now + kTick);
  for (FarEnd& peer : peers) peer.check_arrivals();
}

// High to low: | log of the bytes in a piece 4 | stage 2 | to the server 1 | stream 1 |
// What is not a stream is envelopes for a relay if the second bit is set, and otherwise a message:
// raw in stage 0, and built from verbs in stage 1. Stages 2 and 3 are for packing and unpacking
// instead. A stream is plain frames in stage 0.
// Otherwise it goes to a cipher, after one flight fewer than the stage, or after the whole
// handshake in stage 3.
void fuzz(uint8_t choice, Bytes input) {
  const size_t stage = choice >> 2 & 3;
  const size_t piece_bytes = size_t{1} << (choice >> 4);
  if ((choice & 3) == 0 && stage < 2) {
    stage == 1 ? fuzz_verbs(input) : fuzz_message(input);
  } else if ((choice & 3) == 0) {
    stage == 2 ? fuzz_packing(input, piece_bytes) : fuzz_unpacking(input, piece_bytes);
    fuzz_parcels(input);
  } else if ((choice & 3) == 2) {
    fuzz_relay(input);
  } else {
    const bool to_server = (choice & 2) != 0;
    stage == 0 ? fuzz_frames(input, to_server, piece_bytes)
               : fuzz_handshake(input, to_server, stage == 3 ? 3 : stage - 1, piece_bytes);
  }
  FARLIST_CHECK(node.kept_within_bounds());
}

}  // namespace
}  // namespace farlist::fabric

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) farlist::fabric::fuzz(data[0], std::as_bytes(std::span(data + 1, size - 1)));
  return 0;
}
