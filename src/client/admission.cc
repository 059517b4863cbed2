#include "client/admission.h"

#include <algorithm>

namespace farlist {
namespace {

// The tasks that one turn resumes or begins. Their frames should fit into the processor's cache.
constexpr size_t kStepsOfATurn = 64;
// So many calls begin in a turn however full it is, so that background work cannot starve them.
constexpr size_t kLeastInATurn = 4;
// Far more than a step takes, so that a longer turn does not earn a still longer one.
constexpr Nanos kTimeThatEarnsAStep = 10 * kMicrosecond;
constexpr Nanos kRoundTripsOfACall = 4;
// So many inserts may wait for a slot. Within these bounds, as many as the window has room for.
constexpr size_t kLeastAwaitingReuse = 2;
constexpr size_t kMostAwaitingReuse = 8;
constexpr Nanos kTightnessInAShortage = 4;
constexpr size_t kPlacesForOverdue = 4;

size_t excess(size_t a, size_t b) { return a > b ? a - b : 0; }

}  // namespace

void Admission::enqueue(TaskFrame waiter, Ticket& ticket) {
  if (ticket.held) {
    ticket.waiter = waiter;
    return;
  }
  queue_.push({waiter, &ticket.refused, memory_.began(ticket)}, ticket.is_insert());
  awaits_turn_ = true;
}

void Admission::join(Shares& shares, Ticket& ticket) {
  shares.ticket = &ticket;
  for (Shares::Share& share : shares.places) {
    share.access = KeyOrder::Access::kShare;
    share.of = &shares;
    order_.join(share);
    if (share.held) ++shares.held;
  }
  if (shares.keys_if_large() == 0 || (large_batches_.empty() && has_room_for(shares))) {
    keys_of_batches_ += shares.keys_if_large();
  } else {
    large_batches_.push_back(&shares);
    ++shares.held;
  }
  ticket.held = shares.held != 0;
}

void Admission::leave(Shares& shares) {
  for (Shares::Share& share : shares.places) {
    if (KeyOrder::Place* const next = order_.leave(share)) pass_on(*next);
  }
  keys_of_batches_ -= shares.keys_if_large();
  while (!large_batches_.empty() && has_room_for(*large_batches_.front())) {
    Shares& next = *large_batches_.front();
    large_batches_.pop_front();
    keys_of_batches_ += next.keys_if_large();
    free_one(next);
  }
}

void Admission::pass_on(KeyOrder::Place& next) {
  if (next.access != KeyOrder::Access::kShare) return release(static_cast<Ticket&>(next));
  free_one(*static_cast<Shares::Share&>(next).of);
}

void Admission::free_one(Shares& shares) {
  if (--shares.held != 0) return;
  shares.ticket->held = false;
  release(*shares.ticket);
}

// The calls before it in its key's convoy have ended.
void Admission::release(Ticket& follower) {
  const CallQueue::Call call{follower.waiter, &follower.refused, memory_.began(follower)};
  const Nanos now = scheduler_.exact_active_time();
  if (call.since < now - longest_wait()) return refuse(call, now);
  if (must_queue(follower)) {
    queue_.push_follower(call, follower.is_insert());
    awaits_turn_ = true;
    return;
  }
  count_wait(call, now);
  begin(call.waiter);
}

void Admission::refuse(const CallQueue::Call& call, Nanos now) {
  count_wait(call, now);
  ++scheduler_.stats().calls_refused;
  *call.refused = true;
  scheduler_.wake(call.waiter);
}

void Admission::take_turn() {
  const Nanos now = scheduler_.active_time();
  const size_t on_processor =
      std::max(excess(steps_of_turn(now), scheduler_.woken().size()), kLeastInATurn);
  const size_t on_network = room_on_network(now, on_processor);
  room_ = std::min(on_processor, on_network);
  awaits_turn_ = false;
  cut_short_at_.reset();
  judge_overload(now);
  if (queue_.empty()) return;

  while (const std::optional<CallQueue::Call> late = queue_.take_older_than(now - longest_wait())) {
    refuse(*late, now);
  }
  const size_t inserts_held = excess(queue_.inserts(), room_for_inserts());
  const Nanos stale_before = overloaded_ ? now - stale_after_ : INT64_MIN;
  while (has_room() && (queue_.has_others() || queue_.inserts() > inserts_held)) {
    const CallQueue::Call next = queue_.take_next(stale_before, queue_.inserts() > inserts_held);
    count_wait(next, now);
    begin(next.waiter);
  }
  if (room_ == 0 && on_network <= on_processor) begin_overdue(now);
  awaits_turn_ = on_processor < on_network && room_ == 0 && begun_ < most_begun_;
  if (awaits_turn_ && !queue_.empty()) cut_short_at_ = now;
}

void Admission::begin_overdue(Nanos now) {
  while (begun_ < std::min(most_begun_, allowed_ + kPlacesForOverdue)) {
    const auto overdue = queue_.take_other_older_than(now - memory_.deadline() / 2);
    if (!overdue) return;
    count_wait(*overdue, now);
    ++room_;
    begin(overdue->waiter);
  }
}

// An event loop may poll once in each of its ticks. With a fixed number of steps, the ticks would
// limit its calls, though both the processor and the network are idle. A client that has waited for
// its core earns nothing by that (A2).
size_t Admission::steps_of_turn(Nanos now) const {
  if (!cut_short_at_ || scheduler_.cold()) return kStepsOfATurn;
  return std::max<size_t>(kStepsOfATurn, (now - *cut_short_at_) / kTimeThatEarnsAStep);
}

// A queue that is stale and does not grow is that of a large batch, or of callers who each await
// one call. Serving their newest calls first would starve the others for no gain. Such callers
// may have many calls end at once, and their next ones then wait for a few turns. So the queue has
// not grown by the calls that only take the place of others which had begun.
void Admission::judge_overload(Nanos now) {
  if (!queue_.has_older_than(now - stale_after_)) {
    overloaded_ = false;
    size_when_fresh_ = queue_.size();
    begun_when_fresh_ = begun_;
    return;
  }
  const size_t size = excess(queue_.size(), excess(begun_when_fresh_, begun_));
  if (size > size_when_fresh_ + size_when_fresh_ / 4 + kLeastInATurn) overloaded_ = true;
}

size_t Admission::room_for_inserts() const {
  const size_t waiting = slots_.waiting_calls();
  const bool would_wait = slots_.awaits_reuse() || (waiting != 0 && slots_.is_short());
  if (!would_wait) return SIZE_MAX;
  return excess(std::clamp(window_.size(), kLeastAwaitingReuse, kMostAwaitingReuse), waiting);
}

size_t Admission::room_on_network(Nanos now, size_t wanted) {
  const Nanos round_trip = memory_.rtt().round_trip();
  window_used_ = std::max(window_used_, begun_);
  waited_for_core_ |= scheduler_.cold();
  if (now - adjusted_at_ >= kRoundTripsOfACall * round_trip && memory_.rtt().is_measured()) {
    const uint64_t all_expired = scheduler_.stats().expired;
    const size_t expired = all_expired - std::exchange(expired_before_, all_expired);
    const size_t used = std::exchange(window_used_, 0);
    window_.tighten_by(slots_.is_short() ? kTightnessInAShortage : 1);
    if (used <= 1 && queue_.empty() && !waited_for_core_) window_.note_idle_link(round_trip);
    // On a busy list attempts may expire because of their rivals. That is no overload, as long as
    // the client keeps up with its callers.
    const bool has_backlog = queue_.has_older_than(now - round_trip);
    window_.adjust({round_trip, used, has_backlog ? expired : 0, waited_for_core_});
    waited_for_core_ = false;
    if (slots_.is_short()) window_.keep_near(used);
    adjusted_at_ = now;
  }
  // A call that is held up frees its place and earns one more, in case the next are held up too.
  size_t allowed = window_.size() + 2 * memory_.awaiting_repair() + takes_.waiting();
  if (slots_.is_short()) allowed += slots_.waiting_calls();
  if (!queue_.empty() && allowed < begun_ + wanted) {
    allowed += 2 * memory_.batcher().awaiting_the_silent();
  }
  allowed_ = allowed;
  return excess(allowed, begun_);
}

void Admission::count_wait(const CallQueue::Call& call, Nanos now) {
  ++scheduler_.stats().calls_queued;
  scheduler_.stats().queued_ns += now - call.since;
}

Nanos Admission::idle_for() const {
  if (queue_.empty()) return INT64_MAX;
  // Not zero, so that a client which is always behind still yields a crowded core when it should.
  return awaits_turn_ ? 1 : std::min(stale_after_ / 2, memory_.rtt().round_trip());
}

}  // namespace farlist
