// Tells the person at a command how far a long job has come. A quick job stays silent.
#pragma once

#include <cstdio>

#include <fmt/core.h>

#include "base/remark.h"
#include "base/time.h"

namespace farlist {

class Progress {
 public:
  // Without a stream it tells nobody.
  explicit Progress(std::FILE* stream = nullptr) : stream_(stream) {}

  // Call it at every step forward. It prints a line if the last one is two seconds old.
  template <typename... Arguments>
  void tell(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (stream_ == nullptr || monotonic_now() - told_at_ < kPeriod) return;
    told_at_ = monotonic_now();
    const std::string line = fmt::format(format, std::forward<Arguments>(arguments)...) + '\n';
    write_or_drop(fileno(stream_), line);
  }

 private:
  static constexpr Nanos kPeriod = 2 * kSecond;

  std::FILE* stream_;
  Nanos told_at_ = monotonic_now();
};

}  // namespace farlist
