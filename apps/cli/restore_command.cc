#include <memory>

#include "cli/commands.h"
#include "dump/dump.h"
#include "status/status.h"

namespace farlist::cli {
namespace {

// A list takes one slot for its head, and one for its name.
constexpr size_t kSlotsPerList = 2;

struct Arguments {
  std::string file;
  std::string cluster;
  Options options;
  // Adds to lists that have entries. It is off because an old dump, given by mistake, would bring
  // cancelled orders back. Give it to finish a restore that was cut short, or to join two sets of
  // entries on purpose. No gain was measured (journal/library.md).
  bool merge = false;
};

Answer<void> require_room(const Arguments& arguments, const Dump& dump) {
  Answer<StatusReader> status_reader =
      StatusReader::connect(arguments.cluster, arguments.options.secret_file);
  FARLIST_TRY(status_reader);
  const uint64_t needed = dump.entries() + kSlotsPerList * dump.lists.size();
  Answer<ClusterStatus> status = status_reader->read(StatusDepth::kBounded);
  // An estimate will do only if it leaves a tenth of all slots to spare.
  if (status && status->slots.estimated &&
      status->slots.live + status->slots.read_only + needed > status->slots.total / 10 * 9) {
    status = status_reader->read(StatusDepth::kFull);
  }
  FARLIST_TRY(status);
  const SlotCounts& slots = status->slots;
  const uint64_t room = slots.total - std::min(slots.total, slots.live + slots.read_only);
  if (needed <= room) return {};
  if (const uint32_t uncounted = status->homes_lost + status->homes_out_of_reach; uncounted != 0) {
    return failure(
        "the dump needs {} slots, but {} of {} homes are lost or out of reach, and the others have "
        "room for {}; nothing changed. See `farlist status`",
        needed, uncounted, status->homes, room);
  }
  if (slots.read_only != 0) {
    return failure(
        "the dump needs {} slots, but some homes have one copy and take no writes, and the others "
        "have room for {}; nothing changed. See `farlist status`",
        needed, room);
  }
  return failure("the dump needs {} slots, and the cluster has room for {}; nothing changed",
                 needed, room);
}

Answer<Exit> restore_dump(const Arguments& arguments) {
  const Answer<void> bound = bind_now(arguments.cluster, arguments.options.secret_file);
  const Answer<Dump> dump = load_dump(arguments.file, Progress(stderr));
  FARLIST_TRY(dump);
  FARLIST_TRY(bound);
  // Merging into existing lists needs an amount of memory that is not known in advance.
  if (!arguments.merge) FARLIST_TRY(require_room(arguments, *dump));
  Answer<AsyncClient> client = AsyncClient::connect(arguments.cluster, arguments.options);
  FARLIST_TRY(client);
  const Answer<Restored> restored =
      restore(*client, *dump, arguments.merge ? RestoreMode::kMerge : RestoreMode::kIntoEmptyLists,
              Progress(stderr));
  FARLIST_TRY(restored);

  fmt::print("Restored {} entries to {} lists.\n", restored->inserted,
             dump->lists.size() - restored->lost.size());
  if (restored->present != 0) fmt::print("{} were there already.\n", restored->present);
  if (restored->conflicting != 0) {
    fmt::print("{} were there with another value, which they keep.\n", restored->conflicting);
  }
  if (!restored->lost.empty()) {
    fmt::print(
        "Not restored, since they need a lost home: {}\n"
        "Only a new cluster can hold them again. `farlist dump --help` shows the way.\n",
        fmt::join(restored->lost, " "));
  }
  return restored->conflicting == 0 && restored->lost.empty() ? Exit::kOk : Exit::kFoundFault;
}

}  // namespace

void add_restore(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      program,
      {"restore", "Load the lists that `dump` saved",
       "orders.dump --cluster /tmp/book\n\n"
       "Nothing changes if the file is damaged, the cluster is too small, or one of the file's\n"
       "lists already has entries. Other lists are left alone. Entries arrive bit by bit, in no\n"
       "order, so start the gateways afterwards. --merge finishes a restore that was cut short."},
      [arguments] { return restore_dump(*arguments); });
  command.add_option("FILE", arguments->file, "What `dump` wrote")->required();
  add_cluster_option(command, arguments->cluster);
  command.add_flag("--merge", arguments->merge,
                   "Add to lists that have entries. A key with another value keeps it (exit 1)");
  add_secret_option(command, arguments->options.secret_file);
}

}  // namespace farlist::cli
