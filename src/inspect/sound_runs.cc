#include "inspect/sound_runs.h"

#include <algorithm>
#include <bit>

namespace farlist {
namespace {

constexpr size_t kScatteredSlotsInRound = 2048;

bool is_plain_entry(const Slot& slot) {
  const List list = slot.owner.list();
  return slot.claim.held() && slot.is_linked_in(list) && !slot.link.marked() &&
         !is_catalogue(list) && !slot.is_conditional();
}

const Slot* find_slot(std::span<const Slot> sorted, Pointer pointer) {
  const auto found = std::ranges::lower_bound(sorted, pointer.bits(), {},
                                              [](const Slot& slot) { return slot.self.bits(); });
  return found != sorted.end() && found->self == pointer ? &*found : nullptr;
}

bool may_follow(const Slot& entry, const Slot* next) {
  return next != nullptr && is_plain_entry(*next) && next->owner.list() == entry.owner.list() &&
         entry.key < next->key;
}

}  // namespace

Task<> SoundRuns::absorb(HomeId home, std::vector<Slot>& held) {
  std::vector<Pointer> elsewhere;
  for (const Slot& slot : held) {
    const Pointer next = slot.link.target();
    if (is_plain_entry(slot) && next && next.home() != home) elsewhere.push_back(next);
  }
  const std::vector<Slot> others = co_await read(std::move(elsewhere));

  if (home >= homes_.size()) homes_.resize(home + 1);
  std::vector<Marks>& marks = homes_[home];
  FARLIST_CHECK(marks.empty());
  std::vector<Slot> left;
  for (const Slot& slot : held) {
    const Pointer next = slot.link.target();
    const std::vector<Slot>& near_next = next.home() == home ? held : others;
    if (!is_plain_entry(slot) || (next && !may_follow(slot, find_slot(near_next, next)))) {
      left.push_back(slot);
      continue;
    }
    const uint32_t index = slot.self.index();
    marks.resize(index / 64 + 1, {.before = static_cast<uint32_t>(entries_.size())});
    marks.back().bits |= uint64_t{1} << index % 64;
    entries_.push_back({next.bits(), slot.self.generation(), 0, 0});
  }
  held = std::move(left);
}

template <typename Visit>
void SoundRuns::for_each(const Visit& visit) {
  for (size_t home = 0; home < homes_.size(); ++home) {
    for (size_t i = 0; i < homes_[home].size(); ++i) {
      size_t place = homes_[home][i].before;
      for_each_bit(homes_[home][i].bits, [&](uint32_t bit) {
        Kept& entry = entries_[place++];
        visit(Pointer(home, 64 * i + bit, entry.generation), entry);
      });
    }
  }
}

Task<std::vector<Slot>> SoundRuns::extract_ends(std::vector<Pointer> wanted) {
  constexpr int kRounds = 8;
  for_each([&](Pointer self, const Kept& entry) {
    Kept* const next = find(Pointer(entry.next));
    if (next != nullptr) next->has_predecessor = 1;
    if (next == nullptr && entry.next != 0) wanted.push_back(self);
  });
  for_each([&](Pointer self, const Kept& entry) {
    if (entry.has_predecessor == 0) wanted.push_back(self);
  });

  std::vector<Slot> ends;
  for (int round = 0; round < kRounds && !wanted.empty(); ++round) {
    std::erase_if(wanted, [this](Pointer slot) { return find(slot) == nullptr; });
    std::vector<Slot> slots = co_await read(wanted);
    wanted.clear();
    for (Slot& slot : slots) {
      Kept& entry = *find(slot.self);
      if (!slot.is_linked_in(slot.owner.list())) {
        wanted.emplace_back(uint64_t{entry.next});  // It was reused, so the next has to do.
        continue;
      }
      entry.is_spent = 1;
      if (slot.link.marked() || slot.link.target() != Pointer(entry.next)) {
        slot.link = Link(Pointer(entry.next));
      }
      ends.push_back(slot);
    }
  }
  co_return ends;
}

Pointer SoundRuns::skip(Pointer from, uint64_t& passed) {
  while (Kept* const entry = find(from)) {
    entry->is_spent = 1;
    ++passed;
    from = Pointer(entry->next);
  }
  return from;
}

SoundRuns::Kept* SoundRuns::find(Pointer slot) {
  if (slot.home() >= homes_.size()) return nullptr;
  const std::vector<Marks>& marks = homes_[slot.home()];
  if (slot.index() / 64 >= marks.size()) return nullptr;
  const auto [bits, before] = marks[slot.index() / 64];
  const uint64_t bit = uint64_t{1} << slot.index() % 64;
  if ((bits & bit) == 0) return nullptr;
  Kept& entry = entries_[before + std::popcount(bits & (bit - 1))];
  return entry.generation == slot.generation() && entry.is_spent == 0 ? &entry : nullptr;
}

Task<std::vector<Slot>> SoundRuns::read(std::vector<Pointer> pointers) {
  std::ranges::sort(pointers, {}, &Pointer::bits);
  pointers.erase(std::unique(pointers.begin(), pointers.end()), pointers.end());
  std::vector<Slot> slots(pointers.size());
  std::optional<HomeId> home;
  std::optional<Copy> copy;
  for (size_t done = 0; done < slots.size(); done += kScatteredSlotsInRound) {
    Batch batch(observer_.batcher());
    for (size_t i = done; i < std::min(slots.size(), done + kScatteredSlotsInRound); ++i) {
      const Pointer self = slots[i].self = pointers[i];
      if (self.home() >= observer_.homes().count() || !observer_.range().has(self.index()))
        continue;
      if (std::exchange(home, self.home()) != self.home()) {
        const Copies copies = observer_.copies(self.home());
        copy = copies.primary ? copies.primary : copies.mirror;
      }
      if (copy)
        batch.add(*copy, kTimeless, &slots[i]).read(slots[i].address().offset, Slot::kWords);
    }
    co_await batch.run();
  }
  co_return slots;
}

}  // namespace farlist
