#pragma once

#include <chrono>
#include <cstddef>

#include "base/answer.h"
#include "farlist/task.h"
#include "farlist/types.h"

namespace farlist {
namespace detail {

struct Jobs {
  size_t count = 0;
  size_t next = 0;
  size_t workers = 0;
  Result<void> outcome;
};

template <typename Job>
Task<> run_worker(Jobs& jobs, Job& job) {
  while (jobs.outcome && jobs.next < jobs.count) {
    const Result<void> outcome = co_await job(jobs.next++);
    if (!outcome) jobs.outcome = outcome;
  }
  --jobs.workers;
}

}  // namespace detail

constexpr size_t kDefaultConcurrency = 64;

// Turns an error code into a sentence.
inline Answer<void> with_message(const Result<void>& outcome) {
  return outcome.map_error([](Error error) { return std::string(explain(error)); });
}

// Runs the tasks `job(0)` to `job(count - 1)`, `width` at a time, and starts none after an error.
// `client` is the AsyncClient that they use.
template <typename Client, typename Job>
Result<void> for_each_concurrently(Client& client, size_t count, size_t width, Job job) {
  detail::Jobs jobs = {.count = count, .workers = width};
  for (size_t i = 0; i < width; ++i) client.spawn(detail::run_worker(jobs, job));
  while (jobs.workers > 0) {
    if (!client.poll()) client.wait(std::chrono::seconds(1));
  }
  return jobs.outcome;
}

// The same, for a task to await. It notices within a millisecond that the last job has ended.
template <typename Client, typename Job>
Task<Result<void>> await_each(Client& client, size_t count, size_t width, Job job) {
  detail::Jobs jobs = {.count = count, .workers = width};
  for (size_t i = 0; i < width; ++i) client.spawn(detail::run_worker(jobs, job));
  while (jobs.workers > 0) co_await client.sleep(std::chrono::milliseconds(1));
  co_return jobs.outcome;
}

}  // namespace farlist
