// The steps of `batch`, which makes several updates at one moment.
#pragma once

#include "farlist/types.h"

namespace farlist {

constexpr size_t kMostBatchSteps = 256;

// Make one by the five functions, which take what the calls of their names take.
struct BatchStep {
  enum Kind : uint8_t { kInsert, kCancel, kReplace, kMove, kPost };

  static constexpr BatchStep insert(List list, Key key, uint64_t value, uint32_t account = 0) {
    return {kInsert, list, key, value, account, std::nullopt, 0, 0};
  }
  static constexpr BatchStep cancel(List list, Key key, std::optional<uint64_t> expected = {}) {
    return {kCancel, list, key, 0, 0, expected, 0, 0};
  }
  static constexpr BatchStep replace(List list, Key key, uint64_t expected, uint64_t value) {
    return {kReplace, list, key, value, 0, expected, 0, 0};
  }
  static constexpr BatchStep move(List list, Key key, int64_t new_price, uint64_t new_time,
                                  std::optional<uint64_t> expected = {}) {
    return {kMove, list, key, 0, 0, expected, new_price, new_time};
  }
  static constexpr BatchStep post(List list, const Entry& entry, List other, int64_t limit_price) {
    return {kPost,        list, entry.key, entry.value, entry.account,
            std::nullopt, 0,    0,         other,       limit_price};
  }

  // Of a move.
  constexpr Key new_key() const { return {new_price, new_time, key.id}; }

  Kind kind = kInsert;
  List list;
  Key key;
  uint64_t value = 0;                // That an insert, a post or a replace leaves.
  uint32_t account = 0;              // Of an insert or a post.
  std::optional<uint64_t> expected;  // The value that any other step must find.
  int64_t new_price = 0;
  uint64_t new_time = 0;
  List other{};  // These two are of a post.
  int64_t limit_price = 0;
};

}  // namespace farlist
