#include "census.h"

namespace outside {

Census::Census(const Call& call, std::span<const KeyHistory> keys) : call_(call), keys_(keys) {
  const uint64_t own_updates = call.verb == Verb::kClear ? 1 : 0;
  for (const KeyHistory& key : keys) {
    values_.push_back(key.steady_value());
    updates_begun_.push_back(key.updates_begun() + own_updates);
  }
}

Census::Verdict Census::end(const Sighting* seen) const {
  if (call_.verb != Verb::kDepth) return judge_number(add_up().at(0));
  return judge_levels(add_up(), {seen + call_.value, call_.expected});
}

Census::Sums Census::add_up() const {
  Sums sums;
  for (uint32_t key = 0; key < keys_.size(); ++key) {
    if (call_.customer != 0 && call_.customer != customer_of(key)) continue;
    Sum& sum = sums[call_.verb == Verb::kDepth ? day_price_of(key) : 0];
    if (!values_[key] || keys_[key].updates_begun() != updates_begun_[key]) {
      ++sum.unsteady;
    } else if (values_[key] != kNoValue) {
      ++sum.orders;
      sum.quantity += *values_[key];
    }
  }
  return sums;
}

Census::Verdict Census::judge_number(const Sum& sum) const {
  if (sum.unsteady == 0) return call_.value == sum.orders ? Verdict::kExact : Verdict::kWrong;
  // A clear may cancel a key again that has come back.
  const bool too_many = call_.verb == Verb::kCount && call_.value > sum.orders + sum.unsteady;
  return call_.value < sum.orders || too_many ? Verdict::kWrong : Verdict::kWithinBounds;
}

Census::Verdict Census::judge_levels(const Sums& sums, std::span<const Sighting> levels) const {
  Verdict verdict = Verdict::kExact;
  size_t next = 0;
  for (const auto& [price, sum] : sums) {
    if (next == call_.end_key) break;
    const bool shown = next < levels.size() && levels[next].price() == price;
    const Sighting level = shown ? levels[next++] : Sighting{};
    const bool orders_fit =
        level.orders() >= sum.orders && level.orders() <= sum.orders + sum.unsteady;
    const bool quantity_fits =
        level.orders() == sum.orders ? level.value == sum.quantity : level.value > sum.quantity;
    if (!orders_fit || !quantity_fits || (shown && level.orders() == 0)) return Verdict::kWrong;
    if (sum.unsteady != 0) verdict = Verdict::kWithinBounds;
  }
  return next == levels.size() ? verdict : Verdict::kWrong;
}

}  // namespace outside
