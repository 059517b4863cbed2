// A cluster's lists as plain values, so that resting orders outlive a planned shutdown.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/answer.h"
#include "farlist/async_client.h"

namespace farlist {

struct DumpedList {
  std::string name;
  std::vector<Entry> entries;  // Strictly ascending.
};

struct Dump {
  size_t entries() const {
    size_t count = 0;
    for (const DumpedList& list : lists) count += list.entries.size();
    return count;
  }

  std::vector<DumpedList> lists;  // Strictly ascending by name.
};

// Walks every list once. Under load the result is not a snapshot: it has every entry that was
// present from its start to its end, and may have any that came or went meanwhile. Fails unless it
// can read all.
Answer<Dump> take_dump(AsyncClient& client);

std::string encode_dump(const Dump& dump);
// Refuses anything but a whole, undamaged file.
Answer<Dump> decode_dump(std::string_view bytes);

enum class RestoreMode : uint8_t {
  // Refuses, before any change, if one of the dump's lists has entries. Otherwise an old dump given
  // by mistake would bring cancelled orders back to life.
  kIntoEmptyLists,
  // Adds what is missing, and never changes or removes an entry.
  kMerge,
};

struct Restored {
  size_t inserted = 0;
  size_t present = 0;      // Were there already, with the dump's value.
  size_t conflicting = 0;  // Were there with another value, which they keep.
};

// Not atomic: clients see the entries arrive, and after a failure kMerge inserts the rest.
Answer<Restored> restore(AsyncClient& client, const Dump& dump, RestoreMode mode);

}  // namespace farlist
