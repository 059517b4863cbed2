#include "list/crowd/fan_draft.h"

namespace farlist {

// The notes of blocks that were retired from the stock are dropped only in bulk.
void FanStock::put_back(const Held& block, bool has_stones) {
  if (with_stones_.size() >= tuning::kLargestBatch) with_stones_.clear();
  if (has_stones) with_stones_.insert(use_of(block));
  blocks_.put_back(block);
}

// The search goes on in the era of the block's claim, so an old block would get it refused.
bool FanDraft::take_block(Era now) {
  if (block_ && !leaves_time(block_->claim.era(), now)) give_back(false);
  if (block_) return true;
  const std::optional<Held> block = stock_.blocks().take_at_once();
  if (block) adopt(*block);
  return block.has_value();
}

void FanDraft::adopt(const Held& block) {
  FARLIST_CHECK(!block_);
  block_ = block;
  has_stones_ = stock_.take_note(block);
}

void FanDraft::cut(const Slices& slices, Pointer next) {
  FARLIST_CHECK(block_);
  slices_ = slices;
  next_ = next;
  stage_ = Stage::kCut;
}

void FanDraft::write(Round& round, List list) {
  const Fan::Part part = std::exchange(has_stones_, true) ? Fan::Part::kEnds : Fan::Part::kAll;
  Fan::write(round, *block_, list, slices_, next_, part);
  stage_ = Stage::kWritten;
}

Task<std::optional<Laid>> FanDraft::offer(Attempt attempt, Position& at, bool is_for_the_entry) {
  FARLIST_CHECK(stage_ != Stage::kBlank);
  Round round(under(attempt));
  if (stage_ == Stage::kCut) at.add_glance(round);
  add_step(round, at.list);
  co_await round.run();
  if (at.is_overtaken()) co_return std::nullopt;

  // A crash after this CAS leaves a fan without its linked bit, which the sweep lifts.
  const uint32_t first = at.gap()->first_stone(slices_);
  const Link desired = at.pred().link.pointing_to(Pointer::to_stone(block_->pointer, first));
  // A carrier's entry is written meanwhile, for the slice that it will have if the fan wins.
  const uint32_t next = std::max(first, slices_.count_up_to(at.key));
  const bool writes_entry = is_for_the_entry && at.entry != nullptr && next != Slices::kCount;
  if (writes_entry) {
    at.entry->add_step(round, at.home_for_entry(), Pointer::to_stone(block_->pointer, next));
  }
  const CasResult cas = co_await list_.cas_link(round, at.pred(), desired);
  const bool entry_is_in_doubt = writes_entry && round.has_failed();  // M4
  if (cas.outcome == CasResult::kLost) {
    if (entry_is_in_doubt) co_await attempt.interrupt();
    at.note_loss(Link(cas.found));
    co_return std::nullopt;
  }
  stage_ = Stage::kBlank;
  const Laid fan{*std::exchange(block_, std::nullopt), slices_, first};
  if (cas.outcome != CasResult::kWon || entry_is_in_doubt) co_await attempt.interrupt();  // I3
  ++attempt.memory().stats().fans_laid;
  set_linked_bit(attempt.memory(), round.era(), Urgency::kNow,
                 fan.block.pointer.address(stock_.blocks().range()),
                 Owner(at.list, Owner::kFan, fan.block.claim), first);
  at.pred().set_link(desired);
  enter(at, fan);
  co_return fan;
}

// Gives the search the stones on either side of its key. It need not read them, since they were as
// they were written until the fan was linked.
void FanDraft::enter(Position& at, const Laid& fan) const {
  const uint32_t beyond = std::max(fan.first, slices_.count_up_to(at.key));
  const uint32_t end = std::min(beyond + 1, Slices::kCount);
  for (uint32_t i = std::max(fan.first + 1, beyond) - 1; i < end; ++i) {
    put_in(at.seen, Fan::stone_as_written(fan.block, at.list, slices_, next_, i));
  }
  ++at.fans_entered;
  if (slices_.covers(at.key)) at.enter(slices_);
}

void FanDraft::give_back(bool served) {
  const Held block = *std::exchange(block_, std::nullopt);
  stage_ = Stage::kBlank;
  if (served) return stock_.put_back(block, has_stones_);
  stock_.blocks().retire(block);
}

}  // namespace farlist
