#include "list/search.h"

#include <algorithm>

#include "base/check.h"

namespace farlist {
namespace {

constexpr size_t kLargestWindow = 64;

}  // namespace

Task<bool> Search::run() {
  if (!choose_start()) {
    if (!co_await approach()) co_return false;
    FARLIST_CHECK(choose_start());
  }
  for (Pointer at = pred_.link.target(); at; at = next_.link.target()) {
    if (const Slot* slot = known(at)) {
      next_ = *slot;
    } else if (!co_await hop(at, next_)) {
      co_return false;
    }
    if (next_.link.marked()) continue;  // Gone, unless its link leads to its replacement (M5).
    if (next_.key >= key_) co_return true;
    pred_ = next_;
  }
  next_ = {};
  co_return true;
}

const Slot* Search::known(Pointer slot) const {
  const auto found = std::ranges::find(window_, slot, &Slot::self);
  return found != window_.end() ? &*found : nullptr;
}

// The last unmarked entry before the key, or else the head.
bool Search::choose_start() {
  const Slot* best = nullptr;
  for (const Slot& slot : window_) {
    if (slot.link.marked() || slot.key >= key_) continue;
    if (best == nullptr || slot.key >= best->key) best = &slot;
  }
  if (best == nullptr) best = known(head_of(list_));
  if (best != nullptr) pred_ = *best;
  return best != nullptr;
}

Task<bool> Search::approach() {
  if (resume_ && !memory_.homes().lost(resume_.home())) {
    Slot slot{.self = resume_};
    Round round(memory_, op_);
    read_slot(round, slot);
    if (!co_await round.run()) co_return false;
    if (slot.vouches_for(list_) && !slot.link.marked()) {
      window_.push_back(slot);
      co_return true;
    }
  }
  Slot head{.self = head_of(list_)};
  Round round(memory_, op_);
  read_slot(round, head);
  if (!co_await round.run()) co_return false;
  if (!is_catalogue(list_) && (head.owner.kind() != Owner::kHead || head.owner.list() != list_)) {
    op_.hopeless = Error::kNoSuchList;
    co_return false;
  }
  head.key = Key::max();  // Never chosen for its key.
  window_.push_back(head);
  co_return true;
}

Task<bool> Search::hop(Pointer to, Slot& slot) {
  if (memory_.late(op_)) co_return false;
  slot.self = to;
  Round round(memory_, op_);
  read_slot(round, slot);
  if (!co_await round.run()) co_return false;
  // The floor admitted this attempt, so nothing that it can reach has been reused.
  FARLIST_CHECK(slot.intact() && slot.owner.list() == list_);
  ++memory_.stats().hops;
  if (window_.size() >= kLargestWindow) {
    window_.clear();
    window_.push_back(pred_);
  }
  window_.push_back(slot);
  co_return true;
}

void Search::saw(Pointer slot, Link link) {
  for (Slot& image : window_) {
    if (image.self == slot) image.link = link;
  }
}

void Search::reset() {
  if (pred_.self && pred_.self != head_of(list_)) resume_ = pred_.self;
  pred_ = next_ = {};
  window_.clear();
}

}  // namespace farlist
