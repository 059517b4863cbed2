// How the members of etcd fare, for `status`.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "directory/location.h"

namespace farlist {

struct EtcdStatus {
  struct Member {
    std::string address;
    // Whether it has answered a read, for which it needs a majority, and as one etcd with the rest.
    Answer<void> serves;
  };

  bool is_down() const {
    return std::ranges::none_of(members, [](const Member& one) { return one.serves.has_value(); });
  }

  // A lone member is taken to have a machine of its own, whose failure only delays repairs.
  bool has_no_vote_to_spare() const {
    const size_t serving =
        std::ranges::count_if(members, [](const Member& one) { return one.serves.has_value(); });
    return members.size() > 1 && serving <= members.size() / 2 + 1;
  }

  std::vector<Member> members;  // Those in the URL, and in its order.
  // Such as NOSPACE and CORRUPT. Nothing if no member would tell.
  std::optional<std::set<std::string>> alarms;
};

// Asks all members side by side, and waits two seconds for a silent one. Requires that the cluster
// is on etcd.
EtcdStatus survey_etcd(const Location& location);

}  // namespace farlist
