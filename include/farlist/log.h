// The library's log: what an operator would ask about afterwards, such as a node that was suspected
// or a failover. Calls that go well log nothing, and nothing is logged until a sink is set.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>

namespace farlist {

enum class LogLevel : uint8_t {
  kInfo,     // Something changed as it should, as when a repair has finished.
  kWarning,  // Something failed, and farlist works around it.
  kError,    // Data is lost, or somebody must act.
};

struct LogLine {
  LogLevel level;
  std::chrono::system_clock::time_point time;  // When it happened. The sink may hear of it later.
  std::string text;                            // Without a newline.
};

// A sink is called with one line at a time, on a thread that the library starts at the first line.
// So it may be slow without delaying any client: once 1,024 lines wait, further ones are dropped,
// and a line says how many. It must not throw, or call the two functions below.
using LogSink = std::function<void(const LogLine&)>;

// Sends all of this process's lines of level `least` or higher to `sink`, or nowhere if that is
// empty. Once this returns, the old sink is not running and is not called again. A forked child
// keeps the sink.
//
// A client's failovers show in no other process's log, so set a sink in any program that is in
// service. There is none by default, because only the program knows where its lines belong. Neither
// gain nor cost was measured, since lines are rare (journal/log.md).
void set_log_sink(LogSink sink, LogLevel least = LogLevel::kInfo);

// Waits until the sink has had every line so far, but no longer than `limit`. Call it before exit.
void flush_log(std::chrono::milliseconds limit = std::chrono::seconds(1));

}  // namespace farlist
