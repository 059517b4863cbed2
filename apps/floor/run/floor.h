// One run of a workload, from starting its cluster to what was found.
#pragma once

#include <optional>

#include "directory/cluster_directory.h"
#include "floor/report/findings.h"
#include "floor/run/crew.h"
#include "floor/workers/books.h"

namespace farlist::floor {

struct FloorOptions {
  Address address;  // Without a cluster, the floor starts its own.
  std::optional<TransportKind> transport;
  Part part;
  BooksMaker books = make_books<Books>;
};

// Tells of its progress on stderr. The findings are yet to be judged. Requires that this process
// has one thread, and is the farlist program.
Answer<Findings> run_floor(const Workload& workload, const FloorOptions& options);

}  // namespace farlist::floor
