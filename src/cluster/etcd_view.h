// How a node fares with etcd. It keeps that in its own ledger, where `status` can read it without
// etcd. Nothing else goes by it.
#pragma once

#include <span>
#include <utility>

#include "base/time.h"
#include "directory/store.h"

namespace farlist {

class EtcdView {
 public:
  static constexpr uint32_t kOffset = 56;  // Beside the words of directory/ledgers.h.
  enum Word : uint64_t { kInUse, kRefused, kOutOfReach };

  // To be called after each of the node's regular readings of its record.
  void note(bool was_answered, Store::Condition condition, std::span<uint64_t> ledger) {
    constexpr Nanos kLongestHitch = 5 * kSecond;  // Longer than an election of etcd's.
    if (was_answered) answered_at_ = monotonic_now();
    Word word = monotonic_now() - answered_at_ > kLongestHitch ? kOutOfReach : kInUse;
    if (condition == Store::Condition::kGoneBack) word = kRefused;
    if (std::exchange(shown_, word) == kInUse && word == kInUse) return;
    show(word, ledger);
  }

 private:
  // Only this thread writes the word, in one aligned store. The server and the disk's writer copy
  // it plainly, as they do all words, and either value will do. ThreadSanitizer would report that.
  [[gnu::no_sanitize_thread, gnu::noinline]] static void show(Word word,
                                                              std::span<uint64_t> ledger) {
    volatile uint64_t& shown = ledger[kOffset / sizeof(uint64_t)];
    shown = word;
  }

  Nanos answered_at_ = monotonic_now();
  Word shown_ = kInUse;
};

}  // namespace farlist
