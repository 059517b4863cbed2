// Who sits on the council (directory/council.h), and who is a node's witness (lease.h). Every node
// sees to both now and then. A bad choice costs availability, and never an answer.
#pragma once

#include <functional>
#include <set>

#include "base/random.h"
#include "directory/council.h"
#include "membership/lease_record.h"
#include "membership/slow_witnesses.h"

namespace farlist {

// With fewer machines than this, nothing goes on once one of them is silent.
constexpr size_t kLeastMachines = 3;

class Seating {
 public:
  using Wish = std::function<void(Seats witnesses)>;

  // `unvouched` heeds only objections.
  Seating(NodeInfo self, std::unique_ptr<Ledgers> ledgers,
          std::shared_ptr<ClusterDirectory> unvouched, uint64_t seed)
      : self_(std::move(self)),
        ledgers_(std::move(ledgers)),
        unvouched_(std::move(unvouched)),
        random_(seed) {}

  // Wishes for the witnesses that the node should have in place of those `held`, and then mends the
  // council. It blocks. Gives the time until the next call, unless a witness falls silent first.
  // One that is `slow` may lose its seat (slow_witnesses.h).
  Nanos tend(ClusterDirectory& directory, const Seats& held, const std::optional<Seat>& slow,
             const Wish& wish);

 private:
  // How this node stands towards the council.
  enum class Role : uint8_t { kOutside, kSeated };
  // The council, or the node's witnesses.
  struct Body {
    size_t least = 0;
    size_t most = 0;
    std::function<bool(const Seats& in_favour, const Seats& ended)> is_carried_by;
    Seats disputed;  // They count as answering.
  };

  struct Unseating {
    Nanos at = 0;
    std::set<fabric::Incarnation> processes;  // That the machine had then.
  };

  Seats choose(Seats held, std::vector<NodeInfo> nodes, const Body& body);
  Seats draw_candidates(std::vector<NodeInfo> nodes, const Seats& held, const Seats& chosen,
                        size_t most);
  Seats review_speeds(const Seats& held, const std::optional<Seat>& slow,
                      std::vector<NodeInfo> nodes);
  Seats answering(const Seats& seats);
  Seats disputed_among(Seats seats);
  void note_unseated(const std::string& machine, const std::vector<NodeInfo>& nodes);
  Answer<Role> tend_council(ClusterDirectory& directory, Record record,
                            const std::vector<NodeInfo>& nodes);
  Answer<Role> tend_deserted_council(ClusterDirectory& directory);
  Answer<void> tend_own_mark(Store& store);

  NodeInfo self_;
  std::unique_ptr<Ledgers> ledgers_;
  std::shared_ptr<ClusterDirectory> unvouched_;
  Seats council_;  // As last read.
  Random random_;
  SlowWitnesses slow_witnesses_;
  Nanos pause_ = 0;
  Nanos next_look_at_mark_ = 0;
  Mark sound_mark_;  // The last that was found in the directory.
  // The machines that this node has taken off the council, and that have not answered it since.
  std::map<std::string, Unseating> unseated_;
};

}  // namespace farlist
