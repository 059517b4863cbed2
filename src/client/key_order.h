// Keeps a client's calls for one key in the order in which they were made (O1).
//
// The open calls for a key stand in a *convoy*. A call is *held* until all before it have left.
// Convoys are linked through the calls' own frames, so a call allocates nothing, and joins and
// leaves in constant time.
#pragma once

#include <utility>
#include <vector>

#include "base/random.h"
#include "farlist/types.h"

namespace farlist {

class KeyOrder {
 public:
  // What a call does with its key. One that has none stands in no convoy. A batch has a *share* in
  // the convoy of each of its keys.
  enum class Access : uint8_t { kNone, kFind, kCancel, kUpdate, kShare };

  // One call's place in its convoy. It must stay where it is from `join` until `leave`.
  struct Place {
    Key key;
    Place* behind = nullptr;
    Place* next_in_bucket = nullptr;  // Of the last in a convoy: the last of another convoy.
    List list;
    uint32_t hash = 0;  // Of its key, from `join` on.
    Access access = Access::kNone;
    bool held = false;
  };

  // Puts the call at the end of its convoy, and sets `held`.
  void join(Place& place) {
    place.hash = hash(place);
    Place** link = link_to_last(place);
    if (*link == nullptr) [[likely]] {
      *link = &place;
      if (++convoys_ * kBucketsForAConvoy > buckets_.size()) grow();
      return;
    }
    Place* const ahead = std::exchange(*link, &place);
    ahead->behind = &place;
    place.next_in_bucket = ahead->next_in_bucket;
    place.held = true;
  }

  // Takes out a call that is not held. Gives the next of its convoy, which is no longer held, or
  // null.
  Place* leave(Place& place) {
    if (place.behind == nullptr) [[likely]] {
      remove_last(place);
    } else {
      place.behind->held = false;
    }
    return place.behind;
  }

 private:
  // So few buckets are in use that a call seldom touches another's frame, which is not cached.
  static constexpr size_t kBucketsForAConvoy = 8;
  static constexpr size_t kFirstBuckets = 64;

  static bool share_a_convoy(const Place& a, const Place& b) {
    return a.key == b.key && a.list == b.list;
  }
  Place** bucket_of(const Place& place) { return &buckets_[place.hash & (buckets_.size() - 1)]; }
  // The pointer to the last call for this place's key, or else the null one that ends its bucket.
  Place** link_to_last(const Place& place) {
    Place** link = bucket_of(place);
    while (*link != nullptr && !share_a_convoy(**link, place)) {
      link = &(*link)->next_in_bucket;
    }
    return link;
  }
  void remove_last(Place& place) {
    Place** link = bucket_of(place);
    while (*link != &place) link = &(*link)->next_in_bucket;
    *link = place.next_in_bucket;
    --convoys_;
  }
  // Each field has a factor of its own. Otherwise keys whose price falls as their time rises would
  // all share a bucket.
  static uint32_t hash(const Place& place) {
    const Key& key = place.key;
    return mix(static_cast<uint64_t>(key.price) * 0x9e3779b97f4a7c15 +
               key.time * 0xc2b2ae3d27d4eb4f + key.id * 0x165667b19e3779f9 + place.list.id);
  }
  void grow();

  std::vector<Place*> buckets_ = std::vector<Place*>(kFirstBuckets);  // A power of two.
  size_t convoys_ = 0;
};

}  // namespace farlist
