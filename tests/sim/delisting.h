// Lists that are created, filled, cleared and dropped under one name, beside the market's. Calls go
// to the dropped ones too, whose ids pass to later lists. So these have a check of their own, and
// not the history's, which knows a list by its id.
#pragma once

#include <deque>

#include "sim/plan.h"

namespace farlist::sim {

class Delisting {
 public:
  static constexpr std::string_view kName = "fleeting";

  Delisting(World& world, const Plan& plan)
      : world_(world), timeline_(world.timeline()), dice_(timeline_.dice()), plan_(plan) {}

  // Makes one call, and checks its answer.
  Task<> call(Process& process);

 private:
  struct Span {
    Moment began = 0;
    Moment ended = kForever;  // Also if it may take effect later.
    bool succeeded = false;
  };
  struct Insert {
    Entry entry;
    Span span;
  };
  // A cancel or a clear.
  struct Removal {
    std::optional<Key> key;
    std::optional<uint32_t> account;
    Span span;

    bool covers(const Entry& entry) const {
      return key.value_or(entry.key) == entry.key &&
             account.value_or(entry.account) == entry.account;
    }
  };
  // One list that has had the name.
  struct Life {
    List list;
    Moment unborn_at = 0;
    Moment known_at = 0;
    Moment gone_at = kForever;
    std::deque<Insert> inserts;
    std::deque<Removal> removals;
  };

  Task<> create(AsyncClient& client);
  Task<> drop(AsyncClient& client);
  Task<> insert(AsyncClient& client, Life& life);
  Task<> cancel(AsyncClient& client, Life& life);
  Task<> clear(AsyncClient& client, Life& life);
  Task<> walk(AsyncClient& client, Life& life);
  void check_walk(const Life& life, const Span& span, Key from, const std::vector<Entry>& entries);

  Key draw_key();
  Span begin() { return {.began = timeline_.moment()}; }
  template <typename T>
  void end(Life& life, Span& span, const Result<T>& result);
  bool may_be_dropped(const Life& life) const;

  World& world_;
  Timeline& timeline_;
  Dice& dice_;
  const Plan& plan_;
  std::deque<Life> lives_;
  std::deque<Span> drops_;  // One that has ended has chosen its list, whatever it answered.
  uint64_t values_ = 0;
};

}  // namespace farlist::sim
