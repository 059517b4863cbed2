#include "sim/witnesses/stage.h"

#include "directory/etcd_store.h"
#include "directory/records.h"
#include "membership/fate.h"

namespace farlist::witnesses {
namespace {

// Shows the judge which state of etcd has given each answer of the shipped store.
class JudgedStore final : public Store {
 public:
  JudgedStore(Stage& stage, Process& process, Heed::Kind heed,
              std::shared_ptr<const State*> latest_lease)
      : stage_(stage), host_(process.host()), heed_(heed), latest_lease_(std::move(latest_lease)) {
    auto caller = std::make_unique<Etcd::Caller>(stage.etcd, process);
    caller_ = caller.get();
    const auto connect = [&](fabric::ClusterId /*cluster*/) { return stage.open_ledgers(process); };
    shipped_ = make_etcd_store(
        {std::move(caller), connect, process.sightings(), [&] { return stage.draw_unique(); }},
        "etcd://sim", std::string(Etcd::kRoot), heed);
  }

  Answer<Record> get(std::string_view key) override {
    return judged(key, [&] { return shipped_->get(key); });
  }
  Answer<std::vector<Record>> list(std::string_view prefix) override {
    return judged(prefix, [&] { return shipped_->list(prefix); });
  }
  Answer<std::vector<Record>> get_each(std::span<const std::string> keys) override {
    return judged(keys.empty() ? "" : keys.front(), [&] { return shipped_->get_each(keys); });
  }
  Answer<std::vector<Record>> put_each(std::span<const Record> records,
                                       std::span<const Record> guards) override {
    return judged(records.front().key, [&] { return shipped_->put_each(records, guards); });
  }
  Answer<void> put_untraced(const Record& record) override {
    return shipped_->put_untraced(record);
  }

 private:
  template <typename Call>
  std::invoke_result_t<Call> judged(std::string_view key, const Call& call) {
    const Judge::Start start = stage_.judge.start();
    caller_->watch(key);
    auto answer = call();
    if (!answer) {
      stage_.timeline.trace("a call from host {} about {} fails: {}", host_, key, answer.error());
      if (answer.error().starts_with("etcd has gone back")) {
        ++stage_.tally[Rare::kOldDirectoryRefused];
      }
      return answer;
    }
    const bool is_lease = key.starts_with(records::kLeasePrefix);
    if (is_lease) *latest_lease_ = caller_->answering_state();
    if (heed_ == Heed::kCouncil &&
        (is_lease || key == kCouncilKey || key.starts_with(records::kHomePrefix))) {
      const State& state = *caller_->answering_state();
      if (stage_.etcd.has_been_put_back())
        stage_.timeline.trace("host {} believes revision {} about {}", host_, state.revision, key);
      stage_.judge.check_directory(start, state);
    }
    return answer;
  }

  Stage& stage_;
  const Host host_;
  const Heed::Kind heed_;
  std::shared_ptr<const State*> latest_lease_;
  Etcd::Caller* caller_;
  std::unique_ptr<Store> shipped_;
};

}  // namespace

Stage::Stage(uint64_t seed, bool traced, size_t etcd_members, Network::Router router)
    : timeline(seed, traced),
      network(timeline, std::move(router)),
      etcd(timeline, network, etcd_members,
           [this](const Record& record) { judge.note_record(record); }) {}

std::unique_ptr<Ledgers> Stage::open_ledgers(Process& process) {
  return std::make_unique<Ledgers>(kCluster, std::make_unique<Link>(network, process));
}

Stage::Directory Stage::open_directory(Process& process, Heed::Kind heed) {
  const auto latest_lease = std::make_shared<const State*>();
  return {latest_lease, std::make_unique<ClusterDirectory>(
                            std::make_unique<JudgedStore>(*this, process, heed, latest_lease))};
}

Answer<void> Stage::retire_process(Process& process, const Directory& directory,
                                   const NodeInfo& named, EtcdIs etcd_is, ProcessIs said) {
  if (etcd_is == EtcdIs::kTrusted) judge.note_word(named);
  timeline.trace("the fence of node {} (process {}) begins", named.id, named.incarnation);
  judge.note_fence_begun(named);
  const Answer<void> fenced =
      fence(*directory, *open_ledgers(process), named, check_grounds, etcd_is, said);
  timeline.trace("the fence of node {}: {}", named.id, fenced ? "complete" : fenced.error());
  if (!fenced) ++tally[Rare::kFenceRefused];
  FARLIST_TRY(fenced);
  judge.note_fence(named, **directory.latest_lease);
  return said == ProcessIs::kEnded ? directory->declare_exited(named)
                                   : directory->declare_ended(named);
}

}  // namespace farlist::witnesses
