#pragma once

#include <optional>
#include <string>

#include "base/answer.h"
#include "farlist/log.h"

namespace farlist::cli {

// Sends the log to stderr, each line with its time, its level and `role`, the command's name.
// $FARLIST_LOG chooses the least level, and `usual` holds if it is not set. No level means no log.
Answer<void> log_to_stderr(const std::string& role, std::optional<LogLevel> usual);

}  // namespace farlist::cli
