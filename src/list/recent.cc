#include "list/recent.h"

#include <utility>

#include "base/random.h"

namespace farlist {
namespace {

constexpr size_t kRoomForEachInsertOfAnEra = 2;
constexpr size_t kMostPlacings = 8192;

}  // namespace

RecentInsert& Recent::room_for(List list, const Key& key) {
  const uint64_t hash = mix(mix(key.id + list.id) + key.time + key.price);
  return placings_[hash & (placings_.size() - 1)];
}

RecentInsert& Recent::note(List list, const Key& key, Era now) {
  if (std::exchange(counted_in_, now) != now) noted_ = 0;
  if (++noted_ * kRoomForEachInsertOfAnEra > placings_.size() && placings_.size() < kMostPlacings) {
    placings_.assign(2 * placings_.size(), {});
  }
  return room_for(list, key);
}

std::optional<RecentInsert> Recent::take(List list, const Key& key) {
  RecentInsert& placing = room_for(list, key);
  if (placing.entry.owner.list() != list || placing.entry.key != key) return std::nullopt;
  const RecentInsert taken = placing;
  placing.entry.owner = Owner();
  return taken;
}

}  // namespace farlist
