// Where this client has put its entries. Orders are nearly always cancelled by whoever entered
// them, and such a cancel needs no search.
//
// Most are cancelled within milliseconds, and in a quiet part of a list nothing has changed around
// them by then. So of a *recent* insert the client remembers the links too, and neither its cancel
// nor its unlink has to read anything.
//
// I1: A RecentInsert's pointers and links are those of an attempt in the era of its claim. Without
//     another look they may be used only in that era (H3).
// I2: An entry is added once, by the call that has written it. So whoever takes it out is the only
//     one with the *right* to sign its mark (remover.h).
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "base/random.h"
#include "slots/slot.h"

namespace farlist {

inline uint64_t hash_of(List list, const Key& key) {
  return mix((key.id + list.id) * 0x9e3779b97f4a7c15 + key.time + key.price);
}

// What an insert saw and did. It is packed into one cache line, so that a cancel misses only once.
// That is why the list's id is in two halves, and the entry's own pointer only in `pred_link`.
struct RecentInsert {
  Key key;
  Link link;
  Claim claim;
  Link pred_link;  // Which leads to the entry.
  uint64_t pred_bits : Pointer::kBits = 0;
  uint64_t list_high : 16 = 0;
  uint64_t cell : 7 = 0;  // Of its hint.
  uint64_t hinted : 1 = 1;
  uint64_t leaf_bits : Pointer::kBits = 0;  // Of its hint, or null if that is not known.
  uint64_t list_low : 16 = 0;

  RecentInsert() = default;
  RecentInsert(const Slot& entry, Pointer pred, Link pred_link, bool hinted, Pointer leaf,
               uint8_t cell)
      : key(entry.key),
        link(entry.link),
        claim(entry.claim),
        pred_link(pred_link),
        pred_bits(pred.bits()),
        list_high(entry.owner.list().id >> 16),
        cell(cell),
        hinted(hinted ? 1 : 0),
        leaf_bits(leaf.bits()),
        list_low(entry.owner.list().id) {}

  List list() const {
    return {static_cast<uint32_t>(list_high) << 16 | static_cast<uint32_t>(list_low)};
  }
  Pointer self() const { return pred_link.target(); }
  Pointer pred() const { return Pointer(pred_bits); }
  Pointer leaf() const { return Pointer(leaf_bits); }
  // The entry as it was inserted, but for its value.
  Slot entry() const {
    Slot slot{
        .owner = Owner(list(), Owner::kEntry, claim), .key = key, .claim = claim, .self = self()};
    slot.set_link(link);
    return slot;
  }
};
static_assert(sizeof(RecentInsert) == kLineBytes);

// Two caches, each of which forgets whatever is in the way. That of recent inserts grows with their
// rate. What it forgets goes to that of *resting* entries, which grows with their number.
class OwnEntries {
 public:
  // The room for an insert, to be filled at once.
  RecentInsert& add_recent(List list, const Key& key, Era now);
  void add_resting(const Slot& entry);

  // Forgets the key's insert and returns it, with the right, if it was made in `since` or later.
  std::optional<RecentInsert> take_recent(List list, const Key& key, Era since);
  // Where an entry with the key probably is. It is only a hint.
  std::optional<Held> find(List list, const Key& key);
  // The same, only for a recent insert that has no hint in the index.
  std::optional<Held> find_unhinted(List list, const Key& key);
  // Forgets the entry's key. Gives whether this client had written that very entry.
  bool take_right(const Slot& entry);
  void forget(List list, const Key& key) { take(list, key); }

  void prefetch(List list, const Key& key) { prefetch_line(&room_for(hash_of(list, key))); }
  void prefetch_resting(List list, const Key& key) {
    prefetch_line(&bucket_for(hash_of(list, key)));
  }

 private:
  struct alignas(kLineBytes) Room {
    RecentInsert insert;
  };
  struct Resting {
    uint32_t hash = 0;  // Of the list and the key.
    uint32_t block = 0;
    Claim claim;
  };
  struct alignas(kLineBytes) Bucket {
    std::array<Resting, 2 * kLineBytes / sizeof(Resting)> entries;
  };

  // A key has two rooms, and takes the second only while the first holds another young entry.
  RecentInsert& room_for(uint64_t hash) { return recent_[hash & (recent_.size() - 1)].insert; }
  RecentInsert& second_room_for(uint64_t hash) { return room_for(hash ^ 1); }
  RecentInsert* find_recent(uint64_t hash, List list, const Key& key);
  Bucket& bucket_for(uint32_t hash) { return resting_[hash & (resting_.size() - 1)]; }
  RecentInsert& make_room(uint64_t hash, Era now);
  Resting* find_resting(uint32_t hash);
  std::optional<Held> take(List list, const Key& key);
  void let_rest(const RecentInsert& insert);
  void add(const Resting& entry);
  void put(const Resting& entry);

  std::vector<Room> recent_ = std::vector<Room>(2);
  Era counted_in_ = 0;
  size_t added_ = 0;  // In that era.
  std::vector<Bucket> resting_ = std::vector<Bucket>(1);
  size_t resting_count_ = 0;
};

}  // namespace farlist
