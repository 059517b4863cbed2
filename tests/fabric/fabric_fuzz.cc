// A libFuzzer target for all that the fabric reads from others. The first byte chooses the reader.
#include <sys/socket.h>

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "fabric/memory.h"
#include "fabric/relay/relay.h"
#include "fabric/tcp/handshake.h"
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
  Memory& memory = node.wiped();
  ServerCounters counters;
  Reader reader;
  tcp::Pipes server;
  tcp::ClientSession client;
  for (int i = 0; i < 4; ++i) client.send({});  // So that it expects replies.
  in_pieces(input, piece_bytes, [&](Bytes piece) {
    (to_server ? server : client.pipes()).in.append(piece);
    return to_server ? serve_frames(server, memory, counters) == tcp::Served::kAll
                     : client.deliver(0, reader);
  });
}

// What a stranger can send, to an end that has come so many flights through a true handshake.
// Whatever arrives, in whatever pieces, lets nobody in and yields no plain byte.
void fuzz_handshake(Bytes input, bool to_server, size_t flights, size_t piece_bytes) {
  const tcp::Claim claim = tcp::Claim::on(identity, context);
  tcp::RecentHellos recent;
  tcp::NodeCipher server(context, claim, recent);
  tcp::CallerCipher client(context, claim);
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
    line_.channel = {Descriptor(ends[0]), std::make_unique<NoCipher>()};
    relay.adopt({{Descriptor(ends[1]), std::make_unique<NoCipher>()}}, neighbour);
  }

  void send(Bytes bytes, bool as_frame) {
    as_frame ? line_.pipes.out.push(bytes) : line_.pipes.out.append(bytes);
    std::ignore = line_.transmit();  // The relay may have hung up.
  }

  // Whatever it was sent itself, a relay sends only parcels that a relay would take.
  void check_arrivals() {
    std::array<std::byte, 4096> scratch{};
    while (line_.receive(scratch).value_or(0) != 0) continue;
    for (; line_.pipes.in.front(); line_.pipes.in.pop()) {
      const Bytes parcel = *line_.pipes.in.front();
      const std::optional<relay::Label> label = relay::label_of(parcel);
      FARLIST_CHECK(label.has_value());
      FARLIST_CHECK(parcel.size() <=
                    (label->outbound() ? relay::kMaxRequestBytes : relay::kMaxParcelBytes));
    }
  }

 private:
  tcp::Line line_;
};

// A fuzzer could hardly guess the node's fingerprint, without which no parcel is served. So that is
// what zero stands for.
std::vector<std::byte> with_fingerprint(Bytes frame) {
  std::vector<std::byte> copy(frame.begin(), frame.end());
  if (std::optional<relay::Label> label = relay::label_of(frame)) {
    label->fingerprint ^= identity.fingerprint();
    std::memcpy(copy.data(), &*label, sizeof *label);
  }
  return copy;
}

// Two neighbours and two clients, which may claim to be others, send to a relay in turns. Each turn
// is a header and so many bytes.  High to low: | bytes 12 | framed 1 | tick 1 | peer 2 |
void fuzz_relay(Bytes input) {
  constexpr Nanos kTick = 100 * kMillisecond;
  ServerCounters counters;
  tcp::Poller poller = tcp::Poller::create().value();
  // Node 0 dials nobody.
  relay::Relay relay(identity, {.columns = 2}, context, poller, node.wiped(), counters);
  std::array<FarEnd, 4> peers{{{relay, {}}, {relay, 1}, {relay, 2}, {relay, {}}}};
  Nanos now = 0;
  for (uint16_t header = 0; input.size() >= sizeof header;) {
    std::memcpy(&header, input.data(), sizeof header);
    input = input.subspan(sizeof header);
    const Bytes piece = input.first(std::min<size_t>(header >> 4, input.size()));
    input = input.subspan(piece.size());
    const bool framed = (header & 8) != 0;
    peers[header & 3].send(framed ? Bytes(with_fingerprint(piece)) : piece, framed);
    for (const epoll_event& event : poller.ready()) relay.attend(event.data.u64);
    if ((header & 4) != 0) relay.tick(now += kTick);
  }
  relay.tick(now + kTick);
  for (FarEnd& peer : peers) peer.check_arrivals();
}

// High to low: | log of the bytes in a piece 4 | stage 2 | to the server 1 | stream 1 |
// What is not a stream is parcels for a relay if the second bit is set, and otherwise a message.
// A stream is plain frames in stage 0. Otherwise it goes to a cipher, after one flight fewer than
// the stage, or after the whole handshake in stage 3.
void fuzz(uint8_t choice, Bytes input) {
  if ((choice & 3) == 0) {
    fuzz_message(input);
  } else if ((choice & 3) == 2) {
    fuzz_relay(input);
  } else {
    const bool to_server = (choice & 2) != 0;
    const size_t stage = choice >> 2 & 3;
    const size_t piece_bytes = size_t{1} << (choice >> 4);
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
