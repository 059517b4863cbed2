// A read of one link on both copies, which shares the round trip of something else.
#pragma once

#include <optional>

#include "slots/slot_access.h"

namespace farlist {

class Glance {
 public:
  // Requires that the node cannot have been reused in the era of the round that will read it.
  explicit Glance(Pointer node) : node_(node) {}

  // These two do nothing once it has found the link settled.
  void add_to(Round& round);
  // After that round. A CAS goes on though other chains of its round have failed.
  void absorb(const Round& round);

  // The link, if both copies have shown the same.
  std::optional<Link> settled() const { return settled_; }

 private:
  Pointer node_;
  Link link_;
  Witness witness_;
  std::optional<Link> settled_;
};

}  // namespace farlist
