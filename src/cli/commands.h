#pragma once

#include "cli/command.h"

namespace farlist::cli {

// Each adds one command to the program, and is defined in the file of that name.

}  // namespace farlist::cli
