// What a cluster on this machine keeps in /dev/shm, under the folder's `shared_name`.
#pragma once

#include "cluster/folder.h"

namespace farlist {

// Makes the control block, and a file that tells which folder owns them all.
Answer<void> make_shared_files(const Folder& folder);
// Removes nothing, and gives false, if they belong to the folder of which this is a copy.
Answer<bool> remove_shared_files(const Folder& folder);
// Does both, and in between draws another name, since any user may have taken the old one while it
// was free. Requires that no process of the cluster is left.
Answer<void> renew_shared_files(const Folder& folder);

}  // namespace farlist
