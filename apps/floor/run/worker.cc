#include "floor/run/worker.h"

#include <algorithm>
#include <csignal>
#include <cstring>
#include <thread>

#include "floor/workers/collect.h"

namespace farlist::floor {
namespace {

constexpr Nanos kPollPeriod = 10 * kMillisecond;
constexpr Nanos kKillTimeout = 30 * kSecond;
constexpr Nanos kTimeForLastWords = 5 * kSecond;
// A thousand workers may be connecting at once, on a few cores.
constexpr Nanos kPatienceUntilReady = 120 * kSecond;
constexpr int kSignalled = 128;  // What Process::wait adds to a signal's number.

volatile std::sig_atomic_t interrupted = 0;

}  // namespace

void catch_interrupts() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    if (number == SIGHUP && std::signal(SIGHUP, SIG_IGN) == SIG_IGN) continue;  // As under nohup.
    std::signal(number, [](int) { interrupted = 1; });
  }
}

bool was_interrupted() { return interrupted != 0; }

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
  state_->failure.set("");
  state_->last_words.clear();
  const Answer<Process> process = Process::fork([this] { return live(); });
  FARLIST_TRY(process);
  process_ = std::make_unique<Process>(*process);
  return {};
}

// The child process. No exception may escape, or the child would run its parent's destructors. This
// is the one place where a worker goes beyond the public API: to inject partitions, it connects
// through a transport that the parent can cut off.
int Worker::live() const try {
  state_->last_words.listen();
  const Options options = {.deadline = std::chrono::milliseconds(kDeadline / kMillisecond),
                           .secret_file = address_.secret_file};
  Answer<AsyncClient> client =
      connect_engine(address_.cluster, options, purpose_, &state_->cut_off)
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

// A worker may have failed by itself before it is killed, and that must not be lost.
void Worker::kill() {
  if (!process_) return;
  process_->signal(SIGKILL);
  const int status = process_->wait(kKillTimeout).value_or(0);
  process_.reset();
  if (status != kSignalled + SIGKILL) note_status(status);
}

void Worker::end_as_hung() {
  signal(SIGABRT);
  if (!process_->wait(kTimeForLastWords)) std::ignore = kill_all({*process_});
  process_.reset();
  crashed_ = true;
  note_failure(name_ + " was still at work long after its deadlines");
}

Answer<void> Worker::outcome() {
  if (process_) note_status(process_->wait(0).value_or(0));
  process_.reset();
  if (failures_.empty()) return {};
  return tl::unexpected(failures_.back().what);
}

void Worker::note_status(int status) {
  if (status > kSignalled) {
    crashed_ = true;
    const std::string last_line = state_->last_words.last_line();
    note_failure(fmt::format("{} died of signal {} ({}){}{}", name_, status - kSignalled,
                             strsignal(status - kSignalled),
                             last_line.empty() ? "" : " after: ", last_line));
  } else if (status != 0 && !state_->failure.empty()) {
    note_failure(fmt::format("{}: {}", name_, state_->failure.get()));
  } else if (status != 0) {
    note_failure(fmt::format("{} ended with status {}", name_, status));
  }
}

void Worker::note_failure(std::string what) {
  failures_.push_back({std::move(what), state_->last_words.died_at(), state_->last_words.text()});
  state_->last_words.clear();
}

// It counts polls and not the clock's time, in case the whole floor has been stopped for a while.
bool Worker::stalls(Nanos patience) {
  const uint64_t steps = state_->steps;
  stalled_for_ = std::exchange(steps_seen_, steps) == steps ? stalled_for_ + kPollPeriod : 0;
  return stalled_for_ > patience;
}

void Worker::testify(Nanos start, CheckResult& result) {
  std::ignore = outcome();
  for (Failure& failure : std::exchange(failures_, {})) {
    result.report(Violation::kCrash, failure.what + when(failure.at, start));
    result.keep_last_words({name_, std::move(failure.last_words)});
  }
  take_violations(name_, *state_, start, result);
}

Answer<void> await_ready(std::vector<Worker>& workers) {
  for (;;) {
    bool all_ready = true;
    for (Worker& worker : workers) {
      if (worker.state().ready) continue;
      if (worker.running() && worker.stalls(kPatienceUntilReady)) worker.end_as_hung();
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

Answer<void> run_to_end(Worker& worker, Nanos patience) {
  FARLIST_TRY(worker.start());
  while (worker.running()) {
    FARLIST_TRY(sleep_until(monotonic_now() + kPollPeriod));
    if (worker.stalls(patience) && worker.running()) worker.end_as_hung();
  }
  return worker.outcome();
}

void reap(std::vector<Worker>& workers, Nanos start, CheckResult& result) {
  for (Worker& worker : workers) {
    if (worker.running()) worker.end_as_hung();
    worker.testify(start, result);
  }
}

}  // namespace farlist::floor
