// Decides when each of a client's calls begins. journal/admission.md has the measurements.
//
// A call that has begun holds some kilobytes of frames, races with others for links, and lengthens
// the queues at the nodes. So the more have begun, the more each costs, and a client that began all
// that it is given would do less the more it is asked. A call therefore *waits* while either of two
// things is busy with the calls that have begun:
//
// - The processor. Each turn resumes the tasks whose replies have come, background work included,
//   and new calls get what is left of a fixed number of steps. On a slow network most turns are
//   nearly empty, so many calls begin. That number settles at the rate times the time of a call,
//   without either being measured. A caller who polls only now and then gets longer turns.
// - The network. call_window.h says how many calls it has room for. Those that wait for a silent
//   node, for slots to be reused, or in a line of takes, do not count.
//
// While slots are short only a few inserts begin to wait for them, so the others cost nothing and
// leave room for cancels. The window is then tighter, or each wave of slots that come free would
// start a wave of inserts, whose queues would delay the next.
//
// Before all that, a call waits for the client's earlier calls for its key (key_order.h). It needs
// no timer meanwhile, since their deadlines come before its own. A *large* batch waits likewise
// while the earlier ones have too many keys. Each key costs as much as a call, so the attempts of
// all would expire.
//
// call_queue.h says which call is next. A call is *stale* once it has waited for an eighth of its
// deadline. The client is *overloaded* from when a queue with stale calls goes on growing, until it
// has none. Only then does it serve the newest calls first.
//
// A narrow window may be filled by inserts that race until their deadlines. So a few places beyond
// it are kept for other calls that are *overdue*: they have waited for half of their deadline.
//
// I1: A call that has less than a quarter of its deadline left fails, and has sent nothing.
#pragma once

#include "client/call_queue.h"
#include "client/call_window.h"
#include "client/key_order.h"
#include "client/long_calls.h"
#include "client/meter.h"
#include "list/core/take_lines.h"
#include "slots/allocator.h"

namespace farlist {

class Admission {
 public:
  // Of all the large batches that are not held back for their size.
  static constexpr size_t kMostKeysOfBatches = 2048;

  // A call's operation, with all that its admission needs. Its deadline tells when it was made.
  struct Ticket : Operation, KeyOrder::Place {
    Ticket(Memory& memory, CallKind kind) : Operation(memory, 0, Urgency::kNow), kind(kind) {}
    bool has_key() const { return access != KeyOrder::Access::kNone; }
    bool is_insert() const { return kind == CallKind::kInsert; }

    CallKind kind;
    bool refused = false;
    TaskFrame waiter;  // While it is held.
  };

  // The places of a call with many keys, whose ticket has none. It is held until all of them are
  // free. They are all taken at once, so two such calls never wait for each other.
  struct Shares {
    struct Share : KeyOrder::Place {
      Shares* of = nullptr;
    };

    std::vector<Share> places;
    Ticket* ticket = nullptr;
    size_t held = 0;

    size_t keys_if_large() const { return places.size() > 4 ? places.size() : 0; }
  };

  Admission(Memory& memory, const Allocator& slots, const TakeLines& takes, bool between_machines)
      : memory_(memory),
        slots_(slots),
        takes_(takes),
        scheduler_(memory.scheduler()),
        stale_after_(memory.deadline() / 8),
        window_(memory.deadline(), between_machines),
        long_calls_(memory.scheduler()) {}

  void limit_begun_calls(size_t most) {
    most_begun_ = most;
    long_calls_.fit_into(most);
  }
  LongCalls& long_calls() { return long_calls_; }

  struct [[nodiscard]] Enter : std::suspend_always {
    Admission& admission;
    Ticket& ticket;

    // Even a call that need not wait lets others run first. Those that begin together then share
    // the wait for their prefetches.
    void await_suspend(TaskFrame waiter) const {
      if (ticket.has_key()) admission.order_.join(ticket);
      if (ticket.held || admission.must_queue(ticket)) return admission.enqueue(waiter, ticket);
      admission.begin(waiter);
    }
    bool await_resume() const { return !ticket.refused; }
  };
  // Gives whether the call may begin. Either way it must `leave` as it ends.
  Enter enter(Ticket& ticket) { return {{}, *this, ticket}; }
  void leave(Ticket& ticket) {
    if (!ticket.refused) {
      --begun_;
      awaits_turn_ = true;
    }
    if (!ticket.has_key()) return;
    if (KeyOrder::Place* const next = order_.leave(ticket)) pass_on(*next);
  }
  // For a call with many keys: just before it enters, and after it has left.
  void join(Shares& shares, Ticket& ticket);
  void leave(Shares& shares);

  // Wakes the calls that begin or fail in this turn, whose replies must have been taken in.
  void take_turn();
  // How long until `take_turn` may have something to do, unless a reply comes.
  Nanos idle_for() const;

 private:
  void begin(TaskFrame waiter) {
    --room_;
    ++begun_;
    scheduler_.wake(waiter);
  }
  void enqueue(TaskFrame waiter, Ticket& ticket);
  void pass_on(KeyOrder::Place& next);
  void free_one(Shares& shares);
  bool has_room_for(const Shares& shares) const {
    return keys_of_batches_ + shares.keys_if_large() <= kMostKeysOfBatches;
  }
  void release(Ticket& follower);
  void refuse(const CallQueue::Call& call, Nanos now);
  bool must_queue(const Ticket& ticket) const {
    return !has_room() || !queue_.empty() || (ticket.is_insert() && slots_.is_short());
  }
  Nanos longest_wait() const { return memory_.deadline() - memory_.deadline() / 4; }  // I1
  bool has_room() const { return room_ != 0 && begun_ < most_begun_; }
  void begin_overdue(Nanos now);
  size_t steps_of_turn(Nanos now) const;
  size_t room_for_inserts() const;
  size_t room_on_network(Nanos now, size_t wanted);
  void judge_overload(Nanos now);
  void count_wait(const CallQueue::Call& call, Nanos now);

  Memory& memory_;
  const Allocator& slots_;
  const TakeLines& takes_;
  Scheduler& scheduler_;
  const Nanos stale_after_;
  CallWindow window_;
  LongCalls long_calls_;
  size_t most_begun_ = SIZE_MAX;
  size_t room_ = 0;  // How many may begin before the next turn.
  size_t begun_ = 0;
  size_t allowed_ = 0;      // How many the network had room for in this turn.
  size_t window_used_ = 0;  // The most, since it was adjusted.
  Nanos adjusted_at_ = 0;
  uint64_t expired_before_ = 0;   // Stats::expired at that time.
  bool waited_for_core_ = false;  // Since then.
  bool awaits_turn_ = false;      // Whether a waiting call may find room in the next turn.
  // When the last turn began, if it left calls waiting for nothing but the next.
  std::optional<Nanos> cut_short_at_;
  KeyOrder order_;
  size_t keys_of_batches_ = 0;
  std::deque<Shares*> large_batches_;  // That are held back, oldest first.
  CallQueue queue_;
  size_t size_when_fresh_ = 0;  // Of the queue, when it last had no stale call.
  size_t begun_when_fresh_ = 0;
  bool overloaded_ = false;
};

}  // namespace farlist
