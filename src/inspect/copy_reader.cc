#include "inspect/copy_reader.h"

namespace farlist {
namespace {

constexpr uint32_t kClaimsInChain = 1024;
constexpr size_t kSlotsInChain = 128;

// Adds to `batch` the reading of the claims of blocks that lie `stride` bytes apart, from the block
// at `offset` on.
void read_claims(Batch& batch, Copy copy, uint32_t offset, uint32_t stride,
                 std::span<uint64_t> claims) {
  const auto count = static_cast<uint32_t>(claims.size());
  const uint32_t start = offset + Slot::kClaimWord * kWordBytes;
  for (uint32_t done = 0; done < count; done += kClaimsInChain) {
    batch.add(copy, kTimeless, &claims[done])
        .read_each(start + done * stride, std::min(kClaimsInChain, count - done), stride);
  }
}

Task<bool> read_words(Memory& memory, Copy copy, std::span<Slot> slots) {
  std::vector<uint64_t> words(slots.size() * Slot::kWords);
  Batch batch(memory.batcher());
  for (size_t done = 0; done < slots.size(); done += kSlotsInChain) {
    Chain chain = batch.add(copy, kTimeless, &words[done * Slot::kWords]);
    for (const Slot& slot : slots.subspan(done, std::min(kSlotsInChain, slots.size() - done))) {
      chain.read(slot_word(slot.self, 0).offset, Slot::kWords);
    }
  }
  const bool served = co_await batch.run();
  for (size_t i = 0; i < slots.size(); ++i) {
    std::memcpy(static_cast<void*>(&slots[i]), &words[i * Slot::kWords],
                sizeof(uint64_t) * Slot::kWords);
  }
  co_return served;
}

}  // namespace

Task<std::optional<SlotSample>> read_slots(Memory& memory, Copy copy, uint32_t first,
                                           uint32_t step) {
  const BlockRange& range = memory.geometry().slots();
  const uint32_t count = (range.end - first + step - 1) / step;
  std::vector<uint64_t> claims(count);
  Batch batch(memory.batcher());
  read_claims(batch, copy, first * range.stride, step * range.stride, claims);
  bool served = co_await batch.run();
  if (!served) co_return std::nullopt;

  SlotSample sample;
  const Pointer catalogue_head(copy.key.home(), Geometry::kCatalogueSlot, 0);
  if (is_catalogue_head(catalogue_head)) sample.held.push_back({.self = catalogue_head});
  for (uint32_t i = 0; i < count; ++i) {
    const Claim claim = sample.claims.emplace_back(claims[i]);
    if (claim.held()) {
      sample.held.push_back(
          {.self = Pointer(copy.key.home(), first + i * step, claim.generation())});
    } else {
      ++(claim.released().free(batch.min_era()) ? sample.free : sample.retired);
    }
  }
  served = co_await read_words(memory, copy, sample.held);
  if (!served) co_return std::nullopt;
  co_return sample;
}

Task<std::optional<std::vector<Fan>>> read_fans(Memory& memory, Copy copy) {
  const BlockRange& range = memory.geometry().fans();
  std::vector<uint64_t> claims(range.size());
  Batch batch(memory.batcher());
  read_claims(batch, copy, range.first * range.stride, range.stride, claims);
  bool served = co_await batch.run();
  if (!served) co_return std::nullopt;

  std::vector<Fan> fans;
  for (uint32_t i = 0; i < range.size(); ++i) {
    if (!Claim(claims[i]).held()) continue;
    fans.emplace_back(Pointer::to_stone(Pointer(copy.key.home(), range.first + i, 0), 0));
  }
  if (fans.empty()) co_return fans;
  batch.clear();
  for (Fan& fan : fans) {
    batch.add(copy, kTimeless, fan.header.data()).read(fan.block.offset, Fan::kHeaderWords);
    batch.add(copy, kTimeless, fan.words.data()).read(fan.address(0).offset, Slices::kCount);
  }
  served = co_await batch.run();
  if (!served) co_return std::nullopt;
  for (Fan& fan : fans) fan.witnesses = fan.words;
  co_return fans;
}

}  // namespace farlist
