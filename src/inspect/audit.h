// Checks a cluster's structure: every list is in order, the two copies of everything agree and are
// on two machines, and no slot is leaked. Changes nothing, and may run under load.
#pragma once

#include <string>

#include "inspect/memory_image.h"

namespace farlist {

// Reports only the flaws that persist unchanged for the time `grace`. Any others were operations in
// progress. But no image passes in which a home is lost, out of reach or left with one copy.
// The time begins anew whenever the flaws have become fewer, as they do while the sweep catches up.
// For what the sweep may yet clear it also begins anew while eras pass, until enough have.
// If none passes, those are left out beside other flaws.
Answer<CheckReport> audit(const std::string& cluster, const std::string& secret_file, Nanos grace,
                          ImageOptions options = ImageOptions());

}  // namespace farlist
