#include "floor/lanes.h"

#include <algorithm>
#include <cstdlib>

#include "client/engine.h"

namespace farlist::floor {
namespace {

size_t setting(const char* name, size_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtoul(text, nullptr, 10) : otherwise;
}

}  // namespace

size_t lanes_of(BookId book) {
  static const size_t lanes = setting("FARLIST_LANES", 1);
  static const size_t books = setting("FARLIST_LANED_BOOKS", SIZE_MAX);
  return book < books ? lanes : 1;
}

List lane_for(std::span<const List> lanes, const Key& key) {
  return lanes[mix(key.price ^ mix(key.time ^ mix(key.id))) % lanes.size()];
}

MergedWalk::MergedWalk(AsyncClient& client, std::span<const List> lanes) : client_(client) {
  for (const List list : lanes) lanes_.push_back({.list = list});
}

Task<> MergedWalk::read(Lane& lane, size_t limit) {
  const auto next = co_await client_.scan(lane.list, *lane.from, limit, lane.entries, &lane.cost);
  if (next) lane.from = *next;
  if (!next) error_ = next.error();
  if (!next && !lane.entries.empty()) lane.from = lane.entries.back().key.successor();
}

Task<Result<bool>> MergedWalk::advance(size_t limit, std::vector<Entry>& out, Cost* cost) {
  // Lanes are uneven, so each is asked for twice its share.
  const size_t share = std::min(limit, 2 * limit / lanes_.size() + 1);
  error_.reset();
  Group group(client_.engine().scheduler());
  for (Lane& lane : lanes_) {
    lane.cost = {};
    if (lane.from && lane.entries.size() <= share / 2) group.spawn(read(lane, share));
  }
  co_await group.join();

  uint32_t round_trips = 0;
  std::optional<Key> horizon;
  for (const Lane& lane : lanes_) {
    round_trips = std::max(round_trips, lane.cost.round_trips);
    if (lane.from && (!horizon || *lane.from < *horizon)) horizon = lane.from;
  }
  if (cost != nullptr) cost->round_trips += round_trips;
  if (error_) co_return tl::unexpected(*error_);

  for (const Lane& lane : lanes_) {
    const auto end = horizon ? std::ranges::lower_bound(lane.entries, *horizon, {}, &Entry::key)
                             : lane.entries.end();
    const auto added = out.insert(out.end(), lane.entries.begin(), end);
    std::ranges::inplace_merge(out, added, {}, &Entry::key);
  }
  if (out.size() > limit) out.resize(limit);
  bool more = horizon.has_value();
  for (Lane& lane : lanes_) {
    std::erase_if(lane.entries,
                  [&](const Entry& entry) { return !out.empty() && entry.key <= out.back().key; });
    more |= !lane.entries.empty();
  }
  co_return more;
}

Task<Result<Entry>> first_of(AsyncClient& client, std::span<const List> lanes, Cost* cost) {
  if (lanes.size() == 1) co_return co_await client.first(lanes[0], cost);
  MergedWalk walk(client, lanes);
  std::vector<Entry> entries;
  for (;;) {
    const Result<bool> more = co_await walk.advance(1, entries, cost);
    if (!more) co_return tl::unexpected(more.error());
    if (!entries.empty()) co_return entries.front();
    if (!*more) co_return tl::unexpected(Error::kAbsent);
  }
}

}  // namespace farlist::floor
