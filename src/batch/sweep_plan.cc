#include "batch/sweep_plan.h"

namespace farlist {
namespace {

Entry record_of(const Taken& fill, const Into& into) {
  return {{fill.key.price, into.tag, fill.key.id}, fill.quantity, fill.account};
}

}  // namespace

SweepPlan::SweepPlan(List list, std::span<const Demand* const> demands, size_t most_fills,
                     size_t spares)
    : list_(list),
      most_fills_(most_fills),
      open_(demands.size()),
      spares_(demands.front()->is_a_take ? 0 : spares),
      unplaced_(demands.front()->terms.quantity) {
  for (const Demand* const demand : demands) takers_.push_back({demand, demand->terms.quantity});
}

void SweepPlan::offer(const Entry& entry, Pointer slot) {
  FARLIST_CHECK(wants_more());
  if (open_ == 0) return offer_spare(entry, slot);
  Maker maker{.entry = entry};
  uint64_t left = entry.value;
  for (size_t i = 0; i < takers_.size() && fills_ < most_fills_; ++i) {
    if (takers_[i].end != End::kNotYet) continue;
    takers_[i].end = fill(i, maker, slot, left);
    open_ -= takers_[i].end != End::kNotYet ? 1 : 0;
    if (left == 0 && !maker.fills.empty()) break;
  }
  // No maker lies behind one that stays.
  FARLIST_CHECK(left == 0 || open_ == 0 || !wants_more());
  if (maker.fills.empty()) spares_ = 0;
  if (!maker.fills.empty()) add(std::move(maker), slot);
}

// It is planned as if another such sweep used it up.
void SweepPlan::offer_spare(const Entry& entry, Pointer slot) {
  const Taker satisfied = takers_.front();
  takers_.front().lacking = entry.value;
  Maker maker{.entry = entry};
  uint64_t left = entry.value;
  fill(0, maker, slot, left);
  takers_.front() = satisfied;
  spares_ = maker.fills.empty() ? 0 : spares_ - 1;
  if (!maker.fills.empty()) add(std::move(maker), slot);
}

void SweepPlan::add(Maker maker, Pointer slot) {
  maker.place = keys_.size();
  const bool stays = maker.fills.back().taken.left != 0;
  keys_.push_back({list_, maker.entry.key, /*must_exist=*/true, stays, slot});
  for (const Fill& one : maker.fills) {
    const std::optional<Into>& into = takers_[one.taker].demand->terms.into;
    if (into)
      keys_.push_back(
          {into->list, record_of(one.taken, *into).key, /*must_exist=*/false, /*stays=*/true});
  }
  after_.resize(keys_.size());
  set_after(makers_.emplace_back(std::move(maker)));
}

void SweepPlan::set_after(const Maker& maker) {
  const uint64_t left = maker.is_gone ? 0 : maker.fills.back().taken.left;
  size_t place = maker.place;
  after_[place].reset();
  if (left != 0) after_[place] = Entry{maker.entry.key, left, maker.entry.account};
  for (const Fill& one : maker.fills) {
    const std::optional<Into>& into = takers_[one.taker].demand->terms.into;
    if (into) after_[++place] = record_of(one.taken, *into);
  }
}

// A sweep can take from a maker with another value, since its fills are not fixed yet.
bool SweepPlan::update(std::span<const std::optional<Entry>> found) {
  for (Maker& maker : makers_) {
    const Entry now = found[maker.place].value_or(maker.entry);
    if (now.account != maker.entry.account || (now != maker.entry && !is_a_sweep())) return false;
    maker.entry = now;
    maker.is_gone = !found[maker.place];
    set_after(maker);
  }
  return true;
}

std::vector<const SweepPlan::Maker*> SweepPlan::next_wave() {
  std::vector<const Maker*> wave;
  for (; decided_ < makers_.size() && (unplaced_ != 0 || !is_a_sweep()); ++decided_) {
    Maker& maker = makers_[decided_];
    if (maker.is_gone) continue;
    if (is_a_sweep()) {
      const uint64_t value = maker.entry.value;
      if (value > unplaced_ && !wave.empty())
        break;  // It would owe more if one of those is gone (Z12).
      Taken& taken = maker.fills.front().taken;
      taken.quantity = std::min(value, unplaced_);
      taken.left = value - taken.quantity;
      unplaced_ -= taken.quantity;
      set_after(maker);
    }
    wave.push_back(&maker);
  }
  return wave;
}

void SweepPlan::lose(const Maker& maker) {
  if (is_a_sweep()) unplaced_ += maker.fills.front().taken.quantity;
  makers_[&maker - makers_.data()].is_gone = true;
}

SweepPlan::End SweepPlan::fill(size_t number, Maker& maker, Pointer slot, uint64_t& left) {
  Taker& taker = takers_[number];
  const SweepTerms& terms = taker.demand->terms;
  const Entry& entry = maker.entry;
  if (entry.key.price > terms.limit_price) return End::kNoMore;
  if (entry.account == terms.account) {
    taker.self = {entry.key, 0, left, entry.account, true};
    if (!maker.fills.empty()) taker.self_as_maker = makers_.size();
    return End::kSelf;
  }
  const uint64_t quantity = std::min(taker.lacking, left);
  const Taken taken{entry.key, quantity, left - quantity, entry.account};
  if (terms.into) {
    const Key record = record_of(taken, *terms.into).key;
    if (taker.demand->records.contains(record)) return End::kRecordExists;
    // Two orders at one price may have the same id, and two takes the same tag. The first record is
    // not there yet, so only a later batch can refuse the second.
    if (const auto [known, is_new] = records_.emplace(record, slot); !is_new) {
      clash_ = {known->second, slot};
      most_fills_ = fills_;
      return terms.all ? End::kRecordExists : End::kNotYet;
    }
  }
  maker.fills.push_back({number, taken});
  left -= quantity;
  taker.lacking -= quantity;
  ++fills_;
  return taker.lacking == 0 || taker.demand->is_a_take ? End::kSatisfied : End::kNotYet;
}

void SweepPlan::end_of_list() {
  FARLIST_CHECK(wants_more());
  for (Taker& taker : takers_) {
    if (taker.end == End::kNotYet) taker.end = End::kNoMore;
  }
  open_ = spares_ = 0;
}

int64_t SweepPlan::limit_price() const {
  int64_t limit = INT64_MIN;
  for (const Taker& taker : takers_) limit = std::max(limit, taker.demand->terms.limit_price);
  return limit;
}

size_t SweepPlan::makers_likely_lacking(uint64_t usual_size) const {
  const Taker& first = takers_.front();
  uint64_t size = usual_size;
  if (!makers_.empty())
    size = std::max<uint64_t>((first.demand->terms.quantity - first.lacking) / makers_.size(), 1);
  const uint64_t makers = is_a_sweep() && size != 0 ? first.lacking / size : 0;
  const size_t room = most_fills_ - fills_;
  return std::min<uint64_t>(std::min<uint64_t>(makers, room) + open_ + spares_, room);
}

}  // namespace farlist
