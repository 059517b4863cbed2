#include <memory>

#include "cli/commands.h"
#include "cluster/observer.h"
#include "directory/location.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::string cluster;
  NodeId node = 0;
  std::string secret_file;
};

// The record is read first, so that a process that starts meanwhile is not the one retired.
Answer<void> retire(const Arguments& arguments) {
  const auto directory = open_directory(arguments.cluster);
  FARLIST_TRY(directory);
  const Answer<NodeInfo> node = (*directory)->node(arguments.node);
  FARLIST_TRY(node);
  Answer<Observer> observer = Observer::connect(arguments.cluster, arguments.secret_file);
  FARLIST_TRY(observer);
  FARLIST_TRY(observer->refresh());
  if (observer->answers(node->id)) {
    return failure("node {} is running. To remove it, drain it and then stop it", node->id);
  }
  FARLIST_TRY((*directory)->declare_ended(*node));
  fmt::print("Node {} is retired. A home that has no other copy is now lost.\n", node->id);
  return {};
}

}  // namespace

void add_retire(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(program,
                                  {"retire", "Declare that a silent node's memory is gone for good",
                                   "--cluster etcd://10.0.0.1:2379/floor --node 2"},
                                  [arguments] { return to_exit(retire(*arguments)); });
  add_cluster_option(command, arguments->cluster);
  add_number(command, "--node", arguments->node, "Its id, as status shows it", 0,
             fabric::kMaxNodes - 1)
      ->required();
  add_secret_option(command, arguments->secret_file);
}

}  // namespace farlist::cli
