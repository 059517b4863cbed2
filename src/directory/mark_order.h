// How a mark (council.h) compares with the latest write of an answer.
#pragma once

#include "directory/council.h"

namespace farlist {

enum class MarkOrder : uint8_t {
  kMissing,  // The answer's history lacks the mark's write.
  kNoEarlier,
  kMayBeEarlier,
};

// Requires that both traces were read in one state, which has `own` and is of its generation.
inline MarkOrder order_of(Mark mark, const etcd::Stored& trace, Mark own,
                          const etcd::Stored& own_trace) {
  if (mark.word == 0 || etcd::generation_of(mark.count()) < etcd::generation_of(own.count())) {
    return MarkOrder::kMayBeEarlier;
  }
  const std::string wanted = etcd::trace_value(mark.count());
  if (trace.value < wanted) return MarkOrder::kMissing;
  const bool is_later = mark.trace() == own.trace()
                            ? mark.count() >= own.count()
                            : trace.value == wanted && trace.revision > own_trace.revision;
  return is_later ? MarkOrder::kNoEarlier : MarkOrder::kMayBeEarlier;
}

}  // namespace farlist
