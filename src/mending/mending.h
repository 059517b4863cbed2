// What `accept --last-copy` does before any last copy serves: it stops all updates, reads what is
// in use, makes the changes of plan.h, and lets clients in again. The doubtful homes serve nobody
// meanwhile, so it may stop at any step and begin anew.
#pragma once

#include "base/progress.h"
#include "cluster/closure.h"
#include "mending/plan.h"

namespace farlist {

// It is called before any change, since a list that has been mended may no longer look suspect.
using Report = std::function<Answer<void>(const Mending&)>;

// Takes the homes that are recorded as unproven for doubtful, and gives them: their last copies may
// now be accepted. Fails, before it has stopped anything, if another home is out of reach.
Answer<std::vector<HomeId>> mend_lists(Closure& closure, const Report& report,
                                       Progress progress = Progress());

}  // namespace farlist
