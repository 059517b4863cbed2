#include "list/core/front.h"

#include "list/members/members.h"

namespace farlist {
namespace {

// Round trips in one search, beyond which the walker is quicker.
constexpr uint32_t kMostFetches = 12;
// So many keys it may see go, one in a round trip, before it lays an ambush.
constexpr uint32_t kLagOfAChase = 8;
constexpr uint32_t kMostRaces = 12;
constexpr size_t kFewestWatched = 128;
constexpr size_t kMostWatched = 2048;
// More than the copies of any attempt allow, unless the links go in a circle.
constexpr uint32_t kMostStepsWithoutAFetch = 1 << 16;
constexpr int kEntriesReadAhead = 8;
constexpr int kEntriesWorthAFan = 4;

// Whether it is a plain entry whose mark is the only change that its link has ever had. Nothing has
// then been moved from there, or from just behind it.
bool was_only_cancelled(const Slot& node, Era era) {
  const bool cannot_have_wrapped =
      node.claim.held() && !Eras::fits_a_lap(node.claim.era(), era + kLag);
  return !node.self.is_stone() && !node.is_conditional() && node.link.version() == 1 &&
         cannot_have_wrapped;
}

}  // namespace

Task<> Front::begin(const Hints& hints, NewEntry* entry) {
  const std::array<Held, 2> hinted = hints.slots;  // The caller's may change meanwhile.
  may_read_ahead_ = hints.may_read_ahead;
  was_gone_ = hints.gone;
  earlier_trail_ = hints.trail;
  vigil_.begin_pass(attempt_.memory(), search_.known_stamps());
  Slot head{.self = head_of(of_)};
  for (const Held& hint : hinted) seen_.emplace_back().self = hint.pointer;
  read_slot(round_, head);
  read_hinted(round_, seen_);
  for (const Pointer stone : hints.stones) {
    if (!could_be_stone(attempt_.memory(), stone)) continue;
    round_.read_array(fans_.emplace_front(FanCopy{Fan(stone, stone.stone())}).fan);
  }
  if (entry != nullptr) entry->add_claim(round_, head.self.home());
  co_await round_.run();
  if (entry != nullptr) entry->absorb();
  co_await search_.take_head(round_, of_, head);

  check_hinted(0, hinted);
  trail_.add(head.link);
  trail_.era = attempt_.era();
  pred_ = head;
  at_ = head.link.target();
}

// What no link has led to may have been read before it was linked. The copy may then be of a draft
// (H1). `known` has claims under which those slots were linked.
void Front::check_hinted(size_t first_slot, std::span<const Held> known) {
  for (size_t i = first_slot; i < seen_.size(); ++i) {
    Slot& slot = seen_[i];
    const bool was_linked =
        slot.owner.linked() || (i < known.size() && slot.claim == known[i].claim);
    if (!was_linked || !slot.is_entry_of(of_)) slot.self = Pointer();
  }
  fans_.remove_if([&](const FanCopy& copy) {  // S2, S3
    const Fan& fan = copy.fan;
    if (!copy.is_fresh || (fan.has(at_) && fan.first == at_.stone())) return false;
    return !fan.is_fan_of(of_) || !fan.is_linked_in(of_) || fan.first < fan.owner().first_stone();
  });
}

Task<Front::Reach> Front::follow() {
  for (uint32_t steps = 0; at_;) {
    FanCopy* const copy = fan_of(at_);
    Slot* const entry = copy_of(seen_, at_);
    if (copy == nullptr && entry == nullptr) co_return Reach::kUnread;
    if (copy != nullptr && !copy->fan.decided(at_.stone())) {
      copy->fan.first = at_.stone();
      follows_a_stamp_ = false;
      co_await finish_links(round_, copy->fan);
    }
    if (copy == nullptr && !entry->decided()) {
      follows_a_stamp_ = false;
      co_await finish_link(round_, *entry);
    }

    const Slot node = copy != nullptr ? pass_stones(*copy) : *entry;
    if (node.key < reached_ || ++steps > kMostStepsWithoutAFetch) {
      co_await search_.fail_as_damaged(attempt_, of_, at_);  // H5
    }
    reached_ = node.key;
    if (copy != nullptr) note_passed(node, copy->is_fresh);
    if (node.key.price > limit_price_) break;
    if (!node.link.marked() && copy == nullptr) co_return stop(Reach::kEntry);
    if (copy == nullptr) note_passed(node, entry >= seen_.data() + first_fresh_);
    if (!node.link.marked()) pred_ = node;
    if (copy == nullptr) gone_ = node.key;
    marked_passed_ = node.link.marked() ? marked_passed_ + (copy == nullptr ? 1 : 0) : 0;
    at_ = node.link.target();
  }
  co_return stop(Reach::kEnd);
}

// A stamp tells of the links that were read before it, and of those that could not have shown more
// if they had been.
void Front::note_passed(const Slot& node, bool is_fresh) {
  trail_.add(node.link);
  const bool hides_nothing = was_only_cancelled(node, attempt_.era()) ||
                             (node.self == was_gone_.pointer && node.claim == was_gone_.claim);
  is_straight_ &= hides_nothing;
  if (!follows_a_stamp_ || (is_fresh && !hides_nothing)) vigil_.extend();
}

// I3. If each link is as it was before this search began, they were all there as it began.
Front::Reach Front::stop(Reach reach) {
  follows_a_stamp_ = false;
  if (has_leapt_) trail_ = {};
  const bool is_as_before = !has_leapt_ && trail_.digest == earlier_trail_.digest &&
                            !Eras::fits_a_lap(earlier_trail_.era, attempt_.era() + kLag);
  if (is_straight_ || is_as_before) vigil_.vouch();
  return reach;
}

// If this is the last round, the vigil usually has its verdict at no cost.
Task<> Front::read_on() {
  follows_a_stamp_ = !is_straight_;
  vigil_.extend();
  if (follows_a_stamp_) vigil_.add_to(round_);
  first_fresh_ = seen_.size();
  co_await fetch();
  vigil_.absorb(round_);
}

Task<Slot*> Front::find(HarrisList& list, Walker& walker) {
  if (const Slot* const lost = last(); lost != nullptr && lost->link.marked()) pred_.reset();
  for (uint32_t fetches = 0;;) {
    const Reach reach = co_await follow();
    if (reach == Reach::kEnd) {
      unlink_leftovers(list);
      co_return nullptr;
    }
    const bool lags = notes_lag();
    if (reach == Reach::kUnread || lags) {
      Task<> step = !lags && ++fetches <= kMostFetches ? read_on() : catch_up(list, walker);
      co_await step;
    } else if (Slot* const entry = last(); entry->is_conditional()) [[unlikely]] {
      co_await members::make_plain(attempt_, list, *entry);
    } else {
      unlink_passed(list);
      ++races_;
      co_return entry;
    }
  }
}

Front::FanCopy* Front::fan_of(Pointer stone) {
  const auto has_it = [stone](const FanCopy& copy) {
    const Fan& fan = copy.fan;
    return fan.has(stone) && stone.stone() >= fan.first &&
           (copy.is_fresh || fan.decided(stone.stone()));  // I2
  };
  const auto found = std::ranges::find_if(fans_, has_it);
  return found != fans_.end() ? &*found : nullptr;
}

// Goes on for as long as each stone leads to a later one of the fan, and gives the last.
Slot Front::pass_stones(FanCopy& copy) {
  const Fan& fan = copy.fan;
  search_.note_passed(fan);
  const auto same_or_none = [&](Pointer stone) { return !stone || fan.has(stone); };
  const auto room = std::ranges::find_if(entered_, same_or_none);
  if (room != entered_.end() && !*room) *room = at_;

  uint32_t last = at_.stone();
  std::optional<uint32_t> unmarked;
  for (;;) {
    const Pointer next = fan.link(last).target();
    if (!fan.has(next) || next.stone() <= last || !fan.decided(next.stone())) break;
    if (!fan.link(last).marked()) unmarked = last;
    trail_.add(fan.link(last));
    last = next.stone();
  }
  if (unmarked) {
    pred_ = fan.stone(*unmarked);
    marked_passed_ = 0;  // They lie before `pred_`, and so may `at_` if the search ends here.
  }
  copy.left_at = last;
  return fan.stone(last);
}

Task<> Front::fetch() {
  if (!is_place_of_a_node(attempt_.memory().geometry(), at_)) {
    co_await search_.fail_as_damaged(attempt_, of_, at_);
  }
  ++attempt_.memory().stats().hops;
  for (Slot& slot : seen_) {
    if (!slot.decided()) slot.self = Pointer();  // I2
  }
  for (FanCopy& copy : fans_) copy.is_fresh = false;

  const size_t wanted = seen_.size();
  seen_.emplace_back().self = at_.is_stone() ? Pointer() : at_;
  if (may_read_ahead_) add_what_follows();
  if (at_.is_stone()) {
    fans_.emplace_front(FanCopy{Fan(at_, at_.stone())});
  } else {
    read_slot(round_, seen_[wanted]);
  }
  read_hinted(round_, std::span(seen_).subspan(wanted + 1));
  for (FanCopy& copy : fans_) {
    if (copy.is_fresh) round_.read_array(copy.fan);
  }
  co_await round_.run();

  const bool is_sound =
      at_.is_stone() ? fans_.front().fan.is_fan_of(of_) : seen_[wanted].is_entry_of(of_);
  if (!is_sound) co_await search_.fail_as_damaged(attempt_, of_, at_);
  check_hinted(wanted + 1, {});
}

// Adds blank copies for what the next stones lead to, from the innermost fan outwards.
void Front::add_what_follows() {
  int room = kEntriesReadAhead;
  for (auto stone = entered_.rbegin(); stone != entered_.rend(); ++stone) {
    const auto is_passed = [stone](const FanCopy& copy) {
      return copy.left_at && copy.fan.has(*stone);
    };
    const auto copy = std::ranges::find_if(fans_, is_passed);
    if (copy == fans_.end()) continue;
    for (uint32_t i = *copy->left_at + 1; i < copy->fan.end && room > 0; ++i) {
      const Pointer next = copy->fan.link(i).target();
      if (!next || fan_of(next) != nullptr || copy->fan.has(next)) continue;
      room -= next.is_stone() ? kEntriesWorthAFan : 1;
      if (!next.is_stone() && copy_of(seen_, next) == nullptr) seen_.emplace_back().self = next;
      if (could_be_stone(attempt_.memory(), next) && next.stone() < Slices::kCount &&
          next.block() != at_.block()) {
        fans_.emplace_front(FanCopy{Fan(next, next.stone())});
      }
    }
  }
}

// Lost races prove less than entries that were gone already: the rivals may be only other takers.
bool Front::is_outrun() const { return lag_ >= kLagOfAChase + std::min(races_, kMostRaces); }

// Gives whether entries keep going as fast as it gets on.
bool Front::notes_lag() {
  if (std::exchange(counted_, gone_) == gone_) return false;
  ++lag_;
  return is_outrun();
}

// Goes on at an entry that has just been the first, or at the list's end.
Task<> Front::catch_up(HarrisList& list, Walker& walker) {
  unlink_leftovers(list);
  pred_.reset();
  seen_.clear();
  is_straight_ = false;
  has_leapt_ = true;
  vigil_.extend();
  at_ = Pointer();
  for (;;) {
    if (!ambush_) {
      watched_ = entries_to_watch();
      ambush_ = std::make_unique<Ambush>(attempt_, search_, list, walker);
      const Cursor cursor{of_, reached_, {limit_price_, Key::max().time, Key::max().id}};
      const bool has_entries = co_await ambush_->lay(cursor, watched_, vigil_.statuses());
      if (!has_entries) co_return;
    }
    const Ambush::End end = co_await ambush_->wait();
    reached_ = ambush_->reached();
    if (end != Ambush::End::kMissed) at_ = seen_.emplace_back(ambush_->first()).self;
    if (end == Ambush::End::kAtPost) post_ = at_;
    if (at_) co_return;
    ambush_.reset();
  }
}

// A front that has left time for races recedes slowly, and its rivals may be only other takers.
size_t Front::entries_to_watch() const {
  if (watched_ > 1) return kMostWatched;
  if (watched_ == 0 && !is_outrun()) return 1;  // It is only far.
  return 2 * races_ >= lag_ ? kFewestWatched : kMostWatched;
}

void Front::unlink_leftovers(HarrisList& list) {
  if (marked_passed_ == 0 || !pred_) return;
  if (marked_passed_ > 1 || search_.lingerers().has_lingered(of_, pred_->link, attempt_.era())) {
    unlink_passed(list);
  }
}

// Whoever marked the nodes that lie before `at_` will unlink and retire them, but that may take a
// search, and every taker would meanwhile pay a round trip for each.
void Front::unlink_passed(HarrisList& list) {
  if (!pred_ || pred_->link.target() == at_) return;
  const Slot pred = *std::exchange(pred_, std::nullopt);
  Memory& memory = attempt_.memory();
  if (!memory.homes().writable(pred.self.home())) return;
  memory.try_in_background(
      Urgency::kNow, attempt_.era(),
      [&list, pred, next = at_](Attempt attempt) { return list.bypass(attempt, pred, next); });
}

}  // namespace farlist
