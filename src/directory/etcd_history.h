// How a process tells that a member of etcd holds all that the process has seen. A member that has
// come back with an empty disk may found an etcd of its own, and two with old disks may elect a
// leader. Both then answer as if nothing were amiss. Their revisions prove nothing, since those go
// on rising, so each write leaves a trace of its own:
//
//   history/trace/N   the highest count that was written with N. N is drawn by the writer, and kept
//                     while its writes are answered. A count is above all that its writer has seen.
//   history/head      the history's origin, etcd's id, the N and the count of the latest write, and
//                     the least version that this key can have
//
// J1: Every transaction reads the head. A *sighting* is the latest head that a process has read.
// J2: A transaction does nothing unless the sighting's trace is there, with at least its count.
//     A state that has lost the write can get such a trace only from a writer that has drawn the
//     same N by chance: the one that wrote it has sighted it, or has drawn another.
//     A store tests its own latest sighting too, if that is another than its process's.
// J3: No answer is taken from an etcd with another id than the sighting's. A state that was
//     copied into another etcd shows as such, whatever is written to it, until it is rebuilt (J5).
//     One that holds no cluster also stops being a copy when a cluster is founded in it.
//     A copy that was made key by key shows even under the same id, since its versions begin anew.
// J4: No transaction tests a revision. Each member makes the comparisons for itself, and one that
//     has replayed the log on top of a backup has the same records under higher revisions.
//     Its head has a higher version too, so the least version is counted, and never read off that.
// J5: A count's upper bits are its *generation*, which history/generation holds unless it is zero.
//     A directory that is rebuilt from the nodes gets a later one (recovery/recovery.h). It then
//     stands for every write of the earlier ones, whichever etcd it is in. An odd generation is
//     *being rebuilt*: it has the nodes and their leases, and gives no answer about a home.
//     A later generation of another cluster, as in a very old backup, stands for nothing.
//     On shared memory that is any which the host has not begun (host_copy.h).
// J6: A node *turns* to a state that lacks its sighting, if that has every write which it has seen
//     count, and a majority of the council vouches for it. The sighting is then of a fork, such as
//     a write to an old disk. Clients never turn, since they keep nodes' records that have not
//     counted.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "directory/etcd_answers.h"

namespace farlist::etcd {

constexpr std::string_view kHistoryPrefix = "history/";
constexpr std::string_view kHeadKey = "history/head";
constexpr std::string_view kGenerationKey = "history/generation";

// A trace is never removed, so this bounds their room in etcd, to a few MB.
constexpr uint32_t kTraces = 1 << 16;

constexpr uint64_t kGenerations = 1 << 12;  // A mark has 48 bits of a count (council.h).
constexpr bool is_being_rebuilt(uint64_t generation) { return generation % 2 == 1; }
constexpr uint64_t generation_for_rebuilding(uint64_t latest) { return (latest + 1) | 1; }
constexpr uint64_t generation_of(uint64_t count) { return count >> 36; }
constexpr uint64_t first_count_of(uint64_t generation) { return generation << 36; }

std::string trace_key(uint32_t trace);
std::string trace_value(uint64_t count);  // Its bytes sort as the counts do.

struct Sighting {
  uint64_t etcd_id = 0;     // Of the etcd that has answered.
  uint64_t revision = 0;    // Of the head. Zero: there is none, and so none of the rest.
  uint64_t origin = 0;      // Drawn by the first write. It differs if a name is used again.
  uint64_t written_in = 0;  // The id of the etcd in which its cluster or generation began.
  uint32_t trace = 0;
  uint64_t count = 0;
  uint64_t version = 0;  // Of the head.
  uint64_t least_version = 0;

  bool operator==(const Sighting&) const = default;

  // `head` has the head's record, or nothing.
  static Answer<Sighting> decode(uint64_t etcd_id, std::span<const Stored> head);
  std::string head() const;
  // What a write that leaves this trace makes of it, but for revision and version. The first write
  // gives the history `new_origin`.
  Sighting followed_by(uint32_t own_trace, uint64_t own_count, uint64_t new_origin) const;

  uint64_t generation() const { return generation_of(count); }
  bool is_empty() const { return revision == 0; }
  // Otherwise the state is empty, or has been copied from another etcd.
  bool is_native() const {
    return !is_empty() && written_in == etcd_id && version >= least_version;
  }
};

// The count of a write that begins with `first`, by a writer whose last had the count `own`. A put
// of history/generation begins the generation that it names.
uint64_t next_count(uint64_t own, const Sighting& seen, const Record& first);

// Which of the members' answers a process goes by that has seen nothing, if they suffice. It
// prefers a native state, then the etcd with the most members, and then the highest revision.
// Members that agree count for no more, since old ones can only answer as a majority. A rebuilt
// member may win, and serves as well (J4). An empty state or a copy needs half of all `members`.
std::optional<size_t> choose(std::span<const Sighting> answers, size_t members);

// What all of a process's stores have seen. Any thread may use it.
class Sightings {
 public:
  static Sightings& of_this_process();

  Sightings() = default;
  Sightings(const Sightings& other);

  // The latest of the history of `sighting`, which is that one if the history is new.
  Sighting latest_like(const std::string& url, const Sighting& sighting);
  // Adds a sighting from a state that has the write of `before`.
  void share(const std::string& url, const Sighting& sighting, const Sighting& before);
  // J5. Replaces what this process has seen.
  void adopt(const std::string& url, const Sighting& sighting);
  // The latest sighting of the latest history that this process has found at `url`.
  std::optional<Sighting> recall(const std::string& url);
  // Which cluster the council of a history is of. Zero if this process has not read it.
  void note_cluster(uint64_t origin, uint64_t cluster);
  uint64_t cluster_of(uint64_t origin);

  // The rest is for J6.
  struct Turn {
    uint64_t number = 0;  // Zero before the first.
    Sighting to;
  };
  void allow_turns();
  void note_counted(const Sighting& write);
  // The write that a state must have to be turned to from `latest`. Nothing if no turn is allowed.
  std::optional<Sighting> owed_in_a_turn_from(const Sighting& latest);
  void turn_to(const Sighting& sighting);
  Turn last_turn();

 private:
  Sighting& entry_for(const std::string& url, const Sighting& sighting);

  mutable std::mutex mutex_;
  std::map<uint64_t, Sighting> by_origin_;
  std::map<std::string, uint64_t> origins_;  // By URL.
  std::map<uint64_t, uint64_t> clusters_;    // By origin.
  bool allows_turns_ = false;
  Sighting counted_;
  Turn last_turn_;
};

}  // namespace farlist::etcd
