#include "directory/cluster_directory.h"

#include <algorithm>

#include "base/check.h"
#include "directory/records.h"

namespace farlist {
namespace {

// A read-modify-write of one key, which retries if another writer gets in between.
template <typename Change>
Answer<void> update(Store& store, std::string_view key, const Change& change) {
  for (Answer<Record> held = store.get(key);;) {
    const Answer<std::string> wanted = held.and_then(change);
    FARLIST_TRY(wanted);
    if (held->value == *wanted) return {};
    held = store.put(key, *wanted, held->version);
  }
}

template <typename T>
Answer<std::optional<T>> decode_if_present(const Answer<Record>& record,
                                           Answer<T> (*decode)(const Record&)) {
  if (record && record->version == 0) return std::nullopt;
  return record.and_then(decode);
}

template <typename Change>
Answer<void> change_node(Store& store, NodeId id, const Change& change) {
  return update(store, records::node_key(id), [&](const Record& record) -> Answer<std::string> {
    if (record.version == 0) return failure("there is no node {}", id);
    return records::decode_registration(record).map([&](Registration registration) {
      change(registration.node);
      return records::encode(registration);
    });
  });
}

NodeId id_of(const Registration& registration) { return registration.node.id; }

}  // namespace

Answer<std::vector<Placement>> ClusterDirectory::placements() {
  const Answer<std::vector<Record>> listed = store_->list(records::kHomePrefix);
  FARLIST_TRY(listed);
  std::vector<Placement> placements(listed->size());
  for (const Record& record : *listed) {
    const Answer<HomeId> home = records::decode_home(record);
    const Answer<Placement> placement = records::decode_placement(record);
    FARLIST_TRY(home);
    FARLIST_TRY(placement);
    if (*home >= placements.size()) placements.resize(*home + 1);
    placements[*home] = *placement;
  }
  // A listing can miss a home that was made meanwhile, and yet show a later one.
  for (size_t home = 0; home < placements.size(); ++home) {
    if (placements[home].epoch != 0) continue;
    const Answer<Placement> missed = placement(home);
    FARLIST_TRY(missed);
    placements[home] = *missed;
  }
  return placements;
}

Answer<Placement> ClusterDirectory::placement(HomeId home) {
  return store_->get(records::home_key(home)).and_then(records::decode_placement);
}

Answer<Placement> ClusterDirectory::advance(HomeId home, const Placement& next) {
  FARLIST_CHECK(home < kMaxHomes && next.epoch != 0);
  return store_->put(records::home_key(home), records::encode(next), next.epoch - 1)
      .and_then(records::decode_placement);
}

Answer<std::optional<ClusterSettings>> ClusterDirectory::settings() {
  return decode_if_present(store_->get(records::kSettingsKey), records::decode_settings);
}

Answer<ClusterSettings> ClusterDirectory::required_settings() {
  const Answer<std::optional<ClusterSettings>> held = settings();
  FARLIST_TRY(held);
  if (!*held) return failure("the directory holds no such cluster; `farlist init` founds one");
  return **held;
}

Answer<ClusterSettings> ClusterDirectory::propose(const ClusterSettings& settings) {
  return store_->put(records::kSettingsKey, records::encode(settings), 0)
      .and_then(records::decode_settings);
}

Answer<void> ClusterDirectory::mark_bootstrapped() {
  return update(*store_, records::kSettingsKey, [](const Record& record) {
    return records::decode_settings(record).map([](ClusterSettings settings) {
      settings.bootstrapped = true;
      return records::encode(settings);
    });
  });
}

Answer<std::vector<Registration>> ClusterDirectory::registrations() {
  const Answer<std::vector<Record>> listed = store_->list(records::kNodePrefix);
  FARLIST_TRY(listed);
  std::vector<Registration> all;
  all.reserve(listed->size());
  for (const Record& record : *listed) {
    Answer<Registration> registration = records::decode_registration(record);
    FARLIST_TRY(registration);
    all.push_back(std::move(*registration));
  }
  std::ranges::sort(all, {}, id_of);
  return all;
}

Answer<std::optional<Registration>> ClusterDirectory::registration(NodeId node) {
  return decode_if_present(store_->get(records::node_key(node)), records::decode_registration);
}

Answer<std::vector<NodeInfo>> ClusterDirectory::nodes() {
  return registrations().map([](std::vector<Registration> all) {
    std::vector<NodeInfo> nodes;
    nodes.reserve(all.size());
    for (Registration& one : all) {
      if (one.node.regions != 0) nodes.push_back(std::move(one.node));
    }
    return nodes;
  });
}

Answer<NodeInfo> ClusterDirectory::node(NodeId id) {
  const Answer<std::optional<Registration>> found = registration(id);
  FARLIST_TRY(found);
  if (!*found) return failure("there is no node {}", id);
  return (*found)->node;
}

Answer<NodeInfo> ClusterDirectory::call(const NodeInfo& seen) {
  FARLIST_TRY(change_node(*store_, seen.id, [&](NodeInfo& node) {
    if (node.revision == seen.revision) ++node.missed_calls;
  }));
  return node(seen.id);
}

Answer<NodeId> ClusterDirectory::add_node(const Registration& newcomer) {
  const Answer<std::vector<Registration>> known = registrations();
  FARLIST_TRY(known);
  const std::string value = records::encode(newcomer);  // Unique, since it names the process.
  for (NodeId id = 0; id < fabric::kMaxNodes; ++id) {
    if (std::ranges::binary_search(*known, id, {}, id_of)) continue;
    const Answer<Record> held = store_->put(records::node_key(id), value, 0);
    FARLIST_TRY(held);
    if (held->value == value) return id;
  }
  return failure("a cluster has at most {} nodes", fabric::kMaxNodes);
}

Answer<void> ClusterDirectory::put_node(Registration successor) {
  NodeInfo& node = successor.node;
  const auto succeed = [&](const Record& record) -> Answer<std::string> {
    if (record.version == 0) return records::encode(successor);
    const Answer<Registration> last = records::decode_registration(record);
    FARLIST_TRY(last);
    if (last->node.machine != node.machine) {
      return failure("node {} belongs to machine {}, not {}", node.id, last->node.machine,
                     node.machine);
    }
    if (last->node.regions > node.regions) {
      return failure("node {} had more memory before, and cannot shrink", node.id);
    }
    node.draining = last->node.draining;
    return records::encode(successor);
  };
  return update(*store_, records::node_key(node.id), succeed);
}

Answer<void> ClusterDirectory::set_draining(NodeId node, bool draining) {
  return change_node(*store_, node, [&](NodeInfo& info) { info.draining = draining; });
}

Answer<void> ClusterDirectory::answer_roll_call(const NodeInfo& seen) {
  return change_node(*store_, seen.id, [&](NodeInfo& node) {
    if (node.incarnation == seen.incarnation) node.missed_calls = 0;
  });
}

Answer<void> ClusterDirectory::declare_ended(const NodeInfo& seen) {
  return change_node(*store_, seen.id, [&](NodeInfo& node) {
    if (node.incarnation == seen.incarnation) node.ended = true;
  });
}

}  // namespace farlist
