#include "registrar.h"

#include <algorithm>
#include <string>

namespace outside {
namespace {

using farlist::Result;
using farlist::Task;

// These lists are never dropped, so the names are rationed. They last for 17 minutes.
constexpr uint32_t kNames = kKeysOfList[kCatalogue];
constexpr uint64_t kTickNs = 500'000'000;
constexpr uint64_t kNamesPerTick = 2;
constexpr uint64_t kStride = 1531;  // Odd, so that it comes by every name, and far from the last.
constexpr int kMostRepetitions = 3;
constexpr uint64_t kTaken = 1;  // The value of every name.

// All have four digits, and so sort like their keys.
std::string name_of(uint32_t key) { return "named." + std::to_string(1000 + key); }

uint32_t key_of(const std::string& name) {
  static const std::vector<std::string> kAll = [] {
    std::vector<std::string> all(kNames);
    for (uint32_t key = 0; key < kNames; ++key) all[key] = name_of(key);
    return all;
  }();
  const auto found = std::ranges::lower_bound(kAll, name);
  return found != kAll.end() && *found == name ? found - kAll.begin() : kGarbageKey;
}

uint16_t key_at(uint64_t tick, uint64_t turn) {
  return (tick * kNamesPerTick + turn) * kStride % kNames;
}

}  // namespace

Task<uint64_t> Registrar::next_tick() {
  const uint64_t now = now_ns();
  co_await client_.sleep(std::chrono::nanoseconds(kTickNs - now % kTickNs));
  co_return now / kTickNs + 1;
}

Task<> Registrar::create_at_next_tick() {
  const uint64_t tick = co_await next_tick();
  for (uint64_t turn = 0; turn < kNamesPerTick; ++turn) co_await create(key_at(tick, turn));
}

Task<> Registrar::look_at_next_tick() {
  const uint64_t tick = co_await next_tick();
  for (uint64_t turn = 0; turn < kNamesPerTick; ++turn) {
    co_await open(key_at(tick, turn));
    co_await names();
  }
}

Task<> Registrar::create(uint16_t key) {
  Doubts doubts;
  for (int repetitions = 0; repetitions <= kMostRepetitions; ++repetitions) {
    Call& call =
        scribe_.begin({.value = kTaken, .key = key, .list = kCatalogue, .verb = Verb::kInsert});
    const Result<farlist::List> list = co_await client_.create(name_of(key));
    if (list) call.expected = list->id;
    Scribe::end(call, answer_of(list));
    if (!doubts.remain_after(call)) break;
  }
}

Task<> Registrar::open(uint16_t key) {
  Call& call =
      scribe_.begin({.value = kTaken, .key = key, .list = kCatalogue, .verb = Verb::kFind});
  const Result<farlist::List> list = co_await client_.open(name_of(key));
  if (list) call.expected = list->id;
  const bool absent = !list && list.error() == farlist::Error::kNoSuchList;
  Scribe::end(call, absent ? Answer::kAbsent : answer_of(list));
}

Task<> Registrar::names() {
  Call& call = scribe_.begin({.list = kCatalogue, .verb = Verb::kWalk});
  const Result<std::vector<std::string>> names = co_await client_.names();
  std::vector<Sighting> seen;
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    if (name.starts_with("outside.") || name.starts_with("day.")) continue;
    seen.push_back({key_of(name), kTaken});
  }
  scribe_.end_walk(call, seen, names ? kNames : 0, answer_of(names));
}

}  // namespace outside
