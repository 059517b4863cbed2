#include "slots/block_scan.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr uint32_t kBlocksInChain = 256;

}  // namespace

Task<std::optional<BlockScan>> BlockScan::take(Memory& memory, Op& op, HomeId home,
                                               BlockRange blocks, Depth depth) {
  BlockScan scan;
  scan.home_ = home;
  scan.first_ = blocks.first;
  scan.claims_.resize(blocks.size());
  scan.owners_.resize(depth >= kStates ? blocks.size() : 0);
  scan.links_.resize(scan.owners_.size());
  scan.mirror_links_.resize(depth == kBothLinks ? blocks.size() : 0);

  const Route route = memory.homes().route(home);
  Round round(memory, op);
  for (uint32_t done = 0; done < blocks.size(); done += kBlocksInChain) {
    const auto read = [&](Chain&& chain, uint32_t word) {
      chain.read_each((blocks.first + done) * blocks.stride + word * kWordBytes,
                      std::min(kBlocksInChain, blocks.size() - done), blocks.stride);
    };
    if (depth >= kStates) {
      read(round.probed(home, &scan.owners_[done]), Slot::kOwnerWord);
      read(round.probed(home, &scan.links_[done]), Slot::kLinkWord);
    }
    read(round.probed(home, &scan.claims_[done]), Slot::kClaimWord);
    if (depth == kBothLinks) {
      read(round.mirror(route, &scan.mirror_links_[done]), Slot::kLinkWord);
    }
  }
  if (!co_await round.run()) co_return std::nullopt;
  for (const Completion& completion : round.completions()) {
    scan.floor_ = std::min(scan.floor_, completion.floor());
  }
  co_return scan;
}

BlockScan::State BlockScan::state(size_t i) const {
  if (!claims_[i].held()) return claims_[i].free(floor_) ? kFree : kRetired;
  const bool live = !owners_.empty() && owners_[i].linked() &&
                    owners_[i].written_under(claims_[i]) && !links_[i].marked();
  return live ? kLive : kUnaccounted;
}

}  // namespace farlist
