// A read-only client, for `status` and `check`. It reads whichever copy of a home it can find,
// under the fence key that the copy has, so it needs no repair and starts none. What it reads is
// not a snapshot and may be stale, so no change to memory may rely on it, unless the home is alone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "client/engine.h"
#include "directory/cluster_directory.h"
#include "inspect/copy_reader.h"
#include "membership/quorums.h"
#include "mirror/protection.h"

namespace farlist {

class Observer {
 public:
  // Reads one home. Returns false, to be retried, if a copy has moved or did not answer.
  using Visit = std::function<Task<bool>(HomeId)>;

  // Work for another thread while the nodes are being greeted. There may be no ledgers.
  using Errand = std::function<Answer<void>(ClusterDirectory&, Ledgers*)>;

  static Answer<Observer> connect(const std::string& cluster, const std::string& secret_file,
                                  const Errand& meanwhile = nullptr);

  // Finds out which nodes answer, and what their regions hold.
  Answer<void> refresh();
  // Refreshes, and then visits each home that has a copy. Returns the homes that were not read and
  // are not lost, as of the last refresh.
  Answer<std::set<HomeId>> for_each_home(const Visit& visit, size_t at_once = 4);

  // These describe the cluster as of the last refresh.
  const std::vector<Registration>& nodes() const { return nodes_; }
  const std::vector<Registration>& witnesses() const { return witnesses_; }
  bool answers(NodeId node) const { return !keys_[node].empty(); }
  std::optional<fabric::Refusal> refusal(NodeId node) const {
    return engine_->transport().refusal(node);
  }
  const Homes& homes() const { return engine_->memory().homes(); }
  Copies copies(HomeId home) const;
  Protection protection(HomeId home) const;
  bool is_filling(HomeId home) const { return sighting(home).is_filling(); }
  bool is_being_renewed(HomeId home) const { return sighting(home).is_being_renewed(); }

  ClusterDirectory& directory() { return *directory_; }
  Ledgers* ledgers() { return ledgers_.get(); }
  bool has_leases() const { return ledgers_ != nullptr; }
  // Requires `has_leases`. The nodes that answered at the last refresh count as answering.
  Answer<Quorums> survey_quorums(std::optional<NodeId> as_if_ended = {});

  // Reads all of a copy, and each of its blocks in one chain. False if it stays silent, or has
  // another fence key by the end.
  bool read_whole(Copy copy, std::span<uint64_t> words);

  // The only two that change the cluster: see Repair, which looks for itself.
  bool record_unproven(HomeId home);
  bool decide_unproven(HomeId home, Repair::Verdict verdict);

  // See copy_reader.h.
  Task<std::optional<SlotSample>> read(Copy copy, uint32_t first, uint32_t step) {
    return read_slots(engine_->memory(), copy, first, step);
  }
  Task<std::optional<std::vector<Fan>>> read_fans(Copy copy) {
    return farlist::read_fans(engine_->memory(), copy);
  }

  const BlockRange& range() const { return engine_->memory().geometry().slots(); }
  const Geometry& geometry() const { return engine_->memory().geometry(); }
  Batcher& batcher() const { return engine_->memory().batcher(); }
  template <typename T>
  T run(Task<T> task) {
    return engine_->run(std::move(task));
  }
  Random& random() const { return engine_->memory().random(); }

 private:
  Observer(std::unique_ptr<Engine> engine, std::unique_ptr<ClusterDirectory> directory,
           std::unique_ptr<Ledgers> ledgers, bool on_this_host)
      : engine_(std::move(engine)),
        directory_(std::move(directory)),
        ledgers_(std::move(ledgers)),
        on_this_host_(on_this_host) {}

  Task<> read_fence_keys(std::vector<NodeInfo> nodes);
  Task<> await_renewals();
  Task<> look_again(HomeId home);
  FenceKey key_at(Site site) const;
  Sighting sighting(HomeId home) const;
  Task<> visit_all(const Visit& visit, size_t at_once, std::vector<HomeId>& homes);
  Task<> visit_some(const Visit& visit, std::vector<HomeId>& due, std::vector<HomeId>& failed);

  std::unique_ptr<Engine> engine_;
  std::unique_ptr<ClusterDirectory> directory_;
  std::unique_ptr<Ledgers> ledgers_;
  bool on_this_host_;
  std::vector<Registration> nodes_;
  std::vector<Registration> witnesses_;
  std::vector<std::vector<FenceKey>> keys_;  // By node and region. Empty if it is silent.
  // The three regions of each home that was looked at again since those keys were read.
  absl::flat_hash_map<HomeId, std::array<Copy, 3>> second_looks_;
};

}  // namespace farlist
