#include "membership/keeper.h"

#include <utility>

#include "base/check.h"
#include "base/log.h"
#include "base/thread.h"
#include "directory/runners.h"
#include "fabric/tcp/address.h"

namespace farlist {

struct Keeper::Mailbox {
  struct Mail {
    std::optional<RecordVisit> visit;
    std::optional<Seats> wish;
    std::optional<Nanos> seating_pause;
    std::optional<Answer<Beat>> logged;
    std::optional<Answer<Beat>> look;
  };

  template <typename T>
  void post(std::optional<T> Mail::*slot, T item) {
    const std::scoped_lock lock(mutex);
    mail.*slot = std::move(item);
    gate->keepers_bell().ring();
  }
  Mail take() {
    const std::scoped_lock lock(mutex);
    return std::exchange(mail, {});
  }

  std::shared_ptr<fabric::HostGate> gate;
  std::mutex mutex;
  Mail mail;
};

Keeper::Keeper(Parts parts)
    : parts_(std::move(parts)),
      lease_(parts_.self.id, parts_.resumed),
      mailbox_(std::make_shared<Mailbox>()),
      record_{.incarnation = parts_.self.incarnation} {
  mailbox_->gate = parts_.gate;
}

Answer<std::unique_ptr<Keeper>> Keeper::start(Parts parts, const Location& location,
                                              const std::string& secret_file,
                                              const ClusterSettings& settings) {
  FARLIST_CHECK(has_leases(location, settings));
  auto for_beats = open_ledgers(location, secret_file, settings);
  auto for_probes = open_ledgers(location, secret_file, settings);
  auto for_visits = location.open_directory(secret_file);
  auto for_seating = location.open_directory(secret_file);
  auto unvouched = location.open_directory(secret_file, Heed::kObjections);
  FARLIST_TRY(unvouched);
  FARLIST_TRY(for_beats);
  FARLIST_TRY(for_probes);
  FARLIST_TRY(for_visits);
  FARLIST_TRY(for_seating);
  FARLIST_TRY((*for_beats)->serve_keeper(parts.gate->keepers_bell().descriptor()));

  std::unique_ptr<Keeper> keeper(new Keeper(std::move(parts)));
  keeper->ledgers_ = std::move(*for_beats);
  keeper->seating_ = std::make_shared<Seating>(keeper->parts_.self, std::move(*for_probes),
                                               std::move(*unvouched), fabric::draw_id());
  keeper->for_visits_ = make_threaded_runner(std::move(*for_visits));
  keeper->for_seating_ = make_threaded_runner(std::move(*for_seating));
  Answer<std::thread> thread = start_thread([self = keeper.get()] { self->run(); });
  FARLIST_TRY(thread);
  keeper->thread_ = std::move(*thread);
  return keeper;
}

Beat Keeper::stop() {
  stopping_ = true;
  parts_.gate->keepers_bell().ring();
  if (thread_.joinable()) thread_.join();
  gate().shut();
  return lease_.beat();
}

LeaseRecord Keeper::record() const {
  const std::scoped_lock lock(mutex_);
  return record_;
}

void Keeper::run() {
  constexpr std::chrono::milliseconds kCutOffNap{10};
  log::RateLimit limit;
  const bool on_loopback = fabric::tcp::SocketAddress::parse(parts_.self.endpoint)
                               .map(&fabric::tcp::SocketAddress::is_loopback) == true;
  fabric::LoopbackPolling polling(on_loopback, fabric::LoopbackPolling::Core::kSpare);
  fabric::Errand::Owner errand(parts_.gate->keepers_errand(), [this] { step_if_called_for(); });
  for (Nanos open_at = gate().now();;) {
    parts_.gate->keepers_bell().answer();
    if (stopping_) return;
    if (parts_.cut_off) {
      std::this_thread::sleep_for(kCutOffNap);
      continue;
    }
    step();
    if (gate().is_open()) open_at = gate().now();
    if (gate().now() > open_at + kSecond && !lease_.is_outrun()) {
      log::warn(limit, "Node {} answers nothing, since too few of its witnesses answer it.",
                parts_.self.id);
    }
    await_news(polling, errand);
  }
}

void Keeper::step() {
  read_mail();
  const Nanos idle = std::min(lease_.step(*this), tend_seats_if_due());
  next_step_at_ = monotonic_now() + idle;
  is_outrun_ = lease_.is_outrun();
}

// Gives whether there were any.
bool Keeper::hear(const std::vector<Ledgers::Reply>& replies) {
  for (const Ledgers::Reply& reply : replies) lease_.hear(reply, gate().now());
  return !replies.empty();
}

// What a step asks leaves with the next `collect`, which must not wait for the helper's next turn.
void Keeper::step_if_called_for() {
  const bool is_rung = parts_.gate->keepers_bell().answer();
  if (!hear(ledgers_->collect(0)) && !is_rung && monotonic_now() < next_step_at_) return;
  step();
  if (hear(ledgers_->collect(0))) next_step_at_ = 0;
}

// Returns once it has heard replies, or the bell rings, or the next step is due, or sooner.
void Keeper::await_news(fabric::LoopbackPolling& polling, fabric::Errand::Owner& errand) {
  fabric::CallBell& bell = parts_.gate->keepers_bell();
  for (;;) {
    bool has_heard = hear(ledgers_->collect(0));
    const Nanos now = monotonic_now();
    if (!has_heard && !bell.is_rung() && now < next_step_at_) {
      if (errand.stand_by()) return;
      if (!gate().is_in_bulk() && polling.goes_on(now)) continue;
      bell.sleep_unless_rung([&] { has_heard = hear(ledgers_->collect(next_step_at_ - now)); });
      bell.silence();
    }
    if (has_heard || bell.is_rung()) polling.note_work(monotonic_now());
    return;
  }
}

void Keeper::read_mail() {
  for_visits_->poll();
  for_seating_->poll();
  Mailbox::Mail mail = mailbox_->take();
  if (mail.wish) lease_.wish_for(std::move(*mail.wish));
  if (mail.seating_pause) tend_at_ = gate().now() + *mail.seating_pause;
  if (mail.logged) lease_.hear_logged(*mail.logged);
  if (mail.look) lease_.hear_look(*mail.look);
  if (!mail.visit) return;
  lease_.hear(*mail.visit, gate().now());
  const std::scoped_lock lock(mutex_);
  record_.beat = lease_.recorded_beat();
  record_.witnesses = lease_.witnesses();
}

// Gives the time until it should be called again.
Nanos Keeper::tend_seats_if_due() {
  if (!tend_at_ || lease_.is_outrun()) return Lease::kBeatPeriod;
  const Nanos now = gate().now();
  const size_t missed = lease_.missed_witnesses(now);
  const bool misses_another = missed > std::exchange(missed_witnesses_, missed);
  if (now < *tend_at_ && !misses_another) return *tend_at_ - now;
  tend_at_.reset();
  auto job = [mailbox = mailbox_, seating = seating_, held = lease_.witnesses(),
              slow = lease_.slow_witness()](Directory& plain) {
    const auto wish = [&](Seats wanted) { mailbox->post(&Mailbox::Mail::wish, std::move(wanted)); };
    mailbox->post(&Mailbox::Mail::seating_pause,
                  seating->tend(static_cast<ClusterDirectory&>(plain), held, slow, wish));
  };
  for_seating_->submit(std::move(job), [] {});
  lease_.wish_to_log();
  return Lease::kBeatPeriod;
}

void Keeper::begin_logging(BeatLog log) {
  auto job = [mailbox = mailbox_, self = parts_.self, log](Directory& plain) {
    Store& store = static_cast<ClusterDirectory&>(plain).store();
    mailbox->post(&Mailbox::Mail::logged, log.visit(store, self));
  };
  for_seating_->submit(std::move(job), [] {});
}

void Keeper::begin_look() {
  auto job = [mailbox = mailbox_, self = parts_.self](Directory& plain) {
    Store& store = static_cast<ClusterDirectory&>(plain).store();
    mailbox->post(&Mailbox::Mail::look, BeatLog::read(store, self));
  };
  for_visits_->submit(std::move(job), [] {});
}

void Keeper::begin_visit(RecordVisit visit) {
  auto job = [mailbox = mailbox_, visit = std::move(visit), self = parts_.self](Directory& plain) {
    RecordVisit answered = visit;
    answered.run(static_cast<ClusterDirectory&>(plain), self);
    mailbox->post(&Mailbox::Mail::visit, std::move(answered));
  };
  for_visits_->submit(std::move(job), [] {});
}

}  // namespace farlist
