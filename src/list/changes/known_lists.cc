#include "list/changes/known_lists.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr size_t kMostRenamings = 1 << 16;
constexpr size_t kMostTokens = 1 << 12;

}  // namespace

bool KnownLists::is_current(const Vantage& now, Era renamed_in) const {
  const std::optional<Era> read_in = read_at_.era_beside(now);
  return read_in && renamed_in < *read_in;
}

void KnownLists::replace(std::vector<Named> lists, const Vantage& before, Era after) {
  std::ranges::sort(lists);
  if (remembers_after_ == kTimeless) {
    remembers_after_ = after;
  } else {
    note_renamings(lists, after);
  }
  read_at_ = ChangeToken(before);
  lists_ = std::move(lists);
  by_cell_.assign(cells_, {});
  for (uint32_t i = 0; i < lists_.size(); ++i) {
    const List list = List::of(lists_[i].number);
    by_cell_[Footprint::cell_at_home(list, cells_)].push_back(i);
    by_cell_[Footprint::cells_abroad(list, cells_).front()].push_back(i);
  }
}

void KnownLists::note_renamings(const std::vector<Named>& lists, Era era) {
  std::vector<Named> differing;
  std::ranges::set_symmetric_difference(lists_, lists, std::back_inserter(differing));
  for (Named& one : differing) renamings_.push_back({std::move(one.name), era});
  for (; renamings_.size() > kMostRenamings; renamings_.pop_front()) {
    remembers_after_ = std::max(remembers_after_, renamings_.front().era);
  }
}

size_t KnownLists::choose(HomeId home, std::span<const Era> table, Era era,
                          std::vector<bool>& chosen) const {
  FARLIST_CHECK(table.size() == by_cell_.size() && chosen.size() == lists_.size());
  size_t added = 0;
  for (uint32_t cell = 0; cell < cells_; ++cell) {
    if (table[cell] < era) continue;
    for (const uint32_t i : by_cell_[cell]) {
      if (chosen[i]) continue;
      const auto [first, second] = Footprint::cells_of(List::of(lists_[i].number), home, cells_);
      if (first != cell || table[second] < era) continue;
      chosen[i] = true;
      ++added;
    }
  }
  return added;
}

void KnownLists::note_token(Era era) {
  if (tokens_.empty() || era > tokens_.back()) tokens_.push_back(era);
  if (tokens_.size() > kMostTokens) tokens_.pop_front();
}

bool KnownLists::remembers_since(Era era) const {
  return era > remembers_after_ && std::ranges::binary_search(tokens_, era);
}

void KnownLists::add_renamed_since(Era era, std::vector<std::string>& names) const {
  for (const Renaming& one : renamings_) {
    if (one.era >= era) names.push_back(one.name);
  }
}

}  // namespace farlist
