#include "list/crowd/warden.h"

#include <algorithm>

namespace farlist {
namespace {

Address signature_of(Pointer stone) { return Fan(stone).block.word(Fan::kSignatureWord); }

FanUsage unseen(const Laid& fan) { return FanUsage(Pointer::to_stone(fan.block.pointer, 0)); }

// Most fans are lifted so young that their claim's era serves for a signature.
Task<Result<void>> look_and_sign(Attempt attempt, FanUsage& usage, Era claimed_in) {
  Round round(attempt);
  usage.add_look(round);
  const Address word = signature_of(usage.fan);
  const Era era = attempt.era();
  if (claimed_in + tuning::kErasUntilSigning <= era) {
    attempt.memory().post_hints(era, Urgency::kSoon, word.home,
                                [&](Chain&& chain) { chain.write(word.offset, era); });
  }
  co_await round.run();
  co_return Result<void>();
}

// Gives whether the signature was still `seen`, so that no other passer has been quicker.
Task<bool> look_and_take_over(Attempt attempt, FanUsage& usage, Era seen) {
  Round round(attempt);
  usage.add_look(round);
  const Address word = signature_of(usage.fan);
  uint64_t found = 0;
  round.change_hints(word.home, &found,
                     [&](Chain&& chain) { chain.cas(word.offset, seen, attempt.era()); });
  co_await round.run();
  co_return found == seen;
}

}  // namespace

Nanos Warden::stillness() const {
  return tuning::stillness(std::min(memory_.rtt().round_trip(), tuning::kLongestRoundTrip));
}

void Warden::watch(List list, const Laid& fan, const Rest& rest) {
  memory_.scheduler().spawn_background(lift_when_still(list, fan, rest, unseen(fan)));
}

// Hundreds of lifters, each with the hints of one rib, would defeat each other's splits.
void Warden::watch_nested(List list, const Laid& fan) {
  nested_.push_back({fan, list, memory_.scheduler().now()});
  if (nested_.size() == 1) memory_.scheduler().spawn_background(await_outer_lifters());
}

// One task for all, since a client with many tasks takes them for uncached.
Task<> Warden::await_outer_lifters() {
  Scheduler& scheduler = memory_.scheduler();
  while (!nested_.empty()) {
    const uint64_t resignations = nests_.resignations();
    const Rest rest{stillness()};
    co_await scheduler.sleep(rest.between_looks);
    // A round trip may have been far longer when the fan was laid.
    const Nanos wait = tuning::kStillnessesOfANestedFan * stillness();
    const Nanos until = nests_.resignations() == resignations ? scheduler.now() - wait : INT64_MAX;
    for (; !nested_.empty() && nested_.front().laid_at <= until; nested_.pop_front()) {
      watch(nested_.front().list, nested_.front().fan, rest);
    }
  }
}

void Warden::consider_adopting(const Fan& fan) {
  if (goes_with_another(fan) || !is_long_ago(fan.signature()) || !fan.claim().held()) return;
  const Pointer stone = fan.pointer(0);
  if (adopted_.size() == tuning::kMostAdopted || std::ranges::count(adopted_, stone.block()) != 0 ||
      !memory_.homes().writable(stone.home())) {
    return;
  }
  adopted_.push_back(stone.block());
  const Laid laid{fan.held(), fan.slices(), fan.owner().first_stone()};
  memory_.scheduler().spawn_background(adopt(fan.owner().list(), laid, fan.signature()));
}

// Whether it lies within a fan that has just been passed, whose warden will lift both.
bool Warden::goes_with_another(const Fan& fan) {
  const Era era = memory_.homes().era();
  if (std::exchange(passed_in_, era) != era) outers_.clear();
  const Outer passed{fan.owner().list(), fan.slices()};
  if (passed.slices.is_ladder) return false;
  for (const Outer& outer : outers_) {
    if (outer.list != passed.list) continue;
    if (outer.slices == passed.slices) return false;
    if (!passed.slices.has_hint && outer.slices.covers(passed.slices.key_of(Slices::kLast))) {
      return true;
    }
  }
  if (outers_.size() < tuning::kMostOuterFansKnown) outers_.push_back(passed);
  return false;
}

Task<> Warden::adopt(List list, Laid fan, Era signature) {
  FanUsage usage = unseen(fan);
  const auto body = [&](Attempt attempt) { return look_and_take_over(attempt, usage, signature); };
  const Step<bool> won = co_await memory_.try_once(Urgency::kNow, memory_.homes().era(), body);
  if (won == true && usage.claim == fan.block.claim) {
    const Rest rest{std::max(stillness(), fan.slices.is_ladder ? tuning::kStillnessOfALadder : 0)};
    co_await lift_when_still(list, fan, rest, usage);
  }
  std::erase(adopted_, usage.fan.block());
}

// Most orders are cancelled young. Those that go before their fan does never need a hint.
Task<> Warden::lift_when_still(List list, Laid fan, Rest rest, FanUsage usage) {
  const auto has_resigned = [this, before = nests_.resignations()] {
    return nests_.resignations() != before;
  };
  for (int looks = 0; looks < tuning::kMostLooksBeforeLifting;) {
    if (!has_resigned()) co_await memory_.scheduler().sleep(rest.between_looks);
    const Nanos now = memory_.scheduler().now();
    if (now < rest.reached_at + rest.between_looks && !has_resigned()) continue;
    const bool is_passed = now >= rest.passed_at;
    looks += is_passed ? 1 : 0;
    const uint64_t before = usage.changes;
    const auto body = [&](Attempt attempt) {
      return look_and_sign(attempt, usage, fan.block.claim.era());
    };
    const Result<void> seen = co_await memory_.retry(memory_.begin(), body);
    if (seen && usage.claim != fan.block.claim) co_return;
    const bool is_still = usage.changes <= before + (is_passed ? before / 16 : 0);
    if (!seen || is_still || has_resigned()) break;
  }
  co_await nests_.lift(list, fan, std::move(usage));
}

}  // namespace farlist
