// Knows which orders are surely present and which are surely gone, and judges every walk by that.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <span>
#include <vector>

#include "floor/workload/order_flow.h"

namespace farlist::tunnel {

class Ledger {
 public:
  explicit Ledger(const floor::Market& market)
      : present_(market.books()), fates_(market.gateway_processes()) {}

  void inserted(floor::BookId book, const Key& key, Nanos now);
  void cancel_begins(floor::BookId book, const Key& key);
  void cancelled(const Key& key, Nanos now);

  // `batch` claims to be all from `from` up to `next`, in a walk that `began` then.
  void judge(floor::BookId book, Nanos began, const Key& from, const std::optional<Key>& next,
             std::span<const Entry> batch);

  uint64_t wrong_answers = 0;

 private:
  struct Fate {
    bool may_be_gone = false;
    Nanos gone_at = floor::kNever;
  };

  Fate& fate_of(const Key& key);
  void complain(floor::BookId book, const Key& key, std::string_view why);

  std::vector<absl::btree_map<Key, Nanos>> present_;  // By book: since when.
  std::vector<std::vector<Fate>> fates_;              // By gateway and serial number.
};

}  // namespace farlist::tunnel
