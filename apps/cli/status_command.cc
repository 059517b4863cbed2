#include <memory>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cluster/local_cluster.h"
#include "cluster/survey.h"

namespace farlist::cli {
namespace {

using Json = nlohmann::ordered_json;

struct Arguments {
  std::string cluster;
  std::string secret_file;
  bool json = false;
};

const char* state(bool up) { return up ? "up" : "down"; }

// A stopped process counts as down. For a hidden one, which is in another pid namespace, that
// cannot be seen.
bool is_running(const Member& member) {
  return member.state == Member::State::kHidden ||
         member.process.identity().fate() == ProcessIdentity::Fate::kRunning;
}

Json describe(const std::vector<Member>& members) {
  Json all = Json::array();
  for (const Member& member : members) {
    all.push_back({{"id", all.size()},
                   {"pid", member.process.pid()},
                   {"local", member.process.alive()},
                   {"state", state(is_running(member))}});
  }
  return all;
}

Json describe(const NodeSurvey& surveyed) {
  const auto& [node, process] = surveyed.registration;
  return {{"id", node.id},
          {"machine", node.machine},
          {"pid", process.pid},
          {"local", Process(process).alive()},
          {"state", state(surveyed.up)},
          {"live_entries", surveyed.live_entries},
          {"homes", surveyed.homes},
          {"draining", node.draining},
          {"endpoint", node.endpoint},
          {"refusal", surveyed.refusal ? Json(fabric::tell_caller(*surveyed.refusal)) : Json()}};
}

Json describe(const Survey& survey) {
  Json nodes = Json::array();
  for (const NodeSurvey& node : survey.nodes) nodes.push_back(describe(node));
  const SlotCounts& slots = survey.slots;
  return {{"nodes", nodes},
          {"homes", survey.homes},
          {"homes_without_mirror", survey.homes_without_mirror},
          {"homes_lost", survey.homes_lost},
          {"lists_affected", survey.lists_affected},
          {"list_names_lost", survey.list_names_lost},
          {"slots",
           {{"total", slots.total},
            {"live", slots.live},
            {"awaiting_reuse", slots.awaiting_reuse},
            {"free", slots.free}}}};
}

// Adds what is known only on the machine that runs the cluster.
Answer<void> add_local_facts(const LocalCluster& cluster, Json& status) {
  for (Json& node : status["nodes"]) {
    // The directory has the pid that the node has in its own pid namespace.
    const Answer<Member> member = cluster.node(node["id"]);
    FARLIST_TRY(member);
    if (member->state == Member::State::kInReach) {
      node["pid"] = member->process.pid();
      node["local"] = true;
    }
    const NodeCounters served = cluster.counters(node["id"]);
    node["messages"] = served.messages;
    node["verbs"] = served.verbs;
  }
  const Answer<std::vector<Member>> janitors = cluster.janitors();
  FARLIST_TRY(janitors);
  status["janitors"] = describe(*janitors);
  const Answer<std::vector<Member>> etcd_members = cluster.etcd_members();
  FARLIST_TRY(etcd_members);
  status["etcd_members"] = describe(*etcd_members);
  return {};
}

std::string text_of(const Json& value) {
  return value.is_string() ? value.get<std::string>() : value.dump();
}

// The rows are objects with the same keys, which head the columns.
void print_table(std::string_view title, const Json& rows) {
  if (rows.empty()) return;
  std::vector<std::string> lines(1 + rows.size());
  for (const auto& column : rows.front().items()) {
    std::vector<std::string> cells = {column.key() == "id" ? std::string(title) : column.key()};
    for (const Json& row : rows) cells.push_back(text_of(row[column.key()]));
    const size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    for (size_t i = 0; i < cells.size(); ++i) {
      lines[i] += fmt::format("{}{:>{}}", lines[i].empty() ? "" : "  ", cells[i], width);
    }
  }
  fmt::print("{}\n\n", fmt::join(lines, "\n"));
}

void print_for_people(const Survey& survey, const Json& status) {
  Json nodes = status["nodes"];
  for (Json& node : nodes) node.erase("refusal");
  print_table("node", nodes);
  print_table("janitor", status.value("janitors", Json()));
  print_table("etcd", status.value("etcd_members", Json()));
  const SlotCounts& slots = survey.slots;
  fmt::print("Slots: {} in all; {} live, {} awaiting reuse, {} free.\n", slots.total, slots.live,
             slots.awaiting_reuse, slots.free);
  fmt::print("Homes: {} in all; {} without a mirror, {} lost.\n", survey.homes,
             survey.homes_without_mirror, survey.homes_lost);
  for (const NodeSurvey& surveyed : survey.nodes) {
    if (!surveyed.refusal) continue;
    const NodeInfo& node = surveyed.registration.node;
    fmt::print("Node {} at {}: {}.\n", node.id, node.endpoint,
               fabric::tell_caller(*surveyed.refusal));
  }
  if (!survey.lists_affected.empty()) {
    fmt::print("Lists that need a lost home: {}\n", fmt::join(survey.lists_affected, " "));
  }
  if (survey.list_names_lost) {
    fmt::print("Some names are lost too, so other lists may be affected.\n");
  }
}

Answer<void> show_status(const Arguments& arguments) {
  Answer<Surveyor> surveyor = Surveyor::connect(arguments.cluster, arguments.secret_file);
  FARLIST_TRY(surveyor);
  const Answer<Survey> survey = surveyor->survey(SurveyDepth::kFull);
  FARLIST_TRY(survey);
  Json status = describe(*survey);
  if (const Answer<LocalCluster> local = LocalCluster::open(arguments.cluster)) {
    FARLIST_TRY(add_local_facts(*local, status));
  }
  if (arguments.json) {
    fmt::print("{}\n", status.dump());
  } else {
    print_for_people(*survey, status);
  }
  return {};
}

}  // namespace

void add_status(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      program,
      {"status", "Show a cluster's nodes, mirrors and memory", "--cluster /tmp/book --json"},
      [arguments] { return to_exit(show_status(*arguments)); });
  add_cluster_option(command, arguments->cluster);
  command.add_flag("--json", arguments->json, "For programs");
  add_secret_option(command, arguments->secret_file);
}

}  // namespace farlist::cli
