// A node's side of shm/layout.h.
#include "fabric/server.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <future>
#include <thread>
#include <vector>

#include "fabric/pacer.h"
#include "fabric/shm/clock.h"
#include "fabric/shm/layout.h"
#include "fabric/shm/segment_file.h"

namespace farlist::fabric {
namespace shm {
namespace {

// Messages are served in small batches, a stage at a time, so that their cache misses overlap.
constexpr size_t kBatchMessages = 16;
constexpr size_t kPrefetchBytes = 16 * kLineBytes;  // The processor's own prefetcher takes over.

// A client's turn ends with the message that passes this, so a bulk sender delays others by one.
constexpr size_t kTurnBytes = 2048;

// A bell stays rung this long, so that a busy client need not ring it for each message.
constexpr Nanos kBellRingsFor = 100 * kMicrosecond;

constexpr Nanos kMaxLatency = kSecond;

void prefetch_block(const Block& block, size_t payload_bytes) {
  prefetch_to_write(&block, std::min(sizeof(Block) + payload_bytes, kPrefetchBytes));
}

class ShmServer final : public Server {
 public:
  ShmServer(const ShmServerSettings& settings, SegmentFile file, Mapping places, Memory& memory,
            ServerCounters& counters)
      : settings_(settings),
        node_(settings.identity.node),
        file_(std::move(file)),
        places_(std::move(places)),
        sign_(file_.lobby().signs[settings.identity.node]),
        desk_(file_.lobby().desks[settings.identity.node]),
        memory_(memory),
        counters_(counters) {}

  ~ShmServer() override {
    stopping_ = true;
    sign_.rouse();
    if (thread_.joinable()) thread_.join();
  }

  std::string endpoint() const override { return settings_.segment + "#" + std::to_string(node_); }

  Answer<void> start() {
    std::promise<Answer<void>> promise;
    std::future<Answer<void>> started = promise.get_future();
    thread_ = std::thread([this, promise = std::move(promise)]() mutable {
      const Answer<void> begun = begin_life();
      promise.set_value(begun);
      if (begun) serve();
    });
    return started.get();
  }

 private:
  struct Job {
    PlaceId place;
    Ticket ticket;
    std::optional<CheckedMessage> message;
  };

  // Has the kernel end the life when this thread ends. That displaces the C library's list of
  // robust mutexes, of which this thread takes none.
  Answer<void> begin_life() {
    const auto to_life =
        reinterpret_cast<intptr_t>(&sign_.life) - reinterpret_cast<intptr_t>(&obituary_);
    obituary_.next = &obituaries_.list;
    obituaries_ = {.list = {&obituary_}, .futex_offset = to_life, .list_op_pending = nullptr};
    if (syscall(SYS_set_robust_list, &obituaries_, sizeof(obituaries_)) != 0) {
      return system_failure("cannot register a robust futex");
    }
    Life last = sign_.life.load();
    life_ = Life(last.number() + 1, gettid());
    if (last.ended()) sign_.latency_ns = settings_.latency;
    if (!last.ended() || !sign_.life.compare_exchange_strong(last, life_)) {
      return failure("node {} is running already", node_);
    }
    sign_.sleep = NodeSign::kAwake;
    file_.lobby().badges[node_] = Lobby::badge_of(life_, settings_.identity.fingerprint());
    return {};
  }

  void serve() {
    Pacer pacer;
    Nanos bells_cleared = 0;
    while (!stopping_.load(std::memory_order_relaxed)) {
      const bool clear_bells = now_ - bells_cleared > kBellRingsFor;
      if (clear_bells) bells_cleared = now_;
      if (serve_round(clear_bells)) {
        pacer.note_work(now_);
      } else if (pacer.tired(now_)) {
        sleep();
        pacer.note_work(now_);
      } else {
        now_ = pacer.relax(now_);
      }
    }
  }

  void sleep() {
    sign_.sleep = NodeSign::kAsleep;
    if (!serve_round(true) && !stopping_) sign_.sleep_until_roused();
    sign_.sleep = NodeSign::kAwake;
    now_ = monotonic_now();
  }

  // Gives each client that has anything one turn.
  bool serve_round(bool clear_bells) {
    list_callers(clear_bells);
    for (const PlaceId caller : callers_) take_turn(caller);
    if (batch_.empty()) return false;
    serve_batch();
    return true;
  }

  void take_turn(PlaceId caller) {
    Ring& ring = place(caller).ring(node_);
    Sequence next = desk_.next[caller].load(std::memory_order_relaxed);
    for (size_t taken = 0, bytes = 0; taken < kRingTickets && bytes < kTurnBytes; ++taken, ++next) {
      const Ticket ticket = ring[next].load();
      if (!ticket.is(life_, next)) return;
      add_to_batch(caller, ticket);
      bytes += ticket.message_bytes();
    }
    may_have_more_[NodeDesk::bell_of(caller)] |= NodeDesk::bit_of(caller);
  }

  void list_callers(bool clear_bells) {
    callers_.clear();
    const size_t opened = std::min<size_t>(file_.lobby().places_opened.load(), kMaxPlaces);
    for (size_t bell = 0; bell * NodeDesk::kPlacesPerBell < opened; ++bell) {
      uint64_t bits = desk_.bells[bell].load();
      if (clear_bells && bits != 0) bits = desk_.bells[bell].exchange(0);
      for (bits |= std::exchange(may_have_more_[bell], 0); bits != 0; bits &= bits - 1) {
        callers_.push_back(bell * NodeDesk::kPlacesPerBell + std::countr_zero(bits));
        __builtin_prefetch(&place(callers_.back()).ring(node_));
      }
    }
  }

  void add_to_batch(PlaceId caller, Ticket ticket) {
    if (batch_.size() == kBatchMessages || batch_bytes_ >= kMaxMessageBytes) serve_batch();
    prefetch_block(place(caller).block(ticket.block_offset()), ticket.message_bytes());
    Job& job = batch_.emplace_back();
    job.place = caller;
    job.ticket = ticket;
    batch_bytes_ += ticket.message_bytes();
  }

  void serve_batch() {
    std::byte* copy = copies_.data();
    for (Job& job : batch_) job.message = copy_and_check(job, copy);
    size_t verbs = 0;
    for (const Job& job : batch_) {
      answer(job);
      verbs += job.message ? job.message->verbs : 0;
    }
    counters_.add(batch_.size(), verbs);
    batch_.clear();
    batch_bytes_ = 0;
  }

  // Only the copy is trusted, since the client can change its block at any moment.
  std::optional<CheckedMessage> copy_and_check(const Job& job, std::byte*& copy) {
    Block& block = block_of(job);
    const size_t bytes = job.ticket.message_bytes();
    const size_t room = kPlaceBytes - job.ticket.block_offset() - sizeof(Block);
    if (bytes > std::min(room, kMaxMessageBytes)) return std::nullopt;
    std::memcpy(copy, block.message(), bytes);
    const std::optional<CheckedMessage> message = memory_.check({copy, bytes});
    copy += bytes;
    if (!message || message->reply_words * sizeof(uint64_t) > room) return std::nullopt;
    prefetch_block(block, message->reply_words * sizeof(uint64_t));
    return message;
  }

  void answer(const Job& job) {
    Block& block = block_of(job);
    const uint64_t outcome =
        job.message ? memory_.run(*job.message, block.reply()) : Block::kMalformed;
    now_ = monotonic_now();
    block.due = now_ - clock_offset_ + settings_.latency;
    block.outcome.store(outcome, std::memory_order_release);
    std::atomic<Sequence>& next = desk_.next[job.place];  // Last, for S4.
    next.store(next.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }

  Place place(PlaceId id) const { return {id, places_.data() + id * kPlaceBytes}; }
  Block& block_of(const Job& job) const {
    return place(job.place).block(job.ticket.block_offset());
  }

  const ShmServerSettings settings_;
  const NodeId node_;
  const SegmentFile file_;
  const Mapping places_;
  NodeSign& sign_;
  NodeDesk& desk_;
  Memory& memory_;
  ServerCounters& counters_;

  Life life_;
  robust_list_head obituaries_{};
  robust_list obituary_{};

  const Nanos clock_offset_ = clock_offset();
  Nanos now_ = 0;
  std::array<uint64_t, kMaxPlaces / NodeDesk::kPlacesPerBell> may_have_more_{};
  std::vector<PlaceId> callers_;
  std::vector<Job> batch_;
  size_t batch_bytes_ = 0;
  std::vector<std::byte> copies_ = std::vector<std::byte>(2 * kMaxMessageBytes);

  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

Answer<void> allocate_desk(const SegmentFile& file, NodeId node) {
  const size_t start = offsetof(Lobby, desks) + node * sizeof(NodeDesk);
  return file.allocate_huge_page(start).and_then(
      [&] { return file.allocate(start, sizeof(NodeDesk)); });
}

}  // namespace
}  // namespace shm

Answer<std::unique_ptr<Server>> start_shm_server(const ShmServerSettings& settings, Memory& memory,
                                                 ServerCounters& counters) {
  if (settings.identity.node >= kMaxNodes) {
    return failure("node ids must be below {}", kMaxNodes);
  }
  if (settings.latency < 0 || settings.latency > shm::kMaxLatency) {
    return failure("the injected latency must be between zero and a second");
  }
  Answer<shm::SegmentFile> file = shm::SegmentFile::open(settings.segment);
  FARLIST_TRY(file);
  Answer<Mapping> places = shm::allocate_desk(*file, settings.identity.node).and_then([&] {
    return file->map(shm::place_offset(0), shm::kMaxPlaces * shm::kPlaceBytes);
  });
  FARLIST_TRY(places);
  auto server = std::make_unique<shm::ShmServer>(settings, std::move(*file), std::move(*places),
                                                 memory, counters);
  FARLIST_TRY(server->start());
  return server;
}

}  // namespace farlist::fabric
