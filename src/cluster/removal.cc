#include "cluster/removal.h"

#include <map>

#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "base/wait_until.h"
#include "client/connect.h"
#include "cluster/etcd_view.h"
#include "directory/binding.h"
#include "directory/etcd_store.h"
#include "directory/location.h"
#include "directory/rebased_store.h"
#include "directory/records.h"
#include "membership/lease_record.h"
#include "membership/waiting.h"

namespace farlist {
namespace {

Answer<std::unique_ptr<Store>> open_unheeding(const std::string& cluster) {
  return Location::resolve(cluster).and_then(
      [](const Location& location) { return location.open_store("", Heed::kNothing); });
}

// One for each member of etcd, if there are several.
std::vector<std::string> urls_of_members(const std::string& url) {
  std::vector<std::string> urls = Location::resolve(url).value_or(Location()).etcd_members();
  if (urls.size() == 1) return {};
  for (std::string& one : urls)
    one = fmt::format("{}{}{}", kEtcdScheme, one, url.substr(url.rfind('/')));
  return urls;
}

// A line for each node of the last cluster that was founded: its id, a tab, and its place.
constexpr std::string_view kFormerIdsKey = "~ids";
static_assert(kFormerIdsKey.front() == Store::kLastingPrefix);

std::string former_place_of(const NodeInfo& node) { return node.machine + '\t' + node.endpoint; }

// A damaged record must not keep a cluster from being removed, and is left out.
Record note_ids(const std::vector<Record>& nodes) {
  Record ids{std::string(kFormerIdsKey)};
  for (const Record& record : nodes) {
    const Answer<Registration> one = records::decode_registration(without_base(record));
    if (!one || one->node.given_up) continue;
    ids.value += fmt::format("{}\t{}\n", one->node.id, former_place_of(one->node));
  }
  return ids;
}

Answer<ClusterSettings> remove_at(const std::string& url, const std::optional<Phase>& only_in,
                                  std::optional<fabric::ClusterId> only = std::nullopt) {
  const auto store = open_unheeding(url);
  FARLIST_TRY(store);
  const Answer<Record> held = (*store)->get(records::kSettingsKey);
  FARLIST_TRY(held);
  if (held->version == 0) return failure("etcd holds no cluster of this name");
  Answer<ClusterSettings> settings = records::decode_settings(without_base(*held));
  FARLIST_TRY(settings);
  FARLIST_TRY(check_binding(settings->cluster_id));
  if (only && settings->cluster_id != *only) return failure("another cluster has its name");
  if (only_in && settings->phase != *only_in) return failure("another command has taken over");
  std::vector<Record> lasting{{Tombstone::key(settings->cluster_id)}};
  if (settings->bootstrapped) {
    const Answer<std::vector<Record>> nodes = (*store)->list(records::kNodePrefix);
    FARLIST_TRY(nodes);
    lasting.push_back(note_ids(*nodes));
  }
  FARLIST_TRY((*store)->replace_all(*held, lasting));
  const auto has_it = [&](const std::string& one) {
    return Tombstone(one, settings->cluster_id).is_there();
  };
  if (has_it(url) || std::ranges::any_of(urls_of_members(url), has_it)) return settings;
  return failure("etcd has not confirmed that the cluster is removed");
}

// A process that runs may have made a write that never counted, so its word is asked for, and not
// its mark.
Answer<void> check_none_refuses(Store& store, Ledgers& ledgers) {
  const Answer<std::vector<Record>> nodes = store.list(records::kNodePrefix);
  FARLIST_TRY(nodes);
  Seats seats;
  for (const Record& record : *nodes) {
    const Answer<Registration> one = records::decode_registration(without_base(record));
    if (one && one->node.ledger != 0) seats.push_back(Seat::of(one->node));
  }
  std::vector<NodeId> refusing;
  const auto none_refuses = [&] {
    Ledgers::Words views = ledgers.read_all(seats, EtcdView::kOffset, kSecond);
    refusing.clear();
    for (const Seat& seat : seats) {
      if (views[seat.ledger] == EtcdView::kRefused) refusing.push_back(seat.node);
    }
    return refusing.empty();
  };
  // A node takes a moment to notice that the right etcd is back.
  if (wait_until(3 * kSecond, none_refuses, kSecond / 4)) return {};
  return failure(
      "nodes {} are running, and refuse etcd, which is not as they last saw it. `farlist recover` "
      "brings their lists back",
      fmt::join(refusing, ", "));
}

}  // namespace

// `remove_cluster` tells of a cluster that cannot be read, and needs no secret.
Answer<void> check_no_way_back(const std::string& url, const std::string& secret_file) {
  const Answer<Location> location = Location::resolve(url);
  FARLIST_TRY(location);
  const auto store = open_unheeding(url);
  FARLIST_TRY(store);
  const Answer<Record> held = (*store)->get(records::kSettingsKey);
  FARLIST_TRY(held);
  const Answer<ClusterSettings> settings = records::decode_settings(without_base(*held));
  if (!settings) return {};
  const Answer<Waiters> waiters = Waiters::survey(
      **store, [&](NodeId, const Wait& wait) { return wait.cluster == settings->cluster_id; });
  FARLIST_TRY(waiters);
  Answer<void> verdict;
  if (!waiters->empty()) {
    verdict = failure("the lists need not be lost. {}", waiters->describe());
  } else if (const auto ledgers = open_ledgers(*location, secret_file, *settings);
             ledgers && *ledgers) {
    verdict = check_none_refuses(**store, **ledgers);
  }
  if (verdict) return {};
  return failure(
      "{}. Nothing changed. Only if the lists are no longer wanted, stop those nodes first",
      verdict.error());
}

// A store that heeds no council takes the member with the highest revision, which may have parted
// from the others. A phase names its run, so only the state that the run has used can be in it. The
// nodes may look for the tombstone in any state, so all others get it afterwards.
Answer<ClusterSettings> remove_cluster(const std::string& url,
                                       const std::optional<Phase>& only_in) {
  const std::vector<std::string> members = urls_of_members(url);
  Answer<ClusterSettings> removed = remove_at(url, only_in);
  for (size_t i = 0; !removed && only_in && i < members.size(); ++i) {
    if (const auto there = remove_at(members[i], only_in)) removed = there;
  }
  FARLIST_TRY(removed);
  for (const std::string& member : members)
    std::ignore = remove_at(member, std::nullopt, removed->cluster_id);
  return removed;
}

// A backup of etcd may show that phase of a cluster that has long been trading. So the council must
// confirm the state, which it is asked to do for any answer about a home (C1).
Answer<bool> remove_if_half_restored(ClusterDirectory& directory, const std::string& url) {
  const Answer<std::optional<ClusterSettings>> settings = directory.settings();
  FARLIST_TRY(settings);
  const ClusterSettings held = settings->value_or(ClusterSettings());
  if (!held.bootstrapped || held.phase.kind != Phase::kRestoring) return false;
  FARLIST_TRY(check_versions(held));
  if (const Answer<Placement> confirmed = directory.placement(0); !confirmed) {
    return failure(
        "etcd shows a restore that was cut short, but the nodes do not confirm that: {}. See "
        "`farlist status`, or, if they have lost their memory, `farlist down --help`",
        confirmed.error());
  }
  FARLIST_TRY(remove_cluster(url, held.phase));
  release_binding();
  return true;
}

Answer<NodeId> add_node_as_before(ClusterDirectory& directory, const Registration& newcomer) {
  const Answer<Record> noted = directory.store().get(kFormerIdsKey);
  FARLIST_TRY(noted);
  std::map<NodeId, int> ranks;  // Zero for an id that nobody had.
  const std::vector<std::string> lines = absl::StrSplit(noted->value, '\n');
  for (const std::string& line : lines) {
    const size_t tab = line.find('\t');
    if (NodeId id = 0; parse_decimal(line.substr(0, tab), id)) {
      ranks[id] = line.substr(tab + 1) == former_place_of(newcomer.node) ? -1 : 1;
    }
  }
  return directory.add_node(newcomer, [&](NodeId id) { return ranks[id]; });
}

}  // namespace farlist
