// An etcd in memory, which evaluates the shipped store's transactions. It keeps every state that it
// has ever had, and any member can be put back to any of them.
#pragma once

#include <map>
#include <unordered_map>

#include <nlohmann/json_fwd.hpp>

#include "directory/council.h"
#include "directory/etcd_client.h"
#include "sim/witnesses/network.h"

namespace farlist::witnesses {

// A state of etcd, as the write that has led to it. All states make a tree.
struct State {
  struct Value {
    std::string bytes;
    uint64_t version = 0;
    std::string as_json;
  };

  const State* before = nullptr;
  uint64_t revision = 1;
  std::vector<std::pair<std::string, Value>> puts;
  Council council;
  uint64_t generation = 0;

  // Whether this is `other`, has grown from it, or was rebuilt after it (J5).
  bool has(const State& other) const;
};

class Etcd {
 public:
  static constexpr Host kHost = 63;
  static constexpr std::string_view kRoot = "/farlist/sim/";

  enum class Health : uint8_t { kSound, kSilent, kRefusesAll, kRefusesWrites };
  using Watcher = std::function<void(const Record&)>;

  // One store's way to the members. It tries them as the real client does.
  class Caller final : public EtcdCaller {
   public:
    Caller(Etcd& etcd, Process& process);

    Answer<void> call(const Request& request) override;
    Answer<void> call_once(const Request& request) override;
    Answer<void> call_all(const Request& request, const std::function<bool()>& enough) override;
    size_t members() const override { return etcd_.members_.size(); }
    size_t member() const override { return member_; }
    void turn_to(size_t member) override { member_ = member; }

    // From now on `answering_state` is the latest that has answered about this key.
    void watch(std::string_view key);
    const State* answering_state() const { return answering_state_; }

   private:
    Answer<void> try_member(const Request& request, Nanos timeout);
    Answer<void> ask(const Request& request, Nanos timeout);

    Etcd& etcd_;
    Process& process_;
    size_t member_;
    std::string watched_;
    const State* answering_state_ = nullptr;
  };

  // `watcher` is told of each record that is put.
  Etcd(Timeline& timeline, Network& network, size_t members, Watcher watcher);

  size_t logged_beats() const { return logged_beats_.size(); }
  const std::deque<State>& states() const { return states_; }
  const State& state(size_t member = 0) const { return *members_[member]->state; }
  size_t members() const { return members_.size(); }
  // The state that the marked write has made.
  const State& state_of(Mark mark) const { return *marked_.at(mark.word); }
  uint64_t transactions() const { return transactions_; }
  bool has_been_put_back() const { return has_been_put_back_; }

  void put_back(const State& state);
  // That member then goes on by itself, until all are put back.
  void put_back_one(size_t member, const State& state);

  Nanos slowness = 0;  // Added to each request.
  Health health = Health::kSound;

 private:
  struct Disk {
    const State* state;
    std::map<std::string, const State::Value*> values;
  };
  struct Test {
    std::string key;
    std::optional<uint64_t> version;  // Otherwise it tests the value.
    std::string value;
    bool wants_greater = false;
  };
  // A range, a put or a transaction.
  struct Step {
    enum Kind : uint8_t { kRange, kPut, kTransaction } kind = kTransaction;
    std::string key;
    std::string end_or_value;
    std::vector<Test> tests;
    std::vector<Step> success;
    std::vector<Step> failure;
    bool may_put = false;
  };
  using Puts = std::map<std::string, State::Value>;

  static Step parse(const nlohmann::json& transaction);
  static bool holds(const Test& test, const Disk& disk);
  static std::string evaluate(const Step& step, const Disk& disk, Puts& puts);
  static std::shared_ptr<Disk> disk_with(const State& state);
  const Step& parsed(const std::string& body);
  std::string run(const Step& transaction, size_t member);

  Timeline& timeline_;
  Network& network_;
  Watcher watcher_;
  std::deque<State> states_{1};
  // These leave no trace (L9), and so make no state. A disk that is put back loses them all.
  std::deque<State::Value> logged_beats_;
  std::vector<std::shared_ptr<Disk>> members_;
  std::unordered_map<std::string, Step> requests_;  // Most are made again and again.
  std::unordered_map<uint64_t, const State*> marked_;
  uint64_t transactions_ = 0;
  bool has_been_put_back_ = false;
};

}  // namespace farlist::witnesses
