#include "cli/logging.h"

#include <unistd.h>

#include <cstdlib>
#include <memory>
#include <tuple>

#include <spdlog/details/null_mutex.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>

#include "base/log.h"

namespace farlist::cli {
namespace {

// spdlog's own sink holds the lock of C's `stderr` while it writes. `exit` takes that lock too, so
// a full pipe would keep the process from ending. This one needs no lock, since the library calls
// its sink from a single thread.
class StderrSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    std::ignore = write(STDERR_FILENO, line.data(), line.size());
  }
  void flush_() override {}
};

Answer<std::optional<LogLevel>> parse_level(std::string_view name) {
  if (name == "info") return LogLevel::kInfo;
  if (name == "warning" || name == "warn") return LogLevel::kWarning;
  if (name == "error") return LogLevel::kError;
  if (name == "off") return std::nullopt;
  return failure("FARLIST_LOG is {}, and must be info, warning, error or off", name);
}

spdlog::level::level_enum to_spdlog(LogLevel level) {
  if (level == LogLevel::kInfo) return spdlog::level::info;
  return level == LogLevel::kWarning ? spdlog::level::warn : spdlog::level::err;
}

}  // namespace

Answer<void> log_to_stderr(const std::string& role, std::optional<LogLevel> usual) {
  const char* const chosen = std::getenv("FARLIST_LOG");
  const Answer<std::optional<LogLevel>> least =
      chosen != nullptr && *chosen != 0 ? parse_level(chosen) : usual;
  FARLIST_TRY(least);
  if (chosen == nullptr || *chosen == 0) log::show_cautions();
  if (!*least) return {};
  const auto logger = std::make_shared<spdlog::logger>(role, std::make_shared<StderrSink>());
  logger->set_pattern("%Y-%m-%dT%T.%fZ %l %n[%P]: %v", spdlog::pattern_time_type::utc);
  set_log_sink(
      [logger](const LogLine& line) {
        logger->log(line.time, {}, to_spdlog(line.level), line.text);
      },
      **least);
  return {};
}

}  // namespace farlist::cli
