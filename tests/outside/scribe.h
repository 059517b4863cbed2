// Writes a trader's calls into its record, so that the record is true at whatever instant it dies.
#pragma once

#include <atomic>
#include <chrono>
#include <span>
#include <utility>
#include <vector>

#include "farlist/farlist.h"
#include "record.h"

namespace outside {

inline uint64_t now_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

template <typename T>
Answer answer_of(const farlist::Result<T>& result) {
  if (result) return Answer::kOk;
  switch (result.error()) {
    case farlist::Error::kExists:
      return Answer::kExists;
    case farlist::Error::kAbsent:
      return Answer::kAbsent;
    case farlist::Error::kFull:
      return Answer::kFull;
    case farlist::Error::kUnavailable:
      return Answer::kUnavailable;
    case farlist::Error::kUnknown:
      return Answer::kUnknown;
    case farlist::Error::kLost:
      return Answer::kLost;
    default:
      return Answer::kRefused;
  }
}

class Scribe {
 public:
  explicit Scribe(Record record) : record_(record) {}

  Progress& progress() const { return *record_.progress; }

  Call& begin(Call call) {
    const Verb verb = std::exchange(call.verb, Verb::kNone);
    call.began_ns = now_ns();
    Call& written = *record_.calls++ = call;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    written.verb = verb;
    return written;
  }

  static void end(Call& call, Answer answer) {
    if (answer != Answer::kUnknown) call.ended_ns = now_ns();
    std::atomic_signal_fence(std::memory_order_seq_cst);
    call.answer = answer;
  }

  void end_walk(Call& call, std::span<const Sighting> seen, uint16_t end_key, Answer answer) {
    call.value = sightings_;
    call.expected = seen.size();
    call.end_key = end_key;
    for (const Sighting& sighting : seen) record_.seen[sightings_++] = sighting;
    end(call, answer);
  }

 private:
  Record record_;
  uint64_t sightings_ = 0;
};

// "Repeat it to settle it": once a repetition is answered, the doubtful ones must be over.
class Doubts {
 public:
  // Takes note of a call that has ended, and tells whether to send it again.
  bool remain_after(Call& call) {
    if (call.answer == Answer::kUnknown) doubtful_.push_back(&call);
    if (call.answer == Answer::kLost || call.answer == Answer::kNoSuchList) return false;
    if (!is_definite(call.answer)) return !doubtful_.empty();
    for (Call* earlier : doubtful_) earlier->ended_ns = call.ended_ns;
    return false;
  }

 private:
  std::vector<Call*> doubtful_;
};

}  // namespace outside
