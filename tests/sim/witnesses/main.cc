// Runs many schedules of the witnesses' rules (schedule.h), or replays one.
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <random>
#include <span>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "sim/witnesses/schedule.h"

namespace farlist::witnesses {
namespace {

// Fewer schedules than this may miss a rare thing by chance.
constexpr uint64_t kSchedulesToReachAll = 500;

// The rarest is in one schedule of 70, so even those miss it once in thousands of runs.
constexpr uint64_t kMostSchedulesToReachAll = 2000;

uint64_t current_seed = 0;

// The shipped code's own checks abort, and the seed must not be lost with the process.
void report_crash(int signal) {
  std::array<char, 80> text{};
  const char* end = fmt::format_to(text.data(), "FAILED: seed {}: crashed\n", current_seed);
  std::ignore = write(STDOUT_FILENO, text.data(), end - text.data());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

bool has_reached_all(const Tally& schedules_with, uint64_t schedules) {
  bool all = true;
  fmt::print("schedules in which\n");
  for (size_t i = 0; i < kRareTexts.size(); ++i) {
    const bool is_missed = schedules_with.counts[i] == 0 && schedules >= kSchedulesToReachAll &&
                           i < static_cast<size_t>(kFirstLimit);
    fmt::print("{:>9}  {}{}\n", schedules_with.counts[i], kRareTexts[i],
               is_missed ? ": NEVER REACHED" : "");
    all &= !is_missed;
  }
  return all;
}

bool run_campaign(uint64_t first_seed, uint64_t schedules, uint64_t most_failures) {
  fmt::print("{} schedules from seed {}\n", schedules, first_seed);
  std::fflush(stdout);
  const auto began = std::chrono::steady_clock::now();
  Tally schedules_with;
  uint64_t finished = 0;
  uint64_t failures = 0;
  const auto is_still_looking = [&] {
    const auto needed = std::span(schedules_with.counts).first(static_cast<size_t>(kFirstLimit));
    return schedules >= kSchedulesToReachAll && finished < kMostSchedulesToReachAll &&
           std::ranges::count(needed, 0) != 0;
  };
  for (; (finished < schedules || is_still_looking()) && failures < most_failures; ++finished) {
    current_seed = first_seed + finished;
    const Verdict verdict = run_schedule(current_seed);
    for (size_t i = 0; i < kRareTexts.size(); ++i) {
      schedules_with.counts[i] += static_cast<uint64_t>(verdict.tally.counts[i] != 0);
    }
    if (!verdict.failure) continue;
    ++failures;
    fmt::print("FAILED: seed {}: {}\n", current_seed, *verdict.failure);
    std::fflush(stdout);
  }
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  fmt::print("{} schedules in {:.1f} s: {} failed\n", finished, took.count(), failures);
  return has_reached_all(schedules_with, finished) && failures == 0;
}

bool replay(uint64_t seed) {
  current_seed = seed;
  const Verdict verdict = run_schedule(seed, /*traced=*/true);
  fmt::print("seed {}: {}\n", seed, verdict.failure.value_or("passed"));
  return !verdict.failure;
}

}  // namespace
}  // namespace farlist::witnesses

int main(int argc, char** argv) {
  using namespace farlist::witnesses;
  uint64_t first_seed = std::random_device()() * uint64_t{1'000'000'000};
  uint64_t schedules = 1000;
  uint64_t most_failures = 1;
  std::optional<uint64_t> replayed;
  CLI::App app("Runs farlist's leases and council in simulated clusters that are full of faults.");
  app.add_option("--schedules", schedules, "How many to run")->capture_default_str();
  app.add_option("--from", first_seed, "The first seed (default: a fresh one)");
  app.add_option("--failures", most_failures, "Stop after so many")->capture_default_str();
  app.add_option("--replay", replayed, "Run this seed alone, and print all that happens");
  CLI11_PARSE(app, argc, argv);

  for (const int signal : {SIGABRT, SIGSEGV, SIGBUS, SIGFPE}) std::signal(signal, report_crash);
  return (replayed ? replay(*replayed) : run_campaign(first_seed, schedules, most_failures)) ? 0
                                                                                             : 1;
}
