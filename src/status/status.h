// A cluster's health and use of memory, as `farlist status` shows them. Reading changes nothing.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/answer.h"
#include "cluster/attendance.h"
#include "cluster/disk_troubles.h"
#include "directory/cluster_directory.h"
#include "fabric/refusal.h"
#include "membership/quorums.h"
#include "membership/waiting.h"

namespace farlist {

// Slots that can hold an entry: total = live + awaiting_reuse + free. Exact on an idle cluster,
// unless they are `estimated`.
struct SlotCounts {
  uint64_t total = 0;
  uint64_t live = 0;            // Entries of lists.
  uint64_t awaiting_reuse = 0;  // Also those that a client has claimed and not yet used.
  uint64_t free = 0;
  // Of those that are not live: no insert can have them until some home gets a second copy.
  uint64_t read_only = 0;
  uint64_t heads_and_names = 0;  // The lists' own slots, which are in none of the other counts.
  bool estimated = false;  // Some homes were only sampled. That holds for all other counts too.
};

// Pages of the lists' indexes.
struct PageCounts {
  uint64_t total = 0;
  uint64_t in_use = 0;  // Claimed for an index. The others are free, or will be within moments.
};

// Blocks for fans, without which inserts at a busy price race for one link (slots/fan.h).
struct FanCounts {
  uint64_t total = 0;
  uint64_t in_use = 0;  // Also those that await reuse, which under load are most.
};

struct NodeStatus {
  Registration registration;
  bool up = false;
  uint32_t homes = 0;                       // Homes of which it holds either copy.
  uint64_t live_entries = 0;                // Entries whose primary copy it holds.
  std::optional<fabric::Refusal> refusal;   // Why the process at its address refused us.
  std::optional<DiskTrouble> disk_trouble;  // The latest. It is left to `Vitals::take`.

  bool is_missing() const { return !up && !registration.node.given_up; }
  // Known once a janitor or a client has missed it too.
  std::optional<UnixTime> down_since() const {
    const UnixTime since = registration.node.missed_since;
    return up || since == 0 ? std::nullopt : std::optional(since);
  }
};

struct ClusterStatus {
  // Whether any one machine may fail now, and calls would go on by themselves where two are left.
  bool survives_next_failure() const {
    return homes_without_mirror == 0 && (!quorums || quorums->survive_a_failure) &&
           nodes_refusing_etcd.empty() && nodes_without_etcd.empty() && !etcd_has_no_vote_to_spare;
  }
  // Without a council nobody can say whether etcd is current. These nodes suggest that it is not:
  // other processes answer at their addresses than etcd knows of.
  std::vector<NodeId> nodes_ahead_of_etcd() const;
  // Whether some nodes may have more than etcd's records show. No advice may then go by those.
  bool may_be_more_than_it_seems() const {
    return !nodes_refusing_etcd.empty() || !nodes_ahead_of_etcd().empty() || !waiters.empty();
  }

  std::vector<NodeStatus> nodes;
  std::vector<NodeStatus> witnesses;  // The nodes that hold no lists.
  std::optional<Quorums> quorums;     // In a cluster with leases.
  // By their own word.
  std::vector<NodeId> nodes_refusing_etcd;
  std::vector<NodeId> nodes_without_etcd;
  uint32_t homes = 0;
  // Each of these three includes the next. Lost homes are in none: see Protection in observer.h.
  // Operators wait for the second to be zero before the next machine may fail. So if only the
  // seating of the quorums is in the way of that, all homes count.
  uint32_t homes_without_standby = 0;
  uint32_t homes_without_mirror = 0;
  uint32_t homes_unproven = 0;
  uint32_t homes_lost = 0;
  uint32_t homes_filling = 0;       // Of those without a mirror: they failed over, and get one.
  uint32_t homes_out_of_reach = 0;  // Of those without a mirror: no copy answers this reader.
  // Of those without a mirror: both copies answer, but a renewal or a repair is under way (B11).
  uint32_t homes_being_renewed = 0;
  uint64_t repairs = 0;  // Epochs that homes have had since their first, so moves count too.
  SlotCounts slots;
  PageCounts index_pages;
  FanCounts fans;
  std::vector<std::string> lists_affected;  // Those that need a lost home. Empty if sampled.
  bool list_names_lost = false;  // Then lists that can no longer be named may be affected too.
  // `StatusReader::read` leaves these to `Vitals::take`.
  bool etcd_has_no_vote_to_spare = false;
  std::vector<JanitorStatus> janitors;
  Waiters waiters;
  Phase phase;
  bool is_durable = false;
};

enum class StatusDepth : uint8_t {
  kFull,     // Reads every slot.
  kBounded,  // Counts exactly as far as 64 MB of slots in use go, and samples the rest.
  kSampled,  // Reads some thousands and scales up, so that it can run beside a measurement.
};

class Observer;

// A connection for reading the status. Dead or paused nodes delay a read by a bounded time.
class StatusReader {
 public:
  static Answer<StatusReader> connect(const std::string& cluster,
                                      const std::string& secret_file = "");

  explicit StatusReader(std::unique_ptr<Observer> observer);
  StatusReader(StatusReader&&) noexcept;
  ~StatusReader();

  Answer<ClusterStatus> read(StatusDepth depth);

 private:
  Answer<void> add_quorums(ClusterStatus& status);

  std::unique_ptr<Observer> observer_;
};

}  // namespace farlist
