// I1: A lane has been read up to its `from`. So all keys below the least `from` are known, and only
//     those are delivered.
#include "farlist/lanes.h"

#include <algorithm>

#include "base/check.h"
#include "client/engine.h"

namespace farlist {
namespace {

constexpr size_t kReadAheadDivisor = 32;
constexpr size_t kMostReadAhead = 128;

auto first_from(std::vector<Entry>& entries, const std::optional<Key>& key) {
  return key ? std::ranges::lower_bound(entries, *key, {}, &Entry::key) : entries.end();
}

}  // namespace

std::string lane_name(std::string_view book, size_t index, size_t count) {
  if (count == 1) return std::string(book);
  return std::string(book) + "." + std::to_string(index + 1) + "of" + std::to_string(count);
}

// All clients of a cluster must agree on this hash, whatever their versions.
List lane_for(Lanes lanes, const Key& key) {
  FARLIST_CHECK(!lanes.empty());
  if (lanes.size() == 1) return lanes.front();
  return lanes[mix(key.price ^ mix(key.time ^ mix(key.id))) % lanes.size()];
}

Task<Result<Entry>> first_of(AsyncClient& client, Lanes lanes, Cost* cost) {
  MergedWalk walk(client, lanes);
  std::vector<Entry> entries;
  while (entries.empty()) {
    if (walk.at_end()) co_return tl::unexpected(Error::kAbsent);
    const Result<void> outcome = co_await walk.advance(1, entries, cost);
    if (!outcome) co_return tl::unexpected(outcome.error());
  }
  co_return entries.front();
}

MergedWalk::MergedWalk(AsyncClient& client, Lanes lanes, Key from) : client_(client) {
  FARLIST_CHECK(!lanes.empty());
  lanes_.reserve(lanes.size());
  for (const List list : lanes) lanes_.push_back({.list = list, .from = from});
}

bool MergedWalk::at_end() const {
  return std::ranges::none_of(lanes_,
                              [](const Lane& lane) { return lane.from || !lane.unsent.empty(); });
}

Task<Result<void>> MergedWalk::advance(size_t limit, std::vector<Entry>& out, Cost* cost) {
  for (Lane& lane : lanes_) {
    lane.outcome = {};
    lane.cost = {};
  }
  if (lanes_.size() > 1) {
    co_await refill(limit);
    merge(limit, out);
  } else if (!at_end()) {
    co_await read(lanes_.front(), limit, out);
  }

  uint32_t round_trips = 0;
  Result<void> outcome;
  for (const Lane& lane : lanes_) {
    round_trips = std::max(round_trips, lane.cost.round_trips);
    if (!lane.outcome) outcome = lane.outcome;
  }
  if (cost != nullptr) cost->round_trips += round_trips;
  co_return outcome;
}

Task<> MergedWalk::read(Lane& lane, size_t limit, std::vector<Entry>& into) {
  const size_t before = into.size();
  const Result<std::optional<Key>> next =
      co_await client_.scan(lane.list, *lane.from, limit, into, &lane.cost);
  if (next) {
    lane.from = *next;
  } else {
    lane.outcome = tl::unexpected(next.error());
    if (into.size() != before) lane.from = into.back().key.successor();
  }
}

// Lanes are uneven, and the emptiest holds up the rest, so each is asked for twice its share. Among
// many lanes that is less than the leaf of hints that has to be read anyway, so a walk that asks
// for much reads ahead.
Task<> MergedWalk::refill(size_t limit) {
  const size_t share = limit / lanes_.size();
  const size_t ahead = std::min(limit / kReadAheadDivisor, kMostReadAhead);
  const size_t asked = std::max(share + std::min(share + 1, limit - share), ahead);
  Group group(client_.engine().scheduler());
  for (Lane& lane : lanes_) {
    if (lane.from && lane.unsent.size() <= share) group.spawn(read(lane, asked, lane.unsent));
  }
  co_await group.join();
}

void MergedWalk::merge(size_t limit, std::vector<Entry>& out) {
  std::optional<Key> known_below;  // I1
  for (const Lane& lane : lanes_) {
    if (lane.from && (!known_below || *lane.from < *known_below)) known_below = lane.from;
  }

  // A heap of the lanes' first entries that are still to come.
  using Run = std::span<const Entry>;
  const auto later = [](Run a, Run b) { return a.front().key > b.front().key; };
  std::vector<Run> runs;
  for (Lane& lane : lanes_) {
    const Run run(lane.unsent.begin(), first_from(lane.unsent, known_below));
    if (!run.empty()) runs.push_back(run);
  }
  if (runs.empty() || limit == 0) return;
  std::ranges::make_heap(runs, later);
  for (; limit != 0 && !runs.empty(); --limit) {
    std::ranges::pop_heap(runs, later);
    out.push_back(runs.back().front());
    runs.back() = runs.back().subspan(1);
    if (runs.back().empty()) {
      runs.pop_back();
    } else {
      std::ranges::push_heap(runs, later);
    }
  }

  for (Lane& lane : lanes_) {
    lane.unsent.erase(lane.unsent.begin(), first_from(lane.unsent, out.back().key.successor()));
  }
}

}  // namespace farlist
