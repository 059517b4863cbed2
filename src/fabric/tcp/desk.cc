#include "fabric/tcp/desk.h"

#include <chrono>

#include "base/thread.h"
#include "fabric/idle_strategy.h"

namespace farlist::fabric::tcp {
namespace {

constexpr uint64_t kMailTag = 0;
constexpr uint64_t kGateTag = 1;
constexpr Nanos kLongestSleep = 10 * kSecond;
constexpr std::chrono::milliseconds kCutOffNap{1};

}  // namespace

Desk::Desk(const Settings& settings, Poller poller)
    : settings_(settings),
      poller_(std::move(poller)),
      callers_(poller_, settings.service, [this](Connection connection) {
        if (duties_ != nullptr) duties_->hand_on(std::move(connection));
      }) {}

Answer<std::unique_ptr<Desk>> Desk::create(const Settings& settings) {
  Answer<Poller> poller = Poller::create();
  FARLIST_TRY(poller);
  std::unique_ptr<Desk> desk(new Desk(settings, std::move(*poller)));
  FARLIST_TRY(desk->poller_.watch(desk->bell_.descriptor(), EPOLLIN, kMailTag));
  if (settings.gates_bell != nullptr) {
    FARLIST_TRY(desk->poller_.watch(settings.gates_bell->descriptor(), EPOLLIN, kGateTag));
  }
  return desk;
}

Answer<void> Desk::start(Duties* duties) {
  duties_ = duties;
  return start_thread([this] { run(); }).map([&](std::thread&& thread) {
    thread_ = std::move(thread);
  });
}

void Desk::stop() {
  stopping_ = true;
  bell_.ring();
  if (thread_.joinable()) thread_.join();
}

void Desk::run() {
  LoopbackPolling polling(settings_.on_loopback, duties_ != nullptr
                                                     ? LoopbackPolling::Core::kOwn
                                                     : LoopbackPolling::Core::kSpare);
  Errand::Owner errand(errand_, [this] { serve_round(monotonic_now()); });
  while (!stopping_.load(std::memory_order_relaxed)) {
    if (is_cut_off()) {
      std::this_thread::sleep_for(kCutOffNap);
      continue;
    }
    const Nanos began = monotonic_now();
    polls_ = polling.has_a_core_for_it();
    const bool worked = serve_round(began);
    Nanos now = worked ? monotonic_now() : began;
    const Nanos due = duties_ != nullptr ? duties_->tick(now) : now + kLongestSleep;
    if (worked) {
      now = monotonic_now();
      polling.note_work(now);
      busy_time_.store(busy_time() + now - began, std::memory_order_relaxed);
    } else if (!errand.stand_by() && (spares_its_core() || !polling.goes_on(now))) {
      if (duties_ != nullptr) duties_->run_errands(/*desk_polls=*/false);
      sleep_until(due);
    }
  }
}

bool Desk::spares_its_core() const {
  const Gate* const gate = settings_.service.gate();
  return duties_ == nullptr && gate != nullptr && gate->is_in_bulk();
}

bool Desk::serve_round(Nanos now) {
  const std::span<const epoll_event> events = poller_.ready();
  for (const epoll_event& event : events) {
    if (is_cut_off()) break;
    let_through_if_called();
    if (const uint64_t tag = event.data.u64; tag == kMailTag) {
      read_mail();
    } else if (tag == kGateTag) {
      settings_.gates_bell->silence();
    } else if (tag >= kLeastTagOfDuties) {
      duties_->handle_event(tag);
    } else {
      callers_.handle_event(tag, now);
    }
    if (duties_ != nullptr) duties_->run_errands(polls_);
  }
  if (duties_ != nullptr && events.empty()) duties_->run_errands(polls_);
  const bool worked = let_through_if_called() || !events.empty();
  if (worked) connections_.store(callers_.size(), std::memory_order_relaxed);
  return worked;
}

// A reply that has been released has waited already, so it goes before the next message.
bool Desk::let_through_if_called() {
  CallBell* const bell = settings_.gates_bell;
  if (bell == nullptr || is_cut_off() || !bell->answer()) return false;
  const bool is_concerned = duties_ != nullptr || callers_.has_waiting();
  callers_.let_through();
  return is_concerned;
}

// The gate rings thousands of times a second, and must not wake a desk that it does not concern.
void Desk::sleep_until(Nanos due) {
  const auto sleep = [&] { poller_.sleep(std::max<Nanos>(0, due - monotonic_now())); };
  if (settings_.gates_bell != nullptr && (duties_ != nullptr || callers_.has_waiting())) {
    settings_.gates_bell->sleep_unless_rung(sleep);
  } else {
    sleep();
  }
}

void Desk::adopt(Callers::Caller caller) {
  const std::scoped_lock lock(mutex_);
  mail_.arrivals.push_back(std::move(caller));
  bell_.ring();
}

void Desk::pass_on(double share, Desk& other) { post({.to = &other, .share = share}); }

void Desk::pass_on_the_silent(Nanos time, Desk& other) {
  post({.to = &other, .silent_since = time});
}

void Desk::post(Order order) {
  const std::scoped_lock lock(mutex_);
  mail_.orders.push_back(order);
  bell_.ring();
}

void Desk::read_mail() {
  bell_.silence();
  std::unique_lock lock(mutex_);
  Mail mail = std::exchange(mail_, {});
  lock.unlock();
  for (Callers::Caller& caller : mail.arrivals) {
    if (callers_.size() >= settings_.most_callers) callers_.close_longest_silent();
    callers_.add(std::move(caller));
  }
  for (const Order& order : mail.orders) {
    for (Callers::Caller& caller : callers_.take(order.share, order.silent_since)) {  // F6
      order.to->adopt(std::move(caller));
    }
  }
}

}  // namespace farlist::fabric::tcp
