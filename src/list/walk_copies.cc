#include "list/walk_copies.h"

#include <algorithm>

#include "index/page_access.h"

namespace farlist {
namespace {

// The fans that one round trip reads, each once, in the order in which they were asked for.
class FansToRead {
 public:
  // Gives the copy that the fan of `stone` is read into.
  Fan& add(Pointer stone) {
    const auto [place, is_new] = places_.try_emplace(stone.block(), fans_.size());
    if (is_new) fans_.push_back(std::make_unique<Fan>(stone));
    return *fans_[place->second];
  }
  std::vector<std::unique_ptr<Fan>>& all() { return fans_; }

 private:
  std::vector<std::unique_ptr<Fan>> fans_;
  absl::flat_hash_map<uint32_t, size_t> places_;
};

}  // namespace

void WalkCopies::clear(List list, const Key& from) {
  list_ = list;
  reached_ = from;
  damage_ = {};
  slots_.clear();
  kept_ = 0;
  places_.clear();
  next_.clear();
  fans_.clear();
  fan_places_.clear();
  holes_.clear();
  unhinted_.clear();
}

Task<> WalkCopies::read_hinted(Attempt attempt, const WalkHints& hints, Extra extra) {
  std::span<const WalkHints::Source> sources = hints.entries();
  if (kept_ != 0) {
    sources_.clear();
    std::ranges::copy_if(sources, std::back_inserter(sources_),
                         [&](const auto& source) { return !places_.find(source.slot); });
    sources = sources_;
  }
  slots_.resize(kept_ + sources.size());
  for (size_t i = 0; i < sources.size(); ++i) slots_[kept_ + i].self = sources[i].slot;
  Slot other{.self = extra.slot.is_stone() ? Pointer() : extra.slot};
  FansToRead fans;
  for (const WalkHints::Source& source : hints.fans()) {
    if (could_be_stone(memory_, source.slot) && !fan_of(source.slot)) fans.add(source.slot);
  }

  Round round(attempt);
  farlist::read_hinted(round, std::span(&other, 1));
  farlist::read_hinted(round, std::span(slots_).subspan(kept_));
  for (const std::unique_ptr<Fan>& fan : fans.all()) round.read_array(*fan);
  co_await round.run();

  // It is still blank if there is none, or if its home is lost.
  const bool is_first = extra.is_first && other.is_entry_of(list_);
  // A marked entry that lies before the list's first has been unlinked, and its hint left behind.
  const Key least = is_first ? other.key : Key::min();
  places_.expect(sources.size());
  for (size_t i = kept_; const WalkHints::Source& source : sources) {
    const Slot& slot = slots_[i++];
    if (!validates_itself(slot)) {
      Index::erase_if_dead(attempt, list_, hints.cell(source), slot);
    } else if (slot.link.marked() && slot.key < least) {
      erase_cell(attempt, hints.cell(source));
    } else {
      keep(slot);
    }
  }
  slots_.resize(kept_ + 1);
  if (is_first || validates_itself(other)) keep(other);
  connect();

  for (const WalkHints::Source& source : hints.fans()) {
    if (fan_of(source.slot) != nullptr) continue;
    const bool is_true = could_be_stone(memory_, source.slot) &&
                         FanHint(hints.hint(source)).stands_for(fans.add(source.slot), list_);
    if (!is_true) erase_cell(attempt, hints.cell(source));
  }
  for (std::unique_ptr<Fan>& fan : fans.all()) {
    if (fan->is_linked_in(list_)) keep(std::move(fan));
  }
}

Task<> WalkCopies::read_holes(Attempt attempt, Pointer needed, size_t most, Key horizon) {
  FansToRead fans;
  const auto ask_for = [&](Pointer node) {
    if (!is_place_of_a_node(memory_.geometry(), node)) damage_ = node;
    node.is_stone() ? static_cast<void>(fans.add(node)) : slots_.push_back({.self = node});
  };
  ask_for(needed);
  for (const Hole& hole : nearest_holes(most, horizon)) {
    if (hole.node != needed) ask_for(hole.node);
  }
  if (damage_) co_return;

  Round round(attempt);
  for (Slot& slot : std::span(slots_).subspan(kept_)) read_slot(round, slot);
  for (const std::unique_ptr<Fan>& fan : fans.all()) round.read_array(*fan);
  co_await round.run();
  ++memory_.stats().hops;
  // The attempt was admitted, so none of these has been reused (I3).
  for (const Slot& slot : std::span(slots_).subspan(kept_)) {
    if (!slot.is_entry_of(list_)) damage_ = slot.self;
  }
  for (const std::unique_ptr<Fan>& fan : fans.all()) {
    if (!fan->is_fan_of(list_)) damage_ = fan->pointer(0);
  }
  if (damage_) co_return;
  if (needed.is_stone()) {
    Fan& fan = fans.add(needed);
    if (!fan.decided(needed.stone())) co_await finish_links(round, fan);
  } else if (!slots_[kept_].decided()) {
    co_await finish_link(round, slots_[kept_]);
  }

  for (std::unique_ptr<Fan>& fan : fans.all()) keep(std::move(fan));
  for (const Slot& slot : std::span(slots_).subspan(kept_)) {
    if (keep(slot) && !slot.link.marked() && slot.key <= horizon &&
        index_.lacks_hint_for_long(slot) && !in_fan(slot.key)) {
      unhinted_.push_back(slot);
    }
  }
  connect();
}

// Moves each hole on as far as the copies reach, and forgets those that have closed or are of no
// interest. The others stay noted, since what is read for them may be marked or undecided.
std::span<const WalkCopies::Hole> WalkCopies::nearest_holes(size_t most, const Key& horizon) {
  for (Hole& hole : holes_) {
    const bool is_ahead = hole.behind > reached_ && hole.behind < horizon;
    hole.node = is_ahead ? first_missing(hole.node) : Pointer();
  }
  std::erase_if(holes_, [&](const Hole& hole) {
    return !hole.node || memory_.homes().lost(hole.node.home());
  });
  if (holes_.size() <= most) return holes_;
  std::ranges::nth_element(holes_, holes_.begin() + static_cast<ptrdiff_t>(most), {},
                           &Hole::behind);
  return std::span(holes_).first(most);
}

// Passes marked nodes from `node` on. Gives null if it comes to an unmarked one, whose own link has
// been noted if it is a hole.
Pointer WalkCopies::first_missing(Pointer node) const {
  for (size_t steps = 0; node; ++steps) {
    if (steps > nodes()) return {};
    const std::optional<Link> link = decided_link(node);
    if (!link) break;
    node = link->marked() ? link->target() : Pointer();
  }
  return node;
}

std::optional<Link> WalkCopies::decided_link(Pointer node) const {
  if (!node.is_stone()) {
    const std::optional<uint32_t> place = places_.find(node);
    return place ? std::optional(slots_[*place].link) : std::nullopt;
  }
  const Fan* const fan = fan_of(node);
  if (fan == nullptr || !fan->decided(node.stone())) return std::nullopt;
  return fan->link(node.stone());
}

// Makes an entry the next of the copies, unless there is one already or it is not decided (I2).
bool WalkCopies::keep(const Slot& entry) {
  if (!entry.witnessed() || !entry.decided()) return false;
  if (!places_.add(entry.self, kept_)) return false;
  if (&slots_[kept_] != &entry) slots_[kept_] = entry;
  ++kept_;
  return true;
}

// Looks for the targets of the new copies' links, and notes the holes.
void WalkCopies::connect() {
  slots_.resize(kept_);
  size_t place = next_.size();
  for (next_.resize(kept_); place < kept_; ++place) {
    const Slot& slot = slots_[place];
    const uint32_t next = places_.find(slot.link.target()).value_or(kUnknown);
    next_[place] = next;
    const bool may_be_hole = next == kUnknown || slots_[next].link.marked();
    if (may_be_hole && !slot.link.marked()) holes_.push_back({slot.key, slot.link.target()});  // I3
  }
}

// Of a fan that is known already, only the stones that were not decided are taken. With newer links
// for the others, a walk could chase the inserts for ever.
void WalkCopies::keep(std::unique_ptr<Fan> fan) {
  const auto [place, is_new] = fan_places_.try_emplace(fan->pointer(0).block(), fans_.size());
  if (is_new) {
    fans_.push_back(std::move(fan));
    for (uint32_t i = 0; i < Slices::kCount; ++i) note_hole_at(*fans_.back(), i);
    return;
  }
  Fan& known = *fans_[place->second];
  for (uint32_t i = 0; i < Slices::kCount; ++i) {
    if (known.decided(i)) continue;
    known.words[i] = fan->words[i];
    known.witnesses[i] = fan->witnesses[i];
    note_hole_at(known, i);
  }
}

void WalkCopies::note_hole_at(const Fan& fan, uint32_t stone) {
  const Link link = fan.link(stone);
  if (stone < fan.first_known_linked() || link.marked() || !fan.decided(stone)) return;  // I3
  const Pointer target = link.target();
  if (fan.has(target) && fan.decided(target.stone()) && !fan.link(target.stone()).marked()) return;
  holes_.push_back({fan.slices().key_of(stone), target});
}

void WalkCopies::offer_neighbours(Position& at) const {
  const Slot* before = nullptr;
  const Slot* next = nullptr;
  for (const Slot& slot : slots_) {
    if (slot.key >= at.key) {
      if (next == nullptr || slot.key < next->key) next = &slot;
    } else if (!slot.link.marked() && (before == nullptr || slot.key > before->key)) {
      before = &slot;
    }
  }
  if (before != nullptr) at.seen.push_back(*before);
  if (next != nullptr) at.seen.push_back(*next);
  for (const std::unique_ptr<Fan>& fan : fans_) {
    const uint32_t beyond = fan->slices().count_up_to(at.key);
    if (beyond <= fan->first_known_linked()) continue;  // S2
    for (uint32_t i = beyond - 1; i < std::min(beyond + 1, Slices::kCount); ++i) {
      if (fan->decided(i)) at.seen.push_back(fan->stone(i));  // I2
    }
  }
}

void WalkCopies::add(const Slot& entry) {
  slots_.push_back(entry);
  if (places_.add(entry.self, kept_)) ++kept_;
  connect();
}

const Slot* WalkCopies::entry_at(Pointer& at) {
  for (size_t steps = 0; at.is_stone();) {
    const Fan* const fan = fan_of(at);
    if (fan == nullptr) return nullptr;
    std::optional<uint32_t> passed;
    for (; fan->has(at) && fan->decided(at.stone()); at = fan->link(*passed).target()) {  // I2
      passed = at.stone();
      if (++steps <= nodes()) continue;
      damage_ = at;
      return nullptr;
    }
    if (!passed) return nullptr;
    reach(fan->slices().key_of(*passed));
  }
  const std::optional<uint32_t> place = places_.find(at);
  return place ? &slots_[*place] : nullptr;
}

const Fan* WalkCopies::fan_of(Pointer stone) const {
  const auto found = fan_places_.find(stone.block());
  const Fan* const fan = found == fan_places_.end() ? nullptr : fans_[found->second].get();
  return fan != nullptr && fan->has(stone) ? fan : nullptr;
}

bool WalkCopies::in_fan(const Key& key) const {
  return std::ranges::any_of(fans_, [&](const auto& fan) { return fan->slices().covers(key); });
}

}  // namespace farlist
