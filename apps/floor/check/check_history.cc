#include <algorithm>
#include <map>
#include <queue>
#include <span>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <boost/sort/block_indirect_sort/block_indirect_sort.hpp>

#include "floor/check/check.h"
#include "floor/check/lifetime.h"

namespace farlist::floor {
namespace {

using Kind = Operation::Kind;
using Outcome = Operation::Outcome;

// An order's place among all that its list ever held, by key.
using Rank = uint32_t;

// From when an order must be present.
using Arrival = std::pair<Nanos, Rank>;

// A walk, or a `first`, which is a walk that stops after one entry.
struct Reading {
  Nanos began;
  Nanos ended;
  const Walk* walk;
  const OrderId* changes;
  const Operation* first;
};

// The whole history of one list.
class BookCheck {
 public:
  BookCheck(BookId book, std::span<const Operation> operations, Nanos complete_until,
            Verdict& verdict)
      : book_(book), operations_(operations), complete_until_(complete_until), verdict_(verdict) {}

  void run(std::vector<Reading> readings) {
    rank_orders();
    check_keys();
    for (const Operation& operation : operations_) {
      if (operation.kind != Kind::kFirst || !is_answer(operation)) continue;
      readings.push_back({operation.began, operation.ended, nullptr, nullptr, &operation});
    }
    if (!readings.empty()) check_readings(readings);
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
    lifetimes_.resize(keys_.size());
  }

  static bool names_a_key(const Operation& operation) {
    return operation.kind != Kind::kFirst || operation.outcome == Outcome::kOk;
  }

  void check_keys() {
    Rank rank = 0;
    std::vector<const Operation*> of_key;
    for (const Operation& operation : operations_) {
      if (!names_a_key(operation)) continue;
      if (operation.key != *keys_[rank]) check_key(rank++, of_key);
      of_key.push_back(&operation);
    }
    if (!of_key.empty()) check_key(rank, of_key);
  }

  void check_key(Rank rank, std::vector<const Operation*>& operations) {
    Lifetime& lifetime = lifetimes_[rank];
    bool complete = true;
    for (const Operation* operation : operations) {
      if (operation->kind != Kind::kFirst) lifetime.note_update(*operation);
      complete &= operation->ended < complete_until_ || complete_until_ == kNever;
    }
    for (const Operation* operation : operations) {
      if (operation->kind == Kind::kFirst) {
        lifetime.note_sighting(operation->began, operation->ended);
      }
    }
    std::optional<Lifetime::Objection> objection = lifetime.objection();
    for (const Operation* operation : operations) {
      if (objection || operation->outcome != Outcome::kAbsent) continue;
      objection = lifetime.note_absence(operation->began, operation->ended);
    }
    if (complete) verdict_.operations += operations.size();
    if (complete && objection) object(objection->breach, rank, objection->why);
    operations.clear();
  }

  // One sweep through time, with the orders that must be present kept in key order.
  void check_readings(std::vector<Reading>& readings) {
    std::ranges::stable_sort(readings, {}, &Reading::began);
    for (Rank rank = 0; rank < keys_.size(); ++rank) {
      const Lifetime& lifetime = lifetimes_[rank];
      if (is_read_during(lifetime, readings)) arrivals_.emplace(lifetime.must_from(), rank);
    }
    for (const Reading& reading : readings) {
      for (; !arrivals_.empty() && arrivals_.top().first < reading.began; arrivals_.pop()) {
        present_.insert(arrivals_.top().second);
      }
      if (reading.walk != nullptr) {
        check_reading(reading, replay(*reading.walk, reading.changes), reading.walk->whole);
        ++verdict_.walks;
      } else if (reading.first->outcome == Outcome::kOk) {
        const Rank found = rank_of(reading.first->key);
        check_reading(reading, {&found, 1}, false);
      } else {
        check_reading(reading, {}, true);
      }
    }
  }

  static bool is_read_during(const Lifetime& lifetime, const std::vector<Reading>& readings) {
    const auto next = std::ranges::upper_bound(readings, lifetime.must_from(), {}, &Reading::began);
    return next != readings.end() && next->began < lifetime.must_until();
  }

  void check_reading(const Reading& reading, std::span<const Rank> shown, bool whole) {
    for (const Rank rank : shown) {
      Lifetime& lifetime = lifetimes_[rank];
      if (!lifetime.may_overlap(reading.began, reading.ended)) {
        object(Breach::kGhost, rank, "was absent throughout a walk that showed it", &reading);
      } else if (reading.ended < lifetime.must_from() && !lifetime.tangled()) {
        // Its insert is slow or in doubt, but has now been seen to have taken effect.
        lifetime.note_sighting(reading.began, reading.ended);
        arrivals_.emplace(reading.ended, rank);
      }
    }
    auto next_shown = shown.begin();
    for (auto next = present_.begin(); next != present_.end();) {
      while (next_shown != shown.end() && *next_shown < *next) ++next_shown;
      if (next_shown == shown.end() && !whole) break;
      if (next_shown != shown.end() && *next_shown == *next) {
        ++next;
        continue;
      }
      const Nanos until = lifetimes_[*next].must_until();
      if (until > reading.ended) {
        object(Breach::kSkipped, *next, "was present throughout a walk that skipped it", &reading);
      }
      next = until <= reading.began ? present_.erase(next) : std::next(next);
    }
  }

  // What a walk showed, from what its walker's previous one did.
  const std::vector<Rank>& replay(const Walk& walk, const OrderId* changes) {
    const std::vector<Rank> added = ranks_of({changes, walk.added}, true);
    const std::vector<Rank> removed = ranks_of({changes + walk.added, walk.removed}, false);
    std::vector<Rank>& shown = last_walks_[walk.walker];
    scratch_.clear();
    std::ranges::set_difference(shown, removed, std::back_inserter(scratch_));
    shown.clear();
    std::ranges::merge(scratch_, added, std::back_inserter(shown));
    return shown;
  }

  std::vector<Rank> ranks_of(std::span<const OrderId> orders, bool newly_shown) {
    if (by_id_.empty()) {
      by_id_.reserve(keys_.size());
      for (Rank rank = 0; rank < keys_.size(); ++rank) by_id_.emplace(keys_[rank]->id, rank);
    }
    std::vector<Rank> ranks;
    for (const OrderId order : orders) {
      if (const auto found = by_id_.find(order); found != by_id_.end()) {
        ranks.push_back(found->second);
      } else if (newly_shown) {
        verdict_.object(
            Breach::kGarbage,
            fmt::format("a walk of book {} showed order {}, which nobody inserted", book_, order));
      }
    }
    if (!std::ranges::is_sorted(ranks)) std::ranges::sort(ranks);
    return ranks;
  }

  Rank rank_of(const Key& key) const {
    const auto found = std::ranges::lower_bound(keys_, key, {}, [](const Key* k) { return *k; });
    return static_cast<Rank>(found - keys_.begin());
  }

  void object(Breach breach, Rank rank, std::string_view why, const Reading* reading = nullptr) {
    std::string text = fmt::format("{} {}", describe({book_, *keys_[rank]}), why);
    if (reading != nullptr) {
      text +=
          fmt::format(" ({}from {:.6f} to {:.6f} s)", reading->walk != nullptr ? "" : "`first`, ",
                      to_seconds(reading->began), to_seconds(reading->ended));
    }
    verdict_.object(breach, text);
  }

  BookId book_;
  std::span<const Operation> operations_;
  Nanos complete_until_;
  Verdict& verdict_;

  std::vector<const Key*> keys_;     // By rank.
  std::vector<Lifetime> lifetimes_;  // By rank.
  absl::flat_hash_map<OrderId, Rank> by_id_;
  std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> arrivals_;
  absl::btree_set<Rank> present_;
  absl::flat_hash_map<uint32_t, std::vector<Rank>> last_walks_;
  std::vector<Rank> scratch_;
};

// Every comparison in the check is of one span's end with another's start, so moving each end later
// by the clock error makes it sound, and leaves it as strict as it can then be.
void allow_for(Nanos clock_error, History& history) {
  for (Operation& operation : history.operations) {
    if (operation.ended != kNever) operation.ended += clock_error;
  }
  for (Walk& walk : history.walks) walk.ended += clock_error;
}

}  // namespace

Verdict check_history(History history, Nanos clock_error) {
  allow_for(clock_error, history);
  std::map<BookId, std::vector<Reading>> readings;
  const OrderId* changes = history.changes.data();
  for (const Walk& walk : history.walks) {
    if (walk.ended < history.complete_until) {
      readings[walk.book].push_back({walk.began, walk.ended, &walk, changes, nullptr});
    }
    changes += walk.added + walk.removed;
  }
  std::vector<Operation>& operations = history.operations;
  boost::sort::block_indirect_sort(operations.begin(), operations.end(),
                                   [](const Operation& a, const Operation& b) {
                                     return std::tie(a.book, a.key) < std::tie(b.book, b.key);
                                   });
  for (auto next = operations.begin(); next != operations.end();) {
    readings.try_emplace(next->book);
    next = std::ranges::upper_bound(operations, next->book, {}, &Operation::book);
  }

  Verdict verdict;
  for (auto& [book, of_book] : readings) {
    const auto range = std::ranges::equal_range(operations, book, {}, &Operation::book);
    BookCheck(book, range, history.complete_until, verdict).run(std::move(of_book));
  }
  return verdict;
}

}  // namespace farlist::floor
