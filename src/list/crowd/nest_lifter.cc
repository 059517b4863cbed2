#include "list/crowd/nest_lifter.h"

#include <algorithm>

#include "list/tuning.h"

namespace farlist {
namespace {

// Reads the header of `fan`, if there is one, with the look.
Task<Result<void>> look_at(Attempt attempt, FanUsage& usage, Fan* fan) {
  Round round(attempt);
  if (fan != nullptr) round.read_array(*fan);
  usage.add_look(round);
  co_await round.run();
  co_return Result<void>();
}

// Whether it has been linked into the list and is not retired. Its stones may all be marked, by a
// lifter that has stopped.
bool awaits_lifting(const Fan& fan, List list) {
  return fan.is_fan_of(list) && fan.owner().linked() && fan.claim().held();
}

Laid as_laid(const Fan& fan) { return {fan.held(), fan.slices(), fan.owner().first_stone()}; }

}  // namespace

void FanUsage::add_look(Round& round) {
  constexpr Results::Scanner kCount = [](void* target, std::span<const uint64_t> words) {
    FanUsage& usage = *static_cast<FanUsage*>(target);
    usage = FanUsage(usage.fan);
    usage.claim = Claim(words.front());
    for (uint32_t i = 0; i < Slices::kCount; ++i) {
      const Link link(words[1 + i]);
      if (link.target().is_stone() && link.target().block() != usage.fan.block()) {
        usage.later.push_back(link.target());
      }
      if (i != Slices::kLast && !link.marked()) usage.changes += link.version();
    }
  };
  const Address first = link_of(Pointer::to_stone(fan.fan(), 0));
  round.read_hints(first.home, {this, kCount}).read(first.offset - kWordBytes, 1 + Slices::kCount);
}

// Some inner fans show only with a later look, since they lay behind an entry or are new.
Task<> NestLifter::lift(List list, Laid fan, FanUsage usage) {
  std::vector<Pointer> stones;
  for (int pass = 0; pass < tuning::kMostPassesOfALift; ++pass) {
    if (pass != 0) {
      const auto body = [&](Attempt attempt) { return look_at(attempt, usage, nullptr); };
      std::ignore = co_await memory_.retry(memory_.begin(), body);
    }
    stones.insert(stones.end(), usage.later.begin(), usage.later.end());
    const Nested nested = co_await lift_nested(list, fan, stones);
    if (nested == Nested::kLeft) co_return;  // I1
    if (nested == Nested::kNone) break;
  }
  const std::vector<Held> own{fan.block};
  std::ignore = co_await lift_all(own, stones);
  std::ignore = co_await lift_nested(list, fan, stones);
}

Task<> NestLifter::lift(Held block) {
  FanUsage usage(Pointer::to_stone(block.pointer, 0));
  const auto fan = std::make_unique<Fan>(usage.fan, Slices::kLast);
  const auto body = [&](Attempt attempt) { return look_at(attempt, usage, fan.get()); };
  const Result<void> seen = co_await memory_.retry(memory_.begin(), body);
  if (!seen) co_return;
  const List list = fan->owner().list();
  if (fan->claim() == block.claim && fan->is_fan_of(list)) {
    const Laid laid = as_laid(*fan);
    co_return co_await lift(list, laid, std::move(usage));
  }
  std::vector<Held> unwritten(1, block);
  std::ignore = co_await lifter_.lift(std::move(unwritten));
}

// Leaves in `stones` those of the further fans that it has met.
Task<NestLifter::Nested> NestLifter::lift_nested(List list, Laid around,
                                                 std::vector<Pointer>& stones) {
  if (around.slices.is_ladder) co_return Nested::kNone;  // A crowd may outlast its ladder.
  if (stones.empty()) co_return Nested::kNone;
  std::vector<Laid> fans;
  const auto body = [&](Attempt attempt) {
    return find_nested(attempt, list, around, stones, fans);
  };
  const Result<void> found = co_await memory_.retry(memory_.begin(), body);
  if (!found) co_return Nested::kLeft;
  stones.clear();
  if (fans.empty()) co_return Nested::kNone;
  std::ranges::stable_sort(fans, {}, [](const Laid& one) { return one.slices.key_of(one.first); });
  std::vector<Held> blocks;
  for (const Laid& one : fans) blocks.push_back(one.block);
  const bool are_lifted = co_await lift_all(blocks, stones, around.block);
  co_return are_lifted ? Nested::kLifted : Nested::kLeft;
}

Task<bool> NestLifter::lift_all(const std::vector<Held>& blocks, std::vector<Pointer>& others,
                                Held around) {
  const uint64_t resignations = resignations_;
  for (int tries = 0; tries < tuning::kTriesToLift && resignations_ == resignations; ++tries) {
    const Result<void> lifted = co_await lifter_.lift(blocks, &others, around);
    if (lifted) co_return true;
  }
  co_return false;
}

// Gives the fans that lie within `around`, and to which `stones` lead or those of others of them.
Task<Result<void>> NestLifter::find_nested(Attempt attempt, List list, Laid around,
                                           std::vector<Pointer> stones, std::vector<Laid>& fans) {
  fans.clear();
  const Slices outer = around.slices;
  absl::flat_hash_set<uint32_t> known{Pointer::to_stone(around.block.pointer, 0).block()};
  Round round(attempt);
  for (int depth = 0; !stones.empty() && depth < tuning::kDeepestNestLifted; ++depth) {
    std::deque<std::pair<Fan, FanUsage>> nested;
    for (const Pointer stone : std::exchange(stones, {})) {
      if (!could_be_stone(memory_, stone) || !known.insert(stone.block()).second) continue;
      auto& [fan, usage] = nested.emplace_back(Fan(stone, Slices::kLast), FanUsage(stone));
      round.read_array(fan);
      usage.add_look(round);
    }
    co_await round.run();
    for (const auto& [fan, usage] : nested) {
      if (!awaits_lifting(fan, list)) continue;  // S2
      if (fan.slices().has_hint) continue;       // It may be in use, and has a warden of its own.
      if (!outer.covers(fan.slices().key_of(Slices::kLast))) continue;
      fans.push_back(as_laid(fan));
      stones.insert(stones.end(), usage.later.begin(), usage.later.end());
    }
  }
  co_return Result<void>();
}

}  // namespace farlist
