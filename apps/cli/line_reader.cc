#include "cli/line_reader.h"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <span>
#include <utility>

namespace farlist::cli {

bool LineReader::ready() {
  if (!has_input()) read_more(0);
  return has_input();
}

std::optional<Line> LineReader::next() {
  constexpr int kForEver = -1;
  while (!has_input()) read_more(kForEver);
  if (lines_.empty()) return std::nullopt;
  Line line = std::move(lines_.front());
  lines_.pop_front();
  return line;
}

void LineReader::read_more(int timeout_ms) {
  pollfd readable{.fd = file_, .events = POLLIN};
  if (poll(&readable, 1, timeout_ms) <= 0) return;
  std::array<char, 16384> buffer;
  const ssize_t bytes = read(file_, buffer.data(), buffer.size());
  if (bytes < 0 && (errno == EINTR || errno == EAGAIN)) return;
  if (bytes < 0) outcome_ = system_failure("cannot read the commands");
  if (bytes <= 0) {
    ended_ = true;
    if (!unfinished_.empty()) lines_.push_back({.text = unfinished_, .is_cut = true});
    return;
  }
  for (const char letter : std::span(buffer).first(bytes)) {
    if (letter == '\n') {
      lines_.push_back({.text = std::exchange(unfinished_, {})});
    } else if (unfinished_.size() < kept_bytes_) {
      unfinished_ += letter;
    }
  }
}

}  // namespace farlist::cli
