#include "batch/tries.h"

namespace farlist {
namespace {

constexpr uint32_t kMostDoublingsOfAPause = 5;

// Whoever has aborted the batch needs a round trip or two for its own update, and must not find the
// next try in its way (Z6). It may be slower than this client, so the pauses grow.
Nanos pause_after_abort(Memory& memory, uint32_t tries) {
  const Nanos unit = std::max(memory.rtt().round_trip(), kLeastTimeOfALook);
  const Nanos longest = unit << std::min(tries, kMostDoublingsOfAPause);
  return static_cast<Nanos>(memory.random().below(longest));
}

}  // namespace

Contender Tries::writer(Attempt attempt) {
  if (!writer_.rank) {
    writer_.rank =
        Rank(attempt.era(), static_cast<uint32_t>(attempt.memory().random().next()), is_a_move_);
  }
  return writer_;
}

Task<> Tries::begin_again(Attempt attempt, BatchTry::Outcome outcome) {
  ++writer_.tries;
  if (outcome == BatchTry::Outcome::kAborted) {
    Memory& memory = attempt.memory();
    co_await memory.pause(attempt.operation(), pause_after_abort(memory, writer_.tries));
  }
  co_await attempt.interrupt();
}

}  // namespace farlist
