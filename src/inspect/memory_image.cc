#include "inspect/memory_image.h"

#include <algorithm>
#include <array>

#include "list/members/slip.h"

namespace farlist {
namespace {

std::string describe(const Slot& slot) {
  if (slot.self.is_stone()) {
    return fmt::format("stone {} of fan {} of home {} (claim {:x}, link {:x})", slot.self.stone(),
                       slot.self.fan().index(), slot.self.home(), slot.claim.word(),
                       slot.link.word());
  }
  return fmt::format("slot {} of home {} (claim {:x}, link {:x})", slot.self.index(),
                     slot.self.home(), slot.claim.word(), slot.link.word());
}

// For a flaw that has nothing to do with the slot's link.
std::string describe_use(const Slot& slot) {
  return fmt::format("slot {} of home {} (claim {:x})", slot.self.index(), slot.self.home(),
                     slot.claim.word());
}

std::string describe_leak(const Slot& slot) {
  return describe_use(slot) + " is leaked: it is held, and is no entry of any list";
}

std::string describe_difference(const std::string& what) {
  return what + " differs between its two copies";
}

// A replaced entry is marked, and leads to its replacement, which has the same key. A stone sorts
// before an entry with its key.
bool in_order(const Slot& node, const Slot& next) {
  const bool may_tie = !next.self.is_stone() && (node.link.marked() || node.self.is_stone());
  return may_tie ? node.key <= next.key : node.key < next.key;
}

}  // namespace

Answer<CheckReport> MemoryImage::read_and_check(Observer& observer, const ImageOptions& options) {
  MemoryImage image(observer, options);
  const Answer<std::set<HomeId>> unreadable =
      observer.for_each_home([&](HomeId home) { return image.take(home); });
  FARLIST_TRY(unreadable);
  image.add_ends_of_runs();
  for (const Fork& fork : image.forks_) image.check_fork(fork);
  image.report_.homes_unread = static_cast<uint32_t>(unreadable->size());
  if (!unreadable->empty()) image.note_flaw_of_home("some homes could not be read");
  for (size_t home = 0; home < observer.homes().count(); ++home) image.check_placement(home);
  for (uint32_t part = 0; part < Name::kParts; ++part) image.trace_catalogue(part);
  for (const auto& [block, slot] : image.slots_) image.check_for_leak(slot);
  for (const auto& [block, fan] : image.fans_) image.check_for_leak(fan);
  return std::move(image.report_);
}

Task<bool> MemoryImage::take(HomeId home) {
  const Copies copies = observer_.copies(home);
  std::vector<SlotSample> samples;
  for (const std::optional<Copy>& copy : std::array{copies.primary, copies.mirror}) {
    if (!copy) continue;
    std::optional<SlotSample> sample = co_await observer_.read(*copy, observer_.range().first, 1);
    if (!sample) co_return false;
    samples.push_back(std::move(*sample));
  }
  // One copy of the fans will do, since each is a flaw if it stays.
  const Copy first = copies.primary ? *copies.primary : *copies.mirror;
  const std::optional<std::vector<Fan>> fans = co_await observer_.read_fans(first);
  if (!fans) co_return false;
  compare(samples.front().held, samples.back().held);
  std::vector<Slot>& held = samples.front().held;
  if (slots_.size() + held.size() > options_.slots_kept_whole) co_await runs_.absorb(home, held);
  for (const Slot& slot : held) slots_[slot.self.block()] = slot;
  for (const Fan& fan : *fans) fans_.insert_or_assign(fan.pointer(0).block(), fan);
  options_.progress.tell("Read {} of {} homes.", ++homes_read_, observer_.homes().count());
  co_return true;
}

// The links of whole slots and of stones have yet to be checked, so their targets are needed too.
void MemoryImage::add_ends_of_runs() {
  std::vector<Pointer> targets;
  for (const auto& [block, slot] : slots_) targets.push_back(slot.link.target());
  for (const Fork& fork : forks_) {
    targets.push_back(fork.slot.link.target());
    targets.push_back(fork.on_mirror);
  }
  for (const auto& [block, fan] : fans_) {
    for (uint32_t stone = 0; stone < Slices::kCount; ++stone) {
      targets.push_back(fan.link(stone).target());
    }
  }
  for (const Slot& slot : observer_.run(runs_.extract_ends(std::move(targets)))) {
    slots_[slot.self.block()] = slot;
  }
}

// A claim that a dead client left on the mirror alone is no flaw. It holds nothing yet, and the
// next to want the slot completes it.
void MemoryImage::compare(std::span<const Slot> on_primary, std::span<const Slot> on_mirror) {
  for (const Slot& slot : on_primary) {
    const auto mirrored = std::ranges::lower_bound(on_mirror, slot.self.bits(), {},
                                                   [](const Slot& one) { return one.self.bits(); });
    const bool same_use =
        mirrored != on_mirror.end() && mirrored->self == slot.self && mirrored->claim == slot.claim;
    const uint64_t loose = slot.owner.kind() == Owner::kHead ? Slot::kNotes : 0;  // H8, H9
    const bool has_key = !is_catalogue_head(slot.self);  // One of those has the count of drops.
    const auto note = [this](const std::string& what, bool may_be_half_done) {
      const std::string flaw = describe_difference(what);
      report_.flaws.insert(flaw);
      if (may_be_half_done) note_leftover(flaw);
    };
    const bool is_linked = slot.intact() && slot.owner.linked();
    if (!same_use) {
      note(describe(slot), !is_linked || slot.link.marked());
    } else if ((has_key && mirrored->key != slot.key) ||
               (mirrored->value | loose) != (slot.value | loose)) {
      note(describe_use(slot), !is_linked);
    } else if (mirrored->link != slot.link) {  // V1: at most one change apart, either way.
      note(describe(slot), Version::of(mirrored->link.version() - slot.link.version() + 1) <= 2);
      forks_.push_back({slot, mirrored->link.target()});
    }
  }
}

// A change that is half done leaves a sound list on each copy. `trace` checks only the primary's.
void MemoryImage::check_fork(const Fork& fork) {
  const Slot& slot = fork.slot;
  const bool is_head = is_catalogue_head(slot.self) || slot.owner.kind() == Owner::kHead;
  const List list = is_head ? List{slot.self.block()} : slot.owner.list();
  if (!is_head && !slot.is_linked_in(list)) return;
  const auto entry_at = [this](Pointer target) {
    const Slot* const node = target && !target.is_stone() ? node_at(target) : nullptr;
    return node != nullptr && node->self == target && node->intact() ? node : nullptr;
  };
  const Slot* const next = entry_at(slot.link.target());
  const Slot* const other = entry_at(fork.on_mirror);
  const bool strays = other != nullptr && other->owner.linked() &&
                      (other->owner.list() != list || (!is_head && other->key < slot.key));
  const bool skips =
      next != nullptr && next->is_linked_in(list) && !next->link.marked() &&
      (!fork.on_mirror || (other != nullptr && other->owner.linked() && other->key > next->key));
  if (strays || skips) report_.leftovers.erase(describe_difference(describe(slot)));
}

void MemoryImage::check_placement(HomeId home) {
  const Homes& homes = observer_.homes();
  const Copies copies = observer_.copies(home);
  if (homes.lost(home)) {
    note_flaw_of_home(fmt::format("home {} is lost", home));
  } else if (!copies.primary || !copies.mirror) {
    const std::string flaw = fmt::format("home {} lacks a copy", home);
    report_.flaws.insert(flaw);
    // A move fills its home too, and is work in progress like any other.
    const Placement at = homes.record(home).at;
    const bool may_be_moving = (copies.primary || copies.mirror) &&
                               observer_.answers(at.primary.node) &&
                               observer_.answers(at.mirror.node) && homes.route(home).filling();
    if (!may_be_moving) note_flaw_of_home(flaw);
  } else if (homes.node(copies.primary->site.node)->machine ==
             homes.node(copies.mirror->site.node)->machine) {
    note_flaw_of_home(fmt::format("home {} has both copies on one machine", home));
  }
}

void MemoryImage::note_leftover(const std::string& flaw) {
  report_.flaws.insert(flaw);
  report_.leftovers.insert(flaw);
}

void MemoryImage::note_flaw_of_home(const std::string& flaw) {
  report_.flaws.insert(flaw);
  report_.flaws_of_homes.insert(flaw);
}

void MemoryImage::trace_catalogue(uint32_t part) {
  std::vector<const Slot*> entries;
  const List catalogue = Name{.part = part}.catalogue();
  if (trace(catalogue, entries) == Outcome::kLost) {
    // Hints may still lead a client to the names beyond the break.
    report_.names_lost = true;
    for (const auto& [block, slot] : slots_) {
      const bool is_name = slot.is_linked_in(catalogue) && !slot.link.marked();
      if (is_name && !reached_.contains(&slot)) entries.push_back(&slot);
    }
  }
  for (const Slot* entry : entries) {
    trace_list(Name::of_entry(*entry), {static_cast<uint32_t>(entry->value)});
  }
}

void MemoryImage::trace_list(const Name& name, List list) {
  std::vector<const Slot*> entries;
  const Outcome outcome = trace(list, entries);
  const Slot* const head = node_at(head_of(list));
  if (outcome == Outcome::kLost || (head != nullptr && head->is_closed()) ||
      (outcome == Outcome::kFlawed && has_stone_before_a_loss(list))) {
    report_.lists_affected.insert(name.text());
  }
  ++report_.lists;
  report_.entries += entries.size();
}

// After a break the trail is taken up only at entries, so it may have missed these.
bool MemoryImage::has_stone_before_a_loss(List list) const {
  for (const auto& [block, fan] : fans_) {
    if (!fan.owner().written_under(fan.claim()) || fan.owner().list() != list) continue;
    for (uint32_t stone = 0; stone < Slices::kCount; ++stone) {
      const Pointer next = fan.link(stone).target();
      if (next && observer_.homes().lost(next.home())) return true;
    }
  }
  return false;
}

// A busy list has a break in almost every image, since its homes are read at different times. That
// must not hide what lies beyond, so the trail is taken up again at the entry with the next key.
MemoryImage::Outcome MemoryImage::trace(List list, std::vector<const Slot*>& entries) {
  Trail trail{list, entries};
  Outcome latest = follow(trail, head_of(list));
  if (latest != Outcome::kFlawed) return outcomes_[list.id] = latest;
  for (const Slot* slot : candidates_of(list)) {
    if (reached_.contains(slot)) continue;
    if (latest == Outcome::kWhole || slot->key <= trail.passed) {
      report_.flaws.insert(describe_leak(*slot));  // The links have passed it by.
    } else if (slot->owner.linked()) {
      latest = follow(trail, slot->self);
      if (latest == Outcome::kLost) return outcomes_[list.id] = latest;
    }
  }
  return outcomes_[list.id] = Outcome::kFlawed;
}

MemoryImage::Outcome MemoryImage::follow(Trail& trail, Pointer start) {
  const List list = trail.list;
  const Slot* previous = nullptr;
  const auto flawed = [&](std::string_view how) {
    const std::string link =
        previous != nullptr ? describe(*previous) : fmt::format("the name of list {}", list.id);
    const std::string flaw = fmt::format("{} leads {}", link, how);
    report_.flaws.insert(flaw);
    report_.links_of_breaks[flaw] = link;
    return Outcome::kFlawed;
  };
  std::optional<Key> passed_before;
  for (Pointer next = start; next; next = runs_.skip(previous->link.target(), report_.entries)) {
    if (observer_.homes().lost(next.home())) return Outcome::kLost;
    const Slot* const found = node_at(next);
    if (found == nullptr) return flawed("to a slot that is not in use");
    if (!reached_.insert(found).second) return flawed("to a slot that was reached before");

    const Slot& slot = *found;
    if (previous != nullptr) {
      const bool intact = next.is_stone() ? slot.owner.written_under(slot.claim) : slot.intact();
      if (slot.self != next || !intact) return flawed("to a slot that has been reused");
      const Owner::Kind kind = next.is_stone() ? Owner::kFan : Owner::kEntry;
      if (slot.owner.list() != list || slot.owner.kind() != kind) return flawed("out of its list");
      if (previous->self.block() != list.id && !in_order(*previous, slot)) {
        trail.passed = passed_before;  // Either of the two keys may be the wrong one.
        if (!previous->is_linked_in(list) || !slot.is_linked_in(list)) {
          return flawed("to a key that is out of order");
        }
        report_.flaws.insert(describe_use(*previous) + " leads to a key that is out of order");
        return Outcome::kFlawed;
      }
    }
    if (next.block() != list.id) {
      passed_before = std::exchange(trail.passed, slot.key);
      const bool is_entry = !slot.link.marked() && !next.is_stone();
      if (is_entry && slot.is_conditional()) {
        if (needs_a_lost_slip(slot)) return Outcome::kLost;
        note_leftover(describe_use(slot) + " is a member of a batch that nobody finishes");
      }
      if (is_entry) trail.entries.push_back(&slot);
    }
    previous = &slot;
  }
  return Outcome::kWhole;
}

bool MemoryImage::needs_a_lost_slip(const Slot& member) {
  const Pointer named = member.condition().slip();
  const Slot* const slip = node_at(named);
  const bool has_slip = slip != nullptr && slip->self == named && is_slip(*slip);
  return observer_.homes().lost((has_slip ? status_of(*slip) : named).home());
}

const std::vector<const Slot*>& MemoryImage::candidates_of(List list) {
  if (candidates_.empty()) {
    for (const auto& [block, slot] : slots_) {
      if (!slot.intact() || slot.owner.kind() != Owner::kEntry || slot.link.marked()) continue;
      candidates_[slot.owner.list().id].push_back(&slot);
    }
  }
  std::vector<const Slot*>& candidates = candidates_[list.id];
  std::ranges::sort(candidates, {}, &Slot::key);
  return candidates;
}

const Slot* MemoryImage::node_at(Pointer node) {
  if (!node.is_stone()) {
    const auto slot = slots_.find(node.block());
    return slot == slots_.end() ? nullptr : &slot->second;
  }
  const auto fan = fans_.find(node.block());
  if (fan == fans_.end() || node.stone() >= Slices::kCount) return nullptr;
  return &stones_.try_emplace(node.bits(), fan->second.stone(node.stone())).first->second;
}

MemoryImage::Outcome MemoryImage::outcome_of(List list) const {
  const auto traced = outcomes_.find(list.id);
  const Outcome if_untraced = report_.names_lost ? Outcome::kLost : Outcome::kWhole;
  return traced == outcomes_.end() ? if_untraced : traced->second;
}

// No fan is meant to stay. One that is in use is lifted within seconds, and so is not in every
// image. That is so in a busy list too, whose breaks must not hide it. One in a list that needs a
// lost home cannot be lifted, and has been accounted for with the loss.
void MemoryImage::check_for_leak(const Fan& fan) {
  const bool written = fan.owner().written_under(fan.claim());
  if (written && outcome_of(fan.owner().list()) == Outcome::kLost) return;
  note_leftover(fmt::format("fan {} of home {} (claim {:x}) is leaked: nobody lifts it",
                            fan.pointer(0).fan().index(), fan.block.home, fan.claim().word()));
}

void MemoryImage::check_for_leak(const Slot& slot) {
  if (is_catalogue_head(slot.self)) return;
  const bool reached = reached_.contains(&slot);
  if (reached && !slot.link.marked()) return;
  // A batch may have had a part in the lost home, and can then never be finished.
  if (slot.intact() && is_slip(slot) && observer_.homes().count_lost() != 0) return;
  if (!reached && slot.intact()) {
    // In a list with a break, `trace` has judged all but the marked entries.
    const bool is_head = slot.owner.kind() == Owner::kHead;
    const List list = is_head ? Name::of_head(slot).catalogue() : slot.owner.list();
    const Outcome outcome = outcome_of(list);
    if (is_head && outcome == Outcome::kLost) {
      report_.lists_affected.insert(Name::of_head(slot).text());
    }
    if (outcome == Outcome::kLost || (outcome == Outcome::kFlawed && !slot.link.marked())) return;
  }
  // An entry that was linked and is not marked belongs in its list, if that is still there.
  const bool is_missing = slot.intact() && slot.owner.kind() == Owner::kEntry &&
                          slot.owner.linked() && !slot.link.marked() &&
                          outcomes_.contains(slot.owner.list().id);
  report_.flaws.insert(describe_leak(slot));
  if (!is_missing) note_leftover(describe_leak(slot));
}

}  // namespace farlist
