#include "sim/witnesses/etcd.h"

#include <algorithm>

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "directory/rebased_store.h"

namespace farlist::witnesses {
namespace {

using nlohmann::json;

// As in directory/etcd_client.cc.
constexpr int kAttempts = 4;
constexpr Nanos kMaxTimeout = 8 * kSecond;

std::string bytes_of(const json& object, const char* name) {
  std::string bytes;
  FARLIST_CHECK(absl::Base64Unescape(object.value(name, ""), &bytes));
  return bytes;
}

}  // namespace

bool State::has(const State& other) const {
  if (generation > other.generation) return true;
  const State* state = this;
  while (state->revision > other.revision) state = state->before;
  return state == &other;
}

Etcd::Etcd(Timeline& timeline, Network& network, size_t members, Watcher watcher)
    : timeline_(timeline),
      network_(network),
      watcher_(std::move(watcher)),
      members_(members, disk_with(states_.front())) {}

std::shared_ptr<Etcd::Disk> Etcd::disk_with(const State& state) {
  auto disk = std::make_shared<Disk>(Disk{&state});
  for (const State* write = &state; write != nullptr; write = write->before) {
    for (const auto& [key, value] : write->puts) disk->values.try_emplace(key, &value);
  }
  return disk;
}

void Etcd::put_back(const State& state) {
  timeline_.trace("etcd is put back to revision {}", state.revision);
  has_been_put_back_ = true;
  std::ranges::fill(members_, disk_with(state));
}

void Etcd::put_back_one(size_t member, const State& state) {
  timeline_.trace("member {} of etcd is put back to revision {}", member, state.revision);
  has_been_put_back_ = true;
  members_[member] = disk_with(state);
}

Etcd::Step Etcd::parse(const json& transaction) {
  Step whole;
  const auto each = [&](const char* name, const auto& take) {
    if (transaction.contains(name)) std::ranges::for_each(transaction[name], take);
  };
  each("compare", [&](const json& test) {
    whole.tests.push_back({.key = bytes_of(test, "key"),
                           .value = bytes_of(test, "value"),
                           .wants_greater = test.value("result", "EQUAL") == "GREATER"});
    if (test["target"] == "VALUE") return;
    FARLIST_CHECK(test["target"] == "VERSION" && !test.contains("result"));
    whole.tests.back().version = std::stoull(test.value("version", "0"));
  });
  const auto step_of = [&](const json& step) {
    const json& inner = step.front();
    Step made = step.contains("request_txn") ? parse(inner)
                : step.contains("request_put")
                    ? Step{Step::kPut, bytes_of(inner, "key"), bytes_of(inner, "value")}
                    : Step{Step::kRange, bytes_of(inner, "key"), bytes_of(inner, "range_end")};
    whole.may_put |= made.may_put || made.kind == Step::kPut;
    return made;
  };
  each("success", [&](const json& step) { whole.success.push_back(step_of(step)); });
  each("failure", [&](const json& step) { whole.failure.push_back(step_of(step)); });
  // A transaction goes by the key that it reads first. One that is not ready for a refusal (J2)
  // only looks at which cluster a member has, and the store gives out nothing of that.
  whole.key = whole.success.empty() || whole.failure.empty() ? "" : whole.success.front().key;
  return whole;
}

const Etcd::Step& Etcd::parsed(const std::string& body) {
  const auto [known, is_new] = requests_.try_emplace(body);
  if (is_new) known->second = parse(json::parse(body));
  return known->second;
}

// Every test of an absent key's value fails.
bool Etcd::holds(const Test& test, const Disk& disk) {
  const auto found = disk.values.find(test.key);
  if (found == disk.values.end()) return test.version == 0;
  if (test.version) return test.version == found->second->version;
  return test.wants_greater ? found->second->bytes > test.value
                            : found->second->bytes == test.value;
}

// All tests see the state before the first put, and a read sees the puts before it.
std::string Etcd::evaluate(const Step& step, const Disk& disk, Puts& puts) {
  if (step.kind == Step::kPut) {
    const auto held = disk.values.find(step.key);
    const uint64_t version = held == disk.values.end() ? 1 : held->second->version + 1;
    const std::string as_json =
        fmt::format(R"({{"key":"{}","value":"{}","version":"{}","mod_revision":"{}"}})",
                    absl::Base64Escape(step.key), absl::Base64Escape(step.end_or_value), version,
                    disk.state->revision + 1);
    FARLIST_CHECK(puts.emplace(step.key, State::Value{step.end_or_value, version, as_json}).second);
    return R"("response_put":{})";
  }
  std::string list;
  const auto add = [&](const std::string& item) { (list += list.empty() ? "" : ",") += item; };
  if (step.kind == Step::kRange) {
    const std::string end = step.end_or_value.empty() ? step.key + '\0' : step.end_or_value;
    for (auto at = disk.values.lower_bound(step.key); at != disk.values.lower_bound(end); ++at) {
      if (!puts.contains(at->first)) add(at->second->as_json);
    }
    for (auto at = puts.lower_bound(step.key); at != puts.lower_bound(end); ++at) {
      add(at->second.as_json);
    }
    return R"("response_range":{"kvs":[)" + list + "]}";
  }
  const bool succeeded =
      std::ranges::all_of(step.tests, [&](const Test& test) { return holds(test, disk); });
  for (const Step& inner : succeeded ? step.success : step.failure) {
    const std::string answer = evaluate(inner, disk, puts);
    add(inner.kind == Step::kTransaction ? R"({"response_txn":{)" + answer + "}}"
                                         : "{" + answer + "}");
  }
  return fmt::format(R"("succeeded":{},"responses":[{}])", succeeded, list);
}

std::string Etcd::run(const Step& transaction, size_t member) {
  ++transactions_;
  Disk& disk = *members_[member];
  Puts puts;
  const std::string answer = evaluate(transaction, disk, puts);
  if (puts.size() == 1 && puts.begin()->first.substr(kRoot.size()).starts_with("beats/")) {
    disk.values[puts.begin()->first] = &logged_beats_.emplace_back(puts.begin()->second);
  } else if (!puts.empty()) {
    State& state = states_.emplace_back(State{disk.state,
                                              disk.state->revision + 1,
                                              {puts.begin(), puts.end()},
                                              disk.state->council,
                                              disk.state->generation});
    disk.state = &state;
    for (const auto& [key, value] : state.puts) {
      disk.values[key] = &value;
      const Record record = without_base({key.substr(kRoot.size()), value.bytes, value.version});
      if (record.key == etcd::kGenerationKey) state.generation = std::stoull(record.value);
      if (record.key == etcd::kHeadKey) {
        const etcd::Stored head{record, state.revision};
        marked_[Mark::of(etcd::Sighting::decode(1, {&head, 1}).value()).word] = &state;
      }
      if (record.key.starts_with(etcd::kHistoryPrefix)) continue;
      timeline_.trace("etcd, revision {}: {} = {}", state.revision, record.key, record.value);
      if (record.key == kCouncilKey) state.council = Council::decode(record).value();
      watcher_(record);
    }
  }
  return R"({"header":{"cluster_id":"1"},)" + answer + "}";
}

Etcd::Caller::Caller(Etcd& etcd, Process& process)
    : etcd_(etcd), process_(process), member_(etcd.timeline_.dice().below(etcd.members_.size())) {}

void Etcd::Caller::watch(std::string_view key) {
  watched_ = fmt::format("{}{}", kRoot, key);
  answering_state_ = nullptr;
}

Answer<void> Etcd::Caller::call(const Request& request) {
  Answer<void> served;
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    served = try_member(request, std::min(request.timeout << attempt, kMaxTimeout));
    if (served) break;
  }
  return served;
}

Answer<void> Etcd::Caller::call_once(const Request& request) {
  return try_member(request, request.timeout);
}

Answer<void> Etcd::Caller::call_all(const Request& request, const std::function<bool()>& enough) {
  std::vector<bool> answered(members());
  const size_t first = member_;
  int failures = 0;
  for (size_t turn = 0; turn < members() || !enough(); ++turn) {
    if (failures == kAttempts || std::ranges::count(answered, false) == 0) break;
    const size_t member = member_ = (first + turn) % members();
    if (answered[member]) continue;
    answered[member] = try_member(request, request.timeout << failures).has_value();
    if (!answered[member]) ++failures;
  }
  if (!enough()) return failure("no member of etcd would serve");
  return {};
}

Answer<void> Etcd::Caller::try_member(const Request& request, Nanos timeout) {
  Answer<void> served = ask(request, timeout);
  if (!served) member_ = (member_ + 1) % members();
  return served;
}

Answer<void> Etcd::Caller::ask(const Request& request, Nanos timeout) {
  Timeline& timeline = etcd_.timeline_;
  Network& network = etcd_.network_;
  const Nanos until = timeline.now() + timeout;
  const auto time_out = [&] {
    Fiber::sleep(until - timeline.now());
    return failure("it has not answered in time");
  };
  const auto is_open = [&] {
    return etcd_.health != Health::kSilent && network.carries_request(process_.host(), kHost);
  };
  const Step& transaction = etcd_.parsed(request.body());
  if (const Nanos delay = network.draw_delay(); delay < timeout && is_open()) {
    Fiber::sleep(delay);
  } else {
    // It may land long after it was given up.
    if (transaction.may_put && timeline.dice().one_in(2)) {
      timeline.after(timeline.dice().between(0, 3 * timeout),
                     [&etcd = etcd_, &transaction, host = process_.host(), member = member_] {
                       if (etcd.health != Health::kSound) return;
                       if (etcd.network_.carries_request(host, kHost))
                         etcd.run(transaction, member);
                     });
    }
    return time_out();
  }
  if (etcd_.health == Health::kRefusesAll ||
      (etcd_.health == Health::kRefusesWrites && transaction.may_put)) {
    return failure("it refuses");
  }
  const HttpAnswer answer{.status = 200, .body = etcd_.run(transaction, member_)};
  const State& state = etcd_.state(member_);
  const Nanos delay =
      network.draw_delay() + etcd_.slowness + (transaction.may_put ? 2 * kMillisecond : 0);
  if (delay >= timeout) return time_out();
  Fiber::sleep(delay);
  if (!network.carries_reply(process_.host(), kHost)) return time_out();
  Answer<void> accepted = request.accept(answer);
  if (accepted && transaction.key == watched_) answering_state_ = &state;
  return accepted;
}

}  // namespace farlist::witnesses
