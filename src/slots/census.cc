#include "slots/census.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr uint32_t kBlocksInChain = 256;

}  // namespace

Task<std::optional<Census>> Census::take(Memory& memory, Op& op, HomeId home, Shelf blocks,
                                         Depth depth) {
  Census census;
  census.home_ = home;
  census.first_ = blocks.first;
  census.claims_.resize(blocks.size());
  census.owners_.resize(depth >= kStates ? blocks.size() : 0);
  census.links_.resize(census.owners_.size());
  census.mirror_links_.resize(depth == kBothLinks ? blocks.size() : 0);

  const Route route = memory.homes().route(home);
  Round round(memory, op);
  for (uint32_t done = 0; done < blocks.size(); done += kBlocksInChain) {
    const auto read = [&](Chain&& chain, uint32_t word) {
      chain.read_each((blocks.first + done) * blocks.stride + word * kWordBytes,
                      std::min(kBlocksInChain, blocks.size() - done), blocks.stride);
    };
    if (depth >= kStates) {
      read(round.probed(home, &census.owners_[done]), Slot::kOwnerWord);
      read(round.probed(home, &census.links_[done]), Slot::kLinkWord);
    }
    read(round.probed(home, &census.claims_[done]), Slot::kClaimWord);
    if (depth == kBothLinks) {
      read(round.mirror(route, &census.mirror_links_[done]), Slot::kLinkWord);
    }
  }
  if (!co_await round.run()) co_return std::nullopt;
  for (const Receipt& receipt : round.receipts()) {
    census.floor_ = std::min(census.floor_, receipt.floor());
  }
  co_return census;
}

Census::State Census::state(size_t i) const {
  if (!claims_[i].held()) return claims_[i].free(floor_) ? kFree : kStamped;
  const bool live = !owners_.empty() && owners_[i].flagged() &&
                    owners_[i].written_under(claims_[i]) && !links_[i].marked();
  return live ? kLive : kLoose;
}

}  // namespace farlist
