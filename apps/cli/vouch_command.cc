#include <memory>

#include "cli/commands.h"
#include "directory/location.h"
#include "membership/plea.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::string cluster;
  std::string secret_file;
  std::optional<NodeId> node;
  // Off because only an operator can know it, and a wrong word undoes updates. Give it after an
  // orderly save and resume of most machines (journal/bugs/reloaded-machines.md).
  bool nothing_was_undone = false;
};

Answer<void> vouch(const Arguments& arguments) {
  const Answer<Location> location = Location::resolve(arguments.cluster);
  FARLIST_TRY(location);
  const auto store = location->open_store(arguments.secret_file, Heed::kNothing);
  FARLIST_TRY(store);
  Answer<std::vector<OpenPlea>> pleas = OpenPlea::list(**store);
  FARLIST_TRY(pleas);
  if (pleas->empty()) {  // The name may be wrong.
    const auto directory = location->open_directory(arguments.secret_file, Heed::kObjections);
    FARLIST_TRY(directory);
    FARLIST_TRY((*directory)->required_settings());
  }
  std::erase_if(*pleas, [&](auto& plea) { return arguments.node && plea.node != arguments.node; });
  if (pleas->empty()) {
    if (arguments.node) return failure("node {} does not wait for your word", *arguments.node);
    fmt::print("No node waits for your word.\n");
    return {};
  }
  for (const OpenPlea& plea : *pleas) {
    if (!arguments.nothing_was_undone) {
      fmt::print("Node {} was loaded from a snapshot, and waits.\n", plea.node);
      continue;
    }
    FARLIST_TRY(plea.grant(**store));
    fmt::print("Node {} may go on.\n", plea.node);
  }
  if (arguments.nothing_was_undone) return {};
  return failure(
      "nothing was changed. If these machines never ran between the taking of their snapshots and "
      "this load, add --nothing-was-undone. Otherwise their memory is old. If they are under "
      "half of the machines, restart their nodes. If not, run `farlist down --give-up-data`, and "
      "restore a dump");
}

}  // namespace

void add_vouch(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      program,
      {"vouch", "Let nodes go on whose virtual machines were saved and resumed",
       "--cluster etcd://10.0.0.1:2379/floor\n\n"
       "A node that learns from its hypervisor of a load from a snapshot keeps its memory, but\n"
       "answers nothing. It goes on by itself if most of its witnesses were not loaded too, and\n"
       "confirm it. This lists the nodes that still wait."},
      [arguments] { return to_exit(vouch(*arguments)); });
  add_cluster_option(command, arguments->cluster);
  add_number(command, "--node", arguments->node, "Only this one", 0, fabric::kMaxNodes - 1);
  command.add_flag("--nothing-was-undone", arguments->nothing_was_undone,
                   "Let them go on. If one has run since its snapshot was taken, acknowledged "
                   "updates may be undone, and lists damaged");
  add_secret_option(command, arguments->secret_file);
  add_notes(command, R"(
A restart does not end that wait, unless the machine loses power within half a second of
the load. If etcd was lost or restored too, this comes before `farlist recover`.)");
}

}  // namespace farlist::cli
