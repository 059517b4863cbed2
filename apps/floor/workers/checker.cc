#include "floor/workers/checker.h"

#include <algorithm>
#include <limits>

#include <absl/container/flat_hash_map.h>
#include <boost/iterator/function_output_iterator.hpp>

#include "floor/workers/walker.h"

namespace farlist::floor {
namespace {

// The most that a checker which fell behind its rate makes up for.
constexpr Nanos kMostArrears = 3 * kSecond;
constexpr Nanos kStagger = 100 * kMillisecond;

class Checker {
 public:
  Checker(const Stage& stage, CheckerSeat& seat, AsyncClient& client, const Schedule& schedule)
      : stage_(stage),
        settings_(stage.workload().checkers),
        seat_(seat),
        client_(client),
        schedule_(schedule),
        meter_(client.stats(), seat.tally.stats),
        walker_(seat.seat.number + seat.seat.life * settings_.count),
        random_(mix(~stage.workload().seed) + mix(walker_)),
        turn_(uint64_t{stage.market().books()} * seat.seat.number / settings_.count) {
    // An earlier life may have been killed between a walk's changes and the walk.
    size_t changes = 0;
    for (const Walk& walk : seat.walks.items()) changes += walk.added + walk.removed;
    seat.changes.truncate(changes);
  }

  Task<> run() {
    const double nanos_per_entry =
        settings_.rate == 0 ? 0 : static_cast<double>(kSecond) * settings_.count / settings_.rate;
    Nanos due = monotonic_now() + static_cast<Nanos>(random_.below(kStagger));
    for (Nanos now = monotonic_now(); now < schedule_.until; now = monotonic_now()) {
      meter_.update(schedule_, now);
      if (now < due) {
        co_await client_.sleep(std::chrono::nanoseconds(std::min(due, schedule_.until) - now));
        continue;
      }
      // An empty list counts as one entry, so that it too is walked at a bounded rate.
      const size_t entries = std::max<size_t>(co_await walk(next_book(now), now), 1);
      const double pause = std::min(static_cast<double>(entries) * nanos_per_entry,
                                    static_cast<double>(schedule_.until));
      // Arrears from the warm-up are forgiven, or paying them would swell the measured rate.
      if (now >= schedule_.from) due = std::max(due, schedule_.from);
      due = std::max(due, now - kMostArrears) + static_cast<Nanos>(pause);
    }
    meter_.take(schedule_, monotonic_now());
  }

 private:
  BookId next_book(Nanos now) {
    if (chance(random_, settings_.in_turn)) return turn_++ % stage_.market().books();
    return stage_.market().draw(random_, now - schedule_.start);
  }

  Task<size_t> walk(BookId book, Nanos began) {
    const size_t depth =
        settings_.depth == 0 ? std::numeric_limits<size_t>::max() : settings_.depth;
    const bool sampled = stage_.is_sampled(book);
    Walker walker(stage_, seat_.seat, client_, book, buffer_);
    shown_.clear();
    Nanos now = began;
    Result<void> outcome;
    while (outcome && !walker.at_end() && walker.delivered() < depth && now < schedule_.until) {
      Cost cost;
      const Nanos asked = now;
      outcome = co_await walker.advance(depth, &cost);
      now = monotonic_now();
      count(walker.batch().size(), cost, now);
      if (!outcome) count_error(outcome.error(), asked, now);
      if (!sampled) continue;
      for (const Entry& entry : walker.batch()) shown_.push_back(entry.key);
    }
    ++seat_.tally.checked;
    if (sampled && walker.is_sound()) {
      record({.began = began,
              .ended = now,
              .book = book,
              .walker = walker_,
              .whole = walker.at_end()});
    }
    co_return walker.delivered();
  }

  void count(size_t entries, const Cost& cost, Nanos now) {
    if (!schedule_.measures(now)) return;
    seat_.tally.entries += entries;
    seat_.tally.round_trips += cost.round_trips;
    seat_.tally.timeline.at(schedule_.moment_of(now)) += entries;
  }

  void count_error(Error error, Nanos asked, Nanos now) {
    if (error != Error::kUnavailable && error != Error::kLost) {
      seat_.seat.object(Breach::kWrongAnswer, "a walk was answered " + std::string(code(error)));
    }
    if (now >= schedule_.from && !seat_.seat.hold.covers(asked, now)) ++seat_.tally.errors;
  }

  // A walk that there is no room for goes unrecorded, which takes nothing from the others' check.
  void record(Walk walk) {
    std::vector<Key>& previous = previous_[walk.book];
    if (seat_.walks.room_left() == 0) return;
    if (seat_.changes.room_left() < shown_.size() + previous.size()) return;
    walk.added = record_those_of(shown_, previous);
    walk.removed = record_those_of(previous, shown_);
    seat_.walks.append(walk);
    previous = shown_;
  }

  uint32_t record_those_of(const std::vector<Key>& keys, const std::vector<Key>& but_not_of) {
    const size_t before = seat_.changes.size();
    const auto append = [this](const Key& key) { seat_.changes.append(key.id); };
    std::set_difference(keys.begin(), keys.end(), but_not_of.begin(), but_not_of.end(),
                        boost::make_function_output_iterator(append));
    return seat_.changes.size() - before;
  }

  const Stage& stage_;
  const Workload::Checkers& settings_;
  CheckerSeat& seat_;
  AsyncClient& client_;
  Schedule schedule_;
  StatsMeter meter_;
  uint32_t walker_;
  Random random_;
  uint64_t turn_;
  std::vector<Entry> buffer_;
  std::vector<Key> shown_;
  absl::flat_hash_map<BookId, std::vector<Key>> previous_;
};

}  // namespace

Answer<void> run_checker(const Stage& stage, CheckerSeat& seat, AsyncClient& client) {
  Checker checker(stage, seat, client, stage.await_opening(client, seat.seat));
  client.run(checker.run());
  return {};
}

}  // namespace farlist::floor
