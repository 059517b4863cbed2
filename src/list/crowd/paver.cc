#include "list/crowd/paver.h"

#include <algorithm>

#include "list/crowd/carrier.h"
#include "list/tuning.h"

namespace farlist {

// Ribs are many, and those that are laid too early are left empty when the price moves.
std::optional<Key> Paver::draw_key_ahead(Attempt attempt, const Position& at,
                                         const Thrift& thrift) {
  const bool is_among_ribs = at.fan.is_spine || !at.fan.has_hint;
  const Nanos beats = is_among_ribs ? tuning::kBeatsAheadOfARib : tuning::kBeatsAheadOfAFan;
  const Nanos age = memory_.scheduler().active_time() - memory_.began(attempt.operation());
  const double lead = paces_.keys_in(at.list, age + beats * paces_.beat());
  const Offset own = offset_of(at.key);
  if (lead == 0 || lead >= static_cast<double>(~own) / 2) return std::nullopt;
  const Key key = key_at(at.key.price, own + static_cast<Offset>(lead));
  if (!at.fan.is_spine && at.fan.covers(key)) return std::nullopt;

  // So many slices' winners have the chance to lay the same fan.
  const double slices = is_among_ribs ? Slices::kCount : lead / static_cast<double>(at.fan.width());
  const double winners = thrift.inserts_in_a_slice * std::min<double>(slices, Slices::kCount);
  const auto one_in = static_cast<uint64_t>(winners / tuning::kCarriersAhead);
  if (!memory_.random().one_in(std::max<uint64_t>(one_in, 1))) return std::nullopt;
  const auto post = Notice::start_for(at.level(), at.notice->posts, key);
  const bool is_laid = post && post->slices_beyond == 0 && !post->is_in_a_spine;
  return is_laid ? std::nullopt : std::optional(key);
}

void Paver::go_ahead(const Position& at, const Key& key, Crowd crowd) {
  crowd.behind += static_cast<double>(offset_of(key) - offset_of(at.key));
  memory_.scheduler().spawn_background(pave_at(at.list, key, crowd, *at.notice));
}

Task<> Paver::pave_at(List list, Key key, Crowd crowd, Notice notice) {
  Position at(list, key, Position::Goal::kGap);
  at.notice = std::make_unique<Notice>(notice);
  Carrier carrier(*this, crowd);
  at.carrier = &carrier;
  const auto body = [&](Attempt attempt) { return offer_fans(attempt, at); };
  const Step<void> step = co_await memory_.try_once(Urgency::kNow, memory_.homes().era(), body);
  carrier.end(step.has_value());
}

Task<> Paver::offer_fans(Attempt attempt, Position& at) {
  attempt.operation().most_round_trips = tuning::kRoundTripsUntilStuck;
  for (int offers = 0; offers < tuning::kOffersAhead; ++offers) {
    const bool is_present = co_await list_.find(at.carrier->under(attempt), at);
    if (is_present || !at.carrier->should_offer(attempt, at)) break;
    co_await at.carrier->offer(attempt, at);
  }
}

// Most inserts that a closed fan is for are there already. Only a spine lasts long enough to be
// worth a post all the same.
void Paver::look_after(const Position& at, const Laid& fan, const Cut& cut, bool is_nested) {
  const Nanos least = tuning::stillness(paces_.round_trip());
  if (cut.kind == Cut::kLadder) {
    ladders().note(at.list, {Pointer::to_stone(fan.block.pointer, fan.first), fan.slices},
                   memory_.scheduler().now());
    return warden_.watch(at.list, fan, {std::max(least, tuning::kStillnessOfALadder)});
  }
  const double stride = paces_.keys_in(at.list, paces_.beat());
  const auto width = static_cast<double>(fan.slices.width());
  const double beats_of_a_slice = stride != 0 ? width / stride : 0;
  const bool lasts = beats_of_a_slice * (Slices::kCount - fan.first) >= 2;
  if (fan.slices.has_hint) index_.add_fan(at.list, fan.block, fan.slices, fan.first);
  if (at.notice != nullptr && (cut.kind == Cut::kOpen || (cut.slices.is_spine && lasts))) {
    const Pointer first = Pointer::to_stone(fan.block.pointer, fan.first);
    board().put_up(at.level(), *at.notice, at.key, first, fan.slices);
  }

  if (is_nested && cut.kind == Cut::kClosed) return warden_.watch_nested(at.list, fan);

  // A fan is idle once the time of a fifth of its slices, or of three ribs, has passed unused.
  const auto time_for = [&](double slices, double most_beats) {
    const double beats = std::min(slices * beats_of_a_slice, most_beats);
    return static_cast<Nanos>(beats * static_cast<double>(paces_.beat()));
  };
  const uint32_t ahead = Slices::kCount - std::min(fan.slices.count_up_to(at.key), Slices::kLast);
  const Nanos reached_at = memory_.scheduler().now() +
                           (at.entry == nullptr ? tuning::kBeatsAheadOfAFan * paces_.beat() : 0);
  const Warden::Rest rest{.between_looks = std::max(
                              least, time_for(fan.slices.is_spine ? 3 : Slices::kCount / 5.0, 32)),
                          .passed_at = reached_at + time_for(ahead, tuning::kBeatsOfTheLongestFan),
                          .reached_at = reached_at};
  warden_.watch(at.list, fan, rest);
}

}  // namespace farlist
