#include "floor/run/crew.h"

#include <algorithm>
#include <csignal>
#include <thread>

#include "client/connect.h"

namespace farlist::floor {
namespace {

constexpr Nanos kGlance = 10 * kMillisecond;
constexpr Nanos kDyingTime = 30 * kSecond;

volatile std::sig_atomic_t interrupted = 0;

}  // namespace

void catch_interrupts() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    std::signal(number, [](int) { interrupted = 1; });
  }
}

Answer<void> nap_until(Nanos time) {
  for (Nanos now = monotonic_now(); interrupted == 0; now = monotonic_now()) {
    if (now >= time) return {};
    std::this_thread::sleep_for(std::chrono::nanoseconds(std::min(time - now, kGlance)));
  }
  return failure("interrupted");
}

Answer<void> Worker::start() {
  kill();
  seat_->life = lives_++;
  const Answer<Process> process = Process::fork([this] { return live(); });
  FARLIST_TRY(process);
  process_ = std::make_unique<Process>(*process);
  return {};
}

// No exception may leave, or the child would go on to clean up what is its parent's.
int Worker::live() const try {
  const Options options = {.deadline = std::chrono::milliseconds(kDeadline / kMillisecond),
                           .secret_file = address_.secret_file};
  Answer<AsyncClient> client =
      connect_engine(address_.cluster, options, Purpose::kUse, &seat_->cut_off)
          .map([](std::unique_ptr<Engine> engine) { return AsyncClient(std::move(engine)); });
  const Answer<void> outcome = client.and_then(body_);
  if (client) client->run(client->settle());
  if (!outcome) seat_->failure.set(outcome.error());
  return outcome ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  seat_->failure.set(error.what());
  return EXIT_FAILURE;
}

void Worker::signal(int number) const {
  if (process_) process_->signal(number);
}

void Worker::kill() {
  if (!process_) return;
  process_->signal(SIGKILL);
  process_->wait(kDyingTime);
  process_.reset();
}

Answer<void> Worker::outcome() {
  const int status = process_ ? process_->wait(0).value_or(0) : 0;
  process_.reset();
  if (status == 0) return {};
  if (!seat_->failure.empty()) return failure("{}: {}", name_, seat_->failure.get());
  return failure("{} ended with status {}", name_, status);
}

Answer<void> await_ready(std::vector<Worker>& workers) {
  for (;;) {
    bool all_ready = true;
    for (Worker& worker : workers) {
      if (worker.seat().ready) continue;
      if (!worker.running()) return worker.outcome();
      all_ready = false;
    }
    if (all_ready) return {};
    FARLIST_TRY(nap_until(monotonic_now() + kGlance));
  }
}

Answer<void> await_end(std::span<const Worker> workers, Nanos limit) {
  for (const Worker& worker : workers) {
    while (worker.running() && monotonic_now() < limit) {
      FARLIST_TRY(nap_until(monotonic_now() + kGlance));
    }
  }
  return {};
}

Answer<void> run_to_end(Worker worker) {
  FARLIST_TRY(worker.start());
  FARLIST_TRY(await_end({&worker, 1}, kNever));
  return worker.outcome();
}

void dismiss(std::vector<Worker>& workers, Verdict& verdict) {
  for (Worker& worker : workers) {
    if (worker.running()) {
      verdict.object(Breach::kCrash, worker.name() + " was still at work long after its deadlines");
      worker.kill();
    } else if (const Answer<void> outcome = worker.outcome(); !outcome) {
      verdict.object(Breach::kCrash, outcome.error());
    }
    hear(worker.seat(), worker.name(), verdict);
  }
}

void hear(const Seat& seat, const std::string& name, Verdict& verdict) {
  if (seat.first_objection.empty()) return;
  verdict.merge({.breaches = seat.breaches,
                 .examples = {fmt::format("{}: {}", name, seat.first_objection.get())}});
}

}  // namespace farlist::floor
