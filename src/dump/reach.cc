#include "dump/reach.h"

#include <algorithm>

namespace farlist {
namespace {

// So few words that they cannot clog a link.
constexpr size_t kHomesAskedAtOnce = 256;

Task<Result<void>> read_a_word(Attempt attempt, HomeId home) {
  co_await attempt.memory().read(attempt.timeless(), Address{home, header::kMinEra});
  co_return Result<void>();
}

// One of several workers, which ask each of the homes from `next` on once.
Task<> ask_once(Memory& memory, size_t& next, std::vector<HomeId>& failed) {
  while (next < memory.homes().count()) {
    const auto home = static_cast<HomeId>(next++);
    const auto body = [home](Attempt attempt) { return read_a_word(attempt, home); };
    const Step<Result<void>> step = co_await memory.try_once(Urgency::kNow, kTimeless, body);
    if (!step) failed.push_back(home);
  }
}

Task<> ask_until_late(Memory& memory, HomeId home, std::vector<HomeId>& failed) {
  const auto body = [home](Attempt attempt) { return read_a_word(attempt, home); };
  const Result<void> read = co_await memory.retry(memory.begin(), body);
  if (!read && read.error() != Error::kLost) failed.push_back(home);
}

// Those that fail at first share one deadline, however many they are.
Task<std::vector<HomeId>> ask_all(Memory& memory) {
  size_t next = 0;
  std::vector<HomeId> doubtful;
  Group group(memory.scheduler());
  for (size_t i = 0; i < kHomesAskedAtOnce; ++i) group.spawn(ask_once(memory, next, doubtful));
  co_await group.join();
  std::vector<HomeId> failed;
  for (const HomeId home : doubtful) group.spawn(ask_until_late(memory, home, failed));
  co_await group.join();
  std::ranges::sort(failed);
  co_return failed;
}

// Such an operation does without the index (B12).
Operation begin_without_index(Memory& memory) {
  Operation operation = memory.begin();
  operation.has_met_unproven_home = true;
  operation.passes_doom = false;
  return operation;
}

}  // namespace

std::vector<HomeId> homes_out_of_reach(Engine& engine) {
  return engine.run(ask_all(engine.memory()));
}

void write_off(Engine& engine, const std::vector<HomeId>& homes) {
  engine.memory().write_off(homes);
  engine.memory().repair().never_seal();
}

Task<Result<List>> open_without_index(Engine& engine, Name name) {
  const auto body = [&catalogue = engine.catalogue(), name](Attempt attempt) {
    return catalogue.open(attempt, name);
  };
  return engine.memory().retry(begin_without_index(engine.memory()), body);
}

Task<Result<void>> advance_without_index(Engine& engine, Cursor& cursor, size_t limit,
                                         std::vector<Entry>& out, Vigil& vigil) {
  const auto body = [&walker = engine.walker(), &cursor, limit, &out, &vigil](Attempt attempt) {
    return walker.advance(attempt, cursor, limit, out, {.statuses = &vigil.statuses()});
  };
  return engine.memory().retry(begin_without_index(engine.memory()), body);
}

}  // namespace farlist
