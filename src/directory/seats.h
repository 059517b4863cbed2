// Who has a vote, on the council (council.h) or as a node's witness (membership/lease.h).
//
// A *seat* belongs to a ledger (fabric/gate.h), since a vote is worth only what its voter
// remembers. A process that follows a crashed or stopped one on the same kernel takes over its
// ledger, and so its seats. Any other has a new ledger, and no vote until it is given one.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "directory/directory.h"

namespace farlist {

using LedgerId = uint64_t;

struct Seat {
  NodeId node = 0;
  LedgerId ledger = 0;
  fabric::Peer peer;  // The process that was last known to serve the ledger.

  static Seat of(const NodeInfo& node) { return {node.id, node.ledger, node.peer()}; }
  bool operator==(const Seat&) const = default;
};

using Seats = std::vector<Seat>;

std::string encode_seats(const Seats& seats);  // Without a tab.
std::optional<Seats> decode_seats(std::string_view text);

// These compare seats by their ledgers.
bool includes(const Seats& seats, LedgerId ledger);
size_t count_among(const Seats& some, const Seats& seats);
Seats either_of(Seats some, const Seats& others);
Seats without(Seats some, const Seats& others);

// The one count of votes: more than half of the `seats` are in favour, or all that have not ended.
// With a `casting_vote`, half are enough.
bool have_quorum(const Seats& seats, const Seats& in_favour, const Seats& ended, bool casting_vote);

// What the nodes' records say has become of some seats.
struct SeatNews {
  Seats ended;  // The directory names nobody who serves their ledgers.
  Seats gone;   // Those of them that can never vote again, wherever the caller is.
  Seats moved;  // With the processes that now serve their ledgers.

  // Requires that the nodes' records are no older than the one that names the seats.
  static SeatNews of(const Seats& seats, std::span<const NodeInfo> records);
  // Gives the seats that have moved their new processes.
  void apply_to(Seats& seats) const;
};

}  // namespace farlist
