#include "index/leaves.h"

#include <algorithm>

#include "index/page_access.h"

namespace farlist {
namespace {

// A page of `level` has about so many leaves below it.
size_t leaves_below(uint8_t level) {
  size_t leaves = 1;
  for (; level != 0; --level) leaves *= std::max(2U, Page::capacity(1) / 2);
  return leaves;
}

// Those that have keys from `from` to `to`, by rising key.
std::vector<Pointer> children_of(std::span<const Page> branches, const Key& from, const Key& to) {
  std::vector<Pointer> children;
  for (const Page& branch : branches) {
    for (const uint32_t index : branch.sorted()) {
      const Child child = *branch.child(index);
      if (child.high >= from) children.push_back(child.page);
      if (child.high >= to) return children;
    }
  }
  return children;
}

Task<std::vector<Page>> read_pages(Attempt attempt, std::vector<Pointer> pointers) {
  std::vector<Page> pages(pointers.size());
  Round round(attempt);
  for (size_t i = 0; i < pages.size(); ++i) {
    pages[i].self = pointers[i];
    read_page(round, pages[i]);
  }
  co_await round.run();
  co_return pages;
}

}  // namespace

Task<std::vector<Page>> read_leaves(Attempt attempt, Tree& tree, List list, Key from, Key to,
                                    size_t count) {
  uint8_t level = 0;
  while (level < tree.root(list).level() && leaves_below(level) < count) ++level;
  std::vector<Page> pages(1);
  const bool found = co_await tree.fetch(attempt, list, level, from, pages[0]);
  if (!found) pages.clear();
  while (level-- != 0) {
    std::vector<Pointer> children = children_of(pages, from, to);
    // The first branch may have few leaves from `from` on.
    const size_t most = level == 0 ? count : count / leaves_below(level) + 2;
    children.resize(std::min(children.size(), most));
    pages = co_await read_pages(attempt, std::move(children));
    std::erase_if(pages, [&](const Page& page) { return !page.is(list, level); });
  }
  co_return pages;
}

Task<LeafSample> sample_leaves(Attempt attempt, Tree& tree, List list, uint8_t level, Key key) {
  LeafSample sample;
  std::vector<LeafSample::Leaf>& pages = sample.leaves;
  const bool found = co_await tree.fetch(attempt, list, level, key, pages.emplace_back().page);
  if (!found) co_return LeafSample();
  if (!pages[0].page.leftmost()) sample.below = pages[0].page.low;
  while (level-- != 0) {
    std::vector<Pointer> children;
    std::vector<uint8_t> levels;
    for (const auto& [branch, stands_for] : pages) {
      const std::vector<Pointer> own = children_of(std::span(&branch, 1), Key::min(), key);
      const bool is_on_the_way = &branch == &pages.back().page;
      for (size_t i = 0; i < own.size(); ++i) {
        if (!is_on_the_way && i + 1 != own.size()) continue;
        children.push_back(own[i]);
        levels.push_back(is_on_the_way ? level : stands_for);
      }
    }
    const std::vector<Page> below = co_await read_pages(attempt, std::move(children));
    pages.clear();
    for (size_t i = 0; i < below.size(); ++i) {
      if (below[i].is(list, level)) pages.push_back({below[i], levels[i]});
    }
  }
  co_return sample;
}

}  // namespace farlist
