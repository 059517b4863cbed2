// Text for the person at a command, on which the command's work must not depend. fmt::print throws
// on a full disk, waits for ever on a full pipe, and ends the process on a closed one.
#pragma once

#include <unistd.h>

#include <string_view>

#include <fmt/core.h>

#include "base/time.h"

namespace farlist {

// Gives up what is left of the text after an error, or once the file has had no room for so long.
void write_or_drop(int file, std::string_view text, Nanos patience = 100 * kMillisecond);

// Prints to stderr in that way.
template <typename... Arguments>
void remark(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_or_drop(STDERR_FILENO, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace farlist
