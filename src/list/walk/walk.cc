#include "list/walk/walk.h"

#include <algorithm>

#include "list/walk/batch_sizer.h"

namespace farlist {
namespace {

constexpr uint32_t kMostLapsOfABatch = 64;
// So many waves after the bulk of a window, most gaps have closed.
constexpr uint32_t kWavesOfMostGaps = 1;
constexpr size_t kSpareGaps = 5;
constexpr uint32_t kMostDoublingsOfGaps = 6;
constexpr size_t kFewGaps = 128;
constexpr uint32_t kStonesWorthAChain = 12;
constexpr uint32_t kWavesBeforeGuessingByFirstLinks = 2;
constexpr uint32_t kLapsOfAChase = 8;
constexpr uint32_t kLapsOfARun = 6;
constexpr uint32_t kMarkedOfARun = 4;
constexpr uint32_t kMarkedInAQuickLap = 256;
constexpr uint32_t kLapsOfALongRun = 2 * tuning::kRoundTripsBetweenWaymarks;
constexpr uint32_t kWavesBehindBeforeSearching = 6;
constexpr uint32_t kLapsPastHorizonBeforeWidening = 2;
constexpr size_t kGrowthOfAWindow = 8;
constexpr size_t kMostToCatchUp = 4096;
constexpr size_t kLeavesWorthSpreading = 16;
constexpr size_t kMostCopiesForEachRead = 4;
constexpr size_t kSpareCopies = 2048;  // For the fans of a short window.

}  // namespace

void Walk::begin(List list, const Key& from, const Key& to, const Way& way) {
  list_ = list;
  to_ = to;
  outset_ = {};
  patches_.clear(from, to);
  extent_ = {};
  ways_back_.assign(way.begin(), way.end());
  need_ = Need::kNewEra;
  step_ = lap_ = laps_in_vain_ = 0;
}

// Half as many hints again are usually left from before.
void Walk::expect_marked(std::span<const Pointer> entries) {
  ways_back_.insert(ways_back_.end(), entries.begin(), entries.end());
  stale_hints_ = entries.size() + entries.size() / 2;
}

Task<> Walk::read(Attempt attempt, size_t limit, size_t most, bool is_eager) {
  limit_ = limit;
  most_ = most;
  is_eager_ = is_eager;
  most_size_ = kMostCopiesForEachRead * most + kSpareCopies;
  Operation& operation = attempt.operation();
  const uint8_t expiries = operation.expiries;
  const auto has_expired = [&] { return era_ + kLag < memory_.homes().era(); };
  if (need_ == Need::kNothing) {
    // A window in which it has only just begun is worth going on with, and any other is replaced
    // while that is cheap.
    const bool is_first_attempt = operation.cost.round_trips == 0;
    if (is_past_horizon() || (is_first_attempt && !hints_.is_whole())) need_ = Need::kWindow;
    if (uses_index_ != search_.may_use_index(attempt, list_)) need_ = Need::kRoom;
    const bool is_ageing = era_ + kLag / 2 <= memory_.homes().era();
    if (need_ == Need::kWindow && is_first_attempt && is_ageing) need_ = Need::kNewEra;
  }
  if (has_expired()) need_ = Need::kNewEra;

  for (uint32_t laps = 0; !has_whole_batch(limit); laps += new_laps()) {
    if (need_ == Need::kNothing) {
      const bool is_spent = is_past_horizon() || is_full() || laps >= kMostLapsOfABatch;
      if (is_full()) need_ = Need::kRoom;  // I2
      if (is_spent && patches_.ready() != 0) break;
      if (has_expired()) {
        operation.expiries = expiries + 1;
        co_await attempt.interrupt();
      }
      laps_past_horizon_ = is_past_horizon() ? laps_past_horizon_ + new_laps() : 0;
      if (laps_past_horizon_ > kLapsPastHorizonBeforeWidening && !is_full()) {
        need_ = Need::kWiderWindow;
      }
    }
    if (memory_.late(operation)) co_await attempt.interrupt();  // D1
    if (need_ != Need::kNothing) co_await open_window(attempt, need_);
    co_await step(attempt.in_era(era_));
  }
}

Walk::Way Walk::fans_up_to(const Key& key) {
  std::vector<const FanCopy*> fans;
  for (const auto& [block, fan] : flights_.copies().fans()) {
    if (fan->state == CopyNotes::kUsable && fan->slices().base <= key && fan->is_linked_in(list_)) {
      fans.push_back(fan.get());
    }
  }
  std::ranges::sort(fans, {}, [](const FanCopy* fan) {
    return std::pair(fan->slices().base, fan->pointer(0).bits());
  });
  Way way;
  for (const FanCopy* const fan : std::span(fans).first(std::min(fans.size(), kLongestWay)))
    way.push_back(fan->pointer(0));
  return way;
}

bool Walk::is_straight() {
  if (front_ == Pointer()) return true;
  const EntryCopy* const front = first_node();
  if (front == nullptr) return false;
  return patches_.ready() != 0 ? front->key >= *patches_.next() : front->key > to_;
}

// The entry to which the head has led, if that has been read.
const EntryCopy* Walk::first_node() {
  const Pointer node = front_.value_or(Pointer());
  const EntryCopy* const copy = node && !node.is_stone() ? flights_.copies().entry(node) : nullptr;
  return copy != nullptr && copy->state == CopyNotes::kUsable ? copy : nullptr;
}

void Walk::rest() {
  if (patches_.ready() != 0) laps_in_vain_ = 0;
  flights_.end_lap();
  hints_.restore(era_);
  trawl_.reset();
}

Task<> Walk::open_window(Attempt attempt, Need need) {
  hints_.restore(era_);
  if (need != Need::kWiderWindow) drop_copies();
  if (patches_.found() - patches_.ready() > most_size_) patches_.forget_all_but_first();  // I2
  if (need == Need::kNewEra) {                                                            // I1
    era_ = memory_.homes().era();
    trawl_.reset();
    patches_.set_adrift();
    laps_behind_ = 0;
    for (const Patch& patch : patches_.all()) {
      const size_t last = std::min(patch.found.size(), Patches::kEntriesToGoBackTo);
      for (const auto& found : std::span(patch.found).last(last)) ways_back_.push_back(found.slot);
      if (patch.stone) ways_back_.push_back(patch.stone);
    }
    if (!search_.sightings().vouch_for(list_, attempt.in_era(era_))) {  // X2
      co_await search_.sight(attempt.in_era(era_), list_);
    }
  }
  need_ = Need::kRoom;  // In case this is interrupted.
  laps_since_bulk_ = laps_past_horizon_ = 0;

  // If others cancel from the front, it takes more hints each time, until those reach an entry that
  // is still there.
  const size_t wanted = limit_ - patches_.ready() + stale_hints_;
  const size_t wider = std::min(kGrowthOfAWindow * extent_.entries(), kMostToCatchUp);
  const bool widens = need == Need::kWiderWindow || (need == Need::kRoom && step_ != 0);
  extent_ = {
      .wanted = widens ? std::max(wanted, wider) : wanted, .most = most_, .is_eager = is_eager_};
  hints_.clear(list_);
  uses_index_ = search_.may_use_index(attempt, list_);
  if (uses_index_) co_await hints_.open_window(attempt.in_era(era_), to_, extent_);
  const bool is_wide = most_ > BatchSizer::kOnFastLink && hints_.leaves() >= kLeavesWorthSpreading;
  if (is_wide || is_eager_) flights_.spread();
  need_ = Need::kNothing;
}

void Walk::drop_copies() {
  flights_.clear(list_);
  hints_.clear(list_);
  has_asked_for_head_ = false;
  front_.reset();
  guesses_.clear();
  unripe_.clear();
  members_.clear();
  slips_.clear();
  unconfirmed_.clear();
}

Task<> Walk::step(Attempt attempt) {
  if (EntryCopy* const member = member_in_the_way()) [[unlikely]] {
    co_return co_await view_members(attempt, *member);
  }
  ++step_;
  lap_ += new_laps();
  const Patch& first = patches_.first();
  const bool awaits_head = first.state == Patch::kAdrift && first.from == Key::min();
  laps_behind_ = first.is_behind() && !awaits_head ? laps_behind_ + new_laps() : 0;
  if (laps_in_vain_ == 0) in_vain_from_ = first.from;
  laps_in_vain_ = patches_.ready() == 0 ? laps_in_vain_ + new_laps() : 0;
  const Era now = memory_.homes().era();
  const bool chases_versions = first.state == Patch::kOpen && first.chase.is_on(now);
  if (in_waves(laps_behind_) > kWavesBehindBeforeSearching || is_in_a_run() ||
      (chases_versions && now > outset_.era()))
    co_return co_await search_for_first_gap(attempt);
  if (is_stranded(attempt.operation())) {
    const bool has_got_on = co_await trawl(attempt);
    if (has_got_on) co_return sweep();
  }
  if (chases_versions || (laps_since_bulk_ >= kLapsOfAChase && limit_ > 1)) {
    outset_.ask(memory_, eras_);
  }

  plan();
  most_copies_ = std::max(most_copies_, flights_.copies().size());
  if (first.state == Patch::kDamaged) co_return;
  if (first.state == Patch::kOpen && memory_.homes().lost(first.at.home())) {
    co_await attempt.fail(Error::kLost);
  }
  if (!flights_.is_idle()) {
    const bool needs_order = hints_.awaits_first_leaves() && hints_.may_have_spare_leaves();
    const auto pace = is_eager_ && !needs_order ? Flights::Pace::kEager : Flights::Pace::kPatient;
    co_await flights_.run(attempt, step_, pace);
    const Step<void> outcome = flights_.unload([&](const Flight& flight) { absorb(flight); });
    sweep();
    if (!outcome) co_await attempt.interrupt(outcome.error());
  } else if (!hints_.has_guess_to_check()) {
    FARLIST_CHECK(first.state == Patch::kAdrift);
    co_await search_for_first_gap(attempt);
  }
  if (hints_.has_guess_to_check() && !has_whole_batch(limit_)) {
    co_await hints_.check_guess(attempt, has_asked_for_head_);
  }
}

// The member of a batch at which the first patch has stopped, if any.
EntryCopy* Walk::member_in_the_way() {
  const Patch& first = patches_.first();
  if (members_.empty() || first.state != Patch::kOpen) return nullptr;
  EntryCopy* const entry = flights_.copies().entry(first.at);
  return entry != nullptr && entry->awaits_its_status() ? entry : nullptr;
}

// All the members that it has read share the round trip, but for those that could make it fail.
Task<> Walk::view_members(Attempt attempt, EntryCopy& first) {
  std::erase_if(members_, [](const EntryCopy* one) { return !one->awaits_its_status(); });
  std::vector<Slot*> copies(1, &first);
  for (EntryCopy* const one : members_) {
    const bool is_handy = could_be_slot(memory_, one->condition().slip());
    if (one != &first && is_handy && !memory_.homes().some_may_be_lost()) copies.push_back(one);
  }
  co_await members::view(attempt, copies, slips_);
  sweep();
  laps_in_vain_ = patches_.first().marked = 0;  // A search would stop at the first of them.
}

// Whether it has long had no entry to give. A search then reads the run in bulk, and unlinks it or
// else leaves the next call less to do there (H13, H14).
bool Walk::is_in_a_run() const {
  const uint32_t marked = patches_.first().marked;
  const bool crawls = marked >= kMarkedOfARun && marked < kMarkedInAQuickLap * laps_in_vain_;
  return laps_in_vain_ >= (crawls ? kLapsOfARun : kLapsOfALongRun);
}

// Whether it is following links in a home where nobody can restore their hints.
bool Walk::is_stranded(const Operation& operation) const {
  const Patch& first = patches_.first();
  return first.state == Patch::kOpen && in_waves(laps_since_bulk_) > kWavesOfMostGaps &&
         flights_.is_between_laps() && !first.at.is_stone() &&
         operation.cost.round_trips >= tuning::kRoundTripsBeforeReadingHomes &&
         memory_.homes().read_only(first.at.home());
}

// Gives whether that has brought the entry at which the first patch stands.
Task<bool> Walk::trawl(Attempt attempt) {
  if (!trawl_) trawl_ = search_.trawl_for_a_walk(list_, era_);
  if (!trawl_) co_return false;
  const Patch& first = patches_.first();
  if (!trawl_->has(first.at)) {
    const Trawl::Need need{.wanted = first.at, .from = first.reached, .may_read_homes = true};
    co_await trawl_->plan(attempt, need);
    Round round(attempt);
    trawl_->add_reads(round);
    co_await round.run();
    trawl_->absorb();
  }
  if (!trawl_->has(first.at)) co_return false;
  ReadSet entries;
  std::vector<Slot> unhinted;
  trawl_->give(first.at, entries, unhinted);
  for (const Slot& entry : entries) take_from_outside(entry);
  co_return true;
}

// Hints have given the first patch no anchor near its gap, or it has fallen behind the versions of
// a key, or it is in a run. The search for that begins where the run does, since the index would
// take long to find a start from within it.
Task<> Walk::search_for_first_gap(Attempt attempt) {
  trawl_.reset();  // The search may need its turn.
  Patch& first = patches_.first();
  const bool in_a_run = is_in_a_run();
  Position at(list_, in_a_run ? in_vain_from_ : first.from, Position::Goal::kGap);
  at.outset = &outset_;
  at.passes_all_marked = in_a_run;
  if (in_a_run) at.marked_ahead = std::max(first.marked, tuning::kLongRun);
  co_await harris_.find(attempt, at);
  search_.end(attempt, at);
  const Slot* const next = at.next() ? at.copy_of(at.next()) : nullptr;
  // A node may have come into the run since the walk passed it, and then leads on.
  patches_.lead_first_to(at.next(), step_, next != nullptr ? next->key : first.from);
  if (next != nullptr && !next->self.is_stone()) take_from_outside(*next);
  laps_behind_ = 0;
  if (in_a_run) laps_in_vain_ = first.marked = 0;
  sweep();
}

// Requires that the entry is usable and decided, and was read under `era_`.
void Walk::take_from_outside(const Slot& entry) {
  const auto [copy, is_new] = flights_.copies().add_entry(entry.self);
  if (!is_new && copy.state == CopyNotes::kAsked) return;
  static_cast<Slot&>(copy) = entry;
  copy.state = CopyNotes::kUsable;
  copy.read_by = step_;
  copy.next = nullptr;
  if (copy.is_conditional()) members_.push_back(&copy);
}

// Books the reads of one step. Holes go first, since they need not validate themselves.
void Walk::plan() {
  // Most gaps hold an entry, so a short walk needs few of them, unless it finds them empty.
  const size_t most_awake = (limit_ + kSpareGaps)
                            << std::min(laps_since_bulk_, kMostDoublingsOfGaps);
  patches_.wake(hints_.horizon(), limit_, most_awake);
  const Patch& first = patches_.first();
  if (first.state == Patch::kAdrift && first.from == Key::min() && !has_asked_for_head_) {
    has_asked_for_head_ = true;
    flights_.to(head_of(list_).home()).head = {.self = head_of(list_)};
  }
  bool has_holes = false;
  for (Patch& patch : patches_.awake()) has_holes |= ask_for_hole(patch);
  for (FanCopy* const fan : to_read_again_) fan->boarding = nullptr;
  to_read_again_.clear();
  const bool is_past_bulk = !hints_.awaits_first_leaves();
  hints_.ask(lap_);
  laps_since_bulk_ = is_past_bulk ? laps_since_bulk_ + new_laps() : 0;
  memory_.stats().hops += has_holes && is_past_bulk ? new_laps() : 0;

  flights_.take_glimpses(ways_back_);
  for (const Pointer node : ways_back_) hints_.ask_for(node);
  ways_back_.clear();
  for (const auto& [key, node] : guesses_) {
    if (is_in_gap(key)) hints_.ask_for(node);
  }
  guesses_.clear();
  for (EntryCopy* const entry : unripe_) {
    const HomeId home = entry->self.home();
    if (entry->state == CopyNotes::kAsked || !is_in_gap(entry->key) ||
        !memory_.homes().worth_trying(home))
      continue;
    entry->state = CopyNotes::kAsked;
    flights_.to(home).entries.push_back(entry);
  }
  unripe_.clear();
  std::erase_if(unconfirmed_, [&](FanCopy* fan) {
    const bool is_needed = fan->state == CopyNotes::kUnconfirmed &&
                           patches_.has_gap_within(fan->slices().base, fan->slices().end());
    if (is_needed) ask_to_confirm(*fan);
    return !is_needed;
  });
}

// Whether to save bytes, at the risk of another step. The last few gaps decide how long it takes.
bool Walk::is_frugal() {
  const bool is_of_long_bulk =
      in_waves(laps_since_bulk_) < kWavesOfMostGaps && limit_ > BatchSizer::kLeast;
  return is_of_long_bulk || patches_.awake().size() > kFewGaps;
}

// Books what the patch needs to go on, unless that is on its way. Gives whether it is a hole.
bool Walk::ask_for_hole(Patch& patch) {
  const Pointer at = patch.at;
  if (patch.state != Patch::kOpen || memory_.homes().lost(at.home())) return false;
  if (!is_place_of_a_node(memory_.geometry(), at)) {
    patch.state = Patch::kDamaged;
    return false;
  }
  // The writers of other links have usually finished by the time that the first patch needs them.
  const bool must_decide = &patch == &patches_.first();
  if (!at.is_stone()) {
    const auto [entry, is_new] = flights_.copies().add_entry(at);
    if (!is_new && entry.state == CopyNotes::kAsked) return false;
    entry.state = CopyNotes::kAsked;
    entry.is_hole = true;
    Flight& flight = flights_.to(at.home());
    flight.entries.push_back(&entry);
    if (must_decide) flight.entry_to_decide = &entry;
    return true;
  }

  const auto [fan, is_new] = flights_.copies().add_fan(at);
  if (is_new || fan.state == CopyNotes::kUseless) {
    fan = FanCopy(at);
    fan.is_hole = true;
    fan.first_witnessed = is_frugal() ? Slices::kLast : at.stone();
    flights_.to(at.home()).fans.push_back(&fan);
  } else if (fan.state == CopyNotes::kUnconfirmed) {
    ask_to_confirm(fan);
  } else if (fan.state == CopyNotes::kUsable && !fan.being_read_again[at.stone()]) {
    // The stone's link is not known to be decided. Its target may do instead (H10).
    const Pointer target = fan.link(at.stone()).target();
    hints_.ask_for(target);
    const EntryCopy* const entry = target.is_stone() ? nullptr : flights_.copies().entry(target);
    const bool may_do = entry != nullptr && entry->state == CopyNotes::kAsked;
    if (may_do && is_frugal()) return true;
    ask_again(fan, at.stone(), must_decide);
  } else {
    return false;
  }
  return true;
}

void Walk::ask_again(FanCopy& fan, uint32_t stone, bool must_decide) {
  Flight& flight = flights_.to(fan.block.home);
  if (fan.boarding == nullptr || stone > fan.boarding->end + kStonesWorthAChain) {
    fan.boarding = flight.stones.emplace_back(std::make_unique<StonesCopy>(fan, stone)).get();
    to_read_again_.push_back(&fan);
  }
  StonesCopy& stones = *fan.boarding;
  stones.first = std::min(stones.first, stone);
  stones.end = std::max(stones.end, stone + 1);
  stones.wanted[stone] = fan.being_read_again[stone] = true;
  if (must_decide) flight.stones_to_decide = &stones;
}

void Walk::ask_to_confirm(FanCopy& fan) {
  if (memory_.homes().lost(fan.block.home) || std::exchange(fan.is_being_confirmed, true)) return;
  flights_.to(fan.block.home).claims.push_back(&fan);
}

void Walk::absorb(const Flight& flight) {
  if (flight.head && patches_.first().state == Patch::kAdrift) {
    front_ = flight.head->link.target();
    patches_.lead_first_to(*front_, step_, Key::max());
  }
  for (LeafCopy* const leaf : flight.leaves) hints_.land(*leaf);
  for (EntryCopy* const entry : flight.entries) absorb(*entry);
  for (FanCopy* const fan : flight.fans) absorb(*fan, flight.sent_in);
  for (const auto& stones : flight.stones) absorb(*stones);
  for (FanCopy* const fan : flight.claims) {  // H11
    fan->is_being_confirmed = false;
    if (fan->state != CopyNotes::kUnconfirmed) continue;
    fan->confirmed_in = flight.sent_in;
    if (!fan->later_claim.is_same_use(fan->claim())) fan->state = CopyNotes::kUseless;
  }
}

inline void Walk::absorb(EntryCopy& entry) {
  const bool is_first_read = std::exchange(entry.read_by, step_) == 0;
  entry.next = nullptr;
  const bool is_ours = entry.is_entry_of(list_);
  const bool validates_itself = is_ours && entry.owner.linked() && entry.claim.held();  // H1
  if (validates_itself || (is_ours && entry.is_hole)) [[likely]] {
    entry.state = CopyNotes::kUsable;
    fresh_.push_back(&entry);
    if (entry.is_conditional()) members_.push_back(&entry);
  } else if (entry.is_hole) {
    entry.state = CopyNotes::kDamaged;  // Its flight was admitted, so it has not been reused.
  } else {
    entry.state = CopyNotes::kUseless;
    if (!entry.is_held_by(list_)) hints_.erase_hint(entry);
  }
  // Whatever a node in a gap points to is worth a try, since no link may lead there for long.
  if (is_ours && (entry.link.marked() || entry.state != CopyNotes::kUsable || !entry.decided())) {
    guesses_.push_back({entry.key, entry.link.target()});
    const bool is_unripe =
        entry.claim.held() && (entry.state != CopyNotes::kUsable || !entry.decided());
    if (is_unripe && is_first_read && is_eager_) unripe_.push_back(&entry);
  }
  if (is_ours && in_waves(laps_since_bulk_) >= kWavesBeforeGuessingByFirstLinks) {
    guesses_.push_back({entry.key, FirstLink(entry.extra).target()});
  }
}

void Walk::absorb(FanCopy& fan, StepNumber sent_in) {
  fan.read_by = step_;
  if (!fan.is_hole) hints_.erase_hint_if_stale(fan);
  if (!fan.is_fan_of(list_)) {
    fan.state = fan.is_hole ? CopyNotes::kDamaged : CopyNotes::kUseless;
    return;
  }
  for (uint32_t i = fan.first_witnessed; i < fan.end; ++i) fan.known_decided[i] = fan.decided(i);

  const bool is_usable = fan.is_hole || fan.is_linked_in(list_);
  if (is_usable || fan.owner().linked()) search_.note_passed(fan);
  if (is_usable) {
    fan.state = CopyNotes::kUsable;
  } else if (fan.owner().linked()) {
    fan.state = CopyNotes::kUnconfirmed;
    fan.confirmed_in = sent_in;
    unconfirmed_.push_back(&fan);
  } else {
    fan.state = CopyNotes::kUseless;
  }
  const Slices slices = fan.slices();
  bool is_led_to = false;
  for (uint32_t i = fan.first_known_linked(); i < Slices::kCount; ++i) {  // S2
    const Link link = fan.link(i);
    const bool is_anchor = is_usable && !link.marked();
    if (is_anchor && !is_led_to) anchors_.push_back({slices.key_of(i), fan.pointer(i)});
    const bool leads_to_next = link.target() == fan.pointer(i + 1);
    if (!is_anchor && !leads_to_next) guesses_.push_back({slices.key_of(i), link.target()});
    is_led_to = leads_to_next && (is_led_to || is_anchor);
  }
}

void Walk::absorb(const StonesCopy& stones) const {
  FanCopy& fan = stones.of;
  fan.being_read_again &= ~stones.wanted;
  if (!stones.is_fan_of(list_)) {
    fan.state = CopyNotes::kDamaged;  // It was usable, and so is safe from reuse (S3).
    return;
  }
  fan.read_by = step_;
  for (uint32_t i = stones.first; i < stones.end; ++i) {
    // A newer link of another stone would only lead to more that is newer than the walk.
    if (!stones.wanted[i] && (fan.known_decided[i] || stones.words[i] != fan.words[i])) continue;
    fan.words[i] = stones.words[i];
    fan.known_decided[i] = stones.decided(i);
  }
}

// Looking up all the new links in one pass is quicker than one by one along the list. It also shows
// which entries are not worth a patch of their own.
void Walk::sweep() {
  WalkCopies& copies = flights_.copies();
  const EntryCopy* const front = first_node();
  for (EntryCopy* const entry : fresh_) {
    entry->next = copies.entry(entry->link.target());
    if (!entry->link.marked()) [[likely]] {
      if (entry->next != nullptr && entry->decided()) entry->next->is_led_to = true;
    } else if (front != nullptr && entry->key < front->key) {
      hints_.erase_hint(*entry);  // It has been unlinked, and its hint left behind.
    }
  }
  for (const EntryCopy* const entry : fresh_) {
    if (entry->is_led_to || entry->is_hole || entry->link.marked()) continue;
    anchors_.push_back({entry->key, entry->self});
  }
  const Era now = memory_.homes().era();
  const Patches::Terms terms{
      .era = era_, .outset = outset_.era(), .overdue = now - std::min(now, kLag)};
  patches_.sweep(copies, terms, anchors_);
  fresh_.clear();
  anchors_.clear();
}

}  // namespace farlist
