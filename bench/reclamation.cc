// What it costs to keep a far list's memory safe from reuse: farlist's expiring eras, against small
// models of plain epochs and of hazard pointers. All three run on the simulated cluster, with the
// same mirrored words, so the figures are counts and do not depend on the machine.
#include <deque>

#include "sim/world.h"

namespace farlist::sim {
namespace {

constexpr uint32_t kEntries = 1000;
constexpr Nanos kCancelPeriod = kMillisecond;
constexpr size_t kRetiredPerScan = 40;  // As many as farlist stamps at a time at this rate.
constexpr uint32_t kSlotsPerHome = 2000;
constexpr uint32_t kPagesPerHome = 16;
const Temperament kNear{.latency = 5 * kMicrosecond};

class Scheme {
 public:
  virtual ~Scheme() = default;
  virtual Task<> fill(Process& writer) = 0;
  virtual Task<> walk(Process& reader) = 0;
  // Those that the reader has waited for.
  virtual uint64_t round_trips(const Process& reader) const { return reader.stats().round_trips; }
  // Puts a new entry in the place of the first.
  virtual Task<> churn(Process& writer) = 0;
  // Slots that have left the list and cannot be used yet.
  virtual size_t garbage(World& world) = 0;
};

class ExpiringEras final : public Scheme {
 public:
  Task<> fill(Process& writer) override {
    writer.engine().become_janitor();
    co_await join(writer);
    const Result<List> list = co_await writer.client().create("book");
    list_ = list.value();
    for (Key key{kEntries}; key.price != 0; --key.price) {
      co_await writer.client().insert(list_, key, 0);
    }
  }

  Task<> walk(Process& reader) override {
    std::vector<Entry> entries;
    for (std::optional<Key> from = Key::min(); from;) {
      const auto next = co_await reader.client().scan(list_, *from, SIZE_MAX, entries, &cost_);
      from = next.value();
    }
  }

  uint64_t round_trips(const Process& /*reader*/) const override { return cost_.round_trips; }

  Task<> churn(Process& writer) override {
    const Key first{1};
    co_await writer.client().replace(list_, first, 0, 0);
  }

  size_t garbage(World& world) override {
    size_t count = 0;
    for (HomeId home = 0; home < world.homes(); ++home) {
      const Site site = world.route(home).at.primary;
      const Era floor = world.words(site)[header::kMinEra / kWordBytes];
      for (uint32_t i = world.geometry().slots().first; i < world.geometry().slots().end; ++i) {
        const Slot slot = world.slot(site, Pointer(home, i, 0));
        const bool cancelled = slot.owner.written_under(slot.claim) && slot.link.marked();
        count += static_cast<size_t>(slot.claim.held() ? cancelled : !slot.claim.free(floor));
      }
    }
    return count;
  }

 private:
  List list_;
  Cost cost_;
};

// A list of bare links, with one writer who owns all free slots, and one reader who has a word or
// two in which to announce itself. Both favour the model.
class Model : public Scheme {
 public:
  Task<> fill(Process& writer) override {
    co_await writer.engine().memory().homes().reload();
    for (uint32_t i = 0; i < kSlotsPerHome * Name::kParts; ++i) {
      free_.emplace_back(i % Name::kParts, kHead.index() + 1 + i / Name::kParts, 0);
    }
    for (uint32_t i = 0; i < kEntries; ++i) co_await put_first(writer, first_.target());
  }

  Task<> churn(Process& writer) override {
    const Pointer old = first_.target();
    const Link link(co_await read(writer, link_of(old)));
    co_await swap(writer, link_of(old), link.word(),
                  Link().pointing_to(link.target(), Link::kAnonymous).word());
    co_await put_first(writer, link.target());
    retired_.push_back({old, epoch_});
    if (++cancels_ % kRetiredPerScan == 0) co_await scan(writer);
  }

  size_t garbage(World& /*world*/) override { return retired_.size(); }

 protected:
  struct Retired {
    Pointer slot;
    uint64_t epoch;
  };
  static constexpr Pointer kHead{0, Geometry::kCatalogueSlot, 0};

  static constexpr Address link_of(Pointer slot) { return slot_word(slot, Slot::kLinkWord); }
  // Mirrored, since an announcement that died with a machine would no longer protect anything.
  static constexpr Address shared_word(uint32_t i) { return slot_word(kHead, 2 + i); }

  // Nothing fails here, so no attempt is interrupted.
  static Task<uint64_t> read(Process& process, Address address) {
    Operation operation = begin(process);
    co_return co_await process.engine().memory().read({operation, kTimeless}, address);
  }
  static Task<> write(Process& process, Address address, uint64_t word) {
    Operation operation = begin(process);
    Round round({operation, kTimeless});
    round.write(address, std::span(&word, 1));
    co_await round.run();
  }
  static Task<> swap(Process& process, Address address, uint64_t expected, uint64_t desired) {
    Operation operation = begin(process);
    CasRequest request{address, expected, desired};
    std::ignore =
        co_await process.engine().memory().cas_all({operation, kTimeless}, std::span(&request, 1));
  }
  static Operation begin(Process& process) {
    return {process.engine().memory(), kNever, Urgency::kNow};
  }

  // Frees what the reader's announcement allows.
  virtual Task<> scan(Process& writer) = 0;
  void free_if(auto safe) {
    std::erase_if(retired_, [&](const Retired& retired) {
      if (safe(retired)) free_.push_back(retired.slot);
      return safe(retired);
    });
  }

  uint64_t epoch_ = 0;

 private:
  Task<> put_first(Process& writer, Pointer next) {
    const Pointer slot = free_.at(0);
    free_.pop_front();
    co_await write(writer, link_of(slot), Link(next).word());
    const Link before = std::exchange(first_, first_.pointing_to(slot));
    co_await swap(writer, link_of(kHead), before.word(), first_.word());
  }

  Link first_;
  std::deque<Pointer> free_;
  std::vector<Retired> retired_;
  size_t cancels_ = 0;
};

// The reader announces the epoch in which it began, and the epoch waits for it.
class PlainEpochs final : public Model {
 public:
  Task<> walk(Process& reader) override {
    const uint64_t epoch = co_await read(reader, kEpoch);
    co_await write(reader, kAnnounced, epoch + 1);
    for (Pointer at = kHead; at;) at = Link(co_await read(reader, link_of(at))).target();
    co_await write(reader, kAnnounced, kResting);
  }

 private:
  static constexpr Address kEpoch = shared_word(0);
  static constexpr Address kAnnounced = shared_word(1);
  static constexpr uint64_t kResting = 0;

  Task<> scan(Process& writer) override {
    const uint64_t announced = co_await read(writer, kAnnounced);
    if (announced != kResting && announced != epoch_ + 1) co_return;
    co_await swap(writer, kEpoch, epoch_, epoch_ + 1);
    ++epoch_;
    free_if([this](const Retired& retired) { return retired.epoch + 2 <= epoch_; });
  }
};

// The reader announces each entry, and then sees that the link still leads there. That second look
// shares a round trip with the reading of the entry.
class HazardPointers final : public Model {
 public:
  Task<> walk(Process& reader) override {
    Pointer at = kHead;
    Link link(co_await read(reader, link_of(at)));
    for (uint32_t hops = 0; link.target(); ++hops) {
      co_await write(reader, shared_word(hops % 2), link.target().bits());
      Link again;
      Link next;
      Operation operation = begin(reader);
      Round round({operation, kTimeless});
      round.read(link_of(at), 1, &again);
      round.read(link_of(link.target()), 1, &next);
      co_await round.run();
      if (again != link || next.marked()) co_return co_await walk(reader);
      at = std::exchange(link, next).target();
    }
  }

 private:
  Task<> scan(Process& writer) override {
    const Pointer even(co_await read(writer, shared_word(0)));
    const Pointer odd(co_await read(writer, shared_word(1)));
    free_if([&](const Retired& retired) { return retired.slot != even && retired.slot != odd; });
  }
};

Task<> note_end(Task<> task, bool& ended) {
  co_await task;
  ended = true;
}

void run(World& world, Process& process, Task<> task) {
  bool ended = false;
  process.spawn(note_end(std::move(task), ended));
  world.timeline().run_until([&] { return ended; }, 1000 * kSecond);
}

Task<> keep_churning(Scheme& scheme, Process& writer) {
  Scheduler& scheduler = writer.engine().scheduler();
  for (Nanos due = scheduler.now();; due += kCancelPeriod) {
    co_await scheduler.sleep(due - scheduler.now());
    co_await scheme.churn(writer);
  }
}

size_t peak_garbage(World& world, Scheme& scheme, Nanos duration) {
  constexpr Nanos kSamplePeriod = 7 * kMillisecond;
  size_t peak = 0;
  for (Nanos passed = 0; passed < duration; passed += kSamplePeriod) {
    world.timeline().run_for(kSamplePeriod);
    peak = std::max(peak, scheme.garbage(world));
  }
  return peak;
}

void measure(std::string_view name, Scheme&& scheme, uint32_t pages = 0) {
  World world(1, {.slots_per_home = kSlotsPerHome, .pages_per_home = pages}, false);
  world.found();
  Process& writer = world.add_process(kNear);
  Process& reader = world.add_process(kNear);
  run(world, writer, scheme.fill(writer));
  world.timeline().run_for(kSecond);
  run(world, reader, join(reader));

  run(world, reader, scheme.walk(reader));
  fmt::print("| {} | {:.3f} ", name, static_cast<double>(scheme.round_trips(reader)) / kEntries);

  writer.spawn(keep_churning(scheme, writer));
  fmt::print("| {} ", peak_garbage(world, scheme, 2 * kSecond));
  reader.spawn(scheme.walk(reader));
  const uint64_t mid_walk = reader.stats().round_trips + 3;
  world.timeline().run_until([&] { return reader.stats().round_trips >= mid_walk; }, kSecond);
  reader.pause();
  fmt::print("| {} ", peak_garbage(world, scheme, kSecond));
  fmt::print("| {} |\n", peak_garbage(world, scheme, 9 * kSecond));
  reader.crash();
  writer.crash();
}

}  // namespace
}  // namespace farlist::sim

int main() {
  using namespace farlist::sim;
  fmt::print(
      "| scheme | round trips a hop | garbage, no reader "
      "| reader paused 1 s | 10 s |\n| --- | --- | --- | --- | --- |\n");
  measure("expiring eras, by links alone", ExpiringEras());
  measure("expiring eras, with hints", ExpiringEras(), kPagesPerHome);
  measure("plain epochs", PlainEpochs());
  measure("hazard pointers", HazardPointers());
}
