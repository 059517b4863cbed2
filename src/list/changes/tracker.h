// `changed`: reads the footprints that updates have left (footprints.h), and names their lists.
// Unless the catalogue has changed, that takes three round trips, and none depends on how many
// lists there are:
//
//   1  the era's word, which counts the homes
//   2  each home's note of its last change, and its history
//   3  the tables of those that have changed since the token was given, a few hundred at a time
#pragma once

#include "list/changes/known_lists.h"
#include "list/names/catalogue.h"

namespace farlist {

class Tracker {
 public:
  Tracker(Memory& memory, Eras& eras, Catalogue& catalogue, uint64_t cluster_id)
      : memory_(memory),
        eras_(eras),
        catalogue_(catalogue),
        cluster_id_(cluster_id),
        known_(memory.geometry().footprints().size()) {}

  Task<Result<Changes>> changed(uint64_t token, Nanos deadline);

 private:
  // What the homes' headers have shown.
  struct Survey {
    Vantage vantage;
    std::vector<Era> last_changes;  // By home.
    Era renamed_in = 0;             // The catalogue's latest footprint.
  };

  Task<Result<Survey>> survey(Attempt attempt);
  uint64_t sum_of_routes(size_t homes) const;
  Task<Result<void>> read_catalogue(Vantage before, Nanos deadline);
  Task<Result<bool>> add_names(Attempt attempt, const Survey& survey, Era since,
                               std::vector<std::string>& names);

  Memory& memory_;
  Eras& eras_;
  Catalogue& catalogue_;
  const uint64_t cluster_id_;
  KnownLists known_;
  uint64_t readings_ = 0;  // Of the catalogue.
};

}  // namespace farlist
