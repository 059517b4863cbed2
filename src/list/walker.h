#pragma once

#include <vector>

#include "list/search.h"

namespace farlist {

class Walker {
 public:
  explicit Walker(Memory& memory) : memory_(memory) {}

  // See AsyncClient::scan.
  Task<Result<std::optional<Key>>> scan(Op& op, List list, Key from, size_t limit,
                                        std::vector<Entry>& out);

 private:
  Memory& memory_;
};

}  // namespace farlist
