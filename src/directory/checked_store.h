// One record that cannot be decoded can stop a cluster for good, since every command that could
// mend it must read it first. So each record is read back before it is put.
#pragma once

#include <memory>

#include "directory/store.h"

namespace farlist {

// A view of `store` that puts nothing of a bundle in which one record would not read back. It knows
// the records that this folder defines. Those of higher layers are checked by their writers.
std::unique_ptr<Store> refuse_unreadable(std::unique_ptr<Store> store);

}  // namespace farlist
