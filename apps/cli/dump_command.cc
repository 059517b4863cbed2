#include <memory>

#include "base/files.h"
#include "cli/commands.h"
#include "dump/dump.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::string file;
  std::string cluster;
  Options options;
};

Answer<void> write_dump(const Arguments& arguments) {
  std::error_code ignored;
  if (const auto there = std::filesystem::symlink_status(arguments.file, ignored);
      exists(there) && !is_regular_file(there)) {
    return failure("{} is not a regular file, and a dump would replace it", arguments.file);
  }
  Answer<AsyncClient> client = AsyncClient::connect(arguments.cluster, arguments.options);
  FARLIST_TRY(client);
  const Answer<Dump> dump = take_dump(*client);
  FARLIST_TRY(dump);
  FARLIST_TRY(write_private_file(arguments.file, encode_dump(*dump), Durability::kSynced));
  fmt::print("Dumped {} entries of {} lists to {}.\n", dump->entries(), dump->lists.size(),
             arguments.file);
  return {};
}

}  // namespace

void add_dump(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      program,
      {"dump", "Save every list to a file, for `restore`",
       "orders.dump --cluster /tmp/book\n\n"
       "The file is replaced whole or not at all, and is on disk when the command ends. Under\n"
       "load a dump is no snapshot: it has every entry that was present from its start to its\n"
       "end, and may have any that came or went meanwhile. Stop the gateways for an exact one."},
      [arguments] { return to_exit(write_dump(*arguments)); });
  command.add_option("FILE", arguments->file, "Where to save them")->required();
  add_cluster_option(command, arguments->cluster);
  add_secret_option(command, arguments->options.secret_file);
}

}  // namespace farlist::cli
