// Real clients and real node memories, in one thread and in virtual time.
#pragma once

#include <algorithm>
#include <cstdio>
#include <deque>
#include <map>
#include <queue>

#include "cost/client.h"
#include "fabric/memory.h"

namespace farlist::meter {

// Gives turns to the client whose clock is furthest behind, and runs messages in the order sent.
class World {
 public:
  // In a crowd, clients share their cores, so a round trip lasts from one turn to the next.
  World(const Cluster& cluster, bool is_crowded);

  // The client's turns are written to `tape`, unless that is null.
  void add(Client& client, std::FILE* tape);

  template <typename Done>
  void run_until(Phase phase, const Done& done) {
    while (!done()) {
      const size_t member = next_.top().second;
      next_.pop();
      take_turn(members_[member], phase);
      next_.emplace(members_[member].clock, member);
    }
  }

  Nanos now = kSecond;
  uint64_t chains = 0;  // That the clients with a tape have sent.

 private:
  struct Reply {
    Nanos due;
    NodeId node;
    Words words;
  };
  struct Member {
    // When the work that it has done so far in its turn is over.
    Nanos busy_until() const;

    Client* client;
    Nanos clock;
    std::FILE* tape;
    uint64_t round_trips_before = 0;  // This turn.
    size_t awaited = 0;               // Messages.
    std::deque<Reply> inbox;
  };
  struct Message {
    Member* from;
    NodeId node;
    std::vector<std::byte> bytes;
  };

  void serve_messages();
  void hand_over_replies(Member& member, Phase phase) const;
  void take_turn(Member& member, Phase phase);

  bool is_crowded_;
  std::vector<fabric::NodeMemory> memories_;
  std::deque<Member> members_;
  using Turn = std::pair<Nanos, size_t>;  // A member's clock, and its number.
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> next_;
  std::multimap<Nanos, Message> messages_;
  Words reply_ = Words(fabric::kMaxReplyBytes / kWordBytes);
};

}  // namespace farlist::meter
