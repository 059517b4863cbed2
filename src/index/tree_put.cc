// Putting cells into pages.
#include <algorithm>
#include <bit>

#include "index/page_access.h"
#include "index/tree.h"
#include "index/tuning.h"

namespace farlist {

void Tree::put(const Put& put) { memory_.scheduler().spawn_background(putting(put)); }

Task<Result<void>> Tree::putting(const Put& put) {
  const auto body = [this, put](Attempt attempt) { return try_put(attempt, put); };
  return memory_.retry(memory_.begin(), body);
}

void Tree::put_at(Era era, const Put& put, const Leaf& leaf) {
  memory_.scheduler().spawn_background(store_or_put(era, put, leaf));
}

Task<> Tree::store_or_put(Era era, Put put, Leaf leaf) {
  Operation operation = memory_.begin(put.urgent ? Urgency::kNow : Urgency::kSoon);
  const Attempt attempt(operation, era);
  const Step<bool> stored = co_await attempt.run(store(attempt, put, leaf, Cell()));
  if (!stored || !*stored) this->put(put);
}

// Stores a cell in the page's `vacant` one, which held `before`. Gives whether it is there, and
// within the page's range. If this fills the page, the same chain tries to set its split token, so
// that only one client starts a split.
Task<bool> Tree::store(Attempt attempt, const Put& put, const Leaf& page, Cell before) {
  const uint32_t width = Page::width(put.level);
  const uint64_t token = Page::split_token(page.left);
  const bool stands = page.occupied + 1U >= tuning::split_at(put.level) && page.split != token;
  std::array<uint64_t, 6> found{};
  Round round(attempt);
  round.change_hints(page.page.home(), found.data(), [&](Chain&& chain) {
    change_cell(chain, {page.page, put.level, page.vacant, before}, put.cell);
    chain.read(Page::word(page.page, Slot::kLinkWord).offset);
    if (stands) chain.cas(Page::word(page.page, Page::kSplitWord).offset, page.split, token);
  });
  co_await round.run();
  if (Link(found[width]) != page.left) co_return false;
  if (stands && found[width + 1] == page.split) {
    memory_.try_in_background(Urgency::kNow, memory_.homes().era(), [this, put](Attempt attempt) {
      return split_if_full(attempt, put.list, put.level, put.key);
    });
  }
  co_return found[0] == before.words[0];
}

Task<Result<void>> Tree::try_put(Attempt attempt, const Put& put) {
  const auto& [list, level, urgent, key, cell, earns_page, may_queue] = put;
  Page page;
  for (int tries = 0, waits = 0; tries < tuning::kPutTries; ++tries) {
    const bool found = co_await fetch(attempt, list, level, key, page);
    if (!found) {
      // One insert does not show that its list is long enough to need an index.
      const Need need = level == 0 && !earns_page ? Need::kOptional : Need::kRequired;
      const bool worth_another_try = co_await add_root(attempt, list, level, need);
      if (worth_another_try) continue;
    }
    if (!found || page.holds(cell)) break;

    const uint64_t occupied = page.occupied();
    const auto count = static_cast<uint8_t>(std::popcount(occupied));
    std::optional<uint32_t> index = page.vacancy(occupied, memory_.random().next());
    // The hint of a fan may stand for thousands of inserts, so it takes an entry's cell.
    const auto cell_of_an_entry = [&] {
      return page.vacancy(page.fan_cells(), memory_.random().next());
    };
    if (!index && level == 0 && Pointer(cell.words[0]).is_stone()) index = cell_of_an_entry();
    // A full page's last cells are for urgent hints. The others wait for its split, for a while.
    const bool must_wait =
        page.being_split() && count >= tuning::split_at(level) && (!urgent || !index);
    if (may_queue && (must_wait ? waits != 0 : !index) && !pages_.has_run_out()) {
      queue_.add(list, key, Pointer(cell.words[0]));
      break;
    }
    if (must_wait && waits < tuning::kWaitsForSplit) {
      const Nanos pause = (tuning::kSplitRoundTrips << waits++) * memory_.rtt().round_trip();
      co_await memory_.pause(attempt.operation(), pause);
      continue;
    }
    if (must_wait || !index) {
      const bool changed = co_await split(attempt, page, key);
      if (changed || (!index && level != 0)) continue;
    }
    // The page is full and could not be split, so a random cell is overwritten. Hints to only some
    // of the entries still shorten every search.
    if (!index) index = cell_of_an_entry();
    if (!index) index = memory_.random().below(page.capacity());
    const Leaf place{.page = page.self,
                     .left = page.left,
                     .split = page.split,
                     .vacant = static_cast<uint8_t>(*index),
                     .occupied = count};
    const bool stored = co_await store(attempt, put, place, page.cell(*index));
    if (stored) break;
  }
  co_return Result<void>();
}

Task<> Tree::put_all(Attempt attempt, std::span<const Slot>& entries) {
  constexpr int kTriesWithoutProgress = 3;
  Page page;
  for (int idle = 0; !entries.empty() && idle < kTriesWithoutProgress; ++idle) {
    const List list = entries.front().owner.list();
    Key key = entries.front().key;
    const bool found = co_await fetch(attempt, list, 0, key, page);
    if (!found) {
      const Need need =
          entries.size() < tuning::kEntriesThatEarnAPage ? Need::kOptional : Need::kRequired;
      const bool worth_another_try = co_await add_root(attempt, list, 0, need);
      if (!worth_another_try && need == Need::kOptional) co_return;
      continue;
    }
    uint64_t occupied = page.occupied();
    const auto lacks_hint = [&](const Slot& entry) {
      return page.covers(entry.key) && !page.holds(Cell::of(entry));
    };
    if (page.count() + std::ranges::count_if(entries, lacks_hint) > page.capacity()) {
      const size_t before = entries.size();
      const bool changed = co_await split(attempt, page, key, &entries);
      if (entries.size() != before) idle = -1;
      if (changed) continue;
    }
    Page after = page;
    for (; !entries.empty() && page.covers(entries.front().key); entries = entries.subspan(1)) {
      key = entries.front().key;
      const Cell cell = Cell::of(entries.front());
      if (!page.holds(cell) && !after.add(cell, occupied, memory_.random())) break;
      idle = -1;
    }
    Round round(attempt);
    if (after.cells != page.cells) change_cells(round, page, after);
    co_await round.run();
    if (after.count() >= tuning::split_at(0)) co_await split_if_full(attempt, list, 0, key);
  }
}

}  // namespace farlist
