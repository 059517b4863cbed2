// The wait of a node that was told to stop. It looks at the cluster again and again, takes the step
// that departure_rule.h gives, and says what it waits for. The janitors move the homes.
#pragma once

#include <stop_token>
#include <tuple>

#include "node/departure_rule.h"
#include "node/lookout.h"

namespace farlist {

// A node's process, and how it reaches its cluster.
struct Leaver {
  std::string cluster;
  std::string secret_file;
  fabric::ClusterId cluster_id = 0;
  NodeInfo node;
};

class Handover {
 public:
  enum class Outcome : uint8_t { kMayEnd, kCalledOff };

  explicit Handover(const Leaver& leaver)
      : leaver_(leaver), lookout_(leaver.cluster, leaver.secret_file) {}

  // Waits for as long as it takes, unless it is stopped. The node must serve meanwhile.
  Outcome run(const std::stop_token& stop);

 private:
  Answer<DepartureStep> take_step();
  Answer<DepartureView> look(ClusterDirectory& directory, bool is_founded);
  Answer<DepartureStep> weigh_own_vote();
  Patience note_progress(const DepartureView& view);
  void tell(const Answer<DepartureStep>& step);

  const Leaver& leaver_;
  Lookout lookout_;
  uint64_t notice_ = 0;  // What it has put in its record, once the barrier was raised too.
  // The nodes that answer, the homes that need this one, and those that are short of a copy.
  std::tuple<size_t, size_t, size_t> standing_;
  Nanos standing_since_ = 0;
  size_t nodes_ = 0;
  std::optional<DepartureStep::Kind> told_;  // None for an error.
  Nanos tell_again_at_ = 0;
};

}  // namespace farlist
