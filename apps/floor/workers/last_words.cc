#include "floor/workers/last_words.h"

#include <dlfcn.h>
#include <execinfo.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>

#include <absl/debugging/symbolize.h>
#include <absl/strings/ascii.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/log.h"
#include "base/remark.h"

namespace farlist::floor {
namespace {

constexpr std::array kFatalSignals = {SIGABRT, SIGSEGV, SIGBUS, SIGFPE, SIGILL};
constexpr int kMostFrames = 20;
constexpr size_t kLongestName = 160;

LastWords* listener = nullptr;
std::array<struct sigaction, NSIG> earlier_actions;  // A sanitizer has handlers of its own.

}  // namespace

void LastWords::listen() {
  listener = this;
  const auto copy = [](void*, const char* bytes, size_t size) -> ssize_t {
    listener->add({bytes, size});
    write_or_drop(STDERR_FILENO, {bytes, size});
    return static_cast<ssize_t>(size);
  };
  if (FILE* const copying = fopencookie(nullptr, "w", {.write = copy})) {
    setvbuf(copying, nullptr, _IONBF, 0);
    stderr = copying;
  }
  if (!log::enabled(LogLevel::kError)) {
    const auto keep = [this](const LogLine& line) {
      add(fmt::format("{:%T} {}\n", line.time.time_since_epoch(), line.text));
    };
    set_log_sink(keep, LogLevel::kWarning);
  }

  void* frame = nullptr;
  backtrace(&frame, 1);  // Its first call loads a library, which a signal handler must not do.
  struct sigaction action = {};
  action.sa_handler = on_fatal_signal;
  for (const int number : kFatalSignals) sigaction(number, &action, &earlier_actions.at(number));
}

// Gives each frame's offset in its file as well as its name, since `addr2line` needs that.
void LastWords::on_fatal_signal(int number) {
  sigaction(number, &earlier_actions[number], nullptr);
  listener->written_before_signal_ = listener->written_;
  listener->died_at_ = monotonic_now();
  std::array<void*, kMostFrames> frames{};
  const int count = backtrace(frames.data(), kMostFrames);
  for (int i = 1; i < count; ++i) {
    std::array<char, kLongestName> name{};
    absl::Symbolize(frames[i], name.data(), name.size());
    Dl_info file{};
    dladdr(frames[i], &file);
    const ptrdiff_t offset = static_cast<char*>(frames[i]) - static_cast<char*>(file.dli_fbase);
    std::array<char, 2 * kLongestName> line{};
    const char* const end = fmt::format_to(line.data(), "  at {:#x} {}\n", offset, name.data());
    listener->add({line.data(), end});
  }
  raise(number);
}

void LastWords::add(std::string_view words) {
  size_t position = written_.fetch_add(words.size());
  for (const char letter : words) ring_[position++ % ring_.size()] = letter;
}

std::string LastWords::text_until(size_t end) const {
  std::string text;
  for (size_t i = written_ - std::min<size_t>(written_, ring_.size()); i < end; ++i) {
    text += ring_[i % ring_.size()];
  }
  return text;
}

std::string LastWords::text() const { return text_until(written_); }

std::string LastWords::last_line() const {
  std::string text = text_until(died_at_ == kNever ? written_.load() : written_before_signal_);
  absl::StripTrailingAsciiWhitespace(&text);
  return text.substr(text.rfind('\n') + 1);
}

void LastWords::clear() {
  written_ = 0;
  died_at_ = kNever;
}

}  // namespace farlist::floor
