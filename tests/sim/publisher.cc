#include "sim/publisher.h"

namespace farlist::sim {

Task<> Publisher::publish(Caller& caller, Lists lists) {
  const ProcessId process = caller.process().id;
  const Moment began = world_.timeline().moment();
  const Result<Changes> changes = co_await caller.changed(token_);
  if (!changes) co_return;
  token_ = changes->token;
  for (const std::string& name : changes->names) copies_[name].reset();

  for (const auto& [name, list] : lists) {
    const auto copy = copies_.find(name);
    if (copy == copies_.end()) {
      world_.timeline().fail("`changed` has never named {}", name);
    } else if (copy->second) {
      ++world_.tally()[Rare::kUnchanged];
      world_.history().walked({process, list, began, Key::min(), std::nullopt, *copy->second});
    }
  }
  for (const auto& [name, list] : lists) {
    if (copies_[name]) continue;
    const Result<std::vector<Entry>> entries = co_await caller.walk(list);
    if (entries) copies_[name] = *entries;
  }
}

}  // namespace farlist::sim
