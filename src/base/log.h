// Writing to the log. farlist/log.h says what the levels mean and where the lines go.
//
//   log::warn("Node {} is suspected after {} of silence.", node, log::Duration{silence});
//
// A line is a whole sentence with the ids that an operator would search for. Logging never waits
// for the sink. Without a sink a call costs one load and one branch, besides evaluating its
// arguments.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>

#include <fmt/core.h>

#include "base/time.h"
#include "farlist/log.h"

namespace farlist::log {

// Prints as "250 us", "12.3 ms" or "4.56 s".
struct Duration {
  Nanos nanos;
};

class RateLimit;

namespace detail {

constexpr int kSilent = static_cast<int>(LogLevel::kError) + 1;
extern std::atomic<int> least_level;

[[gnu::cold]] void write(LogLevel level, RateLimit* limit, fmt::string_view format,
                         fmt::format_args args);

}  // namespace detail

// Whether a line of this level would reach a sink. Ask before preparing a costly argument.
inline bool enabled(LogLevel level) {
  return static_cast<int>(level) >= detail::least_level.load(std::memory_order_relaxed);
}

// For a line that an outsider or a burst of failures can provoke without end. Keep one for each
// kind of line, and give it as the first argument: `log::warn(limit, "...", ...)`. It lets through
// one line in each period, and that line says how many were left out before it. Threads may share
// it.
//
// It reads the real clock, only when there is a sink, and decides nothing but what is logged. So
// code that runs in the simulator may use it.
class RateLimit {
 public:
  constexpr RateLimit() = default;
  explicit constexpr RateLimit(Nanos period) : period_(period) {}

  // Whether a line may be logged at `now`. If so, sets `left_out` to the refusals since the last.
  bool admit(Nanos now, uint64_t& left_out);

 private:
  Nanos period_ = 5 * kSecond;
  std::atomic<Nanos> quiet_until_ = 0;
  std::atomic<uint64_t> left_out_ = 0;
};

template <LogLevel kLevel>
struct Writer {
  template <typename... Args>
  void operator()(fmt::format_string<const Args&...> format, const Args&... args) const {
    if (enabled(kLevel)) detail::write(kLevel, nullptr, format, fmt::make_format_args(args...));
  }

  template <typename... Args>
  void operator()(RateLimit& limit, fmt::format_string<const Args&...> format,
                  const Args&... args) const {
    if (enabled(kLevel)) detail::write(kLevel, &limit, format, fmt::make_format_args(args...));
  }
};

inline constexpr Writer<LogLevel::kInfo> info;
inline constexpr Writer<LogLevel::kWarning> warn;
inline constexpr Writer<LogLevel::kError> error;

// A warning that the process is set up in a way that works, but is unsafe. It is given once.
void caution(const std::string& text);
// From now on a caution that would reach no sink goes to stderr. For commands that keep no log.
void show_cautions();

}  // namespace farlist::log

template <>
struct fmt::formatter<farlist::log::Duration> {
  static constexpr auto parse(format_parse_context& context) { return context.begin(); }
  static format_context::iterator format(farlist::log::Duration duration, format_context& context);
};
