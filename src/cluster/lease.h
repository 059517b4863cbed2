// How a node proves that it is the node, and that its memory is its latest. Without that proof it
// answers nothing (fabric/gate.h).
//
// Its life is a chain of *beats*, five a second. Each goes by a CAS into the ledgers of its
// *witnesses*, which are nodes of up to four other machines. Its record in the directory names
// them.
//
// L1: A *quorum* is more than half of the witnesses, or else half of them and the record. So any
//     two quorums meet, and not in the node's own machine. A sound cluster writes nothing to etcd.
// L2: A beat's count rises only once a quorum has the last. A process that finds a beat which it
//     has not made, with its own count or more, is an old copy of the node, and stops for good.
// L3: Whenever a quorum has its latest beat, the gate opens until five seconds after it asked.
// L4: To *fence* a process is to put a last beat into its record and half of its witnesses, and to
//     wait five seconds. It then answers nobody, wherever it is.
// L5: Only the process changes its witnesses. From before that write until after it, a beat takes
//     a quorum of the old ones and one of the new.
// L6: If the others are known to have ended, the witnesses that are left and the record are a
// quorum.
//
//   leases/ID   incarnation, the latest beat that needed the record, witnesses
#pragma once

#include <mutex>
#include <thread>

#include "base/bits.h"
#include "cluster/life_lock.h"
#include "directory/ledgers.h"
#include "directory/location.h"
#include "fabric/gate.h"

namespace farlist {

// Any other cluster is all on one host, and can be put back in time only as a whole.
inline bool has_leases(const Location& location, const ClusterSettings& settings) {
  return location.on_etcd() && settings.transport == TransportKind::kTcp;
}

// High to low: | the node's processes so far 16 | count 32 | drawn at random 16 |
struct Beat {
  using Term = Field<48, 16>;
  using Serial = Field<16, 48>;

  uint64_t word = 0;

  Beat next() const { return {Serial::put(Serial::of(word) + 1) | fabric::draw_id() >> 48}; }
  Beat first_of_next_process() const { return {Term::put(Term::of(word) + 1)}; }
  Beat last() const { return {first_of_next_process().word - 1}; }
  bool is_outrun_by(uint64_t found) const {
    return found != word && Serial::of(found) >= Serial::of(word);
  }
};

struct LeaseRecord {
  fabric::Incarnation incarnation = 0;
  Beat beat;
  Seats witnesses;
  uint64_t version = 0;

  static std::string key(NodeId node);
  std::string encode() const;
  static Answer<LeaseRecord> decode(const Record& record);
  static Answer<LeaseRecord> get(Store& store, NodeId node);
  // Fails unless the store had `version`, and now has this.
  Answer<void> put(Store& store, NodeId node) const;
};

// L4. It changes nothing unless enough witnesses answer.
Answer<void> fence(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& node);
// Whether no copy of the node's process has got beyond `beat`. Only then is the end of the process
// that made that beat the end of the node, and not of a twin.
Answer<void> check_latest(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& node,
                          Beat beat);

// The gate's keeper.
class Lease {
 public:
  static constexpr size_t kWitnesses = 4;
  static constexpr Nanos kBeatPeriod = 200 * kMillisecond;
  // It outlasts an election in etcd, whose leader may have died with a witness.
  static constexpr Nanos kLength = 5 * kSecond;

  struct Parts {
    NodeInfo self;
    fabric::Gate& gate;
    const LifeLock& lock;
    const std::atomic<bool>& cut_off;
    std::unique_ptr<Ledgers> ledgers;
    std::unique_ptr<DirectoryRunner> directory;  // Of a ClusterDirectory.
  };

  explicit Lease(Parts parts) : parts_(std::move(parts)) {}
  ~Lease() { stop(); }

  // Requires that the directory names this process. The beats begin after the first `ask_for`.
  Answer<void> start();
  Beat stop();
  bool is_outrun() const { return is_outrun_; }

  // As this process has last put it.
  LeaseRecord record() const;
  // Whether one of them has not answered for some beats.
  bool misses_a_witness() const { return misses_a_witness_; }
  void ask_for(Seats witnesses);

 private:
  enum class Vote : uint8_t { kNone, kFor, kOutrun };
  struct Visit {
    Vote vote = Vote::kNone;
    Beat beat;
    Seats ended;
  };
  struct Round {
    uint32_t number = 0;
    Seats for_it;
    Seats broken;
    Visit record;
  };

  void keep();
  void enrol();
  void take_up_wish();
  bool hold_round();
  void hear(const Ledgers::Reply& reply, Round& round);
  void send_beat(const Seat& witness, uint64_t expected);
  void visit_record(uint32_t round, bool looks_for_ends);
  void nap(Nanos span) const;

  Parts parts_;
  Beat beat_;                  // Zero until the record names this process.
  bool is_accepted_ = false;   // Whether a quorum has had it.
  std::optional<Seats> next_;  // L5
  bool may_record_next_ = false;
  bool is_visiting_ = false;
  Round round_;
  std::map<fabric::Incarnation, uint64_t> guesses_;
  std::map<fabric::Incarnation, Nanos> owed_since_;

  mutable std::mutex mutex_;  // Other threads hold it for these three, and this one to change them.
  Seats witnesses_;
  Beat recorded_;
  std::optional<Seats> wish_;

  std::atomic<bool> is_outrun_ = false;
  std::atomic<bool> misses_a_witness_ = false;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace farlist
