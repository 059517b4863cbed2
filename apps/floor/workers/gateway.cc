#include "floor/workers/gateway.h"

#include <algorithm>
#include <queue>

#include <fmt/format.h>

#include "client/side_by_side.h"
#include "floor/workers/desk.h"
#include "floor/workers/heap.h"

namespace farlist::floor {
namespace {

// A gateway that is never idle still offers its core, which it may share, this often.
constexpr Nanos kLongestTurn = 100 * kMicrosecond;

// A backlog of this much says that the core has too much to do.
constexpr Nanos kBehind = 20 * kMillisecond;

// Huge pages cost each some megabytes, which hundreds of gateways cannot spare.
constexpr uint32_t kMostWithHugePages = 64;

// The cancel that is to follow an insert.
struct OwedCancel {
  Nanos due = 0;
  OrderId order = 0;
  TicketId ticket = 0;
  BookId book = 0;

  bool operator<(const OwedCancel& other) const { return due > other.due; }  // Earliest on top.
};

class Gateway {
 public:
  Gateway(const Stage& stage, GatewaySeat& seat, Books& books)
      : stage_(stage),
        seat_(seat),
        client_(books.client()),
        desk_(stage, seat, books),
        flow_(stage.market(), seat.seat.number, seat.seat.life),
        in_flight_(stage.workload().gateways.in_flight),
        owed_(std::less<OwedCancel>(), touched_room(stage.forecast().tickets)) {}

  Answer<void> fill_books() {
    // All gateways fill at once, and too many inserts in flight only fight over the short lists.
    // Once those have grown there is room for more, which a slow network needs.
    constexpr uint32_t kInFlightInAll = 2048;
    constexpr uint32_t kWidening = 8;
    constexpr uint32_t kMostInFlight = 128;
    const uint32_t width = std::max(kInFlightInAll / stage_.market().dealers(), 2U);
    const std::vector<Order> orders = flow_.resting_orders();
    seat_.next_serial = orders.size();
    const auto enter = [&](std::span<const Order> some, uint32_t at_once) {
      return side_by_side(client_, some.size(), std::min(at_once, kMostInFlight),
                          [&](size_t i) { return enter_resting(some[i]); });
    };
    const size_t first = orders.size() / kWidening;
    const Result<void> filled = enter(std::span(orders).first(first), width).and_then([&] {
      return enter(std::span(orders).subspan(first), kWidening * width);
    });
    if (filled) return {};
    return tl::unexpected(fmt::format("cannot fill the lists: {}{}", explain(filled.error()),
                                      filled.error() == Error::kFull ? ". Raise memory_mib" : ""));
  }

  // As a real gateway would before the opening. Otherwise its first order in each of thousands of
  // books pays for finding the book's index, and all gateways do that in the same few seconds.
  void look_at_books() {
    constexpr uint32_t kLeastWidth = 64;
    constexpr uint32_t kMostWidth = 256;
    seat_.filled = true;
    client_.run(await_all_filled());
    const Market& market = stage_.market();
    const double inserts =
        expected_rate(stage_.workload()) / 2 / market.dealers() * stage_.workload().total_seconds();
    const auto books = static_cast<BookId>(std::min<double>(market.books(), inserts));
    // Many lanes mean a slow network, which needs more in flight.
    const uint32_t width = std::clamp(market.lanes(0), kLeastWidth, kMostWidth);
    std::ignore = side_by_side(client_, market.first_list(books), width,
                               [&](size_t number) { return look_at(number); });
  }

  void trade(const Schedule& schedule) {
    schedule_ = schedule;
    desk_.give_up_at(schedule.until + kDeadline);
    StatsMeter meter(client_.stats(), seat_.tally.stats);
    Nanos now = monotonic_now();
    Nanos waited_at = now;
    if (!flow_.flat_out()) advance_arrival(seat_.seat.life == 0 ? schedule.start : now);
    for (; open_ > 0 || next_due(now) < schedule.until || now < schedule.until;
         now = monotonic_now()) {
      meter.update(schedule, now);
      admit(now);
      if (now - next_due(now) > kBehind) consider_moving(now);
      const bool busy = client_.poll();
      if (busy && now - waited_at < kLongestTurn) continue;
      const Nanos next = open_ < in_flight_ ? next_due(now) : kNever;
      const Nanos wake = next < schedule.until ? next : now + kMillisecond;
      client_.wait(std::chrono::nanoseconds(busy ? 1 : std::max<Nanos>(wake - monotonic_now(), 0)));
      waited_at = monotonic_now();
    }
    meter.take(schedule, now);
  }

 private:
  static std::vector<OwedCancel> touched_room(size_t count) {
    std::vector<OwedCancel> room(count);
    room.clear();
    return room;
  }

  Task<> await_all_filled() {
    constexpr std::chrono::milliseconds kGlance(20);
    for (const GatewaySeat* other : stage_.gateways()) {
      while (!other->filled) co_await client_.sleep(kGlance);
    }
  }

  Task<Result<void>> look_at(uint32_t number) {
    const Key key = flow_.end_of_best_level(stage_.market().book_of_list(number));
    const Result<uint64_t> found = co_await client_.find(stage_.list(number), key);
    if (!found && found.error() != Error::kAbsent) co_return tl::unexpected(found.error());
    co_return Result<void>();
  }

  Task<Result<void>> enter_resting(Order order) {
    constexpr int kAttempts = 3;
    for (int attempt = 1;; ++attempt) {
      Desk::Call call = {.clock = monotonic_now()};
      desk_.give_up_at(call.clock + kAttempts * kDeadline);
      const Result<TicketId> ticket = co_await desk_.insert(order, call);
      if (ticket) co_return Result<void>();
      if (ticket.error() != Error::kUnavailable || attempt == kAttempts) {
        co_return tl::unexpected(ticket.error());
      }
    }
  }

  // Few of a core's gateways leave at a time, so that it sheds no more than it must.
  void consider_moving(Nanos now) {
    constexpr uint64_t kOdds = 16;
    if (now < stays_until_) return;
    stays_until_ = now + kBehind;
    if (random_.one_in(kOdds)) stage_.seating().move_self(Seating::kGateway, random_);
  }

  void advance_arrival(Nanos previous) {
    const Nanos elapsed = flow_.next_arrival(previous - schedule_.start);
    next_insert_ = elapsed == kNever ? kNever : schedule_.start + elapsed;
  }

  Nanos next_cancel() const { return owed_.empty() ? kNever : owed_.top().due; }
  Nanos next_due(Nanos now) const {
    return flow_.flat_out() ? now : std::min(next_insert_, next_cancel());
  }

  // Starts what is due, oldest first. What must wait for its turn needs no queue: it is simply
  // drawn later, with the time at which it was due.
  void admit(Nanos now) {
    // Updates that end without waiting, as errors may, must not keep the loop from its clock.
    for (uint32_t started = 0; started < in_flight_ && open_ < in_flight_;) {
      const Nanos due = next_due(now);
      if (due > now || due >= schedule_.until) return;
      const bool is_cancel = next_cancel() <= due;
      // During the run a late cancel is still sent, or the lists would grow without end.
      const bool too_late = now - due > kDeadline && (!is_cancel || now >= schedule_.until);
      if (too_late) {
        ++seat_.tally.never_sent;
        count(is_cancel ? Update::kCancel : Update::kInsert, due, {.clock = now}, false);
      } else {
        ++started;
        ++open_;
      }
      if (is_cancel) {
        const OwedCancel owed = owed_.top();
        owed_.pop();
        if (!owed_.empty()) desk_.blotter().prefetch(owed_.top().book, owed_.top().ticket);
        if (!too_late) client_.spawn(cancel(owed, due, now));
      } else {
        if (!flow_.flat_out()) advance_arrival(due);
        if (!too_late) client_.spawn(insert(due, now));
      }
    }
  }

  Task<> insert(Nanos due, Nanos now) {
    const Order order = flow_.next_order(due - schedule_.start, seat_.next_serial++);
    Desk::Call call = {.clock = now};
    const Result<TicketId> ticket = co_await desk_.insert(order, call);
    count(Update::kInsert, due, call, ticket.has_value());
    if (ticket) owed_.push({call.clock + flow_.next_lifetime(), order.key.id, *ticket, order.book});
    --open_;
  }

  // Each try draws its victim anew, or all who lost one first entry would race for the next.
  Task<> cancel(OwedCancel owed, Nanos due, Nanos now) {
    Desk::Cancelled outcome = Desk::Cancelled::kMissed;
    while (outcome == Desk::Cancelled::kMissed && due < schedule_.until) {
      Desk::Call call = {.clock = now};
      outcome = co_await cancel_one(owed, flow_.next_victim(), call);
      count(Update::kCancel, due, call, outcome != Desk::Cancelled::kFailed);
      due = now = call.clock;
    }
    --open_;
  }

  // A gateway that has no order left on the list takes the first, so that the list keeps its depth.
  Task<Desk::Cancelled> cancel_one(const OwedCancel& owed, Victim victim, Desk::Call& call) {
    const std::pmr::vector<TicketId>& own = desk_.blotter().resting(owed.book);
    if (victim == Victim::kFirst || own.empty()) return desk_.fill(owed.book, call);
    const bool young =
        victim == Victim::kYoung && desk_.blotter().is_resting(owed.ticket, owed.order);
    const TicketId ticket = young ? owed.ticket : own[flow_.pick(own.size())];
    return desk_.cancel(ticket, flow_.next_is_by_key(), call);
  }

  void count(Update kind, Nanos due, const Desk::Call& call, bool acked) {
    seat_.tally.count({kind, due, call.clock, acked, call.cost}, schedule_, seat_.seat.hold);
  }

  const Stage& stage_;
  GatewaySeat& seat_;
  AsyncClient& client_;
  Desk desk_;
  OrderFlow flow_;
  uint32_t in_flight_;
  std::priority_queue<OwedCancel> owed_;
  Schedule schedule_;
  Nanos next_insert_ = kNever;
  uint32_t open_ = 0;
  Random random_{seat_.seat.number};
  Nanos stays_until_ = 0;
};

}  // namespace

Answer<void> run_gateway(const Stage& stage, GatewaySeat& seat, Books& books) {
  if (stage.workload().gateways.count <= kMostWithHugePages) prefer_huge_pages_for_heap();
  Gateway gateway(stage, seat, books);
  if (seat.seat.life == 0) {
    if (Answer<void> filled = gateway.fill_books(); !filled) return filled;
    gateway.look_at_books();
  }
  const Schedule schedule = stage.await_opening(books.client(), seat.seat);
  if (stage.workload().gateways.count > 0) gateway.trade(schedule);
  return {};
}

}  // namespace farlist::floor
