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
  size_t takers = 0;
  Result<void> outcome;
};

template <typename Job>
Task<> take_jobs(Jobs& jobs, Job& job) {
  while (jobs.outcome && jobs.next < jobs.count) {
    const Result<void> outcome = co_await job(jobs.next++);
    if (!outcome) jobs.outcome = outcome;
  }
  --jobs.takers;
}

}  // namespace detail

constexpr size_t kSideBySide = 64;

inline Answer<void> explained(const Result<void>& outcome) {
  return outcome.map_error([](Error error) { return std::string(explain(error)); });
}

// Runs the tasks `job(0)` to `job(count - 1)`, `width` at a time, and starts none after an error.
// `client` is the AsyncClient that they use.
template <typename Client, typename Job>
Result<void> side_by_side(Client& client, size_t count, size_t width, Job job) {
  detail::Jobs jobs = {.count = count, .takers = width};
  for (size_t i = 0; i < width; ++i) client.spawn(detail::take_jobs(jobs, job));
  while (jobs.takers > 0) {
    if (!client.poll()) client.wait(std::chrono::seconds(1));
  }
  return jobs.outcome;
}

}  // namespace farlist
