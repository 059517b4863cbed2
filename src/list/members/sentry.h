// Watches the front of a list for one try at a batch, which may commit only if that list has no
// entry up to some price. That is how `post` keeps from crossing the other side of its book.
//
// It follows the links from the head, and has each open batch decided that it meets. So of two
// posts that cross, the one whose member was linked later meets the other's (Z9).
#pragma once

#include "list/members/stake.h"

namespace farlist {

// The prices of a list at which a batch allows no entry.
struct Ban {
  List list;
  int64_t limit_price = 0;

  constexpr bool covers(List of, const Key& key) const {
    return of == list && key.price <= limit_price;
  }
};

class Sentry {
 public:
  // It leaves `own_keys` to the stakes of its batch. They must outlive `confirm`.
  Sentry(const BatchTools& tools, Attempt of_the_call, Ban ban, std::span<const BatchKey> own_keys)
      : tools_(tools), operation_(share_of(of_the_call)), ban_(ban), own_keys_(own_keys) {}
  Sentry(const Sentry&) = delete;

  // The steps, in their order. An attempt must be of `operation()`.
  Task<> look(Attempt attempt, Contender writer);
  // Once all members are linked. Unless it finds an entry, there was none at one moment of this
  // step (Z10). That takes one round trip if the front has not changed since `look`.
  Task<> confirm(Attempt attempt, Contender writer);

  bool has_found_an_entry() const { return has_found_an_entry_; }
  Operation& operation() { return operation_; }
  void note_interruption() {}

 private:
  // A node that it has passed, and the link by which it left.
  struct Passed {
    Pointer node;
    Link link;
    bool is_of_a_member = false;
  };

  Task<bool> pass(Attempt attempt, Contender writer);
  Task<Slot> fetch(Attempt attempt, Pointer node, std::optional<Fan>& fan);
  bool is_own(const Key& key) const;
  Task<> unlink_run(Attempt attempt, Key from);
  Task<bool> trail_is_unchanged(Attempt attempt);

  const BatchTools& tools_;
  Operation operation_;
  const Ban ban_;
  const std::span<const BatchKey> own_keys_;
  std::vector<Passed> trail_;  // From the head on.
  bool has_found_an_entry_ = false;
};

}  // namespace farlist
