#include "cluster/recovery.h"

#include <set>
#include <thread>

#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "client/connect.h"
#include "directory/council.h"
#include "directory/records.h"
#include "directory/runners.h"
#include "fabric/connect.h"

namespace farlist {
namespace {

constexpr std::string_view kRequestKey = "recovery";
constexpr Nanos kTimeToReport = 3 * kSecond;
// Clients ignore a node's record unless its revision is above the last that they have read.
constexpr uint64_t kSpareRevisions = 16;

std::string report_prefix(const std::string& request) { return "reports/" + request + "/"; }

struct Members {
  ClusterSettings settings;
  std::map<NodeId, Registration> nodes;
  std::vector<Record> leases;
};

// Puts each value, as often as it takes to bring its key to the record's version.
Answer<void> put_up_to(Store& store, std::vector<Record> wanted) {
  for (size_t done = 0; done < wanted.size(); done += Directory::kLargestBundle) {
    const auto some = std::span(wanted).subspan(done).first(
        std::min(Directory::kLargestBundle, wanted.size() - done));
    std::vector<std::string> keys;
    for (const Record& record : some) keys.push_back(record.key);
    for (;;) {
      const Answer<std::vector<Record>> held = store.get_each(keys);
      FARLIST_TRY(held);
      std::vector<Record> due;
      for (size_t i = 0; i < some.size(); ++i) {
        const Record& now = (*held)[i];
        if (now.version < some[i].version || now.value != some[i].value) {
          due.push_back({now.key, some[i].value, now.version});
        }
      }
      if (due.empty()) break;
      FARLIST_TRY(store.put_each(due, {}));
    }
  }
  return {};
}

// A node that does not report has seen nothing that etcd lacks, or is silent.
Answer<Members> gather_members(ClusterDirectory& directory) {
  const std::string request = std::to_string(fabric::draw_id());
  FARLIST_TRY(put_up_to(directory.store(), {{std::string(kRequestKey), request}}));
  std::this_thread::sleep_for(std::chrono::nanoseconds(kTimeToReport));
  const Answer<std::vector<Record>> reports = directory.store().list(report_prefix(request));
  const Answer<std::vector<Registration>> recorded = directory.registrations();
  Answer<ClusterSettings> settings = directory.required_settings();
  FARLIST_TRY(reports);
  FARLIST_TRY(recorded);

  Members members;
  for (const Registration& one : *recorded) members.nodes[one.node.id] = one;
  for (const Record& report : *reports) {
    const std::vector<std::string> lines = absl::StrSplit(report.value, '\n');
    uint64_t revision = 0;
    if (lines.size() != 5 || !parse_decimal(lines[3], revision))
      return failure("a report is damaged");
    const Answer<ClusterSettings> its = records::decode_settings({"", lines[0], 1});
    const Answer<Registration> one = records::decode_registration({lines[1], lines[2], revision});
    FARLIST_TRY(its);
    FARLIST_TRY(one);
    if (settings && settings->cluster_id != its->cluster_id) {
      return failure("node {} at {} is of another cluster", one->node.id, one->node.endpoint);
    }
    settings = its;
    members.nodes[one->node.id] = *one;
    members.leases.push_back({LeaseRecord::key(one->node.id), lines[4]});
  }
  FARLIST_TRY(settings.and_then(check_versions));
  members.settings = *settings;
  members.settings.bootstrapped = true;
  return members;
}

// By home. It fails unless each has a pair that serves.
Answer<std::vector<Route>> find_pairs(const std::vector<Inventory>& inventories) {
  std::map<NodeId, std::vector<FenceKey>> keys;
  for (const Inventory& node : inventories) keys[node.node.id] = node.keys;
  const auto key_at = [&](Site site) {
    return site.region < keys[site.node].size() ? keys[site.node][site.region] : FenceKey();
  };
  std::vector<Route> routes;
  for (const Inventory& node : inventories) {
    for (size_t region = 0; region < node.keys.size(); ++region) {
      const Copy copy{{node.node.id, static_cast<RegionId>(region)}, node.keys[region]};
      if (copy.key.state() < FenceKey::kStandby) continue;
      routes.resize(std::max<size_t>(routes.size(), copy.key.home() + 1));
      const std::optional<Route> route = Route::of(copy);
      if (!route || (route->filling() && route->at.primary == copy.site)) continue;
      Route& best = routes[route->home];
      if (route->serial() > best.serial()) best = *route;
    }
  }
  for (size_t home = 0; home < routes.size(); ++home) {
    const Placement& at = routes[home].at;
    // Their epochs and stages may differ, in the midst of a renewal or of an earlier recovery.
    const auto names = [&](Site one, Site other) {
      const FenceKey key = key_at(one);
      return key.placement(one) && key.home() == home && key.partner() == other;
    };
    if (!names(at.primary, at.mirror) || (at.mirror.exists() && !names(at.mirror, at.primary))) {
      return failure("home {} has no pair that serves and answers. Nothing changed", home);
    }
  }
  return routes;
}

// Step 3. Gives the home's new placement.
Task<std::optional<Route>> move_on(Memory& memory, Filler& filler, Route route) {
  Regions& regions = memory.regions();
  const Route next{route.home, {route.at.epoch + 2, route.at.primary, route.at.mirror}};
  const Examination found = co_await regions.examine(route);
  std::vector<Copy> copies(1, found.primary.copy);
  if (route.mirrored()) copies.push_back(found.mirror.copy);
  for (Copy& copy : copies) {
    const std::optional<Route> its = Route::of(copy, route.at.epoch);
    const Site partner = copy.site == route.at.primary ? route.at.mirror : route.at.primary;
    if (!its || its->home != route.home || copy.key.partner() != partner) co_return std::nullopt;
    if (its->stage != Stage::kRecorded || !route.mirrored()) continue;
    const Route stays = its->staying();  // B8
    const Copy staying = copy.site == stays.at.primary ? stays.primary() : stays.mirror();
    if (const bool done = co_await regions.rekey(copy, staying.key); !done) co_return std::nullopt;
    copy = staying;
  }
  if (route.filling()) {
    const bool full = co_await filler.fill(route.primary(), route.mirror());
    if (!full) co_return std::nullopt;
  }
  Batch batch(memory.batcher());
  for (const Copy& copy : copies) {
    const Copy opened = copy.site == next.at.primary ? next.primary() : next.mirror();
    batch.add(copy, kTimeless)
        .write(header::kStandby, StandbyNote(next.at).word())
        .cas(header::kFenceKey, copy.key.word(), opened.key.word());
  }
  if (const bool served = co_await batch.run(); !served) co_return std::nullopt;
  co_return next;
}

// Step 2. Gives the new generation.
Answer<uint64_t> raise_marks(Store& store, Ledgers& ledgers, const Seats& seats) {
  const Answer<Record> held = store.get(etcd::kGenerationKey);
  FARLIST_TRY(held);
  const auto read = [&](const Seat& seat) -> Answer<Mark> {
    const auto words = ledgers.read_all({seat}, ledger::kMark, kSecond);
    if (words.empty()) return failure("node {} has fallen silent. Run this again", seat.node);
    return Mark{words.begin()->second};
  };
  uint64_t generation = held->version;
  for (const Seat& seat : seats) {
    const Answer<Mark> mark = read(seat);
    FARLIST_TRY(mark);
    generation = std::max(generation, etcd::generation_of(mark->count()));
  }
  // No state has the last count of a generation, and one of the next stands for it.
  const Mark last = Mark::of({.count = etcd::first_count_of(generation + 2) - 1});
  for (const Seat& seat : seats) {
    for (Answer<Mark> mark = read(seat); !mark || mark->word != last.word; mark = read(seat)) {
      FARLIST_TRY(mark);
      if (mark->word > last.word) return failure("another `recover` is running");
      ledgers.cas(seat, ledger::kMark, mark->word, last.word);
    }
  }
  return generation + 2;
}

}  // namespace

Answer<void> report_if_asked(Store& unheeding, const ClusterSettings& settings,
                             const Registration& self, const LeaseRecord& lease) {
  const Answer<Record> request = unheeding.get(kRequestKey);
  FARLIST_TRY(request);
  if (request->version == 0) return {};
  const NodeInfo& node = self.node;
  FARLIST_TRY(unheeding.put(
      report_prefix(request->value) + std::to_string(node.id),
      fmt::format("{}\n{}\n{}\n{}\n{}", records::encode(settings), records::node_key(node.id),
                  records::encode(self), node.revision, lease.encode()),
      0));
  return {};
}

Answer<size_t> recover_directory(const std::string& cluster, const std::string& secret_file) {
  const Answer<Location> location = Location::resolve(cluster);
  FARLIST_TRY(location);
  const Answer<std::string> secret = location->read_secret(secret_file);
  const auto directory = location->open_directory(secret_file, Heed::kNothing);
  auto unused = location->open_directory(secret_file, Heed::kNothing);
  FARLIST_TRY(secret);
  FARLIST_TRY(directory);
  FARLIST_TRY(unused);
  Store& store = (*directory)->store();
  const Answer<Members> members = gather_members(**directory);
  FARLIST_TRY(members);
  const ClusterSettings& settings = members->settings;
  if (!has_leases(*location, settings)) return failure("this needs a cluster on TCP and etcd");

  auto transport = fabric::make_tcp_transport(settings.cluster_id, *secret);
  const auto ledgers = Ledgers::over_tcp(settings.cluster_id, *secret);
  FARLIST_TRY(transport);
  FARLIST_TRY(ledgers);
  Engine engine(std::move(*transport), make_inline_runner(std::move(*unused)),
                {.geometry = Geometry(settings.region_bytes),
                 .seed = fabric::draw_id(),
                 .between_machines = true});
  Memory& memory = engine.memory();
  Filler filler(memory.batcher(), memory.homes(), memory.geometry());
  memory.batcher().rtt().never_be_hasty();
  std::vector<NodeInfo> nodes;
  for (const auto& [id, one] : members->nodes) {
    if (!one.node.ended) memory.batcher().introduce(nodes.emplace_back(one.node));
  }

  std::vector<Inventory> answered = engine.run(memory.regions().inventory(nodes));
  Seats seats;
  for (const Inventory& one : answered) seats.push_back(Seat::of(one.node));
  std::set<std::string> silent;
  for (const NodeInfo& node : nodes) {
    if (std::ranges::count(seats, node.id, &Seat::node) == 0) silent.insert(node.machine);
  }
  if (silent.size() > 1 || answered.size() < 2) {
    return failure("the machines {} do not answer. Nothing changed", fmt::join(silent, ", "));
  }
  FARLIST_TRY(find_pairs(answered));
  const Answer<uint64_t> generation = raise_marks(store, **ledgers, seats);
  FARLIST_TRY(generation);
  const Answer<std::vector<Route>> pairs =
      find_pairs(engine.run(memory.regions().inventory(nodes)));
  FARLIST_TRY(pairs);

  std::vector<Record> wanted = members->leases;
  wanted.push_back({std::string(records::kSettingsKey), records::encode(settings)});
  for (const auto& [id, one] : members->nodes) {
    wanted.push_back(
        {records::node_key(id), records::encode(one), one.node.revision + kSpareRevisions});
  }
  for (const Route& pair : *pairs) {
    const std::optional<Route> next = engine.run(move_on(memory, filler, pair));
    if (!next) return failure("home {} has just failed over. Run this again", pair.home);
    wanted.push_back({records::home_key(pair.home), records::encode(next->at), next->at.epoch});
  }
  Council council{settings.cluster_id};
  std::set<std::string> seated;
  for (const Seat& seat : seats) {
    if (seated.size() == Council::kSeats || !seated.insert(seat.peer.machine).second) continue;
    council.seats.push_back(seat);
  }
  wanted.push_back({std::string(kCouncilKey), council.encode()});
  FARLIST_TRY(put_up_to(store, std::move(wanted)));
  FARLIST_TRY(put_up_to(store, {{std::string(etcd::kGenerationKey), "rebuilt", *generation}}));
  return pairs->size();
}

}  // namespace farlist
