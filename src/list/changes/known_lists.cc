#include "list/changes/known_lists.h"

#include <algorithm>

#include "base/random.h"

namespace farlist {
namespace {

constexpr size_t kMostRenamings = 1 << 16;
constexpr size_t kMostTokens = 1 << 12;

uint64_t digest_of(const std::vector<KnownLists::Named>& lists) {
  uint64_t digest = 0;
  for (const auto& [name, number] : lists) {
    digest = mix(digest + number);
    for (const char letter : name) digest = mix(digest + static_cast<uint8_t>(letter));
  }
  return digest;
}

}  // namespace

bool KnownLists::is_current(const Vantage& now, Era renamed_in) const {
  const std::optional<Era> read_in = read_at_.era_beside(now);
  return read_in && renamed_in < *read_in;
}

void KnownLists::replace(std::vector<Named> lists, const Vantage& before) {
  std::ranges::sort(lists);
  if (read_at_.word() != 0) note_renamings(lists);
  edition_.digest = digest_of(lists);
  read_at_ = ChangeToken(before);
  lists_ = std::move(lists);
  by_cell_.assign(cells_, {});
  for (uint32_t i = 0; i < lists_.size(); ++i) {
    const List list = List::of(lists_[i].number);
    by_cell_[Footprint::cell_at_home(list, cells_)].push_back(i);
    by_cell_[Footprint::cells_abroad(list, cells_).front()].push_back(i);
  }
}

void KnownLists::note_renamings(const std::vector<Named>& lists) {
  std::vector<Named> differing;
  std::ranges::set_symmetric_difference(lists_, lists, std::back_inserter(differing));
  for (Named& one : differing) renamings_.push_back(std::move(one.name));
  edition_.renamings += differing.size();
  while (renamings_.size() > kMostRenamings) renamings_.pop_front();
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

ChangeToken KnownLists::give_token(const Vantage& now) {
  const ChangeToken token(now, edition_.digest);
  if (!given_.empty() && given_.back().token == token.word()) given_.pop_back();
  given_.push_back({token.word(), edition_});
  if (given_.size() > kMostTokens) given_.pop_front();
  return token;
}

// Another client may have given the same token, but then for the same lists.
std::optional<KnownLists::Edition> KnownLists::edition_of(ChangeToken token,
                                                          const Vantage& now) const {
  const auto own = std::ranges::find(given_.rbegin(), given_.rend(), token.word(), &Given::token);
  if (own != given_.rend()) return own->edition;
  if (token.is_for(edition_.digest, now)) return edition_;
  return std::nullopt;
}

bool KnownLists::add_renamed_since(const Edition& edition, std::vector<std::string>& names) const {
  const uint64_t since = edition_.renamings - edition.renamings;
  const auto kept = static_cast<ptrdiff_t>(std::min<uint64_t>(since, renamings_.size()));
  names.insert(names.end(), renamings_.end() - kept, renamings_.end());
  return since <= renamings_.size();
}

}  // namespace farlist
