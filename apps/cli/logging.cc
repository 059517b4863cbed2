#include "cli/logging.h"

#include <unistd.h>

#include <array>
#include <cstdlib>
#include <tuple>

#include <fmt/chrono.h>

#include "base/log.h"

namespace farlist::cli {
namespace {

Answer<std::optional<LogLevel>> parse_level(std::string_view name) {
  if (name == "info") return LogLevel::kInfo;
  if (name == "warning" || name == "warn") return LogLevel::kWarning;
  if (name == "error") return LogLevel::kError;
  if (name == "off") return std::nullopt;
  return failure("FARLIST_LOG is {}, and must be info, warning, error or off", name);
}

// It does not use C's `stderr`. `exit` takes that one's lock too, so a full pipe would keep the
// process from ending.
void write_line(const std::string& role, const LogLine& line) {
  constexpr std::array kLevels{"info", "warning", "error"};
  const auto second = std::chrono::floor<std::chrono::seconds>(line.time);
  const std::string text =
      fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:06}Z {} {}[{}]: {}\n",
                  fmt::gmtime(std::chrono::system_clock::to_time_t(second)),
                  (line.time - second) / std::chrono::microseconds(1),
                  kLevels.at(static_cast<size_t>(line.level)), role, getpid(), line.text);
  std::ignore = write(STDERR_FILENO, text.data(), text.size());
}

}  // namespace

Answer<void> log_to_stderr(const std::string& role, std::optional<LogLevel> usual) {
  const char* const chosen = std::getenv("FARLIST_LOG");
  const Answer<std::optional<LogLevel>> least =
      chosen != nullptr && *chosen != 0 ? parse_level(chosen) : usual;
  FARLIST_TRY(least);
  if (chosen == nullptr || *chosen == 0) log::show_cautions();
  if (!*least) return {};
  set_log_sink([role](const LogLine& line) { write_line(role, line); }, **least);
  return {};
}

}  // namespace farlist::cli
