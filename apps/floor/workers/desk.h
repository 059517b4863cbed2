// A gateway's calls, seen through to a definite answer and recorded so that they can be checked.
#pragma once

#include <vector>

#include "floor/workers/books.h"
#include "floor/workers/stage.h"

namespace farlist::floor {

class Desk {
 public:
  enum class Cancelled : uint8_t {
    kDone,    // The order is gone, perhaps by this very cancel; or there was none to fill.
    kMissed,  // Somebody else had taken it.
    kFailed,
  };

  // One update, from when it is sent to when its outcome is known.
  struct Call {
    Nanos clock = 0;  // At first, no later than the sending. Afterwards, when the last answer came.
    Cost cost;
  };

  Desk(const Stage& stage, GatewaySeat& seat, Books& books);

  const Blotter& blotter() const { return blotter_; }
  // From then on, an update in doubt is left so.
  void give_up_at(Nanos time) { give_up_at_ = time; }

  Task<Result<TicketId>> insert(Order order, Call& call);
  // Requires: the ticket is resting.
  Task<Cancelled> cancel(TicketId id, bool by_key, Call& call);
  // Cancels the list's first entry.
  Task<Cancelled> fill(BookId book, Call& call);

 private:
  // Tries to settle a doubt for as long as there is hope.
  bool should_repeat(Error error, bool in_doubt, const Call& call) const;

  Operation* begin(Operation::Kind kind, const Order& order, const Call& call);
  template <typename T>
  void end(Operation* operation, const Result<T>& answer, const Order& order, Call& call);
  void object(Breach breach, const Order& order, std::string_view why);
  LedgerLine& note(const Order& order, LedgerLine::Kind kind);

  const Stage& stage_;
  GatewaySeat& seat_;
  Books& books_;
  Blotter blotter_;
  std::vector<LedgerLine*> void_lines_;
  Nanos give_up_at_ = kNever;
};

}  // namespace farlist::floor
