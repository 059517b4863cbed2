// Keeps a command to the one cluster that it began with (Q8). A folder or a URL is only a name,
// which passes to a new cluster after `down`, and most commands connect by it several times.
#pragma once

#include "base/answer.h"
#include "directory/directory.h"

namespace farlist {

// From now on this process and those that it forks are *bound* to the first cluster whose settings
// it reads. A library's user is never bound, and may connect to any number of clusters.
void bind_process_to_first_cluster();

// For a command that has removed its cluster itself. It is bound to the next that it meets.
void release_binding();

// Fails if this process is bound to another cluster. ClusterDirectory asks whenever it reads the
// settings, and every connection begins with that.
Answer<void> check_binding(fabric::ClusterId found);

}  // namespace farlist
