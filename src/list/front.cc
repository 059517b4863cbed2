#include "list/front.h"

namespace farlist {
namespace {

// Round trips in one search, beyond which the walker is quicker.
constexpr uint32_t kMostFetches = 12;
// More than the copies of any attempt allow, unless the links go in a circle.
constexpr uint32_t kMostStepsWithoutAFetch = 1 << 16;

Task<> bypass(Attempt attempt, HarrisList& list, Slot pred, Pointer next) {
  Round round(attempt);
  std::ignore = co_await list.cas_link(round, pred, pred.link.pointing_to(next));
}

}  // namespace

Task<> Front::begin(const Hints& hints, NewEntry* entry) {
  Slot head{.self = head_of(of_)};
  for (const Held& hint : hints.slots) seen_.emplace_back().self = hint.pointer;
  Round round(attempt_);
  read_slot(round, head);
  read_hinted(round, seen_);
  for (const Pointer stone : hints.stones) {
    if (!could_be_stone(attempt_.memory(), stone)) continue;
    round.read_array(fans_.emplace_front(stone, stone.stone()));
  }
  if (entry != nullptr) entry->add_claim(round, head.self.home());
  co_await round.run();
  if (entry != nullptr) entry->absorb();
  co_await search_.take_head(round, of_, head);

  for (size_t i = 0; i < seen_.size(); ++i) check_hinted(seen_[i], hints.slots[i].claim);
  fans_.remove_if([&](const Fan& fan) {  // S2, S3
    return !fan.is_fan_of(of_) || !fan.is_linked_in(of_) || !fan.decided() ||
           fan.first < fan.owner().first_stone();
  });
  pred_ = head;
  at_ = head.link.target();
}

// A hinted slot may have been read before the link that leads to it. It must have been linked by
// then, or the copy may be of a draft (H1).
void Front::check_hinted(Slot& slot, Claim known) const {
  const bool was_linked = slot.owner.linked() || slot.claim == known;
  if (!was_linked || !slot.is_entry_of(of_) || !slot.decided()) slot.self = Pointer();
}

Task<Slot*> Front::find() {
  for (uint32_t fetches = 0, steps = 0; at_;) {
    const Fan* const fan = fan_of(at_);
    Slot* const entry = copy_of(seen_, at_);
    if (fan == nullptr && entry == nullptr) {
      steps = 0;
      Task<> step = ++fetches <= kMostFetches ? fetch() : skip_by_walking();
      co_await step;
      continue;
    }
    const Slot node = fan != nullptr ? pass_stones(*fan) : *entry;
    if (node.key < reached_ || ++steps > kMostStepsWithoutAFetch) {
      co_await search_.fail_as_damaged(attempt_, of_, at_);  // H5
    }
    reached_ = node.key;
    if (node.key.price > limit_price_) break;
    if (!node.link.marked() && fan == nullptr) {
      unlink_passed();
      beyond_ = node.link.target();
      co_return entry;
    }
    if (!beyond_ && node.link.mark() == Link::kSigned) beyond_ = FirstLink(node.extra).target();
    if (!node.link.marked()) pred_ = node;
    at_ = node.link.target();
  }
  co_return nullptr;
}

const Fan* Front::fan_of(Pointer stone) const {
  const auto has_it = [stone](const Fan& fan) {
    return fan.has(stone) && stone.stone() >= fan.first;
  };
  const auto found = std::ranges::find_if(fans_, has_it);
  return found != fans_.end() ? &*found : nullptr;
}

// Goes on for as long as each stone leads to a later one of the fan, and gives the last.
Slot Front::pass_stones(const Fan& fan) {
  const auto same_or_none = [&](Pointer stone) { return !stone || fan.has(stone); };
  const auto room = std::ranges::find_if(entered_, same_or_none);
  if (room != entered_.end() && !*room) *room = at_;

  uint32_t last = at_.stone();
  std::optional<uint32_t> unmarked;
  for (Pointer next; next = fan.link(last).target(), fan.has(next) && next.stone() > last;) {
    if (!fan.link(last).marked()) unmarked = last;
    last = next.stone();
  }
  if (unmarked) pred_ = fan.stone(*unmarked);
  return fan.stone(last);
}

Task<> Front::fetch() {
  if (!is_place_of_a_node(attempt_.memory().geometry(), at_)) {
    co_await search_.fail_as_damaged(attempt_, of_, at_);
  }
  ++attempt_.memory().stats().hops;
  Round round(attempt_);
  if (at_.is_stone()) {
    Fan& fan = fans_.emplace_front(at_, at_.stone());
    round.read_array(fan);
    co_await round.run();
    if (!fan.is_fan_of(of_)) co_await search_.fail_as_damaged(attempt_, of_, at_);
    if (!fan.decided()) co_await finish_links(round, fan);
    co_return;
  }
  const Pointer beyond = std::exchange(beyond_, Pointer());
  const bool guesses = beyond && beyond != at_ && copy_of(seen_, beyond) == nullptr;
  seen_.push_back({.self = at_});
  if (guesses) seen_.push_back({.self = beyond});
  Slot& slot = seen_[seen_.size() - (guesses ? 2 : 1)];
  read_slot(round, slot);
  if (guesses) read_hinted(round, std::span(&seen_.back(), 1));
  co_await round.run();
  if (guesses) check_hinted(seen_.back());
  if (!slot.is_entry_of(of_)) co_await search_.fail_as_damaged(attempt_, of_, at_);
  if (!slot.decided()) co_await finish_link(round, slot);
}

// Goes on at the first entry that a walk shows and that is still there, or at the list's end.
Task<> Front::skip_by_walking() {
  pred_.reset();
  seen_.clear();
  for (std::vector<Entry> first;; first.clear()) {
    Cursor cursor{of_, reached_, {limit_price_, Key::max().time, Key::max().id}};
    const Result<void> walked = co_await walker_.advance(attempt_, cursor, 1, first);
    walker_.forget(cursor);
    if (!walked) co_await attempt_.fail(walked.error());
    at_ = Pointer();
    if (first.empty()) co_return;
    reached_ = first.front().key;
    Position at(of_, reached_, Position::Goal::kEntry);
    const bool present = co_await list_.find(attempt_, at);
    search_.end(attempt_, at);
    if (!present) continue;
    at_ = seen_.emplace_back(*at.found()).self;
    co_return;
  }
}

// Whoever marked the nodes that lie before `at_` will unlink and retire them, but that takes a
// search, and every taker would meanwhile pay a round trip for each.
void Front::unlink_passed() {
  const std::optional<Slot> pred = std::exchange(pred_, std::nullopt);
  if (!pred || pred->link.target() == at_) return;
  Memory& memory = attempt_.memory();
  if (!memory.homes().writable(pred->self.home())) return;
  memory.try_in_background(Urgency::kNow, attempt_.era(),
                           [&list = list_, pred = *pred, next = at_](Attempt attempt) {
                             return bypass(attempt, list, pred, next);
                           });
}

}  // namespace farlist
