// Finding a page. tree_put.cc, tree_split.cc and tree_merge.cc change them.
#include "index/tree.h"

#include "slots/slot_access.h"

namespace farlist {
namespace {

constexpr uint64_t kCrawlsForAnAdoption = 8;

}  // namespace

void Tree::read_page(Round& round, Page& page) {
  page.claim = Claim();
  if (!pages_.range().has(page.self.index())) return;
  if (!memory_.homes().worth_trying(page.self.home())) return;
  // No probe: a deposed primary's page is merely stale.
  round.primary(memory_.homes().route(page.self.home()), &page)
      .read(Page::word(page.self, 0).offset, Page::kWords);
}

Task<bool> Tree::read(Op& op, Page& page) {
  if (memory_.late(op)) co_return false;
  Round round(memory_, op);
  read_page(round, page);
  co_return co_await round.run();
}

Task<std::optional<Root>> Tree::read_root(Op& op, List list) {
  const auto word = co_await memory_.read(op, slot_word(head_of(list), Slot::kRootWord));
  if (!word) co_return std::nullopt;
  cache_.remember(list, Root(*word));
  co_return Root(*word);
}

Task<Lookup> Tree::fetch(Op& op, List list, uint8_t level, Key key, Page& page) {
  std::optional<Lookup> lookup;
  page.self = cache_.guess(list, level, key);
  if (page.self) {
    if (!co_await read(op, page)) co_return Lookup::kInterrupted;
    if (page.serves(list, level) && page.covers(key)) lookup = Lookup::kFound;
  }
  while (!lookup) lookup = co_await descend(op, list, level, key, page);
  if (lookup == Lookup::kFound && level != 0) cache_.remember(page);
  co_return *lookup;
}

Task<bool> Tree::fetch_branches(Op& op, List list, Key key, size_t most,
                                std::vector<Page>& branches) {
  branches.clear();
  for (std::optional<Key> from = key; from && branches.size() < most;) {
    Key high;
    const Pointer guess = cache_.guess(list, 1, *from, &high);
    if (!guess) break;
    branches.emplace_back().self = guess;
    from = high.successor();
  }
  Round round(memory_, op);
  for (Page& branch : branches) read_page(round, branch);
  if (!co_await round.run()) co_return false;

  size_t adjacent = 0;
  for (std::optional<Key> from = key; from && adjacent < branches.size(); ++adjacent) {
    const Page& branch = branches[adjacent];
    if (!branch.serves(list, 1) || !branch.covers(*from)) break;
    from = branch.high.successor();
  }
  branches.resize(adjacent);
  if (adjacent != 0) co_return true;
  const Lookup lookup = co_await fetch(op, list, 1, key, branches.emplace_back());
  if (lookup != Lookup::kFound) branches.clear();
  co_return lookup != Lookup::kInterrupted;
}

// Asks the level above afresh.
Task<std::optional<Lookup>> Tree::descend(Op& op, List list, uint8_t level, Key key, Page& page) {
  if (cache_.root(list).level() <= level) {
    const std::optional<Root> root = co_await read_root(op, list);
    if (!root) co_return Lookup::kInterrupted;
    if (!root->page() || root->level() < level) co_return Lookup::kNoIndex;
    if (root->level() == level) {
      page.self = root->page();
      if (!co_await read(op, page)) co_return Lookup::kInterrupted;
      if (!page.serves(list, level) || page.high != Key::max()) co_return co_await uproot(op, list);
      co_return co_await crawl(op, key, page);
    }
  }
  Page parent;
  for (std::optional<Key> from = key; from; from = parent.high.successor()) {
    const Lookup above = co_await fetch(op, list, level + 1, *from, parent);
    if (above != Lookup::kFound) co_return above;
    while (const std::optional<uint32_t> index = parent.child_for(key)) {
      const Child child = *parent.child(*index);
      page.self = child.page;
      if (!co_await read(op, page)) co_return Lookup::kInterrupted;
      if (page.serves(list, level) && page.high == child.high) {
        co_return co_await crawl(op, key, page);
      }
      erase(op, parent.spot(*index));
      parent.set(*index, Cell());
    }
  }
  co_return co_await uproot(op, list);
}

// Goes left from a page at or beyond the key's, as far as that page has split since its parent
// heard.
Task<std::optional<Lookup>> Tree::crawl(Op& op, Key key, Page& page) {
  const List list = page.list();
  const uint8_t level = page.level();
  const Pointer start = page.self;
  while (!page.covers(key)) {
    Page left;
    left.self = page.left.target();
    if (!co_await read(op, left)) co_return Lookup::kInterrupted;
    const bool broken = !left.is(list, level) || left.high >= page.high;
    // A lookup must end even if the page cannot be changed, as on a home's last copy. A marked page
    // still holds its hints and its link, so it can be used as it is.
    const bool writable = memory_.homes().writable(page.self.home()) && !page.left.marked();
    if (broken && !writable) co_return Lookup::kNoIndex;
    if (broken || (left.left.marked() && writable)) {
      bool served = false;
      if (broken) served = co_await mend(op, page);
      if (!broken) served = co_await bypass(op, page, left);
      if (served) served = co_await read(op, page);
      if (!served) co_return Lookup::kInterrupted;
      if (!page.serves(list, level) || key > page.high) co_return std::nullopt;
    } else if (key <= left.high) {
      page = left;
    } else {
      page.set_left(page.left, left.high);
      memory_.advise(op, Page::word(page.self, Page::kLowCheckWord), std::span(&page.low_check, 1));
      memory_.advise(op, Page::word(page.self, Page::kLowWord), page.low_words());
    }
  }
  // Usually whoever split it is about to tell the parent.
  if (page.self != start && memory_.random().one_in(kCrawlsForAnAdoption)) adopt(page);
  co_return Lookup::kFound;
}

// The left neighbour is lost or garbage. The next one that the level above knows takes its place.
Task<bool> Tree::mend(Op& op, Page& page) {
  const Key bound = page.low_known() ? std::min(page.low, page.high) : page.high;
  Page parent;
  const Lookup above = co_await fetch(op, page.list(), page.level() + 1, bound, parent);
  if (above == Lookup::kInterrupted) co_return false;
  Child next{};
  if (above == Lookup::kFound) {
    for (const uint32_t index : parent.sorted()) {
      if (parent.child(index)->high < bound) next = *parent.child(index);
    }
  }
  Page after = page;
  after.set_left(page.left.pointing_to(next.page), next.high);
  const Swap swap = co_await relink(op, page, after);
  co_return swap.decided();
}

// The last page of some level is lost or garbage. The list starts a new index, which searches and
// walks fill again, and the sweep frees the old one.
Task<Lookup> Tree::uproot(Op& op, List list) {
  Root root = cache_.root(list);
  if (!root.page()) {  // The cache has been emptied since.
    const std::optional<Root> now = co_await read_root(op, list);
    if (!now) co_return Lookup::kInterrupted;
    root = *now;
  }
  cache_.remember(list, Root());
  if (!root.page() || !memory_.homes().writable(head_of(list).home())) co_return Lookup::kNoIndex;
  const Swap swap = co_await memory_.swap(op, slot_word(head_of(list), Slot::kRootWord),
                                          root.word(), root.changed_to(Pointer(), 0).word());
  co_return swap.decided() ? Lookup::kNoIndex : Lookup::kInterrupted;
}

Task<> Tree::judge(Held block) {
  Op op = memory_.begin();
  Page page;
  page.self = block.pointer;
  const bool served = co_await read(op, page);
  if (!served || page.claim != block.claim) co_return;

  const List list = page.list();
  if (page.is(list, page.level()) && page.level() <= Root::kHighestLevel &&
      could_be_list(memory_, list)) {
    // From the list's head, since this client too may remember an index that has been uprooted.
    const std::optional<Root> root = co_await read_root(op, list);
    if (!root) co_return;
    Page covering;
    const Lookup lookup = co_await fetch(op, list, page.level(), page.high, covering);
    if (lookup == Lookup::kInterrupted) co_return;
    if (lookup == Lookup::kFound && covering.self == page.self) {
      if (page.owner.linked()) co_return;
      // By CAS, because a page can be retired by mistake while the index still leads to it.
      const Route route = memory_.homes().route(page.self.home());
      for (const Copy& copy : std::array{route.primary(), route.mirror()}) {
        memory_.batcher()
            .post(copy, op.era, Urgency::kSoon)
            .cas(Page::word(page.self, 0).offset, page.owner.word(), page.owner.as_linked().word());
      }
      co_return;
    }
  }
  pages_.retire(block);
}

}  // namespace farlist
