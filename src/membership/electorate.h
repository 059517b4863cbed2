// All whose votes a beat needs (L5 of lease.h). A durable node keeps them in its log, behind the
// words of its ledger and in one group with each beat. So its disk names them without etcd.
#pragma once

#include "directory/seats.h"

namespace farlist {

struct Electorate {
  Seats witnesses;
  std::optional<Seats> next;  // During a change.

  Seats all() const { return either_of(witnesses, next.value_or(Seats())); }
  // Whether they meet every quorum, even one that had the record.
  bool is_met_by(const Seats& in_favour) const;

  // At most `most` words. One that does not fit, or cannot be read, is empty, and is met by nobody.
  std::vector<uint64_t> encode(size_t most) const;
  static Electorate decode(std::span<const uint64_t> words);

  bool operator==(const Electorate&) const = default;
};

}  // namespace farlist
