// What the steps of a batch mean. Several may name one key, so they come to one change of each.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "farlist/batch.h"
#include "list/list.h"

namespace farlist {

class BatchPlan {
 public:
  // Nothing if the steps are too many, or one is of no kind.
  static std::optional<BatchPlan> of(std::span<const BatchStep> steps);

  std::span<const BatchStep> steps() const { return steps_; }
  // All different, and in the order in which the steps first name them.
  std::span<const BatchKey> keys() const { return keys_; }
  // One for each post.
  std::span<const Ban> bans() const { return bans_; }
  // Whether it both removes and adds keys, and so may move an order.
  bool is_a_move() const;

  // Takes the steps on `entries`, which has one for each key, as far as they can be done. Fails
  // with kInvalid if all can, and a key that is present before and after has another account.
  // `first_crossed` is the first ban that covers an entry with none of those keys, if any does.
  Result<Batched> apply(std::vector<std::optional<Entry>>& entries,
                        std::optional<size_t> first_crossed = std::nullopt) const;

 private:
  // Of a step's keys, among `keys_`. They are the same unless it is a move.
  struct Places {
    size_t key;
    size_t new_key;
  };

  bool has_any_under(const Ban& ban, std::span<const std::optional<Entry>> entries,
                     size_t except) const;

  std::vector<BatchStep> steps_;
  std::vector<Places> places_;
  std::vector<BatchKey> keys_;
  std::vector<Ban> bans_;
};

}  // namespace farlist
