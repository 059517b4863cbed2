// Judges whether the lists that have had one name were there when they should be, and only then.
//
// Each such list is a *life*. A drop goes by name and does not say which life it ended, so that is
// worked out from the times.
#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "record.h"

namespace outside {

inline bool is_by_name(const Call& call) {
  return call.verb == Verb::kOpen || call.verb >= Verb::kCreate;
}

class Lives {
 public:
  // Every call on the name or on one of its lives, in any order, and then `conclude`.
  void hear(const Call& call);
  void conclude();

  std::optional<std::string_view> objection_to(const Call& call) const;
  uint64_t doomed_ns(uint32_t life) const { return lives_.at(life).doomed_ns; }

 private:
  static constexpr uint64_t kNever = UINT64_MAX;

  struct Life {
    uint64_t known_ns = kNever;   // By then a create or an open had given it.
    uint64_t served_ns = 0;       // It answered a call that began so late.
    uint64_t doomed_ns = kNever;  // No drop can have touched it before.
    uint64_t gone_ns = kNever;    // By then a drop had certainly ended it.
  };

  bool may_be_taken_during(const Call& call) const;

  std::map<uint32_t, Life> lives_;  // Calls that name none are under 0, which is never known.
  std::vector<Call> creates_;       // These two have only what may have taken effect.
  std::vector<Call> drops_;
};

}  // namespace outside
