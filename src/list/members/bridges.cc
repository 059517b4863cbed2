#include "list/members/bridges.h"

namespace farlist {
namespace {

constexpr uint32_t kMostLinksOfABridge = 5;

// From the end of one run, or from the head, to the beginning of the next.
struct Bridge {
  Pointer at;  // Null once it is given up.
  Pointer to;
  std::optional<Slot> pred{};  // The last unmarked node that it has passed.
  std::array<uint64_t, 2> copies{};

  bool is_open() const { return at && at != to; }
};

void cross(Bridge& bridge, Pointer head) {
  const Link link(bridge.copies[0]);
  if (bridge.copies[0] != bridge.copies[1]) return;  // M1. It reads that again.
  const bool has_list_ended = link.marked() && bridge.at == head;
  if (!link.marked()) bridge.pred.emplace(Slot{.self = bridge.at}).set_link(link);
  bridge.at = has_list_ended ? Pointer() : link.target();
}

}  // namespace

Task<std::vector<Unlinker::Stretch>> bridge(Attempt attempt, std::span<const Unlinker::Run> runs) {
  const Pointer head = head_of(runs.front().front().slot.owner.list());
  std::vector<Bridge> bridges;
  for (Pointer from = head; const Unlinker::Run& run : runs) {
    bridges.push_back({std::exchange(from, run.back().slot.link.target()), run.front().slot.self});
  }
  Round round(attempt);
  for (uint32_t links = 0; links < kMostLinksOfABridge; ++links) {
    for (Bridge& one : bridges) {
      if (one.at != head && !is_place_of_a_node(attempt.memory().geometry(), one.at)) one.at = {};
      if (one.is_open()) round.read_both(link_of(one.at), 1, one.copies.data(), &one.copies[1]);
    }
    co_await round.run();
    for (Bridge& one : bridges) {
      if (one.is_open()) cross(one, head);
    }
  }

  std::vector<Unlinker::Stretch> stretches;
  for (size_t i = 0; i < runs.size(); ++i) {
    const bool has_arrived = bridges[i].at == bridges[i].to;
    if (!has_arrived || bridges[i].pred) stretches.emplace_back();
    if (has_arrived && bridges[i].pred) stretches.back().pred = bridges[i].pred;
    stretches.back().run.insert(stretches.back().run.end(), runs[i].begin(), runs[i].end());
  }
  co_return stretches;
}

}  // namespace farlist
