// The connections that one thread of a node answers (desk.h). None can exhaust it or hold it up:
// T1: Each turn of a connection reads about one message's worth.
// T2: Nothing is read from a connection while its replies are waiting to leave.
#pragma once

#include <functional>
#include <unordered_map>
#include <vector>

#include "fabric/tcp/session.h"
#include "fabric/tcp/socket.h"

namespace farlist::fabric::tcp {

class Callers {
 public:
  // It watches its sockets with the thread's poller, under tags from this one upwards.
  static constexpr uint64_t kLeastTag = 16;

  struct Caller {
    Connection connection;
    Pass pass;
    Nanos heard_at = monotonic_now();
    size_t work = 0;             // Since the last `take`, in bytes or their like.
    uint32_t watched = EPOLLIN;  // EPOLLRDHUP while a message waits at the gate.
    bool is_waiting = false;     // If so, it is in `waiting_`.
  };

  // `hand_on` gets the connections on which an extension frame arrives (session.h).
  Callers(Poller& poller, const Service& service, std::function<void(Connection)> hand_on)
      : poller_(poller), service_(service), hand_on_(std::move(hand_on)) {}

  size_t size() const { return callers_.size(); }
  void add(Caller caller);
  // Removes callers that have together made at most `share` of the recent work, or all at one, and
  // those that have not been heard since `silent_since`.
  std::vector<Caller> take(double share, Nanos silent_since);
  // Ignores a tag that is not one of its own.
  void handle_event(uint64_t tag, Nanos now);

  // Whether a message or a reply waits at the gate.
  bool has_waiting() const { return !waiting_.empty(); }
  // Runs and sends what the gate now allows.
  void let_through();

  // When the one that has been silent longest was heard. Without any, that is the end of time.
  Nanos longest_silent_since() const;
  void close_longest_silent();

 private:
  // By tags that never repeat, so that a late event cannot be taken for a newer connection's.
  using ByTag = std::unordered_map<uint64_t, Caller>;

  ByTag::const_iterator longest_silent() const;
  // These two return false if the thread is done with the connection.
  bool take_turn(uint64_t tag, Caller& caller, Nanos now);
  bool answer(uint64_t tag, Caller& caller);

  Poller& poller_;
  Service service_;
  const std::function<void(Connection)> hand_on_;
  ByTag callers_;
  std::vector<uint64_t> waiting_;
  std::vector<uint64_t> were_waiting_;  // Only keeps its room.
  uint64_t next_tag_ = kLeastTag;
  // With room for the frame's and the records' headers.
  std::vector<std::byte> scratch_ = std::vector<std::byte>(kMaxMessageBytes + 256);
};

}  // namespace farlist::fabric::tcp
