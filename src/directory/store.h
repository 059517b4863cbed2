// The key-value store under the directory: etcd, or a file for the processes of one machine.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/answer.h"

namespace farlist {

struct Record {
  std::string key;
  std::string value;
  uint64_t version = 0;  // How many times the key has been put. Zero: it is absent.
};

// A map from keys to versioned values, from which nothing is ever removed. Each key is
// linearizable, and every call blocks for a bounded time. One thread at a time.
class Store {
 public:
  virtual ~Store() = default;

  virtual Answer<Record> get(std::string_view key) = 0;
  // The records whose keys begin with `prefix`, in no particular order. This is not a snapshot:
  // each record is as it was at some instant during the call.
  virtual Answer<std::vector<Record>> list(std::string_view prefix) = 0;
  // A compare-and-swap: puts `value` if the key is at `version`, and returns what the store then
  // holds. A caller that must know whether it won puts a value that nobody else would. After an
  // error the value may have been put, or may yet be.
  virtual Answer<Record> put(std::string_view key, std::string_view value, uint64_t version) = 0;
};

}  // namespace farlist
