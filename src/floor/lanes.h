// An experiment: a book as several lists, its lanes. A key's hash chooses its lane, and a walk
// merges them. $FARLIST_LANES is their number, for the first $FARLIST_LANED_BOOKS books.
#pragma once

#include <span>
#include <vector>

#include "farlist/async_client.h"
#include "floor/market.h"

namespace farlist::floor {

size_t lanes_of(BookId book);
List lane_for(std::span<const List> lanes, const Key& key);

// Reads all lanes side by side, and delivers as far as the one that has come least far.
class MergedWalk {
 public:
  MergedWalk(AsyncClient& client, std::span<const List> lanes);

  // Gives whether there may be more. Round trips made side by side count once.
  Task<Result<bool>> advance(size_t limit, std::vector<Entry>& out, Cost* cost);

 private:
  struct Lane {
    List list;
    std::optional<Key> from = Key::min();
    std::vector<Entry> entries;
    Cost cost;
  };

  Task<> read(Lane& lane, size_t limit);

  AsyncClient& client_;
  std::vector<Lane> lanes_;
  std::optional<Error> error_;
};

Task<Result<Entry>> first_of(AsyncClient& client, std::span<const List> lanes, Cost* cost);

}  // namespace farlist::floor
