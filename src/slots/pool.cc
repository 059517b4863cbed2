#include "slots/pool.h"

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
size_t largest_batch(const Pace& pace) {
  constexpr Nanos kRoundTripPerBlock = 5 * kMicrosecond;
  constexpr size_t kWhenFast = 256;
  constexpr size_t kWhenSlow = 1024;
  return std::clamp<size_t>(pace.round_trip() / kRoundTripPerBlock, kWhenFast, kWhenSlow);
}

}  // namespace

// An operation inherits its block's era.
bool Pool::usable(const Held& block) const {
  return leaves_time(block.claim.era(), homes_.era()) && homes_.writable(block.pointer.home());
}

void Pool::shed() {
  if (stock_.empty() || usable(stock_.front())) return;
  batch_ = std::max(least_batch_, batch_ / 2);
  while (!stock_.empty() && !usable(stock_.front())) retire(stock_.pop());
}

std::optional<Held> Pool::pop() {
  shed();
  if (stock_.empty()) return std::nullopt;
  const Held block = stock_.pop();
  if (stock_.size() < batch_ - 1 && scheduler_.now() >= barren_until_) start_refill(false);
  return block;
}

Task<Result<Held>> Pool::take(Op& op) {
  for (const uint64_t searches_before = searches_;;) {
    if (const std::optional<Held> block = pop()) co_return *block;
    if (found_full_ > searches_before) co_return tl::unexpected(Error::kFull);
    if (homes_.all_lost()) co_return tl::unexpected(Error::kLost);
    if (memory_.late(op)) co_return tl::unexpected(shortage_);
    start_refill(true);
    co_await refilled_.wait();
    op.cost.round_trips += 3;  // A census and a mirrored CAS.
  }
}

void Pool::stock_up() {
  shed();
  if (stock_.empty() && scheduler_.now() >= barren_until_) start_refill(false);
}

Task<std::optional<Held>> Pool::take_if_handy() {
  stock_up();
  if (stock_.empty() && refilling_) co_await refilled_.wait();
  co_return pop();
}

void Pool::start_refill(bool thorough) {
  if (!std::exchange(refilling_, true)) scheduler_.chore(refill(thorough));
}

Task<> Pool::refill(bool thorough) {
  // A batch should outlast by far the round trips that fetch the next.
  const Nanos lasted = scheduler_.now() - std::exchange(refilled_at_, scheduler_.now());
  const Nanos round_trip = memory_.pace().round_trip();
  if (lasted < std::clamp(30 * kMillisecond, 12 * round_trip, 64 * round_trip)) {
    batch_ = std::min(largest_batch(memory_.pace()), 2 * batch_);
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
Task<bool> Pool::glance() {
  if (shelf_.size() == 0) co_return false;
  auto width = static_cast<uint32_t>(16 + 3 * batch_);
  for (int i = 0; i < kGlances; ++i, width *= 2) {
    auto home = static_cast<HomeId>(memory_.random().below(homes_.count()));
    for (size_t n = 0; n < homes_.count() && !homes_.writable(home); ++n) {
      home = memory_.random().below(homes_.count());
    }
    if (!homes_.writable(home)) break;
    const size_t widest = kWidestGlanceInBatches * largest_batch(memory_.pace());
    width = std::min<size_t>({width, widest, shelf_.size()});
    // Runs may hang over the ends, so that the first and last blocks are seen as often as any.
    const auto reach = static_cast<uint32_t>(memory_.random().below(shelf_.size() + width - 1));
    const uint32_t end = shelf_.first + std::clamp(reach + 1, width, shelf_.size());
    Op op = memory_.begin(urgency());
    op.era = kTimeless;
    const Shelf run{shelf_.stride, end - width, end};
    const auto census = co_await Census::take(memory_, op, home, run, Census::kClaims);
    if (!census) continue;
    if (co_await claim_from(*census)) co_return true;
  }
  co_return false;
}

// Memory is full only if every block everywhere was seen to be live.
Task<> Pool::search_everywhere() {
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
  co_await scheduler_.sleep(std::max(kMillisecond, memory_.pace().round_trip()));
}

Task<> Pool::survey_homes(Survey& survey) {
  while (!survey.claimed && survey.begun < survey.homes) {
    const auto home = static_cast<HomeId>((survey.start + survey.begun++) % survey.homes);
    if (homes_.lost(home)) continue;
    Op op = memory_.begin();
    op.era = kTimeless;
    const auto census = co_await Census::take(memory_, op, home, shelf_, Census::kStates);
    if (!census || !homes_.route(home).mirrored()) {
      survey.all_seen = false;
      continue;
    }
    for (size_t block = 0; block < census->size(); ++block) {
      survey.all_live &= census->state(block) == Census::kLive;
    }
    if (survey.claimed) co_return;
    if (co_await claim_from(*census)) survey.claimed = true;
  }
}

// The cluster may have grown since this client last asked. If so, it catches up.
Task<bool> Pool::knows_every_home() {
  Op op = memory_.begin();
  const std::optional<EraWord> now = co_await eras_.read(op);
  if (!now) co_return false;
  if (now->homes() <= homes_.count()) co_return true;
  co_await homes_.reload();
  co_return false;
}

Task<bool> Pool::claim_from(const Census& census) {
  Op op = memory_.begin(urgency());
  const size_t wanted =
      std::min(largest_batch(memory_.pace()), std::max(batch_, refilled_.waiters()));
  absl::InlinedVector<Change, 16> changes;
  for (size_t i = 0; i < census.size() && changes.size() < wanted; ++i) {
    if (census.state(i) != Census::kFree) continue;
    const Held block = census.block(i);
    changes.push_back({block.pointer.address(shelf_).word(Slot::kClaimWord), block.claim.word(),
                       block.claim.taken_in(op.era).word()});
  }
  if (changes.empty()) co_return false;
  co_await memory_.swap_all(op, changes);
  bool any = false;
  for (const Change& change : changes) {
    if (!change.won) continue;  // If it was won after all, the sweep finds it.
    const Claim claim(change.desired);
    const uint32_t index = change.address.offset / shelf_.stride;
    stock_.push({Pointer(change.address.home, index, claim.generation()), claim});
    any = true;
  }
  co_return any;
}

void Pool::retire(const Held& block) {
  retired_.push_back(block);
  if (retired_.size() >= kStampBatch) {
    scheduler_.chore(stamp());
  } else if (!std::exchange(stamp_planned_, true)) {
    scheduler_.spawn(stamp_later());
  }
}

Task<> Pool::stamp_later() {
  co_await scheduler_.sleep(kStampDelay);
  stamp_planned_ = false;
  scheduler_.chore(stamp());
}

// What cannot be stamped now is dropped, and the sweep finds it.
Task<> Pool::stamp() {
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
  if (now->homes() > homes_.count()) memory_.repair().attend(homes_.count());

  std::vector<Change> changes;
  changes.reserve(blocks.size());
  for (const Held& block : blocks) {
    changes.push_back({block.pointer.address(shelf_).word(Slot::kClaimWord), block.claim.word(),
                       block.claim.stamped(now->era()).word()});
  }
  op.era = homes_.era();
  while (!co_await memory_.swap_all(op, changes)) {
    std::erase_if(changes, [](const Change& change) { return change.won; });
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return;
  }
}

}  // namespace farlist
