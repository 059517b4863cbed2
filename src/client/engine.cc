#include "client/engine.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr size_t kLeastSlotBatch = 4;
constexpr size_t kLeastPageBatch = 2;
// The directory's thread cannot wake the transport's wait.
constexpr Nanos kDirectoryPollPeriod = 200 * kMicrosecond;
constexpr int kFoundingTries = 10;
// A node may miss its first message, as when its relays are still connecting. Only later tries take
// silence for absence, or a sound cluster could be founded too small, or be called so.
constexpr int kTriesForEveryNode = kFoundingTries / 2;
// Long enough for a node that only stalled to be heard again.
constexpr Nanos kFoundingPause = 300 * kMillisecond;

}  // namespace

Engine::Engine(std::unique_ptr<fabric::Transport> transport,
               std::unique_ptr<DirectoryRunner> directory, const EngineSettings& settings)
    : transport_(std::move(transport)),
      directory_(std::move(directory)),
      scheduler_(*transport_, settings.seed),
      batcher_(*transport_, scheduler_),
      memory_(batcher_, *directory_, settings.geometry, settings.deadline),
      balancer_(memory_),
      eras_(memory_),
      slots_(memory_, eras_, settings.geometry.slots(), kLeastSlotBatch),
      pages_(memory_, eras_, settings.geometry.pages(), kLeastPageBatch),
      tree_(memory_, pages_, settings.cache_bytes),
      index_(memory_, tree_),
      chains_(memory_, slots_, index_),
      walker_(memory_, tree_, index_),
      catalogue_(memory_, slots_, chains_, walker_),
      sweep_(memory_, eras_, slots_, tree_, index_, chains_),
      janitor_duty_(memory_, eras_, slots_, sweep_, balancer_) {}

Engine::~Engine() { scheduler_.drop_tasks(); }

Task<Result<void>> Engine::join() {
  const bool loaded = co_await memory_.homes().reload();
  if (!loaded) co_return tl::unexpected(Error::kUnavailable);
  scheduler_.spawn(janitor_duty_.run());
  co_return Result<void>();
}

Task<Result<void>> Engine::bootstrap() {
  for (int i = 0; i < kFoundingTries; ++i) {
    if (i != 0) co_await scheduler_.sleep(kFoundingPause);
    if (!co_await balancer_.grow(i < kTriesForEveryNode)) continue;
    if (memory_.homes().count() < Name::kParts) co_return tl::unexpected(Error::kFull);
    if (co_await janitor_duty_.tick()) co_return Result<void>();  // Nothing is free below floor 1.
  }
  co_return tl::unexpected(Error::kUnavailable);
}

Task<> Engine::settle() {
  while (scheduler_.background_tasks() != 0) co_await scheduler_.sleep(memory_.rtt().round_trip());
  co_await slots_.stamp();
  batcher_.send_all();
  co_await scheduler_.sleep(0);
}

bool Engine::poll() {
  if (std::exchange(cold_, false)) {
    prefetch(this, sizeof *this);
    memory_.homes().rewarm();
    batcher_.rewarm();
  }
  scheduler_.begin_turn();
  bool busy = batcher_.receive();
  if (memory_.homes().visits_open() != 0) directory_->poll();
  busy |= scheduler_.run_ready();
  busy |= batcher_.send_due();
  scheduler_.end_turn();
  if (meter_ && busy) meter_->note(scheduler_.stats());
  return busy;
}

void Engine::wait(Nanos limit) {
  if (memory_.homes().visits_open() != 0) limit = std::min(limit, kDirectoryPollPeriod);
  limit = std::min({limit, batcher_.idle_for(), scheduler_.idle_for()});
  if (limit <= 0) return;
  transport_->wait(limit);
  cold_ = transport_->crowded();
}

}  // namespace farlist
