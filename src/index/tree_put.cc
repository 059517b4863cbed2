// Putting cells into pages. It runs in the background, and may be dropped at any step.
#include <algorithm>
#include <bit>

#include "index/page_access.h"
#include "index/tree.h"

namespace farlist {
namespace {

constexpr int kPutTries = 10;
constexpr int kIdleTries = 3;
constexpr int kWaitsForSplit = 3;
constexpr Nanos kSplitRoundTrips = 8;

}  // namespace

void Tree::erase(const Op& op, const Spot& spot) { post(op, spot, Cell()); }

void Tree::erase(Round& round, const Spot& spot, std::span<uint64_t> found) {
  const Route route = memory_.homes().route(spot.page.home());
  {
    Chain chain = round.primary(route, found.data());
    change_cell(chain, spot, Cell());
  }
  Chain chain = memory_.batcher().post(route.mirror(), round.era(), Urgency::kLater);
  change_cell(chain, spot, Cell());
}

bool Tree::post_at(const Op& op, const Spot& vacant, const Cell& cell, uint32_t occupied) {
  if (occupied + 1 >= crowded(0)) return false;
  post(op, vacant, cell);
  return true;
}

void Tree::post(const Op& op, const Spot& spot, const Cell& cell) {
  const Route route = memory_.homes().route(spot.page.home());
  const auto post_to = [&](const Copy& copy, Urgency urgency) {
    Chain chain = memory_.batcher().post(copy, op.era, urgency);
    change_cell(chain, spot, cell);
  };
  post_to(route.primary(), Urgency::kSoon);
  post_to(route.mirror(), Urgency::kLater);
}

// Of those who crowd a page, the same chain elects one to split it.
Task<Tree::Stored> Tree::store(Op& op, Spot spot, Cell cell, uint32_t occupied) {
  const Route route = memory_.homes().route(spot.page.home());
  const uint32_t width = Page::width(spot.level);
  const uint64_t token = Page::split_token(spot.left);
  const bool stands = occupied + 1 >= crowded(spot.level) && spot.split != token;
  std::array<uint64_t, 6> found{};
  Round round(memory_, op);
  {
    Chain chain = round.primary(route, found.data());
    change_cell(chain, spot, cell);
    chain.read(Page::word(spot.page, Slot::kLinkWord).offset);
    if (stands) chain.cas(Page::word(spot.page, Page::kSplitWord).offset, spot.split, token);
  }
  if (!co_await round.run()) co_return Stored();
  const bool taken = found[0] == spot.cell.words[0];
  if (taken) {
    memory_.batcher()
        .post(route.mirror(), op.era, Urgency::kLater)
        .write(address_of(spot).offset, std::span(cell.words).first(width));
  }
  const bool same_range = Link(found[width]) == spot.left;
  co_return Stored{taken && same_range, stands && same_range && found[width + 1] == spot.split};
}

Task<> Tree::put_at(Op op, List list, Key key, Cell cell, bool pressing, Spot vacant,
                    uint32_t occupied) {
  const Stored stored = co_await store(op, vacant, cell, occupied);
  if (stored.must_split) memory_.scheduler().spawn_background(relieve(list, 0, key));
  if (!stored.in_place) co_await put(op, list, 0, key, cell, pressing);
}

Task<> Tree::put(Op op, List list, uint8_t level, Key key, Cell cell, bool pressing) {
  op.urgency = Urgency::kNow;  // A busy page changes too fast for anything less.
  Page page;
  for (int tries = 0, waits = 0; tries < kPutTries; ++tries) {
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return;
    const Lookup lookup = co_await fetch(op, list, level, key, page);
    if (lookup == Lookup::kNoIndex) {
      if (!co_await plant(op, list, level)) co_return;
    }
    if (lookup != Lookup::kFound) continue;
    if (page.holds(cell)) co_return;

    const uint64_t occupied = page.occupied();
    const auto count = static_cast<uint32_t>(std::popcount(occupied));
    std::optional<uint32_t> index = page.vacancy(occupied, memory_.random());
    // A crowded page's last cells are for pressing hints. The others wait for its split, a while.
    if (page.being_split() && count >= crowded(level) && (!pressing || !index)) {
      if (waits < kWaitsForSplit) {
        const Nanos pause = (kSplitRoundTrips << waits++) * memory_.rtt().round_trip();
        co_await memory_.scheduler().sleep(pause);
        continue;
      }
      if (co_await split(op, page, key)) continue;  // Whoever undertook it has not done it.
    } else if (!index) {
      if (co_await split(op, page, key)) continue;
    }
    if (!index && level != 0) continue;
    // Out of pages. A sample of the entries still shortens every search.
    if (!index) index = memory_.random().below(page.capacity());
    const Stored stored = co_await store(op, page.spot(*index), cell, count);
    if (stored.must_split) memory_.scheduler().spawn_background(relieve(list, level, key));
    if (stored.in_place) co_return;
  }
}

Task<bool> Tree::store_all(Op& op, const Page& before, const Page& after) {
  const Route route = memory_.homes().route(before.self.home());
  Round round(memory_, op);
  for (const bool primary : {true, false}) {
    Chain chain = primary ? round.primary(route) : round.mirror(route);
    change_cells(chain, before, after);
  }
  co_return co_await round.run();
}

// Whatever goes wrong, the next search that has to follow these entries' links tries again.
Task<> Tree::put_all(std::vector<Slot> entries) {
  const List list = entries.front().owner.list();
  std::span<const Slot> rest = entries;
  Page page;
  for (int idle = 0; !rest.empty() && idle < kIdleTries;) {
    Op op = memory_.begin();
    const Lookup lookup = co_await fetch(op, list, 0, rest.front().key, page);
    if (lookup == Lookup::kNoIndex) co_await plant(op, list, 0);
    ++idle;
    if (lookup != Lookup::kFound) continue;

    Page after = page;
    uint64_t occupied = page.occupied();
    for (; !rest.empty() && page.covers(rest.front().key); rest = rest.subspan(1), idle = 0) {
      const Cell cell = Cell::of(rest.front());
      if (!page.holds(cell) && !after.add(cell, occupied, memory_.random())) break;
    }
    if (after.cells != page.cells) co_await store_all(op, page, after);
    if (after.count() >= crowded(0)) {
      co_await relieve(list, 0, rest.empty() ? entries.back().key : rest.front().key);
    }
  }
}

}  // namespace farlist
