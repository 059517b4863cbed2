#include "sim/twins.h"

namespace farlist::sim {
namespace {

uint64_t sum_of(std::span<const Level> levels) {
  uint64_t sum = 0;
  for (const Level& level : levels) sum += level.quantity;
  return sum;
}

}  // namespace

Task<> Twins::call(AsyncClient& client) {
  for (size_t side = 0; side < lists_.size(); ++side) {
    if (lists_[side] == List()) return open(client, side);
  }
  const uint64_t choice = dice_.below(8);
  if (choice < 3) return change(client);
  return choice < 5 ? touch(client) : look(client);
}

Task<> Twins::open(AsyncClient& client, size_t side) {
  Result<List> list = co_await client.create(kNames[side]);
  if (!list && list.error() == Error::kExists) list = co_await client.open(kNames[side]);
  if (list) lists_[side] = *list;
}

Key Twins::draw_key(uint64_t id) { return {dice_.between(0, 5), dice_.below(1 << 20), id}; }

// A pair whose batch has ended in doubt may be left for good.
Task<> Twins::change(AsyncClient& client) {
  Pair& guess = pairs_[dice_.below(pairs_.size())];
  const Pair before = guess;
  Pair after{before.keys, 1 + dice_.below(1 << 30)};
  const uint64_t choice = dice_.below(6);
  const uint64_t id = before.value == 0 ? ++ids_ : before.keys[0].id;
  std::vector<BatchStep> steps;
  for (size_t side = 0; side < lists_.size(); ++side) {
    const Key& key = before.keys[side];
    if (before.value == 0) {
      after.keys[side] = draw_key(id);
      steps.push_back(BatchStep::insert(lists_[side], after.keys[side], after.value));
    } else if (choice == 0) {
      after.value = 0;
      steps.push_back(BatchStep::cancel(lists_[side], key, before.value));
    } else if (choice < 3) {
      steps.push_back(BatchStep::replace(lists_[side], key, before.value, after.value));
    } else if (choice % 2 == side) {
      after.value = before.value;
      const Key to = after.keys[side] = draw_key(id);
      steps.push_back(BatchStep::move(lists_[side], key, to.price, to.time, before.value));
    }
  }
  const Result<Batched> batched = co_await client.batch(steps);
  if (batched && batched->done()) guess = after;
  if (batched && !batched->done() && guess.value == before.value) guess = {};
}

// It finishes a member if it meets one, and changes nothing that a look could show.
Task<> Twins::touch(AsyncClient& client) {
  const Pair pair = pairs_[dice_.below(pairs_.size())];
  const size_t side = dice_.below(lists_.size());
  if (pair.value == 0) co_return;
  std::ignore = co_await client.replace(lists_[side], pair.keys[side], pair.value, pair.value);
}

Task<> Twins::look(AsyncClient& client) {
  const Result<std::vector<std::vector<Level>>> seen = co_await client.look(lists_, SIZE_MAX);
  if (!seen) {
    const bool has_cause = seen.error() == Error::kUnavailable ||
                           (seen.error() == Error::kLost && world_.anything_lost());
    if (!has_cause) world_.timeline().fail("a look was told `{}`", code(seen.error()));
    co_return;
  }
  const std::array sums{sum_of(seen->at(0)), sum_of(seen->at(1))};
  if (sums[0] != 0) ++world_.tally()[Rare::kLooked];
  if (sums[0] != sums[1]) world_.timeline().fail("a look showed a part of a batch");
}

}  // namespace farlist::sim
