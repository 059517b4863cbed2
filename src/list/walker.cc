#include "list/walker.h"

namespace farlist {

Task<Result<std::optional<Key>>> Walker::scan(Op& op, List list, Key from, size_t limit,
                                              std::vector<Entry>& out) {
  Search search(memory_, op, list, from);
  for (size_t taken = 0; taken < limit;) {
    if (!co_await search.run()) {
      search.reset();
      const Result<void> ready = co_await memory_.recover(op);
      if (!ready) co_return tl::unexpected(ready.error());
      continue;
    }
    if (!search.next()) co_return std::nullopt;
    out.push_back({search.next_slot().key, search.next_slot().value});
    ++taken;
    op.deadline = memory_.begin().deadline;
    const std::optional<Key> after = out.back().key.successor();
    if (!after) co_return std::nullopt;
    search.aim(*after);
  }
  co_return search.key();
}

}  // namespace farlist
