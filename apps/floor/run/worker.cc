#include "floor/run/worker.h"

#include <algorithm>
#include <csignal>
#include <thread>

#include "client/connect.h"

namespace farlist::floor {
namespace {

constexpr Nanos kPollPeriod = 10 * kMillisecond;
constexpr Nanos kKillTimeout = 30 * kSecond;

volatile std::sig_atomic_t interrupted = 0;

}  // namespace

void catch_interrupts() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    std::signal(number, [](int) { interrupted = 1; });
  }
}

Answer<void> sleep_until(Nanos time) {
  for (Nanos now = monotonic_now(); interrupted == 0; now = monotonic_now()) {
    if (now >= time) return {};
    std::this_thread::sleep_for(std::chrono::nanoseconds(std::min(time - now, kPollPeriod)));
  }
  return failure("interrupted");
}

Answer<void> Worker::start() {
  kill();
  state_->incarnation = lives_++;
  const Answer<Process> process = Process::fork([this] { return live(); });
  FARLIST_TRY(process);
  process_ = std::make_unique<Process>(*process);
  return {};
}

// The child process. No exception may escape, or the child would run its parent's destructors. This
// is the one place where a worker goes beyond the public API: to inject partitions, it connects
// through a transport that the parent can cut off.
int Worker::live() const try {
  const Options options = {.deadline = std::chrono::milliseconds(kDeadline / kMillisecond),
                           .secret_file = address_.secret_file};
  Answer<AsyncClient> client =
      connect_engine(address_.cluster, options, Purpose::kUse, &state_->cut_off)
          .map([](std::unique_ptr<Engine> engine) { return AsyncClient(std::move(engine)); });
  const Answer<void> outcome = client.and_then(body_);
  if (client) client->run(client->settle());
  if (!outcome) state_->failure.set(outcome.error());
  return outcome ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  state_->failure.set(error.what());
  return EXIT_FAILURE;
}

void Worker::signal(int number) const {
  if (process_) process_->signal(number);
}

void Worker::kill() {
  if (!process_) return;
  process_->signal(SIGKILL);
  process_->wait(kKillTimeout);
  process_.reset();
}

Answer<void> Worker::outcome() {
  const int status = process_ ? process_->wait(0).value_or(0) : 0;
  process_.reset();
  if (status == 0) return {};
  if (!state_->failure.empty()) return failure("{}: {}", name_, state_->failure.get());
  return failure("{} ended with status {}", name_, status);
}

Answer<void> await_ready(std::vector<Worker>& workers) {
  for (;;) {
    bool all_ready = true;
    for (Worker& worker : workers) {
      if (worker.state().ready) continue;
      if (!worker.running()) return worker.outcome();
      all_ready = false;
    }
    if (all_ready) return {};
    FARLIST_TRY(sleep_until(monotonic_now() + kPollPeriod));
  }
}

Answer<void> await_end(std::span<const Worker> workers, Nanos limit) {
  for (const Worker& worker : workers) {
    while (worker.running() && monotonic_now() < limit) {
      FARLIST_TRY(sleep_until(monotonic_now() + kPollPeriod));
    }
  }
  return {};
}

Answer<void> run_to_end(Worker worker) {
  FARLIST_TRY(worker.start());
  FARLIST_TRY(await_end({&worker, 1}, kNever));
  return worker.outcome();
}

void reap(std::vector<Worker>& workers, CheckResult& result) {
  for (Worker& worker : workers) {
    if (worker.running()) {
      result.report(Violation::kCrash,
                    worker.name() + " was still at work long after its deadlines");
      worker.kill();
    } else if (const Answer<void> outcome = worker.outcome(); !outcome) {
      result.report(Violation::kCrash, outcome.error());
    }
    collect_violations(worker.state(), worker.name(), result);
  }
}

void collect_violations(const WorkerState& state, const std::string& name, CheckResult& result) {
  if (state.first_violation.empty()) return;
  result.merge({.by_kind = state.by_kind,
                .examples = {fmt::format("{}: {}", name, state.first_violation.get())}});
}

}  // namespace farlist::floor
