// What a call keeps from one try at its batch to the next.
#pragma once

#include "list/list.h"

namespace farlist {

class Tries {
 public:
  explicit Tries(bool is_a_move = false) : is_a_move_(is_a_move) {}

  // Makes one try, by `body(BatchTry&)`, and ends it however that does.
  template <typename T, typename Body>
  Task<T> make(Attempt attempt, Lists& lists, std::span<const BatchKey> keys,
               std::span<const Ban> bans, Body body) {
    std::unique_ptr<BatchTry> batch = lists.try_batch(attempt, keys, bans, writer(attempt));
    const Step<T> step = co_await attempt.run(body(*batch));
    BatchTry::end(std::move(batch));
    if (!step) co_await attempt.interrupt(step.error());
    co_return *step;
  }

  // After a try that has changed nothing. It interrupts the attempt.
  Task<> begin_again(Attempt attempt, BatchTry::Outcome outcome);

 private:
  Contender writer(Attempt attempt);

  bool is_a_move_;
  Contender writer_;
};

}  // namespace farlist
