#include "fabric/shm/tenancy.h"

#include <algorithm>

namespace farlist::fabric::shm {
namespace {

struct Pool {
  size_t block_bytes;  // An odd number of lines, to spread the blocks over the cache's sets.
  size_t blocks;
};

constexpr size_t kLargestBlockBytes = kMaxReplyBytes + kLineBytes;
constexpr std::array<Pool, 4> kResidentPools = {{{9 * kLineBytes, 448},
                                                 {65 * kLineBytes, 80},
                                                 {257 * kLineBytes, 24},
                                                 {kLargestBlockBytes, 12}}};

// Frozen nodes can come to hold every resident block. But each gets only a few spare ones, so it
// takes 48 of them to leave a client without room for the others.
constexpr size_t kSparePool = kResidentPools.size();
constexpr size_t kSpareBlocks = (kPlaceBytes - kHugePageBytes) / kLargestBlockBytes;
constexpr size_t kSparesPerNode = 2;

constexpr size_t resident_bytes() {
  size_t bytes = Place::kRingsBytes;
  for (const Pool& pool : kResidentPools) bytes += pool.block_bytes * pool.blocks;
  return bytes;
}
static_assert(resident_bytes() <= kHugePageBytes);

// Each try costs the kernel a walk over all holders, so a thousand clients cannot each try all.
constexpr size_t kTriesBeforeOpening = 16;

// S4. The last tenant may have died between posting and ringing, so this rings on its behalf.
bool is_settled(Lobby& lobby, Place place) {
  bool settled = true;
  for (NodeId node = 0; node < kMaxNodes; ++node) {
    const Life life = lobby.signs[node].life.load();
    if (life.ended()) continue;
    const Sequence next = lobby.desks[node].next[place.id()].load();
    const Ticket ticket = place.ring(node)[next].load();
    // A node that froze between answering and counting may have had that ticket replaced already.
    const bool unserved = ticket.is(life, next) || ticket.is(life, next + kRingTickets);
    if (unserved) lobby.ring_bell(node, place.id());
    settled = settled && !unserved;
  }
  return settled;
}

// The place to try after `tries` others.
PlaceId candidate(Lobby& lobby, size_t tries) {
  uint32_t opened = lobby.places_opened.load();
  while (opened < kMaxPlaces && tries >= std::min<size_t>(opened, kTriesBeforeOpening)) {
    if (lobby.places_opened.compare_exchange_weak(opened, opened + 1)) return opened;
  }
  return lobby.places_tried.fetch_add(1) % std::min<size_t>(opened, kMaxPlaces);
}

}  // namespace

Answer<Tenancy> Tenancy::begin(const std::string& segment) {
  Answer<SegmentFile> file = SegmentFile::open(segment);
  FARLIST_TRY(file);
  for (size_t tries = 0; tries < 2 * kMaxPlaces; ++tries) {
    const PlaceId id = candidate(file->lobby(), tries);
    if (!file->try_hold(id)) continue;
    Answer<Mapping> mapping = file->allocate_huge_page(place_offset(id)).and_then([&] {
      return file->map(place_offset(id), kPlaceBytes);
    });
    FARLIST_TRY(mapping);
    if (is_settled(file->lobby(), {id, mapping->data()})) {
      return Tenancy(std::move(*file), id, std::move(*mapping));
    }
    file->release(id);
  }
  return failure("the cluster has no room for another client on this machine");
}

Tenancy::Tenancy(SegmentFile file, PlaceId id, Mapping mapping)
    : file_(std::move(file)), id_(id), mapping_(std::move(mapping)) {
  static_assert(kSparePool + 1 == kPools);
  size_t start = Place::kRingsBytes;
  BlockId block = 0;
  for (uint16_t index = 0; index < kSparePool; ++index) {
    const auto [block_bytes, blocks] = kResidentPools[index];
    // Each place starts with another block, for the same reason that rings are staggered.
    for (size_t i = 0; i < blocks; ++i) {
      const size_t offset = start + (i + id * kRingTickets) % blocks * block_bytes;
      free_[index].push_back({static_cast<uint32_t>(offset), block++, index});
    }
    start += blocks * block_bytes;
  }
}

size_t Tenancy::blocks() {
  size_t blocks = kSpareBlocks;
  for (const Pool& pool : kResidentPools) blocks += pool.blocks;
  return blocks;
}

Tenancy::Loan Tenancy::borrow(size_t bytes, size_t held) {
  uint32_t pool = 0;
  while (pool < kSparePool &&
         (kResidentPools[pool].block_bytes < sizeof(Block) + bytes || free_[pool].empty())) {
    ++pool;
  }
  if (pool == kSparePool) {
    if (held >= kSparesPerNode || (free_[pool].empty() && !open_spare_block())) return {};
  }
  const Loan loan = free_[pool].back();
  free_[pool].pop_back();
  return loan;
}

bool Tenancy::open_spare_block() {
  const size_t offset = kHugePageBytes + spares_opened_ * kLargestBlockBytes;
  if (spares_opened_ == kSpareBlocks ||
      !file_.allocate(place_offset(id_) + offset, kLargestBlockBytes)) {
    return false;
  }
  const auto block = static_cast<BlockId>(blocks() - ++spares_opened_);
  free_[kSparePool].push_back({static_cast<uint32_t>(offset), block, kSparePool});
  return true;
}

}  // namespace farlist::fabric::shm
