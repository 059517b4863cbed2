#include "list/search.h"

#include <algorithm>

#include "base/check.h"

namespace farlist {
namespace {

constexpr size_t kLargestWindow = 512;    // It is searched at every hop.
constexpr uint32_t kMostHopsInARow = 12;  // Asking the hints again costs as much as two.
constexpr uint32_t kHopsFromAFreshHint = 2;
constexpr size_t kMostToRestore = 1024;  // The next search restores the next so many.
constexpr size_t kHopsWorthAnIndex = 6;  // A shorter list is searched as fast without one.

}  // namespace

Task<bool> Search::run() {
  if (!knows_key() && !choose_start()) {
    if (!co_await approach()) co_return false;
  }
  if (knows_key()) co_return true;
  FARLIST_CHECK(choose_start());
  for (Pointer at = pred_.link.target();;) {
    if (!at) {
      next_ = {};
      break;
    }
    if (const Slot* slot = known(at)) {
      next_ = *slot;
    } else if (hops_ == hops_allowed_) {
      const Slot before = pred_;
      if (!co_await ask_again()) co_return false;
      if (knows_key()) break;
      FARLIST_CHECK(choose_start());
      if (pred_.self != before.self || pred_.link != before.link) at = pred_.link.target();
      continue;
    } else if (!co_await hop(at)) {
      co_return false;
    }
    if (at == stop_after_) {
      next_ = {.self = next_.link.target()};
      break;
    }
    // If somebody else has unlinked that entry, going on could chase a mass cancel to its end.
    if (only_unlinks_ && next_.link.marked() && next_.key > key_) break;
    at = next_.link.target();
    if (next_.link.marked()) continue;  // Gone, unless its link leads to its replacement (M5).
    if (next_.key >= key_) {
      index_.note_next(op_, leaf_, next_);
      break;
    }
    pred_ = next_;
  }
  restore_hints();
  co_return true;
}

// The way to an entry may lead through the growing end of a price level, and need not be gone.
bool Search::knows_key() {
  const Slot* found = wish_.key_alone ? entry_with(window_, list_, key_) : nullptr;
  if (found != nullptr) next_ = *found;
  return found != nullptr;
}

Bustle Search::bustle() const {
  if (hops_ != 0 || op_.cost.failed_cas != 0) {
    return next() && next_.key.price == key_.price ? Bustle::kBusy : Bustle::kPressing;
  }
  return index_.young(pred_) ? Bustle::kBusy : Bustle::kQuiet;
}

void Search::restore_hints() {
  if (unhinted_.size() >= (leaf_.indexed ? 1 : kHopsWorthAnIndex)) {
    index_.restore(unhinted_in_, std::exchange(unhinted_, {}));
  }
}

const Slot* Search::known(Pointer slot) const {
  const auto found = std::ranges::find(window_, slot, &Slot::self);
  return found != window_.end() ? &*found : nullptr;
}

bool Search::choose_start() {
  const Slot* best = last_before(window_, key_);
  if (best == nullptr) best = known(head_of(list_));
  if (best != nullptr) pred_ = *best;
  return best != nullptr;
}

bool Search::may_use_hints() const {
  return !op_.shuns_hints() && !memory_.homes().lost(head_of(list_).home());
}

Task<bool> Search::approach() {
  if (key_ != Key::min() && may_use_hints()) {
    if (!co_await index_.approach(op_, list_, key_, wish_, window_, leaf_)) co_return false;
  }
  if (resume_) {
    Slot slot{.self = std::exchange(resume_, {})};
    Round round(memory_, op_);
    read_hinted(memory_, round, slot);
    if (!co_await round.run()) co_return false;
    if (slot.is_linked_in(list_)) know(slot);
  }
  if (knows_key() || choose_start()) co_return true;
  co_return co_await read_head();
}

// A busy list can grow ahead of a search faster than it hops, and so can a run of marked entries.
Task<bool> Search::ask_again() {
  hops_allowed_ += std::min(hops_allowed_, kMostHopsInARow);
  if (!may_use_hints()) co_return true;
  if (!next_.link.marked()) co_return co_await overtake();
  const size_t known_before = window_.size();
  if (!co_await index_.read_ahead(op_, list_, next_.key, window_)) co_return false;
  if (window_.size() > known_before) hops_allowed_ = hops_ + 1;
  if (choose_start()) co_return true;
  co_return co_await approach();  // The new copies show that the only start has been marked.
}

// With an empty window, or the hints would stop at the entries that are known, however far behind.
Task<bool> Search::overtake() {
  Window ahead;
  if (!co_await index_.approach(op_, list_, key_, wish_, ahead, leaf_)) co_return false;
  for (const Slot& slot : ahead) know(slot);
  // Behind the very end entries go on arriving, so hops from a fresh hint arrive soon or never.
  const Slot* fresh = last_before(ahead, key_);
  if (fresh != nullptr && fresh->key > pred_.key) hops_allowed_ = hops_ + kHopsFromAFreshHint;
  if (knows_key() || choose_start()) co_return true;
  co_return co_await approach();
}

Task<bool> Search::read_head() {
  Slot head{.self = head_of(list_)};
  Round round(memory_, op_);
  read_slot(round, head);
  if (!co_await round.run()) co_return false;
  if (!is_catalogue(list_) && (head.owner.kind() != Owner::kHead || head.owner.list() != list_)) {
    op_.hopeless = Error::kNoSuchList;
    co_return false;
  }
  head.key = Key::max();  // Never chosen for its key.
  know(head);
  co_return true;
}

// Reads the target of a link into `next_`.
Task<bool> Search::hop(Pointer to) {
  if (memory_.late(op_)) co_return false;
  next_.self = to;
  Round round(memory_, op_);
  read_slot(round, next_);
  // The first entry that the hints missed is most likely the next one, and a wrong guess is cheap.
  if (hops_++ == 0 && wish_.draft != nullptr && !wish_.draft->leads_to(to)) {
    wish_.draft->write(round, to);
  }
  if (!co_await round.run()) co_return false;
  // The floor admitted this attempt, so nothing that it can reach has been reused.
  FARLIST_CHECK(next_.intact() && next_.owner.list() == list_);
  ++memory_.stats().hops;

  if (window_.size() >= kLargestWindow) window_.assign(1, pred_);
  window_.push_back(next_);
  const bool passed = !next_.link.marked() && next_.key <= key_;
  if (passed && unhinted_.size() < kMostToRestore && (!leaf_.indexed || index_.overdue(next_))) {
    unhinted_.push_back(next_);
    unhinted_in_ = op_.era;
  }
  co_return true;
}

void Search::saw(Pointer slot, Link link) {
  for (Slot& image : window_) {
    if (image.self == slot) image.link = link;
  }
}

void Search::stop_after(const Slot& marked) {
  stop_after_ = marked.self;
  only_unlinks_ = true;
  know(marked);
}

// Only a search that has come a long way by links needs to remember it.
void Search::reset() {
  if (unhinted_.size() >= kHopsWorthAnIndex) resume_ = pred_.self;
  restore_hints();
  unhinted_.clear();
  pred_ = next_ = {};
  stop_after_ = {};
  wish_.draft = nullptr;
  hops_ = 0;
  hops_allowed_ = kFirstHops;
  leaf_ = {};
  window_.clear();
}

void Rival::operator()(Round* round, uint64_t on_mirror) const {
  if (std::exchange(link_, Link(on_mirror)) == Link(on_mirror) || link_.marked()) return;
  if (search_.known(link_.target()) != nullptr) return;
  entry_.self = link_.target();
  read_hinted(search_.memory_, *round, entry_);
}

void Rival::won_with(Link found) const {
  ++search_.op().cost.failed_cas;
  const bool linked = found == link_ || entry_.owner.linked();  // M1
  if (linked && entry_.intact() && entry_.owner.list() == search_.list()) search_.know(entry_);
}

}  // namespace farlist
