// A book that is swept, and the list of its fills, beside the market's. Each order has a key of its
// own and each sweep a tag, so the two lists' last contents tell what became of every call. These
// have that check, and not the history's, which would have to guess the fills of a dead matcher.
#pragma once

#include <deque>

#include "sim/plan.h"

namespace farlist::sim {

class Auction {
 public:
  static constexpr std::array<std::string_view, 2> kNames{"offers", "fills"};

  explicit Auction(World& world)
      : world_(world), timeline_(world.timeline()), dice_(timeline_.dice()) {}

  // Makes one call.
  Task<> call(Process& process);
  // Requires that no call can change the lists any more.
  Task<> check(Process& process);

 private:
  enum class State : uint8_t { kInDoubt, kDone, kNotDone };
  struct Order {
    Entry entry;
    State inserted = State::kInDoubt;
    Moment known_at = kForever;  // When its insert was acknowledged.
    Moment seen_after = 0;       // It was still there at some later moment.
    uint32_t open_removals = 0;  // And those in doubt.
    std::optional<uint64_t> removed;
    uint64_t filled = 0;
    uint64_t least = 0;  // It never had less than that.
  };
  struct Sweep {
    SweepTerms terms;
    uint64_t tag = 0;
    bool is_a_take = false;
    Moment began = 0;
    Moment ended = kForever;
    std::vector<Taken> fills;
    std::optional<Taken> self;  // Of a take.
    bool is_in_doubt = true;    // It may have more fills than those.
    // Unless it has failed: it claims to have left no entry before this key.
    std::optional<Key> reached;
  };

  Task<> open(AsyncClient& client, size_t which);
  Task<> insert(AsyncClient& client);
  Task<> remove(AsyncClient& client);
  Task<> sweep(AsyncClient& client, bool is_a_take);
  Task<> resolve(AsyncClient& client, Sweep& sweep, Doubt doubt);
  void check_answer(Sweep& sweep, std::optional<Key> self);
  void check_records(const Sweep& sweep, std::span<const Entry> records);
  void check_values(const Sweep& sweep);
  void check_priority(const Sweep& sweep);
  void expect_cause(Error error);

  World& world_;
  Timeline& timeline_;
  Dice& dice_;
  std::array<std::optional<List>, 2> lists_;
  std::deque<Order> orders_;  // By their ids.
  std::deque<Sweep> sweeps_;  // By their tags.
};

}  // namespace farlist::sim
