#include "tunnel/ledger.h"

#include <fmt/format.h>

namespace farlist::tunnel {

using floor::BookId;

Ledger::Fate& Ledger::fate_of(const Key& key) {
  std::vector<Fate>& fates = fates_.at(key.id >> floor::kSerialBits);
  const size_t serial = key.id % (uint64_t{1} << floor::kSerialBits);
  if (serial >= fates.size()) fates.resize(2 * serial + 1);
  return fates[serial];
}

// A fill may have taken the order before its own gateway has heard that it is in.
void Ledger::inserted(BookId book, const Key& key, Nanos now) {
  if (!fate_of(key).may_be_gone) present_[book].emplace(key, now);
}

void Ledger::cancel_begins(BookId book, const Key& key) {
  fate_of(key).may_be_gone = true;
  present_[book].erase(key);
}

void Ledger::cancelled(const Key& key, Nanos now) {
  fate_of(key).gone_at = std::min(fate_of(key).gone_at, now);
}

void Ledger::judge(BookId book, Nanos began, const Key& from, const std::optional<Key>& next,
                   std::span<const Entry> batch) {
  Key least = from;
  for (const Entry& entry : batch) {
    if (!floor::revision_of(book, entry)) return complain(book, entry.key, "is garbage");
    if (entry.key < least) return complain(book, entry.key, "is out of order");
    if (fate_of(entry.key).gone_at < began) complain(book, entry.key, "had been cancelled");
    least = *entry.key.successor();
  }
  auto shown = batch.begin();
  const auto end = next ? present_[book].lower_bound(*next) : present_[book].end();
  for (auto order = present_[book].lower_bound(from); order != end; ++order) {
    while (shown != batch.end() && shown->key < order->first) ++shown;
    const bool is_shown = shown != batch.end() && shown->key == order->first;
    if (!is_shown && order->second <= began) complain(book, order->first, "was skipped");
  }
}

void Ledger::complain(BookId book, const Key& key, std::string_view why) {
  constexpr uint64_t kMostShown = 5;
  if (++wrong_answers > kMostShown) return;
  fmt::print("WRONG: in a walk, {} {}\n", floor::describe({book, key}), why);
}

}  // namespace farlist::tunnel
