#include "list/crowd/carrier.h"

#include <algorithm>
#include <numeric>

#include "list/tuning.h"

namespace farlist {
namespace {

// Whether a rival in the gap more likely has a greater key. At a level's end, those who overtake an
// insert that `is_late` are newer than it.
bool has_more_behind(const Key& key, const Gap& gap, bool is_late) {
  const bool begins_in_level = gap.after.price == key.price;
  const bool ends_in_level = gap.before && gap.before->price == key.price;
  if (begins_in_level && ends_in_level) {
    return offset_of(*gap.before) - offset_of(key) > offset_of(key) - offset_of(gap.after);
  }
  if (begins_in_level) return is_late;
  return gap.before && key.price < std::midpoint(gap.after.price, gap.before->price);
}

}  // namespace

// The fan is planned at once, for the gap as it was, so that the read of the winner can write it.
void Carrier::note_loss(Attempt attempt, Position& at) {
  ++attempt.operation().cost.failed_cas;
  // A loss to a cancel, to an unlink or to a fan is no sign of a crowd.
  const Link found = at.pred().link;
  const Slot* const next = at.copy_of(at.next());
  const bool has_lost_its_end = next != nullptr && next->link.marked() && !found.marked() &&
                                next->link.target() == found.target();
  if (has_lost_its_end && cut_ && draft_.has_block()) draft_.cut(cut_->slices, found.target());
  if (found.marked() || !found.target() || found.target().is_stone()) return;
  if (at.copy_of(found.target()) != nullptr || is_catalogue(at.list)) return;
  const std::optional<Gap> gap = is_slow_ ? at.gap() : std::nullopt;
  expects_later_winner_ = gap && has_more_behind(at.key, *gap, rivals_ + at.hops != 0);
  winner_ = found.target();
  if (++rivals_ == tuning::rivals_worth_a_count(is_slow_)) watch(at);
  losses_here_ = losses_here(at) + 1;
  fans_at_loss_ = at.fans_entered;
  has_laid_ = false;
  paver_.stock().blocks().keep_stock();
  prepare(attempt, at);
}

void Carrier::watch(const Position& at) {
  Memory& memory = paver_.memory();
  const Nanos until =
      memory.scheduler().now() + tuning::heat_remembered(paver_.paces().round_trip());
  paver_.board().watch(at.level(), at.notice.get(), until);
  if (is_slow_) paver_.board().watch(at.list, until);  // The next crowd may be at any price.
}

void Carrier::leave_crowd(Attempt attempt, const Position& at) {
  const bool met_by_chance = rivals_ != 0 && rivals_ < tuning::rivals_worth_a_count(is_slow_);
  if (met_by_chance && !at.in_fan) return;
  watch(at);
  if (!at.in_fan || !may_lay_) return;
  paver_.stock().blocks().keep_stock();
  if (at.notice == nullptr) return;
  const std::optional<Key> ahead = paver_.draw_key_ahead(attempt, at, thrift());
  if (!ahead) return;
  if (!crowd_) count(attempt, at);
  const double stride = paver_.paces().keys_in(at.list, paver_.paces().beat());
  Crowd crowd = crowd_.value_or(Crowd{.stride = stride, .moves = true});
  // This insert has come in a fan's last beats, though the guests may all be of other clocks.
  crowd.density = std::max(crowd.density, tuning::kInsertsOfAFansLastBeats / crowd.stride);
  const double least = std::min(1.0, thrift().least_inserts_in_a_beat);
  if (crowd.moves && crowd.inserts_in_a_beat() >= least) paver_.go_ahead(at, *ahead, crowd);
}

Thrift Carrier::thrift() const {
  Thrift thrift = Thrift::of(is_slow_, paver_.stock().blocks().is_scarce());
  thrift.beats_are_short = paver_.paces().round_trip() < tuning::kDearRoundTrip;
  return thrift;
}

void Carrier::count(Attempt attempt, const Position& at) {
  if (at.entry == nullptr) return;
  Paces& paces = paver_.paces();
  paces.note_key(attempt, at);
  if (at.notice == nullptr) return;
  const double stride = paces.keys_in(at.list, paces.beat());
  crowd_ = Crowd::count(at.notice->guests_around(at.level(), at.key), stride);
  if (crowd_ && !crowd_->is_current && attempt.operation().cost.failed_cas == 0) crowd_.reset();
  if (stride != 0 && is_slow_ && (!crowd_ || crowd_->moves)) {
    const double hottest = paces.note_density(at, crowd_ ? crowd_->density : 0);
    if (hottest != 0 && !crowd_) crowd_ = Crowd{.stride = stride, .moves = true};
    if (crowd_) crowd_->expect(hottest, paces.is_better_than_hottest(at));
  }
}

// Traders outbid each other into the spread, and cancel at once, so their entries never cut it for
// long. While that goes on, whoever comes to a wide gap beside a stone or the head lays a ladder.
std::optional<Cut> Carrier::plan_ladder(Position& at, const Gap& gap) const {
  if (at.in_fan || at.entry == nullptr) return std::nullopt;
  Ladders& ladders = paver_.ladders();
  const Nanos now = paver_.memory().scheduler().now();
  const Slot* const rival = rivals_ != 0 ? at.copy_of(winner_) : nullptr;
  if (rival != nullptr && rival->key.price != at.key.price) {
    ladders.note_contest(at.list, price_distance(rival->key, at.key),
                         now + tuning::heat_remembered(paver_.paces().round_trip()));
  }
  const uint64_t tick = ladders.contested_tick(at.list, now);
  if (tick == 0) return std::nullopt;
  if (rivals_ != 0) return Cut::plan_ladder(at.key, gap, tick, tuning::kRungsAfterALoss);
  const Pointer pred = at.pred().self;
  if (!pred.is_stone() && !at.next().is_stone() && pred != head_of(at.list)) return std::nullopt;
  return Cut::plan_ladder(at.key, gap, tick, tuning::kRungsOfAnExtension);
}

// The entries that were counted are already in the list, so they tell little of a gap among them.
std::optional<Cut> Carrier::plan_by_count(const Position& at, const Gap& gap) const {
  Thrift thrift = this->thrift();
  if (at.in_fan && at.fan.is_spine) {
    // All who come to a slice must agree on that, whatever each has counted.
    const auto width = static_cast<double>(at.fan.width());
    Crowd crowd = crowd_.value_or(Crowd{.stride = width});
    crowd.density = std::max(crowd.density, thrift.inserts_in_a_fan() / width);
    return Cut::plan(at.key, gap, crowd, thrift);
  }
  if (!crowd_ || crowd_->inserts_in_a_beat() < thrift.least_inserts_in_a_beat) return std::nullopt;
  const bool is_among_entries = !at.in_fan && gap.before && gap.before->price == at.key.price &&
                                !at.next().is_stone() && rivals_ == 0;
  if (is_among_entries) thrift.least_inserts_in_a_gap *= 4;
  return Cut::plan(at.key, gap, *crowd_, thrift);
}

std::optional<Cut> Carrier::plan_by_losses(Position& at, const Gap& gap) const {
  const uint32_t losses = losses_here(at);
  if (losses < tuning::rivals_worth_a_fan(is_slow_, at.in_fan)) return std::nullopt;
  // The winner is not read yet if this is planned with the loss. An earlier one is then a
  // neighbour.
  const Slot* rival = at.copy_of(winner_);
  if (rival == nullptr) rival = &at.pred();
  const double stride = paver_.paces().keys_in(at.list, paver_.paces().beat());
  const auto [low, high] = std::minmax({offset_of(rival->key), offset_of(at.key)});
  const bool is_near = rival->key.price == at.key.price && low != high;
  double distance = is_near ? static_cast<double>(high - low) : stride;
  if (distance == 0) return std::nullopt;
  if (is_slow_ && !at.in_fan && crowd_ && crowd_->moves) distance = 2 * stride;
  Thrift thrift = this->thrift();
  thrift.least_inserts_in_a_gap = 0;
  return Cut::plan(at.key, gap, Crowd::of_rivals(losses, distance, stride), thrift);
}

// Sees to a block, and to a draft that suits the gap at the position. False if the gap does not
// seem crowded, or there is no block to be had.
bool Carrier::prepare(Attempt attempt, Position& at) {
  may_lay_ = true;
  // On a fast link a count costs more than the few races that it would save in a fine fan.
  const bool is_in_a_fine_fan = at.in_fan && !at.fan.is_spine;
  if (!is_slow_ && is_in_a_fine_fan && rivals_ == 0 && !paver_.paces().was_too_coarse(at)) {
    return false;
  }
  std::optional<Gap> gap = at.gap();
  if (!gap || is_catalogue(at.list)) return false;
  if (at.in_fan) gap->before = std::min(gap->before.value_or(at.fan.end()), at.fan.end());
  gap->is_in_a_fan = at.in_fan;
  std::optional<Cut> cut = plan_ladder(at, *gap);
  if (!cut && !has_signs_of_a_crowd(at)) return false;
  count(attempt, at);
  // So a fan that was cut for a far smaller crowd has to be remembered. It serves as a spine.
  if (!is_slow_ && is_in_a_fine_fan && at.fan.has_hint && crowd_) {
    const double of_a_slice = crowd_->inserts_in(static_cast<double>(at.fan.width()));
    at.fan.is_spine = of_a_slice >= thrift().least_inserts_in_a_gap;
    paver_.paces().note_fit(at, at.fan.is_spine);
  }
  if (!cut) cut = plan_by_count(at, *gap);
  const bool is_counted = cut && cut->kind != Cut::kLadder;
  if (!cut) cut = plan_by_losses(at, *gap);
  if (!cut || !gap->admits(cut->slices)) return false;
  if (!draft_.take_block(attempt.memory().homes().era())) {
    const bool is_dense =
        is_counted && crowd_ && crowd_->inserts_in_a_beat() >= tuning::kInsertsOfAHotBeat;
    return is_dense && at.entry != nullptr && waits_ < tuning::kWaitsForAFan &&
           !paver_.stock().blocks().has_run_out();
  }

  // An open one is offered as it is written, since rivals who need not write would be quicker.
  const bool still_suits = cut_ && cut_->kind == cut->kind &&
                           draft_.is_ready_for(*gap, at.next()) && draft_.slices().covers(at.key) &&
                           (cut->kind != Cut::kClosed || draft_.slices() == cut->slices ||
                            (!cut->slices.is_spine &&
                             gap->first_stone(draft_.slices()) <= tuning::kMostStonesPassedOver));
  if (!still_suits) {
    cut_ = cut;
    draft_.cut(cut->slices, at.next());
  }
  if (cut_->kind != Cut::kOpen) at.next_fan = draft_.slices();
  return true;
}

// An entry would cut the gap in two, and cost the rivals their offers. One of them is likely to
// have a block, or this client soon will.
Task<> Carrier::wait_for_a_fan(Attempt attempt, Position& at) {
  ++waits_;
  Round round(attempt);
  at.add_glance(round);
  co_await round.run();
  std::ignore = at.is_overtaken();
}

Task<> Carrier::offer(Attempt attempt, Position& at) {
  if (!draft_.has_block()) {
    co_await wait_for_a_fan(attempt, at);
    co_return;
  }
  const bool is_nested = at.in_fan;
  const std::optional<Laid> fan = co_await draft_.offer(attempt, at, !cut_->slices.is_spine);
  if (!fan) co_return note_loss(attempt, at);
  has_laid_ = !cut_->slices.is_spine;
  paver_.look_after(at, *fan, *cut_, is_nested);
}

}  // namespace farlist
