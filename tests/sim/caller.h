// A process's client, with every call and every answer entered in the history, and every call
// held to its deadline.
#pragma once

#include <deque>

#include "sim/world.h"

namespace farlist::sim {

// More than any list here holds, and yet an end to a walk that goes in circles.
constexpr size_t kWholeList = 1000;

// Must outlive its tasks.
class Caller {
 public:
  Caller(World& world, Process& process)
      : world_(world), history_(world.history()), process_(process) {}

  Task<Result<List>> create(std::string name);
  Task<Result<List>> open(std::string name);
  Task<Result<std::vector<std::string>>> names();
  Task<Result<Handle>> insert(List list, Key key, uint64_t value, uint32_t account = 0);
  Task<Result<void>> cancel(List list, Key key) { return cancel({.list = list, .key = key}); }
  Task<Result<void>> cancel(Handle handle);
  Task<Result<Replaced>> replace(List list, Key key, uint64_t expected, uint64_t value);
  Task<Result<Removed>> remove(List list, Key key, std::optional<uint64_t> expected = std::nullopt);
  Task<Result<Taken>> take(List list, int64_t limit_price, uint64_t quantity,
                           std::optional<uint32_t> account = std::nullopt, Cost* cost = nullptr);
  // `to` must have the id of `key`.
  Task<Result<Moved>> move(List list, Key key, Key to, Cost* cost = nullptr);
  // What the history is to demand of the other list.
  struct Crossing {
    std::span<const Key> keys;  // All that it can have.
    // Whether only posts add entries to it, which all cross this one. It must then be without an
    // entry at the very moment at which the post takes effect.
    bool only_posts = false;
  };
  Task<Result<Posted>> post(List list, Entry entry, Ban ban, Crossing crossing,
                            Cost* cost = nullptr);
  Task<Result<Posted>> post(List list, Entry entry, Ban ban) {
    return post(list, entry, ban, Crossing());
  }
  Task<Result<Changes>> changed(uint64_t token);
  // No step may be at odds with an earlier one.
  Task<Result<Batched>> batch(std::vector<BatchStep> steps, Cost* cost = nullptr);
  Task<Result<uint64_t>> find(List list, Key key);
  Task<Result<Entry>> first(List list);
  Task<> settle();
  // To the end of the list, in batches of at most `batch`.
  Task<Result<std::vector<Entry>>> walk(List list, Key from = Key::min(),
                                        size_t batch = kWholeList);

  // From now on its updates ask for a Doubt, as `remove` and `take` always do.
  void ask_for_doubts() { asks_for_doubts_ = true; }
  bool is_in_doubt() const { return !doubts_.empty(); }
  // Of its oldest doubt, which it then forgets unless the call fails.
  Task<Result<Resolution>> resolve();

  Process& process() const { return process_; }

 private:
  struct InDoubt {
    Doubt doubt;
    History::Call* call;
    std::vector<History::Call*> others{};  // Of a batch's other keys.
  };
  // What a batch does with one key.
  struct Part {
    History::Call* call;
    size_t first_step;
  };

  std::vector<Part> begin_batch(std::span<const BatchStep> steps);
  void end_batch(std::span<const BatchStep> steps, std::span<const Part> parts,
                 const Result<Batched>& answer);
  void keep(Doubt doubt, std::span<const Part> parts);
  Doubt* if_asked(Doubt& doubt) const { return asks_for_doubts_ ? &doubt : nullptr; }
  void keep(Doubt doubt, History::Call& call);
  void describe_take(History::Call& call, const Taken& taken);
  void check_answer(History::Call& call, const Resolution::Answer& answer);
  bool may_forget(Doubt doubt);
  template <typename T>
  Task<T> watch(std::string_view what, Task<T> call) {
    return process_.deadlines().watch_call(what, std::move(call));
  }
  History::Call& begin(std::string_view verb, History::Subject subject, uint64_t before,
                       std::optional<uint64_t> after);
  // The same for a call on an entry's key.
  History::Call& begin_in_order(std::string_view verb, History::Subject subject, uint64_t before,
                                std::optional<uint64_t> after);
  // `refusal` is the error that says that the key was not as the call needed it.
  template <typename T>
  Result<T> end(History::Call& call, Result<T> result, Error refusal);
  void note(Error error);

  World& world_;
  History& history_;
  Process& process_;
  bool asks_for_doubts_ = false;
  std::deque<InDoubt> doubts_;
  uint64_t walks_ = 0;
};

}  // namespace farlist::sim
