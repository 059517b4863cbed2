#include "list/walk/walk_patches.h"

#include <algorithm>

namespace farlist {
namespace {

bool is_newer_than_walk(const Slot& entry, const Patches::Terms& terms) {
  return terms.outset != kTimeless && is_newer_than_call(entry, terms.outset, terms.era);
}

// H10. A stone's mark keeps its target. Another fan's linked bit would not do, since a carrier may
// cut its block anew after a loss.
bool may_follow(const FanCopy& fan, uint32_t stone, WalkCopies& copies) {
  const Link link = fan.link(stone);
  const Pointer target = link.target();
  if (fan.known_decided[stone] || link.marked() || !target || fan.has(target)) return true;
  const EntryCopy* const entry = target.is_stone() ? nullptr : copies.entry(target);
  return entry != nullptr && entry->state == CopyNotes::kUsable;
}

// Lets a patch come to a node with `key`. Gives whether it goes on from there.
bool arrives(Patch& patch, const Key& key) {
  if (key < patch.reached) [[unlikely]] {  // Keys never fall along the links (S1, H5).
    patch.state = Patch::kDamaged;
  } else if (patch.to && key >= *patch.to) {
    patch.state = Patch::kClosed;
  } else {
    patch.reached = key;
  }
  return patch.state == Patch::kOpen;
}

// `patch` is closed, and becomes one with the next. If that is adrift, it is the way in.
void join(Patch& patch, Patch& next) {
  patch.found.insert(patch.found.end(), next.found.begin(), next.found.end());
  patch.oldest_claim = std::min(patch.oldest_claim, next.oldest_claim);
  patch.from = next.from;
  patch.to = next.to;
  patch.state = Patch::kOpen;
  if (next.state == Patch::kAdrift) return;
  patch.state = next.state;
  patch.reached = next.reached;
  patch.at = next.at;
  patch.led_by = next.led_by;
  patch.stone = next.stone;
  patch.chase = next.chase;
}

}  // namespace

void Patches::clear(const Key& from, const Key& to) {
  FARLIST_CHECK(from <= to);
  end_ = to.successor();
  patches_.resize(1);
  first().found.clear();
  first() = {.found = std::move(first().found), .from = from, .to = end_, .reached = from};
  awake_ = 1;
  given_ = 0;
  unhinted_.clear();
}

void Patches::wake(const Key& horizon, size_t limit, size_t most) {
  size_t entries = ready();
  for (awake_ = 1; awake_ < std::min(patches_.size(), most); ++awake_) {
    entries += patches_[awake_].found.size();
    if (entries >= limit || patches_[awake_].from > horizon) break;
  }
}

bool Patches::has_gap_within(const Key& low, const Key& high) const {
  const auto awake = std::span(patches_).first(awake_);
  const auto patch = std::ranges::partition_point(
      awake, [&](const Patch& patch) { return patch.to && *patch.to <= low; });
  return patch != awake.end() && patch->state != Patch::kClosed && patch->reached <= high;
}

void Patches::sweep(WalkCopies& copies, const Terms& terms, std::span<Anchor> anchors) {
  std::ranges::sort(anchors, {}, &Anchor::key);
  auto beyond = anchors.begin();
  const auto pass_anchors_up_to = [&](const Key& key) {
    while (beyond != anchors.end() && beyond->key <= key) ++beyond;
  };
  for (Patch& next : patches_) {
    if (!swept_.empty() && swept_.back().state == Patch::kClosed) {
      join(swept_.back(), next);
    } else {
      swept_.push_back(std::move(next));
    }
    Patch* patch = &swept_.back();
    pass_anchors_up_to(patch->from);
    if (beyond != anchors.begin() && patch->state != Patch::kClosed &&
        (patch->state == Patch::kAdrift || beyond[-1].key > patch->reached)) {
      patch->state = Patch::kOpen;
      patch->reached = beyond[-1].key;
      patch->at = beyond[-1].node;
    }
    for (;;) {
      follow(*patch, copies, terms);
      if (patch->state == Patch::kClosed) break;
      pass_anchors_up_to(patch->from);
      if (beyond == anchors.end() || (patch->to && beyond->key >= *patch->to)) break;
      const auto& [key, node] = *beyond;
      const std::optional<Key> to = std::exchange(patch->to, key);
      patch = &swept_.emplace_back(
          Patch{.from = key, .to = to, .reached = key, .at = node, .state = Patch::kOpen});
    }
  }
  patches_.swap(swept_);
  swept_.clear();
  awake_ = 1;
}

void Patches::follow(Patch& patch, WalkCopies& copies, const Terms& terms) {
  size_t nodes_left = copies.nodes() + 1;  // In a sound list each is another.
  for (Passage passage = Passage::kPassed; passage == Passage::kPassed;) {
    if (patch.state != Patch::kOpen) break;
    if (!patch.at || (patch.to && patch.reached >= *patch.to)) {
      patch.state = Patch::kClosed;
    } else if (nodes_left-- == 0) {
      patch.state = Patch::kDamaged;
    } else if (patch.at.is_stone()) {
      FanCopy* const fan = copies.fan(patch.at);
      passage = fan != nullptr ? pass_stones(patch, *fan, copies) : Passage::kStopped;
    } else {
      const EntryCopy* const entry = copies.entry(patch.at);
      passage = entry != nullptr ? pass_entries(patch, entry, terms) : Passage::kStopped;
    }
  }
  if (patch.state != Patch::kClosed) patch.from = std::max(patch.from, patch.reached);
}

// Passes the entry at which the patch stands, and with it those that follow plainly.
Patches::Passage Patches::pass_entries(Patch& patch, const EntryCopy* entry, const Terms& terms) {
  if (entry->state == CopyNotes::kDamaged) patch.state = Patch::kDamaged;
  if (entry->state != CopyNotes::kUsable) return Passage::kStopped;
  if (!arrives(patch, entry->key) || !entry->decided()) return Passage::kStopped;  // I3
  if (entry->awaits_its_status()) return Passage::kStopped;                        // I3
  patch.at = entry->link.target();
  patch.led_by = std::max(patch.led_by, entry->read_by);
  // A signed mark may lead to a replacement, which has to be found unless this version will do
  // (M5).
  const bool is_signed = entry->link.mark() == Link::kSigned;
  if (is_signed) patch.chase.pass(*entry);
  const bool will_do = is_signed && is_newer_than_walk(*entry, terms);
  const bool is_gone = entry->link.marked() && !will_do;
  patch.marked = is_gone ? patch.marked + 1 : 0;
  if (is_gone) return Passage::kPassed;
  patch.chase.end();

  const Key to = patch.to.value_or(Key::max());
  const auto follows_plainly = [&](const EntryCopy* next) {
    return next != nullptr && next->state == CopyNotes::kUsable && !next->link.marked() &&
           next->decided() && !next->is_conditional() && next->key > entry->key && next->key < to;
  };
  for (const bool is_in_gap = entry->key >= patch.from; is_in_gap; entry = entry->next) {
    patch.found.push_back({entry->entry(), entry->self});
    patch.oldest_claim = std::min(patch.oldest_claim, entry->claim.era());
    patch.led_by = std::max(patch.led_by, entry->read_by);
    if (!entry->has_hint() && entry->claim.era() <= terms.overdue) unhinted_.push_back(entry);
    if (is_newer_than_walk(*entry, terms) || !follows_plainly(entry->next)) break;
  }
  patch.at = entry->link.target();
  if (is_newer_than_walk(*entry, terms)) [[unlikely]] {
    patch.at = FirstLink(entry->extra).target();
    shortcuts_ += static_cast<uint64_t>(patch.at != entry->link.target());
  }
  const std::optional<Key> successor = entry->key.successor();
  if (successor) patch.reached = *successor;
  if (!successor) patch.state = Patch::kClosed;
  return Passage::kPassed;
}

// Passes the stone at which the patch stands, and with it those that just lead to the next.
Patches::Passage Patches::pass_stones(Patch& patch, FanCopy& fan, WalkCopies& copies) {
  const bool is_confirmed = fan.confirmed_in > patch.led_by;  // H11
  if (fan.state == CopyNotes::kUnconfirmed && is_confirmed) fan.state = CopyNotes::kUsable;
  if (fan.state == CopyNotes::kDamaged || !fan.has(patch.at)) patch.state = Patch::kDamaged;
  if (fan.state != CopyNotes::kUsable || patch.state != Patch::kOpen) return Passage::kStopped;

  const Slices slices = fan.slices();
  uint32_t stone = patch.at.stone();
  if (!arrives(patch, slices.key_of(stone))) return Passage::kStopped;
  while (stone != Slices::kLast && fan.link(stone).target() == fan.pointer(stone + 1)) ++stone;
  patch.stone = patch.at = fan.pointer(stone);
  patch.led_by = std::max(patch.led_by, fan.read_by);
  if (!arrives(patch, slices.key_of(stone))) return Passage::kStopped;
  if (!may_follow(fan, stone, copies)) return Passage::kStopped;
  patch.at = fan.link(stone).target();
  return Passage::kPassed;
}

void Patches::lead_first_to(Pointer node, StepNumber step, const Key& key) {
  Patch& patch = first();
  FARLIST_CHECK(patch.state != Patch::kClosed);
  patch.state = Patch::kOpen;
  patch.reached = std::min(patch.from, key);
  patch.at = node;
  patch.led_by = step;
  patch.chase.end();
}

void Patches::set_adrift() {
  for (Patch& patch : patches_) {
    if (patch.state == Patch::kClosed) continue;
    patch.state = Patch::kAdrift;
    patch.reached = patch.from;
  }
}

void Patches::forget_all_but_first() {
  patches_.resize(1);
  first().to = end_;
  awake_ = 1;
}

size_t Patches::found() const {
  size_t entries = 0;
  for (const Patch& patch : patches_) entries += patch.found.size();
  return entries - given_;
}

void Patches::give(size_t limit, std::vector<Entry>& out, std::vector<Pointer>* slots) {
  std::vector<Patch::Found>& found = first().found;
  const size_t count = std::min(limit, ready());
  for (const Patch::Found& one : std::span(found).subspan(given_, count)) out.push_back(one.entry);
  for (size_t i = 0; slots != nullptr && i < count; ++i) slots->push_back(found[given_ + i].slot);
  given_ += count;
  if (ready() == 0) first().oldest_claim = kTimeless;
  if (given_ <= ready() + kEntriesToGoBackTo) return;
  found.erase(found.begin(), found.begin() + static_cast<ptrdiff_t>(given_ - kEntriesToGoBackTo));
  given_ = kEntriesToGoBackTo;
}

std::optional<Key> Patches::next() const {
  if (ready() != 0 && given_ != 0) return first().found[given_ - 1].entry.key.successor();
  if (ready() != 0) return first().found[0].entry.key;
  return first().state == Patch::kClosed ? std::nullopt : std::optional(first().from);
}

}  // namespace farlist
