#include "list/core/recent.h"

#include <algorithm>
#include <utility>

#include "list/tuning.h"

namespace farlist {
namespace {

bool is_of(const RecentInsert& insert, List list, const Key& key) {
  return insert.key == key && insert.self() && insert.list() == list;
}

Held held_of(uint32_t block, Claim claim) {
  return {Pointer::to_block(block, claim.generation()), claim};
}

}  // namespace

RecentInsert& OwnEntries::add_recent(List list, const Key& key, Era now) {
  constexpr size_t kRoomForEachInsertOfAnEra = 4;
  if (std::exchange(counted_in_, now) != now) added_ = 0;
  if (++added_ * kRoomForEachInsertOfAnEra > recent_.size() &&
      recent_.size() < tuning::kMostRecentInserts) [[unlikely]] {
    for (const Room& room : std::exchange(recent_, std::vector<Room>(2 * recent_.size()))) {
      const RecentInsert& insert = room.insert;
      if (insert.self()) make_room(hash_of(insert.list(), insert.key), now) = insert;
    }
  }
  return make_room(hash_of(list, key), now);
}

RecentInsert& OwnEntries::make_room(uint64_t hash, Era now) {
  const auto era_in = [](const RecentInsert& room) { return room.self() ? room.claim.era() : 0; };
  RecentInsert* room = &room_for(hash);
  if (room->self() && leaves_time(era_in(*room), now) &&
      era_in(second_room_for(hash)) < era_in(*room)) {
    room = &second_room_for(hash);
  }
  if (room->self()) let_rest(*room);
  return *room;
}

RecentInsert* OwnEntries::find_recent(uint64_t hash, List list, const Key& key) {
  if (is_of(room_for(hash), list, key)) return &room_for(hash);
  return is_of(second_room_for(hash), list, key) ? &second_room_for(hash) : nullptr;
}

void OwnEntries::let_rest(const RecentInsert& insert) {
  add({static_cast<uint32_t>(hash_of(insert.list(), insert.key)), insert.self().block(),
       insert.claim});
}

void OwnEntries::add_resting(const Slot& entry) {
  add({static_cast<uint32_t>(hash_of(entry.owner.list(), entry.key)), entry.self.block(),
       entry.claim});
}

void OwnEntries::add(const Resting& entry) {
  constexpr size_t kEntriesOfABusyBucket = 3;  // On average. One in a hundred is then full.
  if (resting_count_ >= kEntriesOfABusyBucket * resting_.size() &&
      resting_.size() * sizeof(Bucket) < tuning::kMostBytesOfRestingEntries) [[unlikely]] {
    resting_count_ = 0;
    for (const Bucket& bucket : std::exchange(resting_, std::vector<Bucket>(2 * resting_.size()))) {
      for (const Resting& older : bucket.entries) {
        if (older.block != 0) put(older);
      }
    }
  }
  put(entry);
}

// The oldest makes way, since others have most likely removed it. A vacancy is older than any.
void OwnEntries::put(const Resting& entry) {
  Resting* place = find_resting(entry.hash);
  if (place == nullptr) {
    place = &*std::ranges::min_element(bucket_for(entry.hash).entries, {},
                                       [](const Resting& other) { return other.claim.era(); });
  }
  resting_count_ += static_cast<size_t>(place->block == 0);
  *place = entry;
}

OwnEntries::Resting* OwnEntries::find_resting(uint32_t hash) {
  for (Resting& entry : bucket_for(hash).entries) {
    if (entry.hash == hash && entry.block != 0) return &entry;
  }
  return nullptr;
}

std::optional<RecentInsert> OwnEntries::take_recent(List list, const Key& key, Era since) {
  RecentInsert* const insert = find_recent(hash_of(list, key), list, key);
  if (insert == nullptr || insert->claim.era() < since) return std::nullopt;
  const RecentInsert taken = *insert;
  insert->pred_link = Link();  // I2
  return taken;
}

std::optional<Held> OwnEntries::find(List list, const Key& key) {
  const uint64_t hash = hash_of(list, key);
  if (const RecentInsert* const insert = find_recent(hash, list, key)) {
    return Held{insert->self(), insert->claim};
  }
  const Resting* const entry = find_resting(hash);
  return entry != nullptr ? std::optional(held_of(entry->block, entry->claim)) : std::nullopt;
}

std::optional<Held> OwnEntries::find_unhinted(List list, const Key& key) {
  const RecentInsert* const insert = find_recent(hash_of(list, key), list, key);
  if (insert == nullptr || insert->hinted != 0) return std::nullopt;
  return Held{insert->self(), insert->claim};
}

std::optional<Held> OwnEntries::take(List list, const Key& key) {
  if (const auto insert = take_recent(list, key, 0)) return Held{insert->self(), insert->claim};
  Resting* const entry = find_resting(hash_of(list, key));
  if (entry == nullptr) return std::nullopt;
  --resting_count_;
  const Resting taken = std::exchange(*entry, {});  // I2
  return held_of(taken.block, taken.claim);
}

// A claim never repeats a value, so it names one use of its slot.
bool OwnEntries::take_right(const Slot& entry) {
  const std::optional<Held> written = take(entry.owner.list(), entry.key);
  return written && written->pointer == entry.self && written->claim == entry.claim;
}

}  // namespace farlist
