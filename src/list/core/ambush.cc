#include "list/core/ambush.h"

#include <algorithm>
#include <bit>

namespace farlist {
namespace {

constexpr uint32_t kLongestPatience = 4;
constexpr int kFewestPosts = 2;
constexpr size_t kMostReadAgain = 256;
constexpr uint32_t kStepsOfAWrite = 3;

// If the outcome is unknown, the next CAS loses and so learns the link.
Task<> raise_version(Attempt attempt, HarrisList& list, Slot& post) {
  Round round(attempt);
  const Link raised = post.link.reserved();
  const CasResult cas = co_await list.cas_link(round, post, raised);
  if (cas.outcome == CasResult::kWon) post.set_link(raised);
  if (cas.outcome == CasResult::kLost) post.set_link(Link(cas.found));
}

Task<> raise_apart(Attempt attempt, HarrisList& list, Slot& post) {
  Operation operation(attempt.memory(), attempt.operation().deadline, Urgency::kNow);
  const Attempt own(operation, attempt.era());
  std::ignore = co_await own.run(raise_version(own, list, post));
}

// Raises the posts once, in the same round trip as `work`.
Task<> raise_beside(Attempt attempt, HarrisList& list, std::span<Slot* const> posts, Task<> work) {
  Group raises(attempt.memory().scheduler());
  for (Slot* const post : posts) {
    if (post->link.marked() || !attempt.memory().homes().writable(post->self.home())) continue;
    raises.spawn(raise_apart(attempt, list, *post));
  }
  const Step<void> step = co_await attempt.run(std::move(work));
  co_await raises.join();
  if (!step) co_await attempt.interrupt(step.error());
}

}  // namespace

Task<bool> Ambush::lay(Cursor cursor, size_t entries, std::vector<Slot>& statuses) {
  of_ = cursor.list;
  const Result<void> done = co_await walker_.advance(attempt_, cursor, entries, walked_,
                                                     {.slots = &slots_, .statuses = &statuses});
  walker_.forget(cursor);
  if (!done) co_await attempt_.fail(done.error());
  if (!slots_.empty()) next_ = slots_.front();
  co_return !walked_.empty();
}

// An entry that is not a post may be first only because its cancel is a little late. A race for it
// lets the posts' cancels through, so each such race has to be earned by a longer wait.
Task<Ambush::End> Ambush::wait() {
  for (uint32_t stood = 0;;) {
    co_await look();
    was_next_ = next_;
    pass_the_gone();
    if (gone_ == walked_.size()) co_return End::kMissed;
    const Slot* const entry = copy_of(next_);
    if (entry != nullptr && std::ranges::count(posts_, entry) != 0) co_return End::kAtPost;
    stood = entry != nullptr && next_ == was_next_ ? stood + 1 : 0;
    if (stood >= patience_) {
      patience_ = kLongestPatience;
      co_return End::kStill;
    }
    const auto is_held = [](const Slot* post) { return !post->link.marked(); };
    if (std::ranges::count_if(posts_, is_held) < kFewestPosts) choose_posts();
  }
}

// One round trip, which raises the posts and reads what else is not known to be marked. The first
// has to find how far the front has come during the walk.
Task<> Ambush::look() {
  const size_t most = copies_.empty() ? slots_.size() : kMostReadAgain;
  std::vector<Pointer> watched = std::exchange(heirs_, {});
  watched.push_back(next_);
  for (const Pointer node : std::span(slots_).subspan(gone_)) {
    const Slot* const copy = copy_of(node);
    if (watched.size() <= most && (copy == nullptr || !copy->link.marked()))
      watched.push_back(node);
  }
  std::ranges::sort(watched, {}, &Pointer::bits);  // So that they share chains.
  watched.erase(std::unique(watched.begin(), watched.end()), watched.end());
  std::vector<Slot> slots;
  for (const Pointer node : watched) {
    if (node && std::ranges::count(posts_, copy_of(node)) == 0) slots.push_back({.self = node});
  }
  Task<> reading = read(slots);
  co_await raise_beside(attempt_, list_, posts_, std::move(reading));
  for (const Slot& slot : slots) {
    copies_[slot.self.bits()] = slot;
    if (!slot.is_entry_of(of_) || !slot.decided()) copies_.erase(slot.self.bits());  // M1
  }
  // The target of a signed mark may be a replacement, and is read with the next look.
  for (const Slot& slot : slots) {
    const Pointer target = slot.link.target();
    if (slot.link.mark() != Link::kSigned || copy_of(slot.self) == nullptr) continue;
    if (target && !target.is_stone() && copy_of(target) == nullptr) heirs_.push_back(target);
  }
}

// The walk or a link has led to each, so none can have been reused. A change that holds the ambush
// up for two looks is finished.
Task<> Ambush::read(std::span<Slot> slots) {
  Slot* const stuck = next_ == was_next_ ? farlist::copy_of(slots, next_) : nullptr;
  if (!is_place_of_a_node(attempt_.memory().geometry(), next_)) {
    co_await search_.fail_as_damaged(attempt_, of_, next_);  // H5
  }
  Round round(attempt_);
  read_hinted(round, slots);
  if (stuck != nullptr && !could_be_slot(attempt_.memory(), next_)) read_slot(round, *stuck);
  co_await round.run();
  if (stuck == nullptr) co_return;
  if (!stuck->is_entry_of(of_)) co_await search_.fail_as_damaged(attempt_, of_, next_);
  if (!stuck->decided()) co_await finish_link(round, *stuck);
}

void Ambush::pass_the_gone() {
  for (; gone_ < walked_.size(); ++gone_) {
    next_ = slots_[gone_];
    // In a sound list each step is to another copy.
    for (size_t steps = 0;; ++steps) {
      const Slot* const version = copy_of(next_);
      if (version == nullptr) return;
      if (version->key != walked_[gone_].key || steps > copies_.size()) break;
      if (!version->link.marked()) return;
      const Pointer target = version->link.target();
      if (version->link.mark() != Link::kSigned || !target || target.is_stone()) break;  // I1, M5
      next_ = target;
    }
  }
}

// Each lies twice as far on as the last, so that at any pace one is a few round trips away.
void Ambush::choose_posts() {
  posts_.clear();
  size_t place = 0;
  for (const Pointer slot : std::span(slots_).subspan(gone_)) {
    Slot* const entry = copy_of(slot);
    if (entry == nullptr || entry->link.marked() || entry->is_conditional()) continue;
    if (++place > kMostReadAgain) break;
    if (place > 1 && std::has_single_bit(place)) posts_.push_back(entry);
  }
}

Slot* Ambush::copy_of(Pointer node) {
  const auto copy = copies_.find(node.bits());
  return copy != copies_.end() ? &copy->second : nullptr;
}

Task<> Ambush::prepare(Attempt attempt, HarrisList& list, Slot& post, NewEntry& replacement,
                       Vigil& vigil) {
  Slot* const only = &post;
  for (uint32_t steps = 0; steps < kStepsOfAWrite; ++steps) {
    const bool is_ready = replacement.leads_to(post.link.target()) || post.link.marked();
    if (is_ready && vigil.has_verdict()) break;
    Task<> step = take_step(attempt, post, replacement, vigil);
    co_await raise_beside(attempt, list, std::span(&only, 1), std::move(step));
  }
}

Task<> Ambush::take_step(Attempt attempt, const Slot& entry, NewEntry& replacement, Vigil& vigil) {
  Round round(attempt);
  replacement.add_step(round, entry.self.home(), entry.link.target());
  vigil.add_to(round);
  co_await round.run();
  vigil.absorb(round);
}

}  // namespace farlist
