#pragma once

#include <memory>

#include "directory/directory.h"

namespace farlist {

// For a directory that never waits: runs each job at once, on the caller's thread.
std::unique_ptr<DirectoryRunner> make_inline_runner(std::unique_ptr<Directory> directory);
// For a directory across a network: runs the jobs in order, on a thread that the first one starts.
// A job may outlive the runner, and so must own all that it uses.
// For as long as the host refuses that thread, they run on the caller's.
std::unique_ptr<DirectoryRunner> make_threaded_runner(std::unique_ptr<Directory> directory);

}  // namespace farlist
