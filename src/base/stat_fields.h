// The fields of Stats by name, for code that prints or sums all of them.
#pragma once

#include <array>
#include <string_view>

#include "farlist/types.h"

namespace farlist {

struct StatField {
  std::string_view name;
  uint64_t Stats::*member;
};

inline constexpr std::array kStatFields = {
    StatField{"round_trips", &Stats::round_trips},
    StatField{"messages", &Stats::messages},
    StatField{"verbs", &Stats::verbs},
    StatField{"bytes", &Stats::bytes},
    StatField{"failed_cas", &Stats::failed_cas},
    StatField{"helps", &Stats::helps},
    StatField{"doubts", &Stats::doubts},
    StatField{"expired", &Stats::expired},
    StatField{"hops", &Stats::hops},
    StatField{"suspicions", &Stats::suspicions},
    StatField{"repairs", &Stats::repairs},
    StatField{"directory_calls", &Stats::directory_calls},
    StatField{"eras_advanced", &Stats::eras_advanced},
    StatField{"slots_swept", &Stats::slots_swept},
    StatField{"page_splits", &Stats::page_splits},
    StatField{"page_merges", &Stats::page_merges},
    StatField{"fans_laid", &Stats::fans_laid},
    StatField{"fans_lifted", &Stats::fans_lifted},
    StatField{"calls_queued", &Stats::calls_queued},
    StatField{"queued_ns", &Stats::queued_ns},
    StatField{"calls_refused", &Stats::calls_refused},
};
static_assert(kStatFields.size() * sizeof(uint64_t) == sizeof(Stats), "a field has no name here");

}  // namespace farlist
