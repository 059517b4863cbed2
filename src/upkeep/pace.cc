#include "upkeep/pace.h"

#include "base/log.h"
#include "base/rest.h"
#include "mirror/era_word.h"

namespace farlist {
namespace {

constexpr int kSlowNotesUntilTakeover = 5;
constexpr Nanos kLeastGain = 2 * kMillisecond;

// High to low: | the era's low bits, which tell it from the last 32 | microseconds 32 |
struct Note {
  using When = Field<32, 32>;
  using Micros = Field<0, 32>;
};

bool is_far_slower(Nanos pace, Nanos other) { return pace > 3 * other + kLeastGain; }

}  // namespace

// On shared memory no machine is slower than another, and the laggards measure nothing.
bool Pace::is_due() {
  const Laggards& laggards = memory_.batcher().laggards();
  return laggards.usual_round_trip() != 0 &&
         std::exchange(periods_, laggards.periods()) != laggards.periods();
}

void Pace::post(Nanos pace) {
  const Era era = memory_.homes().era();
  const uint64_t note = Note::When::put(era & Note::When::kMax) |
                        Note::Micros::put(std::min(pace, kSecond) / kMicrosecond);
  memory_.post_hints(kTimeless, Urgency::kNow, EraWord::home_of(era),
                     [&](Chain&& chain) { chain.write(memory_.geometry().keepers_pace(), note); });
}

void Pace::post_if_due() {
  slow_notes_ = 0;
  if (!is_due() || memory_.scheduler().now() < mute_until_) return;  // I1
  post(memory_.batcher().laggards().usual_round_trip());
}

Task<bool> Pace::outpaces_keeper() {
  const Homes& homes = memory_.homes();
  const HomeId home = EraWord::home_of(homes.era());
  if (!homes.writable(home) || !is_due()) co_return false;
  uint64_t note = 0;
  Batch batch(memory_.batcher());
  batch.add(homes.route(home).mirror(), kTimeless, &note).read(memory_.geometry().keepers_pace());
  const bool served = co_await batch.run();
  if (!served || std::exchange(note_seen_, note) == note) co_return false;
  const Nanos theirs = static_cast<Nanos>(Note::Micros::of(note)) * kMicrosecond;
  const Nanos own = memory_.batcher().laggards().usual_round_trip();
  slow_notes_ = is_far_slower(theirs, own) ? slow_notes_ + 1 : 0;
  if (slow_notes_ < kSlowNotesUntilTakeover) co_return false;
  log::info("The janitor on duty is slow: its round trips take {}, and this one's {}.",
            log::Duration{theirs}, log::Duration{own});
  co_return true;
}

// The note keeps others that have counted as far from taking over in their turn.
void Pace::note_takeover() {
  mute_until_ = memory_.scheduler().now() + Rest::kFirst;
  post(0);
}

}  // namespace farlist
