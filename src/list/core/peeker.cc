#include "list/core/peeker.h"

namespace farlist {
namespace {

constexpr size_t kMemos = 512;
// A walk is no quicker among fans, and leaves the cancel to search.
constexpr uint32_t kMostFetches = 12;
constexpr uint32_t kCallsSkipped = 4;

}  // namespace

// An entry with the key could lie only behind the predecessor, and before whatever follows the one
// that is gone. A signed mark may lead to such an entry, its replacement (M5).
bool Peek::proves_absence(Link mark, Link of_pred) const {
  FARLIST_CHECK(mark.marked() && !of_pred.marked());
  const bool may_be_replaced = mark.mark() == Link::kSigned && mark.target() != entry.link.target();
  if (may_be_replaced) return false;
  return of_pred == pred.link || of_pred.target() == entry.self ||
         of_pred.target() == mark.target();
}

bool Peeker::is_worth_trying(List list) {
  uint32_t& to_skip = memo_of(list).calls_to_skip;
  if (to_skip == 0) return true;
  --to_skip;
  return false;
}

Task<std::optional<Result<Entry>>> Peeker::peek(Attempt attempt, List list, Vigil& vigil) {
  const Step<std::optional<Result<Entry>>> step = co_await attempt.run(look(attempt, list, vigil));
  if (step) co_return *step;
  memo_of(list).hints = {.may_read_ahead = false};  // One may lead out of reach.
  co_await attempt.interrupt(step.error());
  co_return std::nullopt;
}

Task<std::optional<Result<Entry>>> Peeker::look(Attempt attempt, List list, Vigil& vigil) {
  Front front(attempt, search_, vigil, list);
  co_await front.begin(memo_of(list).hints, nullptr);
  Front::Reach reach = co_await front.follow();
  for (uint32_t fetches = 0; reach == Front::Reach::kUnread && fetches < kMostFetches; ++fetches) {
    co_await front.read_on();
    reach = co_await front.follow();
  }
  Memo& memo = memo_of(list);
  memo.hints = {.stones = front.stones(), .trail = front.trail()};
  const std::optional<Slot> pred = front.pred();
  front.unlink_leftovers(list_);
  if (reach == Front::Reach::kEnd) co_return tl::unexpected(Error::kAbsent);
  if (reach == Front::Reach::kUnread ||
      front.last()->is_conditional()) {  // Only its batch can tell.
    memo.calls_to_skip = kCallsSkipped;
    co_return std::nullopt;
  }
  memo.last = {*front.last(), *pred, attempt.era()};
  memo.hints.slots[0] = memo.last.entry.held();
  co_return memo.last.entry.entry();
}

std::optional<Peek> Peeker::find(List list, const Key& key, Era since) {
  if (memos_.empty()) return std::nullopt;
  const Memo& memo = memos_[mix(list.id) % kMemos];
  const Peek& peek = memo.last;
  const bool serves = memo.list == list && peek.entry.self && peek.entry.key == key;
  return serves && peek.era >= since ? std::optional(peek) : std::nullopt;
}

void Peeker::forget(List list, const Peek& peek) {
  Memo& memo = memo_of(list);
  if (memo.last.entry.self != peek.entry.self) return;
  memo.last.entry.self = Pointer();
  memo.hints.slots[0] = {peek.entry.link.target()};
}

Peeker::Memo& Peeker::memo_of(List list) {
  memos_.resize(kMemos);
  Memo& memo = memos_[mix(list.id) % kMemos];
  if (memo.list != list) memo = {.list = list};
  return memo;
}

}  // namespace farlist
