// The cost of the verb loop alone, and of one client's round trips to a node in another process.
#include <benchmark/benchmark.h>

#include "base/random.h"
#include "rig.h"

namespace farlist::fabric {
namespace {

constexpr size_t kRegions = 64;
constexpr size_t kRegionBytes = size_t{4} << 20;
constexpr size_t kPageWords = 128;
constexpr size_t kBulkWrites = 2560;

using AddVerbs = void (*)(Message& message, uint32_t offset);

void probe(Message& /*message*/, uint32_t /*offset*/) {}
void word(Message& message, uint32_t offset) { message.read(offset); }
void cas(Message& message, uint32_t offset) { message.cas(offset, 0, 1); }
void slot(Message& message, uint32_t offset) { message.read_words(offset, 7); }
void page(Message& message, uint32_t offset) { message.read_words(offset, kPageWords); }
void bulk_read(Message& message, uint32_t offset) { message.read_words(offset, kMostReads); }
void bulk_write(Message& message, uint32_t offset) {
  for (size_t i = 0; i < kBulkWrites; ++i) message.write(offset + i * sizeof(uint64_t), i);
}

// Enough of them, at random places, that the words they address are not in the core's own caches.
std::vector<Message> draw_messages(AddVerbs add_verbs, int64_t chains) {
  constexpr size_t kTotalBytes = size_t{8} << 20;
  Random random(monotonic_now());
  std::vector<Message> messages;
  for (size_t bytes = 0; bytes < kTotalBytes; bytes += messages.back().bytes().size()) {
    Message& message = messages.emplace_back();
    for (int64_t i = 0; i < chains; ++i) {
      const size_t line = 1 + random.below((kRegionBytes - kMaxReplyBytes) / kLineBytes);
      add_verbs(message.chain(random.below(kRegions)), line * kLineBytes);
    }
  }
  return messages;
}

// The argument is the chains in a message.
void serve(benchmark::State& state, AddVerbs add_verbs) {
  NodeMemory memory = NodeMemory::create(kRegions, kRegionBytes).value();
  const std::vector<Message> messages = draw_messages(add_verbs, state.range(0));
  std::vector<uint64_t> reply(kMaxReplyBytes / sizeof(uint64_t));
  size_t next = 0;
  for ([[maybe_unused]] auto turn : state) {
    benchmark::DoNotOptimize(
        memory.serve(messages[next++ % messages.size()].bytes(), reply.data()));
  }
  state.SetItemsProcessed(state.iterations() * memory.check(messages[0].bytes())->verbs);
}
BENCHMARK_CAPTURE(serve, probe, probe)->Arg(1);
BENCHMARK_CAPTURE(serve, cas, cas)->Arg(1);
BENCHMARK_CAPTURE(serve, slot, slot)->Arg(1)->Arg(100);
BENCHMARK_CAPTURE(serve, page, page)->Arg(1);
BENCHMARK_CAPTURE(serve, bulk_read, bulk_read)->Arg(1);
BENCHMARK_CAPTURE(serve, bulk_write, bulk_write)->Arg(1);

struct ReplyCounter final : Receiver {
  void on_reply(NodeId /*node*/, std::span<const uint64_t> /*reply*/) override { ++replies; }
  void on_broken(NodeId /*node*/) override { broken = true; }

  int64_t replies = 0;
  bool broken = false;
};

// The argument is the messages kept in flight. On shm, 2 us of each round trip are injected.
void call(benchmark::State& state, Kind kind, AddVerbs add_verbs) {
  Rig rig({.kind = kind, .regions = kRegions, .region_bytes = kRegionBytes});
  rig.start(0);
  const std::unique_ptr<Transport> transport = rig.connect();
  const std::vector<Message> messages = draw_messages(add_verbs, 1);
  ReplyCounter counter;
  int64_t sent = 0;
  for ([[maybe_unused]] auto turn : state) {
    transport->send(0, messages[sent++ % messages.size()].bytes());
    transport->flush();
    while (sent - counter.replies >= state.range(0) && !counter.broken) {
      transport->wait(kSecond);
      transport->poll(counter);
    }
  }
  if (counter.broken) state.SkipWithError("the connection broke");
  state.SetItemsProcessed(static_cast<int64_t>(rig.counters(0).verbs));
}
BENCHMARK_CAPTURE(call, shm_word, Kind::kShm, word)->Arg(1)->UseRealTime();
BENCHMARK_CAPTURE(call, shm_page, Kind::kShm, page)->Arg(1)->UseRealTime();
BENCHMARK_CAPTURE(call, shm_bulk_read, Kind::kShm, bulk_read)->Arg(4)->UseRealTime();
BENCHMARK_CAPTURE(call, shm_bulk_write, Kind::kShm, bulk_write)->Arg(4)->UseRealTime();
BENCHMARK_CAPTURE(call, tcp_word, Kind::kTcp, word)->Arg(1)->UseRealTime();
BENCHMARK_CAPTURE(call, tcp_bulk_read, Kind::kTcp, bulk_read)->Arg(4)->UseRealTime();

}  // namespace
}  // namespace farlist::fabric

BENCHMARK_MAIN();
