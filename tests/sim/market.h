// The work of a schedule: traders who fight over a few keys of a few lists, and janitors.
#pragma once

#include <deque>

#include "sim/auction.h"
#include "sim/caller.h"
#include "sim/delisting.h"
#include "sim/plan.h"
#include "sim/publisher.h"
#include "sim/quotes.h"
#include "sim/twins.h"

namespace farlist::sim {

class Market {
 public:
  Market(World& world, const Plan& plan);

  // Creates and fills the first list, and leaves the others to be raced for.
  Task<> stock(Process& process);
  // Starts the plan's processes.
  void open();
  // Starts another of the same kind.
  void succeed(const Process& crashed);
  // Calls that have begun go on to their end.
  void close() { calls_left_ = 0; }
  bool all_calls_begun() const { return calls_left_ == 0; }
  bool all_calls_ended() const;
  bool is_trader(const Process& process) const;

  // Reads every list, and cancels and inserts in it, repeating each call until it is answered.
  Task<> demand_progress(Process& process);
  // The same with reads alone, of every key.
  Task<> demand_reads(Process& process);
  // Requires that all calls have ended.
  Task<> check_auction(Process& process);
  // What those are waiting for.
  const std::string& demand() const { return demand_; }
  Nanos time_in_answered_finds() const { return time_in_answered_finds_; }

 private:
  enum class Role : uint8_t {
    kOther,
    kTrader,
    kJanitor,
    kHastyJanitor,
    kPartialJanitor,
    kDelister,
    kPublisher,
    kMatcher,
    kOnlooker,
    kQuoter
  };
  struct Member {
    Caller caller;
    Role role;
    size_t open_calls = 0;
  };
  struct Book {
    std::string name;
    std::optional<List> list;
    std::vector<Key> keys;
    std::vector<Handle> handles;    // Every one that was ever given, to anyone.
    std::vector<uint64_t> guesses;  // By key: the value last offered.
    size_t tide = 0;                // Goes over the keys inserting, then cancelling, and so on.
  };

  Member& enrol(Process& process, Role role);
  void start(Role role);
  Task<> run_trader(Member& member);
  Task<> trade(Member& member);
  Task<> call(Caller& caller, Book& book);
  Task<> match(Caller& caller, Book& book);
  Task<> make_batch(Caller& caller, Book& book);
  void add_steps(const Book& book, std::span<const Entry> seen, std::vector<BatchStep>& steps);
  const Key& draw_key_of_a_batch(const Book& book);
  Key draw_destination(const Book& book, const Key& from);
  uint32_t account_of(const Key& key) const;
  Task<> look_up(Caller& caller, Book& book);
  Task<> insert(Caller& caller, Book& book, size_t key);
  Task<Result<Posted>> post(Caller& caller, const Book& book, const Key& key, uint64_t value);
  Task<> run_publisher(Caller& caller);
  Task<> run_hasty_janitor(Process& process);
  Task<> run_partial_janitor(Process& process);
  Task<> advance_partially(Attempt attempt, Engine& engine);
  Task<> await_joining(Process& process);
  Task<> demand_walk(Caller& caller, Book& book);
  Task<> demand_updates(Caller& caller, Book& book);
  template <typename T>
  Task<Result<T>> insist(Caller& caller, const char* what, std::function<Task<Result<T>>()> call);
  uint64_t draw_value();
  void learn(Book& book, const Result<List>& list);

  World& world_;
  Dice& dice_;
  const Plan& plan_;
  Delisting delisting_{world_, plan_};
  Auction auction_{world_};
  Twins twins_{world_};
  Quotes quotes_{world_};
  Publisher publisher_{world_};
  std::deque<Member> members_;
  std::vector<Book> books_;
  size_t calls_left_;
  uint64_t values_ = 0;
  std::string demand_;
  Nanos time_in_answered_finds_ = 0;
};

}  // namespace farlist::sim
