// How a process that has seen nothing tells that etcd has gone back in time. Nodes of up to five
// machines are the *council*. Each has a *mark* in its ledger: a write to the directory.
//
// C1: An answer about homes or leases counts only once a majority of the council has a mark that
//     is the answer's latest write, or a later one.
// C2: A mark is replaced only by a CAS, and only by a write of a state that has the old mark.
//     Its own node also replaces it once a write has counted that was made after the mark was read,
//     in a state without it. Neither has the other, so the mark can never count
//     (membership/seating.h).
// C3: So any two answers that have counted are of one history, and the later has the earlier. To
//     all code above the store, a directory that has gone back is one that does not answer.
// C4: The council changes in two writes. Between them it takes a majority of both councils.
// C5: If so many of its ledgers are known to be gone that no majority is left, it takes all that
//     are left, and no objection. Forgetting is not consent, so if none is left, only a store
//     that has followed this history itself goes on (J2).
// C6: If the marks were looked up in a later state than the answer's, the question is asked once
//     more. Otherwise an old disk could give the answer, and the true one, just back, the proof.
// C7: A process that finds a state without a write which has counted *disowns* that state, by a
//     record in it. No answer counts there any more, whoever vouches for it, until it is rebuilt.
//     So one living node is enough, even if the old state has never heard of it.
//     C8 and C9 are in host_copy.h.
// C10: A mark that has outlived its ledger may be of a write that never counted. So whoever finds a
//     state without it only *doubts* that, by another record. It then takes a majority, despite C5.
#pragma once

#include <functional>

#include "directory/etcd_history.h"
#include "directory/ledgers.h"

namespace farlist {

constexpr std::string_view kCouncilKey = "council";
// C7 and C10. Each holds the generation that it is about. One read of a prefix gives all three.
constexpr std::string_view kDisownedKey = "council-disowned";
constexpr std::string_view kDoubtedKey = "council-doubted";

struct Council {
  static constexpr size_t kSeats = 5;

  fabric::ClusterId cluster = 0;
  Seats seats;
  Seats outgoing;  // C4

  // An absent record is a council without seats, as before the first node has joined.
  static Answer<Council> decode(const Record& record);
  std::string encode() const;

  Seats members() const { return either_of(seats, outgoing); }
  // C1, C4 and C5.
  bool is_carried_by(const Seats& in_favour, const Seats& ended) const;
};

// High to low: | count 48 | trace 16 |. See etcd_history.h.
struct Mark {
  uint64_t word = 0;

  static Mark of(const etcd::Sighting& write) { return {write.count << 16 | write.trace}; }
  static Answer<Mark> latest_in(Store& store);
  uint64_t count() const { return word >> 16; }
  uint32_t trace() const { return word & 0xFFFF; }

  // Every state of that generation stands for it (J5).
  bool is_superseded_in(uint64_t generation) const {
    return word == 0 || etcd::generation_of(count()) < generation;
  }
  // Whether a state has the write, given its generation and what it holds of this trace.
  bool is_in(uint64_t generation, const std::string& trace_value) const {
    return is_superseded_in(generation) || trace_value >= etcd::trace_value(count());
  }
  Answer<bool> is_in(Store& store) const;
  // Whether this is known to be `other` or a later write, given both traces in a state that has
  // both.
  bool follows(Mark other, const etcd::Stored& own_trace, const etcd::Stored& other_trace) const {
    if (trace() == other.trace()) return count() >= other.count();
    return own_trace.value == etcd::trace_value(count()) &&
           own_trace.revision > other_trace.revision;
  }
};

// One store's dealings with the council.
class Hearing {
 public:
  // Reads keys in a state that has all that the store has seen, and then that state's head.
  struct Reading {
    std::vector<etcd::Stored> records;
    etcd::Sighting head;
  };
  using Read = std::function<Answer<Reading>(const std::vector<std::string>&)>;
  enum class Verdict : uint8_t { kCurrent, kGoneBack, kTooFewAnswer };

  using Connect = std::function<Answer<std::unique_ptr<Ledgers>>(fabric::ClusterId)>;

  Hearing(Connect connect, Read read) : connect_(std::move(connect)), read_(std::move(read)) {}

  // C1, for an answer whose state has this council and this latest write.
  Answer<Verdict> hold(const Council& council, const etcd::Sighting& write);
  // Whether the last answer that was held is current without the help of C5.
  bool had_majority() const { return had_majority_; }
  // Before the store turns to a history that may lack what it has seen (C2).
  void forget_history() {
    guesses_.clear();
    has_carried_ = false;
  }

 private:
  struct Count {
    Seats in_favour;
    Seats against;
    std::vector<Ledgers::Reply> unweighed;  // Those with a mark that this store has not met.
    Seats broken;
    Seats ended;
  };

  bool carries(const Count& count, const Council& council) const;
  static void hear(Ledgers::Reply reply, Mark own, Count& count);
  Answer<void> weigh(Mark own, Count& count);
  Answer<void> look_up(const Seats& members, Count& count);
  void raise(const Seat& seat, uint64_t expected, Mark mark);

  Connect connect_;
  Read read_;
  std::unique_ptr<Ledgers> ledgers_;
  Ledgers::Words guesses_;    // Marks that this store's history has.
  bool has_carried_ = false;  // For some write of that history.
  bool had_majority_ = false;
};

}  // namespace farlist
