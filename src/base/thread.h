// Starting threads. A host may refuse one at any time, as when its user is at the limit of
// processes. That is an error like any other, and no reason to end the process.
#pragma once

#include <condition_variable>
#include <csignal>
#include <future>
#include <memory>
#include <mutex>
#include <stop_token>
#include <system_error>
#include <thread>
#include <utility>

#include "base/answer.h"
#include "base/time.h"

namespace farlist {

// The thread leaves every signal to the application's own threads, but for those of its own faults.
// `Thread` may also be std::jthread.
template <typename Thread = std::thread, typename Body>
Answer<Thread> start_thread(Body body) {
  sigset_t blocked;
  sigset_t before;
  sigfillset(&blocked);
  for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigdelset(&blocked, fault);
  pthread_sigmask(SIG_SETMASK, &blocked, &before);
  Answer<Thread> thread;
  try {
    thread = Thread(std::move(body));
  } catch (const std::system_error& error) {
    thread = failure("cannot start a thread (see ulimit -u): {}", error.code().message());
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

// Starts a thread that nobody joins. It does not end before it has been detached, since glibc's
// pthread_detach may otherwise read its freed stack (journal/bugs/detached-while-ending.md).
template <typename Body>
Answer<void> start_detached(Body body) {
  std::promise<void> detached;
  Answer<std::thread> thread =
      start_thread([body = std::move(body), is_detached = detached.get_future()] {
        body();
        is_detached.wait();
      });
  if (!thread) return tl::unexpected(thread.error());
  thread->detach();
  detached.set_value();
  return {};
}

// Gives whether the thread is to go on.
inline bool sleep_unless_stopped(Nanos span, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, std::chrono::nanoseconds(span),
                                         [] { return false; });
  return !stop.stop_requested();
}

// Runs `job`, which returns an Answer, on a thread of its own. Unlike that of std::async, the
// future does not wait for the job when it is destroyed, so the job must own all that it uses.
template <typename Job>
auto answer_soon(Job job) {
  const auto promise = std::make_shared<std::promise<decltype(job())>>();
  auto future = promise->get_future();
  const Answer<void> started =
      start_detached([promise, job = std::move(job)] { promise->set_value(job()); });
  if (!started) promise->set_value(tl::unexpected(started.error()));
  return future;
}

}  // namespace farlist
