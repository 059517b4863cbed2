#include <algorithm>
#include <map>
#include <queue>
#include <span>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <boost/sort/block_indirect_sort/block_indirect_sort.hpp>
#include <boost/sort/spreadsort/integer_sort.hpp>

#include "base/prefetch.h"
#include "floor/check/check.h"
#include "floor/check/crew.h"
#include "floor/check/presence.h"
#include "floor/check/revisions.h"

namespace farlist::floor {
namespace {

using Kind = Operation::Kind;
using Outcome = Operation::Outcome;

// A busy list has had millions of orders, so each look at one misses the cache.
constexpr size_t kPrefetchedAhead = 16;

// An order's index among all the keys that its list ever held, in ascending order.
using KeyRank = uint32_t;

// The time from which an order must be present, and the order.
using Arrival = std::pair<Nanos, KeyRank>;

// An order that an observation showed.
struct Sighting {
  KeyRank rank;
  Revision revision;

  auto operator<=>(const Sighting&) const = default;
};

// A walk, or a `first`, which is a walk that stops after one entry.
struct Observation {
  Nanos began;
  Nanos ended;
  const WalkRecord* walk;
  const ShownOrder* changes;
  const Operation* first;
};

// Checks the whole history of one book.
class BookCheck {
 public:
  BookCheck(BookId book, std::span<const Operation> operations, Nanos complete_until,
            CheckResult& result)
      : book_(book), operations_(operations), complete_until_(complete_until), result_(result) {}

  void run(std::vector<Observation> observations) {
    rank_orders();
    check_keys();
    for (const Operation& operation : operations_) {
      if (operation.kind != Kind::kFirst || !is_answer(operation)) continue;
      observations.push_back({operation.began, operation.ended, nullptr, nullptr, &operation});
    }
    if (!observations.empty()) check_observations(observations);
  }

 private:
  bool is_answer(const Operation& operation) const {
    return operation.ended < complete_until_ &&
           (operation.outcome == Outcome::kOk || operation.outcome == Outcome::kAbsent);
  }

  // Requires: the operations are sorted by key.
  void rank_orders() {
    for (const Operation& operation : operations_) {
      if (!names_a_key(operation)) continue;
      if (keys_.empty() || *keys_.back() != operation.key) keys_.push_back(&operation.key);
    }
    presences_.resize(keys_.size());
    replaced_.resize(keys_.size());
  }

  static bool names_a_key(const Operation& operation) {
    return operation.kind != Kind::kFirst || operation.outcome == Outcome::kOk;
  }

  static bool is_replace_done(const Operation& operation) {
    return operation.kind == Kind::kReplace && operation.outcome == Outcome::kOk;
  }

  void check_keys() {
    KeyRank rank = 0;
    std::vector<const Operation*> of_key;
    for (const Operation& operation : operations_) {
      if (!names_a_key(operation)) continue;
      if (operation.key != *keys_[rank]) check_key(rank++, of_key);
      of_key.push_back(&operation);
    }
    if (!of_key.empty()) check_key(rank, of_key);
  }

  void check_key(KeyRank rank, std::vector<const Operation*>& operations) {
    Presence& presence = presences_[rank];
    bool complete = true;
    for (const Operation* operation : operations) {
      if (operation->kind == Kind::kReplace) {
        replaced_[rank] = true;
        revisions_[rank].note_replace(*operation);
      } else if (operation->kind != Kind::kFirst) {
        presence.note_update(*operation);
      }
      complete &= operation->ended < complete_until_ || complete_until_ == kNever;
    }
    for (const Operation* operation : operations) {
      if (operation->kind == Kind::kFirst || is_replace_done(*operation)) {
        presence.note_sighting(operation->began, operation->ended);
      }
    }
    std::optional<Presence::Contradiction> contradiction = presence.contradiction();
    for (const Operation* operation : operations) {
      if (contradiction || operation->outcome != Outcome::kAbsent) continue;
      contradiction = presence.note_absence(operation->began, operation->ended);
    }
    for (const Operation* operation : operations) {
      if (contradiction || !is_replace_done(*operation)) continue;
      if (!presence.may_overlap(operation->began, operation->ended)) {
        contradiction = {Violation::kGhost, "was absent throughout a replace that succeeded"};
      }
    }
    if (complete) result_.operations += operations.size();
    if (complete && contradiction) report(contradiction->violation, rank, contradiction->why);
    operations.clear();
  }

  // Goes through the observations by their start, and keeps the orders that must be present in
  // `present_`, sorted by key.
  void check_observations(std::vector<Observation>& observations) {
    std::ranges::stable_sort(observations, {}, &Observation::began);
    for (KeyRank rank = 0; rank < keys_.size(); ++rank) {
      const Presence& presence = presences_[rank];
      if (is_observed_during(presence, observations)) arrivals_.emplace(presence.must_from(), rank);
    }
    for (const Observation& observation : observations) {
      for (; !arrivals_.empty() && arrivals_.top().first < observation.began; arrivals_.pop()) {
        present_.insert(arrivals_.top().second);
      }
      if (observation.walk != nullptr) {
        check_observation(observation, replay(*observation.walk, observation.changes),
                          observation.walk->whole);
        ++result_.walks;
      } else if (observation.first->outcome == Outcome::kOk) {
        const Sighting found = {rank_of(observation.first->key), observation.first->revision};
        check_observation(observation, {&found, 1}, false);
      } else {
        check_observation(observation, {}, true);
      }
    }
  }

  static bool is_observed_during(const Presence& presence,
                                 const std::vector<Observation>& observations) {
    const auto next =
        std::ranges::upper_bound(observations, presence.must_from(), {}, &Observation::began);
    return next != observations.end() && next->began < presence.must_until();
  }

  void check_observation(const Observation& observation, std::span<const Sighting> shown,
                         bool whole) {
    for (size_t i = 0; i < shown.size(); ++i) {
      if (i + kPrefetchedAhead < shown.size())
        prefetch_line(&presences_[shown[i + kPrefetchedAhead].rank]);
      const auto [rank, revision] = shown[i];
      if (revision != 0 || replaced_[rank]) check_revision(observation, {rank, revision});
      Presence& presence = presences_[rank];
      if (!presence.may_overlap(observation.began, observation.ended)) {
        report(Violation::kGhost, rank, "was absent throughout a walk that showed it",
               &observation);
      } else if (observation.ended < presence.must_from() && !presence.may_live_twice()) {
        // The order's insert is slow or in doubt, but this observation proves that it took effect.
        presence.note_sighting(observation.began, observation.ended);
        arrivals_.emplace(observation.ended, rank);
      }
    }
    auto next_shown = shown.begin();
    for (auto next = present_.begin(); next != present_.end();) {
      while (next_shown != shown.end() && next_shown->rank < *next) ++next_shown;
      if (next_shown == shown.end() && !whole) break;
      if (next_shown != shown.end() && next_shown->rank == *next) {
        ++next;
        continue;
      }
      const Nanos until = presences_[*next].must_until();
      if (until > observation.ended) {
        report(Violation::kSkipped, *next, "was present throughout a walk that skipped it",
               &observation);
      }
      next = until <= observation.began ? present_.erase(next) : std::next(next);
    }
  }

  void check_revision(const Observation& observation, Sighting sighting) {
    const std::optional<Presence::Contradiction> contradiction =
        revisions_[sighting.rank].note_sighting(sighting.revision, observation.began,
                                                observation.ended);
    if (contradiction) {
      report(contradiction->violation, sighting.rank, contradiction->why, &observation);
    }
  }

  // Rebuilds what a walk showed, by applying its changes to its walker's previous walk.
  const std::vector<Sighting>& replay(const WalkRecord& walk, const ShownOrder* changes) {
    const std::vector<Sighting> added = sightings_of({changes, walk.added}, true);
    const std::vector<Sighting> removed = sightings_of({changes + walk.added, walk.removed}, false);
    std::vector<Sighting>& shown = last_walks_[walk.walker];
    scratch_.clear();
    std::ranges::set_difference(shown, removed, std::back_inserter(scratch_));
    shown.clear();
    std::ranges::merge(scratch_, added, std::back_inserter(shown));
    return shown;
  }

  std::vector<Sighting> sightings_of(std::span<const ShownOrder> orders, bool newly_shown) {
    if (by_id_.empty()) {
      by_id_.reserve(keys_.size());
      for (KeyRank rank = 0; rank < keys_.size(); ++rank) by_id_.emplace(keys_[rank]->id, rank);
    }
    std::vector<Sighting> sightings;
    sightings.reserve(orders.size());
    for (size_t i = 0; i < orders.size(); ++i) {
      if (i + kPrefetchedAhead < orders.size())
        by_id_.prefetch(shown_id(orders[i + kPrefetchedAhead]));
      const ShownOrder shown = orders[i];
      const OrderId order = shown_id(shown);
      if (const auto found = by_id_.find(order); found != by_id_.end()) {
        sightings.push_back({found->second, shown_revision(shown)});
      } else if (newly_shown) {
        result_.report(
            Violation::kGarbage,
            fmt::format("a walk of book {} showed order {}, which nobody inserted", book_, order));
      }
    }
    boost::sort::spreadsort::integer_sort(
        sightings.begin(), sightings.end(),
        [](Sighting sighting, unsigned shift) { return sighting.rank >> shift; });
    return sightings;
  }

  KeyRank rank_of(const Key& key) const {
    const auto found = std::ranges::lower_bound(keys_, key, {}, [](const Key* k) { return *k; });
    return static_cast<KeyRank>(found - keys_.begin());
  }

  void report(Violation violation, KeyRank rank, std::string_view why,
              const Observation* observation = nullptr) {
    std::string text = fmt::format("{} {}", describe({book_, *keys_[rank]}), why);
    if (observation != nullptr) {
      text += fmt::format(" ({}from {:.6f} to {:.6f} s)",
                          observation->walk != nullptr ? "" : "`first`, ",
                          to_seconds(observation->began), to_seconds(observation->ended));
    }
    result_.report(violation, text);
  }

  BookId book_;
  std::span<const Operation> operations_;
  Nanos complete_until_;
  CheckResult& result_;

  std::vector<const Key*> keys_;     // By rank.
  std::vector<Presence> presences_;  // By rank.
  std::vector<bool> replaced_;       // By rank: whether any replace was sent for it.
  absl::flat_hash_map<KeyRank, Revisions> revisions_;
  absl::flat_hash_map<OrderId, KeyRank> by_id_;
  std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> arrivals_;
  absl::btree_set<KeyRank> present_;
  absl::flat_hash_map<uint32_t, std::vector<Sighting>> last_walks_;
  std::vector<Sighting> scratch_;
};

// Every comparison in the check is of one span's end with another's start. Moving each end later by
// the clock error therefore rules out false alarms, and excuses no more than it must.
void allow_for(Nanos clock_error, History& history) {
  for (Operation& operation : history.operations) {
    if (operation.ended != kNever) operation.ended += clock_error;
  }
  for (WalkRecord& walk : history.walks) walk.ended += clock_error;
}

}  // namespace

CheckResult check_history(History history, Nanos clock_error) {
  allow_for(clock_error, history);
  std::map<BookId, std::vector<Observation>> observations;
  const ShownOrder* changes = history.changes.data();
  for (const WalkRecord& walk : history.walks) {
    if (walk.ended < history.complete_until) {
      observations[walk.book].push_back({walk.began, walk.ended, &walk, changes, nullptr});
    }
    changes += walk.added + walk.removed;
  }
  std::vector<Operation>& operations = history.operations;
  boost::sort::block_indirect_sort(operations.begin(), operations.end(),
                                   [](const Operation& a, const Operation& b) {
                                     return std::tie(a.book, a.key) < std::tie(b.book, b.key);
                                   });
  for (auto next = operations.begin(); next != operations.end();) {
    observations.try_emplace(next->book);
    next = std::ranges::upper_bound(operations, next->book, {}, &Operation::book);
  }

  // The first books are the deepest, and so are begun first.
  std::vector<std::pair<BookId, std::vector<Observation>>> books(observations.begin(),
                                                                 observations.end());
  std::vector<CheckResult> results(books.size());
  Crew(std::min(Crew::cores(), books.size()))
      .for_each(books.size(), [&](size_t i, size_t /*hand*/) {
        auto& [book, of_book] = books[i];
        const auto range = std::ranges::equal_range(operations, book, {}, &Operation::book);
        BookCheck(book, range, history.complete_until, results[i]).run(std::move(of_book));
      });
  CheckResult result;
  for (const CheckResult& of_book : results) result.merge(of_book);
  return result;
}

}  // namespace farlist::floor
