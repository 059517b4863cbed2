// What the directory knows of a node's lease (lease.h).
//
//   leases/ID   incarnation, the latest beat that needed the record, witnesses, the dying beat,
//               and whether it is hearsay
#pragma once

#include "base/bits.h"
#include "directory/ledgers.h"
#include "directory/location.h"

namespace farlist {

// Any other cluster is all on one host, and can be put back in time only as a whole.
inline bool has_leases(const Location& location, const ClusterSettings& settings) {
  return location.on_etcd() && settings.transport == TransportKind::kTcp;
}

// Null in a cluster without leases.
Answer<std::unique_ptr<Ledgers>> open_ledgers(const Location& location,
                                              const std::string& secret_file,
                                              const ClusterSettings& settings);

// High to low: | term 20 | count 32 | drawn at random 12 |. Each process of a node has a term.
struct Beat {
  using Term = Field<44, 20>;
  using Serial = Field<12, 52>;  // The term and the count.
  using Noise = Field<0, 12>;

  uint64_t word = 0;

  Beat next(uint64_t random) const {
    return {Serial::put(Serial::of(word) + 1) | Noise::of(random)};
  }
  Beat first_of_term() const { return {Term::put(Term::of(word))}; }
  Beat first_of_next_term() const { return {Term::put(Term::of(word) + 1)}; }
  Beat last_of_term() const { return {first_of_next_term().word - 1}; }
  // L13. The stamps of a later term are greater.
  uint64_t stamp_of(uint64_t group) const { return first_of_term().word | group; }
  // L2
  bool is_outrun_by(uint64_t found) const {
    return found != word && Serial::of(found) >= Serial::of(word);
  }
  bool operator==(const Beat&) const = default;
};

// High to low: | count 44 | summons 1 | drawn at random 19 |. There are thousands in a second, so
// the count wraps, and there is no room for a term. Instead each process begins far from the
// others, and only close counts are compared. A copy that has got further than that has made a
// later beat too.
struct Notch {
  using Count = Field<20, 44>;
  using Noise = Field<0, 19>;
  static constexpr uint64_t kSummons = uint64_t{1} << 19;  // L10. It is set only in ledgers.
  static constexpr uint64_t kMostInALease = uint64_t{1} << 22;

  uint64_t word = 0;

  // A process that resumes (L14) begins in the midst of its term, and elsewhere each time.
  static Notch first_for(Beat beat) {
    constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
    const uint64_t within_term = beat.word - beat.first_of_term().word;
    return {((Beat::Term::of(beat.word) + (within_term << 8)) * kGoldenRatio) & ~kSummons};
  }
  Notch next(uint64_t random) const {
    return {word - Noise::of(word) + Count::put(1) + Noise::of(random)};
  }
  // L7
  bool is_outrun_by(uint64_t found) const {
    found &= ~kSummons;
    const uint64_t lead = Count::of(found - (word - Noise::of(word)));
    return found != word && found != 0 && lead < kMostInALease;
  }
};

// L1 and L6.
bool is_quorum(const Seats& witnesses, const Seats& in_favour, bool has_record, const Seats& ended);

struct LeaseRecord {
  fabric::Incarnation incarnation = 0;
  Beat beat;
  Seats witnesses;
  uint64_t version = 0;
  // If the process was fenced on the word of its lock, the last beat in that (fate.h).
  Beat dying_beat{};
  // `recover` has written it without the process, so it may lack beats that it voted for (W16).
  bool is_hearsay = false;

  bool is_fenced() const { return beat == beat.last_of_term(); }

  static std::string key(NodeId node);
  std::string encode() const;
  // An absent record has no incarnation.
  static Answer<LeaseRecord> decode(const Record& record);
  // Fails unless the store had `version`, and now has this.
  Answer<void> put(Store& store, NodeId node) const;
};

// The record of one process of a node.
struct Enrolment {
  LeaseRecord record;
  bool is_new = false;  // The directory does not have it yet, so the process has never served.

  // Fails if the node has another process by now.
  static Answer<Enrolment> of(ClusterDirectory& directory, const NodeInfo& process);
};

// A seat without a record, as `recover` may leave one, is only silent.
Answer<SeatNews> look_up(ClusterDirectory& directory, const Seats& seats);

// A lease's request for the record's vote. It blocks, so it runs beside the lease.
struct RecordVisit {
  enum class Vote : uint8_t { kNoAnswer, kInFavour, kOutrun };

  uint64_t round = 0;
  Beat beat;  // Zero enrols the process, and then this and `witnesses` become the record's.
  Seats witnesses;
  Seats to_look_up;
  bool answers_summons = false;  // The record then gets a new version, even if it says the same.
  bool ends_a_change = false;    // L5
  Beat resumed{};  // L14. The beat on the disk, if this enrols a process with the one after it.

  Vote vote = Vote::kNoAnswer;
  SeatNews news;

  // Fills in the last two.
  void run(ClusterDirectory& directory, const NodeInfo& self);
};

}  // namespace farlist
