// A story among fans that the test itself puts into the list.
#pragma once

#include <numeric>

#include "sim/story.h"

namespace farlist::sim::fans {

using Times = std::vector<uint64_t>;

// All these fans are in one price level. Stone i has the time 1024 + 8 * i, and the id zero.
constexpr int64_t kLevel = 1000;
constexpr Key at_time(uint64_t time) { return {kLevel, time, 0}; }
constexpr Slices kSlices{at_time(1024), 64 + 3};
constexpr uint64_t time_of(uint32_t stone) { return kSlices.key_of(stone).time; }
// Those that begin with their level. Their lifter searches only once it has marked them.
constexpr Slices kEarlySlices{at_time(0), kSlices.shift};
constexpr uint64_t kBeyond = 2000;

constexpr Shape kIndexed{.slots_per_home = 24, .pages_per_home = 2, .fans_per_home = 1};
constexpr Shape kUnindexed{.slots_per_home = 40, .pages_per_home = 0, .fans_per_home = 1};

inline Prices first_prices(size_t count) {
  Prices prices(count);
  std::iota(prices.rbegin(), prices.rend(), 1);
  return prices;
}

// A list of some entries at low prices, and then the level, which begins with an entry at time 1.
// One block serves for every fan, unless the test says otherwise.
class FanStory : public Story {
 public:
  explicit FanStory(const Shape& shape, size_t entries = 1)
      : Story(first_prices(shape.pages_per_home == 0 ? entries : 24), shape) {
    first = add(1);
  }

  Pointer stone(uint32_t index) const { return Pointer::to_stone(fan.pointer, index); }
  Slot on_mirror(Pointer node) { return world().slot(placement(node).mirror, node); }
  Address header(uint32_t word) {
    return fan.pointer.address(world().geometry().fans()).word(word);
  }
  static Engine& engine(Caller& client) { return client.process().engine(); }

  // Inserts an entry, and sees its linked bit set and its hint stored.
  Pointer add(uint64_t time) {
    const Handle handle = run(helper_, helper_.insert(list(), at_time(time), time)).value();
    quieten();
    return sim::slot_of(handle);
  }
  void erase_hint(Pointer entry) {
    run(helper_, erasing_hint(engine(helper_), on_mirror(entry)));
    quieten();
  }
  Times times(uint64_t from = 0) {
    Caller& reader = new_puppet();
    const std::vector<Entry> entries = run(reader, reader.walk(list(), at_time(from))).value();
    Times times;
    for (const Entry& entry : entries) times.push_back(entry.key.time);
    return times;
  }

  // The steps of a paver.
  void write_fan(Pointer next) {
    const Pointer block(fan_home, world().geometry().fans().first, 0);
    const Era era = engine(janitor()).memory().homes().era();
    const Claim claim = on_mirror(Pointer::to_stone(block, 0)).claim.taken_in(era);
    fan = {Pointer(block.home(), block.index(), claim.generation()), claim};
    world().note_change(block.address(world().geometry().fans()), era);
    forge(header(Slot::kClaimWord), claim.word());
    run(janitor(), writing(engine(janitor()).memory(), next));
  }
  Link leading_to_fan(Pointer pred, uint32_t from) {
    return on_mirror(pred).link.pointing_to(stone(from));
  }
  void link_fan(Pointer pred, uint32_t from = 0) {
    write_fan(on_mirror(pred).link.target());
    forge(link_of(pred), leading_to_fan(pred, from).word());
  }
  void set_linked_bit(uint32_t from = 0) {
    forge(header(Slot::kOwnerWord), on_mirror(stone(0)).owner.as_linked(from).word());
  }
  void hint_at_fan(uint32_t from = 0) {
    const Cell cell = Cell::of(FanHint(fan.pointer, slices, from).hint());
    helper_.process().spawn(putting(engine(helper_), {list(), 0, true, slices.key_of(from), cell}));
    quieten();
  }
  void lay_fan(Pointer pred, uint32_t from = 0) {
    link_fan(pred, from);
    set_linked_bit(from);
    if (root().page()) hint_at_fan(from);
  }

  Outcome<Result<void>> start_lifting(Caller& lifter) {
    return start(lifter, engine(lifter).lifter().lift({fan}));
  }
  Result<void> lift(Caller& lifter) {
    const Result<void> lifted = finish(start_lifting(lifter));
    run(lifter, engine(lifter).settle());
    return lifted;
  }
  Cue marking() {
    return [this](const Access& access) {
      return access.is_cas() && access.at_stone(world().geometry());
    };
  }
  Cue reading_the_fan() {
    return [this](const Access& access) { return access.in_fan(world().geometry()); };
  }

  Pointer first;
  Held fan;
  // Of the next fan.
  HomeId fan_home = world().homes() - 1;
  Slices slices = kSlices;

 private:
  void quieten() {
    run(helper_, engine(helper_).settle());
    world().timeline().run_for(20 * kMillisecond);
  }
  Task<> writing(Memory& memory, Pointer next) {
    Operation operation = memory.begin();
    Round round(Attempt(operation, fan.claim.era()));
    Fan::write(round, fan, list(), slices, next);
    co_await round.run();
  }
  static Task<> putting(Engine& engine, Tree::Put put) {
    engine.tree().put(put);
    co_return;
  }
  static Task<> erasing_hint(Engine& engine, Slot entry) {
    engine.index().remove_all(std::span(&entry, 1));
    co_return;
  }

  Caller& helper_ = new_puppet();
};

}  // namespace farlist::sim::fans
