// Lanes: one busy book kept as several lists, for slow networks.
//
// One place in one list takes a change every two round trips, so inserts that crowd the best price
// lose CASes to each other. With lanes, a key's hash chooses its list, and a walk merges the lists.
// Each lane is an ordinary list, so every promise holds for the whole.
//
//   std::array<List, 8> lanes;
//   for (size_t i = 0; i < 8; ++i) lanes[i] = *co_await client.open(lane_name("ACME", i, 8));
//   co_await client.insert(lane_for(lanes, key), key, value);
//
// The number of lanes is part of their names, and cannot be changed.
#pragma once

#include <span>

#include "farlist/async_client.h"

namespace farlist {

// A book's lists, in the order of their names' indexes. At least one.
using Lanes = std::span<const List>;

// Such as "ACME.1of8" for index 0. A sole lane has the book's own name.
std::string lane_name(std::string_view book, size_t index, size_t count);

// The list on which to insert, cancel, replace or find `key`.
List lane_for(Lanes lanes, const Key& key);

// Like AsyncClient::first. `lanes` must outlive the task.
Task<Result<Entry>> first_of(AsyncClient& client, Lanes lanes, Cost* cost = nullptr);

// One walk over all lanes, with the guarantees of AsyncClient::scan.
class MergedWalk {
 public:
  MergedWalk(AsyncClient& client, Lanes lanes, Key from = Key::min());

  bool at_end() const;
  // Appends up to `limit` more entries to `out`, perhaps none. After an error the walk can go on.
  // The lanes are read side by side, so `cost` is that of the slowest.
  Task<Result<void>> advance(size_t limit, std::vector<Entry>& out, Cost* cost = nullptr);

 private:
  struct Lane {
    List list;
    std::optional<Key> from;    // Nothing once it has been read to its end.
    std::vector<Entry> unsent;  // Read, but not yet delivered.
    Result<void> outcome;       // Of the latest reading, as is the cost.
    Cost cost;
  };

  Task<> read(Lane& lane, size_t limit, std::vector<Entry>& into);
  Task<> refill(size_t limit);
  void merge(size_t limit, std::vector<Entry>& out);

  AsyncClient& client_;
  std::vector<Lane> lanes_;
};

}  // namespace farlist
