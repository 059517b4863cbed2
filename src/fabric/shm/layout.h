// What lies in a segment. A new file is all zeros, and that is a segment that nobody uses yet.
//
//   segment  | Lobby | place 0 | place 1 | ...                        (sparse: 32 GiB of addresses)
//   place    | a Ring for each node | blocks, in one huge page | spare blocks, touched if needed |
//
// A client copies a message into a block of its own place, posts a ticket in its ring for that
// node, and rings the node's bell. The node writes the reply over the message.
//
// F2 holds because no word is ever waited for or taken in turns:
// S1: A ring has one writer, its client. A ticket is one word, so no post is ever half done.
// S2: A posted block belongs to the node until the node fills in its outcome, or its life ends.
// S3: A ticket names one life of its node, and no other life touches its block. So nothing runs
//     twice, and nothing that was given up for broken is written over later.
// S4: A place passes to a new client only when no living node has a ticket of it left to serve.
// S5: A client posts only to a life that shows the identity which the client was given (F4).
#pragma once

#include <linux/futex.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "fabric/mapping.h"
#include "fabric/wire.h"

namespace farlist::fabric::shm {

using PlaceId = uint32_t;
using Sequence = uint8_t;  // Counts the tickets of one ring, and wraps.

constexpr size_t kMaxPlaces = 4096;
constexpr size_t kPlaceBytes = size_t{8} << 20;
constexpr size_t kRingTickets = 8;

// High to low: | how many servers the node has had 32 | the serving thread, as a robust futex 32 |
// The kernel clears the thread when it ends, however it ends, so one load shows a crash.
class Life {
 public:
  constexpr Life() = default;
  constexpr Life(uint32_t number, uint32_t thread) : word_(uint64_t{number} << 32 | thread) {}

  constexpr uint32_t number() const { return word_ >> 32; }
  constexpr bool ended() const { return (word_ & FUTEX_TID_MASK) == 0; }
  constexpr bool operator==(const Life&) const = default;

 private:
  uint64_t word_ = 0;
};
static_assert(std::atomic<Life>::is_always_lock_free);

// High to low: | life 23 | sequence 8 | block's line in the place 17 | message's bytes 16 |
class Ticket {
 public:
  constexpr Ticket() = default;
  constexpr Ticket(Life life, Sequence sequence, size_t block_offset, size_t message_bytes)
      : word_(stamp(life, sequence) << 33 | block_offset / kLineBytes << 16 | message_bytes) {}

  constexpr bool is(Life life, Sequence sequence) const {
    return word_ >> 33 == stamp(life, sequence);
  }
  constexpr size_t block_offset() const { return (word_ >> 16 & 0x1ffff) * kLineBytes; }
  constexpr size_t message_bytes() const { return word_ & 0xffff; }

 private:
  static constexpr uint64_t stamp(Life life, Sequence sequence) {
    return uint64_t{life.number() & 0x7fffff} << 8 | sequence;
  }

  uint64_t word_ = 0;
};
static_assert(std::atomic<Ticket>::is_always_lock_free && kPlaceBytes / kLineBytes == 1 << 17);

struct alignas(kLineBytes) Ring {
  std::atomic<Ticket>& operator[](Sequence sequence) { return tickets[sequence % kRingTickets]; }

  std::array<std::atomic<Ticket>, kRingTickets> tickets;
};
static_assert(sizeof(Ring) == kLineBytes);

// Followed by the message, and later by the reply.
struct Block {
  static constexpr uint64_t kPending = 0;
  static constexpr uint64_t kMalformed = ~uint64_t{0};

  std::byte* message() { return reinterpret_cast<std::byte*>(this + 1); }
  uint64_t* reply() { return reinterpret_cast<uint64_t*>(this + 1); }

  std::atomic<uint64_t> outcome;  // One of the above, or the reply's words.
  // The injected latency: the client looks away until then. On the host's clock (clock.h).
  Nanos due;
};

// One client's part of a segment, wherever it is mapped.
class Place {
 public:
  static constexpr size_t kRings = kMaxNodes + 1;
  static constexpr size_t kRingsBytes = kRings * sizeof(Ring);

  Place(PlaceId id, std::byte* start) : id_(id), start_(start) {}

  PlaceId id() const { return id_; }
  Block& block(size_t offset) const { return *reinterpret_cast<Block*>(start_ + offset); }
  // Staggered, or all the rings that a node polls would compete for one set of its cache.
  Ring& ring(NodeId node) const {
    constexpr size_t kStagger = 67;
    return reinterpret_cast<Ring*>(start_)[(node + id_ * kStagger) % kRings];
  }

 private:
  PlaceId id_;
  std::byte* start_;
};

// What clients read of a node at every message. It rarely changes, so it stays in their caches.
struct NodeSign {
  enum Sleep : uint32_t { kAwake, kAsleep, kRoused };

  // Whoever sees the node anything but awake wakes it, since an earlier waker may have died midway.
  void rouse();
  // Returns once roused. The node first stores kAsleep and then looks at its bells once more.
  void sleep_until_roused();

  std::atomic<Life> life;
  std::atomic<Sleep> sleep;
  std::atomic<uint32_t> latency_ns;
};

struct alignas(2 * kLineBytes) NodeDesk {
  static constexpr size_t kPlacesPerBell = 64;

  static constexpr size_t bell_of(PlaceId place) { return place / kPlacesPerBell; }
  static constexpr uint64_t bit_of(PlaceId place) { return uint64_t{1} << place % kPlacesPerBell; }

  // A bit for each place whose ring the node is to watch. Clients set them; the node clears them.
  std::array<std::atomic<uint64_t>, kMaxPlaces / kPlacesPerBell> bells;
  // The ticket of each place that the node serves next. Clients read it only to connect.
  std::array<std::atomic<Sequence>, kMaxPlaces> next;
};

struct alignas(kHugePageBytes) Lobby {
  static constexpr uint64_t kMagic = 0x21'6d68'736c'7261'66;  // "farlshm!"

  // Makes `node` look at the ring of `place`. Requires a full fence since the ticket was posted.
  void ring_bell(NodeId node, PlaceId place) {
    std::atomic<uint64_t>& bell = bell_of(node, place);
    const uint64_t bit = NodeDesk::bit_of(place);
    if ((bell.load() & bit) == 0) bell.fetch_or(bit);
    if (signs[node].sleep.load() != NodeSign::kAwake) signs[node].rouse();
  }
  std::atomic<uint64_t>& bell_of(NodeId node, PlaceId place) {
    return desks[node].bells[NodeDesk::bell_of(place)];
  }

  // S5. The life's number is part of it, so that a life which has only just begun is not taken for
  // the one before.
  static uint64_t badge_of(Life life, uint64_t fingerprint) { return fingerprint + life.number(); }

  // Every version begins with these two.
  uint64_t magic;
  uint64_t wire_version;
  std::atomic<uint32_t> places_opened;  // Those from here on have never been used.
  std::atomic<uint32_t> places_tried;   // Turns through the opened ones, in search of vacancies.
  alignas(kLineBytes) std::array<NodeSign, kMaxNodes> signs;
  std::array<std::atomic<uint64_t>, kMaxNodes> badges;
  std::array<NodeDesk, kMaxNodes> desks;
};

constexpr size_t place_offset(size_t place) { return sizeof(Lobby) + place * kPlaceBytes; }
constexpr size_t kSegmentBytes = place_offset(kMaxPlaces);

}  // namespace farlist::fabric::shm
