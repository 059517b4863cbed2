// A key's version in etcd counts its puts, and a home's epoch is that version. A directory that is
// rebuilt (recovery/recovery.h) must give keys their old versions back, and cannot afford a put for
// each. So a value may begin with a *base*, which is added to etcd's count:
//
//   | tab | base | tab | value |
//
// Every later put keeps the base. Only a rebuilding changes it, and then begins a new generation
// (J5 of etcd_history.h). A directory that was never rebuilt has no bases, and pays nothing.
#pragma once

#include <memory>

#include "directory/store.h"

namespace farlist {

// A view of `raw` in which the bases are added to the versions, and gone from the values.
std::unique_ptr<Store> hide_bases(std::unique_ptr<Store> raw);

// A record of a raw store, as that view shows it.
Record without_base(Record raw);
// The put that makes a raw store's record `held` show as `wanted`, with its value and its version.
Record rebase(const Record& held, const Record& wanted);

}  // namespace farlist
