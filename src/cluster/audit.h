// Checks a cluster's structure: every list is in order, the two copies of everything agree and are
// on two machines, and no slot is leaked. Changes nothing, and may run under load.
#pragma once

#include <string>

#include "cluster/picture.h"

namespace farlist {

// Reports only the flaws that stay just as they are for `patience`. The others were passing states.
Answer<Diagnosis> audit(const std::string& cluster, const std::string& secret_file, Nanos patience);

}  // namespace farlist
