// A cluster's lists as plain values, so that resting orders outlive a planned shutdown.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/answer.h"
#include "base/files.h"
#include "base/progress.h"
#include "client/connect.h"
#include "dump/entry_file.h"
#include "farlist/async_client.h"

namespace farlist {

struct DumpedList {
  std::string name;
  StoredEntries entries;  // Strictly ascending.
  // Orders kept being moved while it was read, so one may be missing or there twice. It is not
  // saved.
  bool was_in_motion = false;
};

struct Dump {
  size_t entries() const {
    size_t count = 0;
    for (const DumpedList& list : lists) count += list.entries.size();
    return count;
  }

  // Null if there is no such list.
  const DumpedList* find(const std::string& name) const;

  std::vector<DumpedList> lists;  // Strictly ascending by name.
};

struct DumpJob {
  // The client was made with these two, from which more may have to be made.
  std::string cluster;
  Options options;
  std::shared_ptr<EntryFile> spool;  // Where the entries go.
  Progress progress;
  Purpose purpose = Purpose::kUse;  // Of those clients.
  Nanos least_wait = 0;  // For a node's answer. A dump raises it if the nodes may be slow.
};

// Walks every list. Under load the result is not a snapshot: it has every entry that was present
// from its start to its end, and may have any that came or went meanwhile. It has an order that is
// moved within its list once, unless that `was_in_motion`. Fails unless it can read all.
Answer<Dump> take_dump(AsyncClient client, DumpJob job);

// What can be saved of a cluster in which some homes are lost or out of reach.
struct PartialDump {
  bool complete() const { return unreadable.empty() && !names_unreadable; }
  // The lists of an earlier dump that could not be read now.
  std::vector<DumpedList> only_in(const Dump& earlier) const;

  Dump whole;                               // The lists that were read to their ends.
  std::map<std::string, Error> unreadable;  // Those that could not be.
  std::set<std::string> dropped;            // Those that were looked for, and are known to be gone.
  // Why part of the catalogue could not be read. A list whose head is out of reach too is then in
  // none of the above.
  std::optional<Error> names_unreadable;
};

// Like `take_dump`, but goes on past what it cannot read. If it cannot read all names, it also
// looks for the lists of `earlier`.
Answer<PartialDump> take_partial_dump(AsyncClient client, DumpJob job, const Dump& earlier);

// Replaces the file wholly or not at all, and syncs it.
Answer<void> save_dump(const Dump& dump, const WatchedPath& file, Progress progress);
// Reads the whole file, and refuses it unless it is whole and undamaged. Its entries stay there.
Answer<Dump> decode_dump(const std::shared_ptr<EntryFile>& file, Progress progress);
// Opens and decodes a file. The error names it.
Answer<Dump> load_dump(const std::string& file, Progress progress);

enum class RestoreMode : uint8_t {
  // Refuses, before any change, if one of the dump's lists has entries. Otherwise an old dump given
  // by mistake would bring cancelled orders back to life.
  kIntoEmptyLists,
  // Adds what is missing, and never changes or removes an entry.
  kMerge,
  kIntoNewCluster,  // Which has let no client in, and is given up after a failure.
};

struct Restored {
  size_t inserted = 0;
  size_t present = 0;          // Were there already, with the dump's value.
  size_t conflicting = 0;      // Were there with another value, which they keep.
  std::set<std::string> lost;  // The lists that need a lost home, and so are not whole.
};

// Not atomic: clients see the entries arrive, and after a failure kMerge inserts the rest.
Answer<Restored> restore(AsyncClient& client, const Dump& dump, RestoreMode mode,
                         Progress progress = Progress());

}  // namespace farlist
