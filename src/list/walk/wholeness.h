#pragma once

#include "list/walk/walker.h"

namespace farlist {

// Walks a list, and fails if it cannot be followed to its end. While no home may be lost, inserts
// that outrun the walk end the check instead, since they must not prevent a drop (X3).
Task<Result<void>> check_whole(Memory& memory, Walker& walker, List list);

}  // namespace farlist
