#include "list/members/vigil.h"

#include "list/members/stance.h"

namespace farlist {
namespace {

// The first failure may only show that the client had not heard of a move that is long past.
constexpr uint32_t kFailuresBeforeAHush = 2;
constexpr uint32_t kMostDoublingsOfAHush = 3;
// A hush lasts for a pass that moves under way still spoil, one that counts, and the reader's
// update.
constexpr Nanos kPassesOfAHush = 2;
constexpr Nanos kRoundTripsOfAnUpdate = 8;

}  // namespace

void Vigil::begin_pass(Memory& memory, stamps::Known& known) {
  known_ = &known;
  before_ = latest_ ? *latest_ : known.recall(address(memory), memory.homes());
  latest_.reset();
  statuses_.next_pass();
  verdict_.reset();
  began_ = memory.scheduler().active_time();
}

void Vigil::add_to(Round& round) {
  is_reading_ = !verdict_;
  if (!is_reading_) return;
  std::erase_if(statuses(), [](const Slot& status) { return !rank_of(status).is_of_a_move(); });
  stamps::read(round, address(round.attempt().memory()), reading_);
  statuses_.read_again(round);
}

void Vigil::absorb(const Round& round) {
  if (!std::exchange(is_reading_, false) || round.has_failed()) return;
  if (reading_.stamp == kBlank) reading_.stamp = 0;
  latest_ = reading_;
  if (known_ != nullptr) known_->note(address(round.attempt().memory()), reading_);
  verdict_ = reading_ == before_ && statuses_.stand();
}

Task<bool> Vigil::counts(Attempt attempt) {
  Round round(attempt);
  add_to(round);
  co_await round.run();
  absorb(round);
  FARLIST_CHECK(verdict_.has_value());
  co_return *verdict_;
}

Task<Result<bool>> Vigil::counts(Operation operation) {
  Memory& memory = *operation.memory;
  return memory.retry(std::move(operation),
                      [this](Attempt attempt) { return try_to_tell(attempt); });
}

Task<Result<bool>> Vigil::try_to_tell(Attempt attempt) { co_return co_await counts(attempt); }

Task<> Vigil::prepare(Memory& memory) {
  if (!memory.homes().worth_trying(address(memory).home)) co_return;
  const auto body = [this](Attempt attempt) { return read_stamp(attempt); };
  std::ignore = co_await memory.try_once(Urgency::kNow, kTimeless, body);
}

Task<> Vigil::read_stamp(Attempt attempt) {
  Round round(attempt);
  stamps::read(round, address(attempt.memory()), reading_);
  co_await round.run();
  if (reading_.stamp == kBlank) reading_.stamp = 0;
  latest_ = reading_;
}

void Vigil::note_failure(Memory& memory) {
  if (++failures_ < kFailuresBeforeAHush) return;
  const Nanos round_trip = std::max(memory.rtt().round_trip(), kLeastTimeOfALook);
  const Nanos pass = memory.scheduler().active_time() - began_;
  const Nanos time = kPassesOfAHush * pass + kRoundTripsOfAnUpdate * round_trip;
  hush_.put_up(memory, address(memory),
               time << std::min(failures_ - kFailuresBeforeAHush, kMostDoublingsOfAHush));
}

}  // namespace farlist
