#include "slots/allocator.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr int kGlances = 6;
constexpr uint32_t kWidestGlanceInBatches = 4;
constexpr size_t kSurveyors = 8;  // Homes read at once, in a search of all memory.
constexpr size_t kStampBatch = 128;
constexpr Nanos kStampDelay = 40 * kMillisecond;
constexpr Nanos kHungerLasts = 100 * kMillisecond;

// One refill runs at a time, so on a slow network the size of a batch limits the rate of inserts.
size_t largest_batch(const RttEstimator& pace) {
  constexpr Nanos kRoundTripPerBlock = 5 * kMicrosecond;
  constexpr size_t kWhenFast = 256;
  constexpr size_t kWhenSlow = 1024;
  return std::clamp<size_t>(pace.round_trip() / kRoundTripPerBlock, kWhenFast, kWhenSlow);
}

}  // namespace

// An operation inherits its block's era.
bool Allocator::usable(const Held& block) const {
  return leaves_time(block.claim.era(), homes_.era()) && homes_.writable(block.pointer.home());
}

void Allocator::shed() {
  if (stock_.empty() || usable(stock_.front())) return;
  batch_ = std::max(least_batch_, batch_ / 2);
  while (!stock_.empty() && !usable(stock_.front())) retire(stock_.pop());
}

std::optional<Held> Allocator::pop() {
  shed();
  if (stock_.empty()) return std::nullopt;
  const Held block = stock_.pop();
  if (stock_.size() < batch_ - 1 && scheduler_.now() >= barren_until_) start_refill(false);
  return block;
}

Task<Result<Held>> Allocator::take(Op& op) {
  for (const uint64_t searches_before = searches_;;) {
    if (const std::optional<Held> block = pop()) co_return *block;
    if (found_full_ > searches_before) co_return tl::unexpected(Error::kFull);
    if (homes_.all_lost()) co_return tl::unexpected(Error::kLost);
    if (memory_.late(op)) co_return tl::unexpected(shortage_);
    start_refill(true);
    co_await refilled_.wait();
    op.cost.round_trips += 3;  // A scan and a mirrored CAS.
  }
}

void Allocator::stock_up() {
  shed();
  if (stock_.empty() && scheduler_.now() >= barren_until_) start_refill(false);
}

Task<std::optional<Held>> Allocator::take_if_handy() {
  stock_up();
  if (stock_.empty() && refilling_) co_await refilled_.wait();
  co_return pop();
}

void Allocator::start_refill(bool thorough) {
  if (!std::exchange(refilling_, true)) scheduler_.spawn_background(refill(thorough));
}

Task<> Allocator::refill(bool thorough) {
  // A batch should outlast by far the round trips that fetch the next.
  const Nanos lasted = scheduler_.now() - std::exchange(refilled_at_, scheduler_.now());
  const Nanos round_trip = memory_.rtt().round_trip();
  if (lasted < std::clamp(30 * kMillisecond, 12 * round_trip, 64 * round_trip)) {
    batch_ = std::min(largest_batch(memory_.rtt()), 2 * batch_);
  }
  co_await scheduler_.sleep(0);  // Whoever asked is waiting before there is an answer.
  if (!co_await glance()) {
    barren_until_ = scheduler_.now() + kHungerLasts / 4;
    batch_ = least_batch_;
    if (thorough) co_await search_everywhere();
  }
  refilling_ = false;
  refilled_.notify_all(scheduler_);
}

// Each batch comes from another home, which spreads every list, and the load, over all nodes.
Task<bool> Allocator::glance() {
  if (range_.size() == 0) co_return false;
  auto width = static_cast<uint32_t>(16 + 3 * batch_);
  for (int i = 0; i < kGlances; ++i, width *= 2) {
    auto home = static_cast<HomeId>(memory_.random().below(homes_.count()));
    for (size_t n = 0; n < homes_.count() && !homes_.writable(home); ++n) {
      home = memory_.random().below(homes_.count());
    }
    if (!homes_.writable(home)) break;
    const size_t widest = kWidestGlanceInBatches * largest_batch(memory_.rtt());
    width = std::min<size_t>({width, widest, range_.size()});
    // Runs may hang over the ends, so that the first and last blocks are seen as often as any.
    const auto reach = static_cast<uint32_t>(memory_.random().below(range_.size() + width - 1));
    const uint32_t end = range_.first + std::clamp(reach + 1, width, range_.size());
    Op op = memory_.begin(urgency());
    op.era = kTimeless;
    const BlockRange run{range_.stride, end - width, end};
    const auto scan = co_await BlockScan::take(memory_, op, home, run, BlockScan::kClaims);
    if (!scan) continue;
    if (co_await claim_from(*scan)) co_return true;
  }
  co_return false;
}

// Memory is full only if every block everywhere was seen to be live.
Task<> Allocator::search_everywhere() {
  const uint64_t search = ++searches_;
  Survey survey{.homes = homes_.count(), .start = memory_.random().below(homes_.count())};
  Group group(scheduler_);
  for (size_t i = 0; i < kSurveyors; ++i) group.spawn(survey_homes(survey));
  co_await group.join();
  if (survey.claimed) co_return;
  bool all_seen = survey.all_seen && survey.homes == homes_.count();
  if (all_seen) all_seen = co_await knows_every_home();
  shortage_ = all_seen ? Error::kFull : Error::kUnavailable;
  if (all_seen && survey.all_live) {
    found_full_ = search;
    co_return;
  }
  if (all_seen) hungry_until_ = scheduler_.now() + kHungerLasts;
  co_await stamp();
  co_await scheduler_.sleep(std::max(kMillisecond, memory_.rtt().round_trip()));
}

Task<> Allocator::survey_homes(Survey& survey) {
  while (!survey.claimed && survey.begun < survey.homes) {
    const auto home = static_cast<HomeId>((survey.start + survey.begun++) % survey.homes);
    if (homes_.lost(home)) continue;
    Op op = memory_.begin();
    op.era = kTimeless;
    const auto scan = co_await BlockScan::take(memory_, op, home, range_, BlockScan::kStates);
    if (!scan || !homes_.route(home).mirrored()) {
      survey.all_seen = false;
      continue;
    }
    for (size_t block = 0; block < scan->size(); ++block) {
      survey.all_live &= scan->state(block) == BlockScan::kLive;
    }
    if (survey.claimed) co_return;
    if (co_await claim_from(*scan)) survey.claimed = true;
  }
}

// The cluster may have grown since this client last asked. If so, it catches up.
Task<bool> Allocator::knows_every_home() {
  Op op = memory_.begin();
  const std::optional<EraWord> now = co_await eras_.read(op);
  if (!now) co_return false;
  if (now->homes() <= homes_.count()) co_return true;
  co_await homes_.reload();
  co_return false;
}

Task<bool> Allocator::claim_from(const BlockScan& scan) {
  Op op = memory_.begin(urgency());
  const size_t wanted =
      std::min(largest_batch(memory_.rtt()), std::max(batch_, refilled_.waiters()));
  absl::InlinedVector<Change, 16> changes;
  for (size_t i = 0; i < scan.size() && changes.size() < wanted; ++i) {
    if (scan.state(i) != BlockScan::kFree) continue;
    const Held block = scan.block(i);
    changes.push_back({block.pointer.address(range_).word(Slot::kClaimWord), block.claim.word(),
                       block.claim.taken_in(op.era).word()});
  }
  if (changes.empty()) co_return false;
  co_await memory_.swap_all(op, changes);
  bool any = false;
  for (const Change& change : changes) {
    if (!change.won) continue;  // If it was won after all, the sweep finds it.
    const Claim claim(change.desired);
    const uint32_t index = change.address.offset / range_.stride;
    stock_.push({Pointer(change.address.home, index, claim.generation()), claim});
    any = true;
  }
  co_return any;
}

void Allocator::retire(const Held& block) {
  retired_.push_back(block);
  if (retired_.size() >= kStampBatch) {
    scheduler_.spawn_background(stamp());
  } else if (!std::exchange(stamp_planned_, true)) {
    scheduler_.spawn(stamp_later());
  }
}

Task<> Allocator::stamp_later() {
  co_await scheduler_.sleep(kStampDelay);
  stamp_planned_ = false;
  scheduler_.spawn_background(stamp());
}

// What cannot be stamped now is dropped, and the sweep finds it.
Task<> Allocator::stamp() {
  std::vector<Held> blocks = std::exchange(retired_, {});
  std::erase_if(blocks, [&](const Held& block) { return homes_.lost(block.pointer.home()); });
  if (blocks.empty()) co_return;
  std::ranges::sort(blocks, {}, [](const Held& block) { return block.pointer.bits(); });

  Op op = memory_.begin(Urgency::kSoon);
  std::optional<EraWord> now = co_await eras_.read(op);
  while (!now) {
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return;
    now = co_await eras_.read(op);
  }
  if (now->homes() > homes_.count()) memory_.repair().start(homes_.count());

  std::vector<Change> changes;
  changes.reserve(blocks.size());
  for (const Held& block : blocks) {
    changes.push_back({block.pointer.address(range_).word(Slot::kClaimWord), block.claim.word(),
                       block.claim.retired_in(now->era()).word()});
  }
  op.era = homes_.era();
  while (!co_await memory_.swap_all(op, changes)) {
    std::erase_if(changes, [](const Change& change) { return change.won; });
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return;
  }
}

}  // namespace farlist
