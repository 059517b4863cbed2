#include <algorithm>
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
  // Saves the lists that are whole though others cannot be read: in the case that led to it, one
  // lost list had kept 26 or more from being saved. It is off so that no backup lacks lists
  // unasked. Give it to rescue what is left after a loss (journal/operators.md).
  bool partial = false;
  std::string fill_from;
};

Answer<void> save(const Dump& dump, const WatchedPath& file) {
  FARLIST_TRY(save_dump(dump, file, Progress(stderr)));
  fmt::print("Dumped {} entries of {} lists to {}.\n", dump.entries(), dump.lists.size(),
             file.path().string());
  std::vector<std::string_view> in_motion;
  for (const DumpedList& list : dump.lists) {
    if (list.was_in_motion) in_motion.push_back(list.name);
  }
  if (!in_motion.empty()) {
    fmt::print("Lists in which a moved order may be missing, or there twice: {}\n",
               fmt::join(in_motion, " "));
  }
  return {};
}

Answer<void> copy_to(const WatchedPath& copy, const EntryFile& original) {
  constexpr uint64_t kStep = 1 << 20;
  const auto fill = [&](int draft) -> Answer<void> {
    for (uint64_t at = 0; at < original.size(); at += kStep) {
      const Answer<std::string> bytes = original.read(at, std::min(kStep, original.size() - at));
      FARLIST_TRY(bytes);
      FARLIST_TRY(write_all(draft, *bytes, copy.path()));
    }
    return {};
  };
  return copy.replace(fill);
}

// The file that is about to be replaced may be the last record of the lists that are left out now.
// Whatever cannot be shown to be worthless gets another name.
Answer<void> keep_earlier_dump(const std::string& file, const PartialDump& partial,
                               const Dump& successor = Dump()) {
  std::error_code ignored;
  if (!std::filesystem::exists(file, ignored)) return {};
  const auto opened = EntryFile::open(file);
  FARLIST_TRY(opened);
  const Answer<Dump> earlier = decode_dump(*opened, Progress(stderr));
  const auto is_kept = [&](const DumpedList& list) { return successor.find(list.name) != nullptr; };
  if (earlier ? std::ranges::all_of(partial.only_in(*earlier), is_kept) : (*opened)->size() == 0)
    return {};
  WatchedPath kept(file + ".earlier");
  for (int n = 2; kept.was_taken(); ++n) kept = WatchedPath(fmt::format("{}.earlier{}", file, n));
  FARLIST_TRY(copy_to(kept, **opened));
  fmt::print("What {} held is kept as {}, since this dump lacks some lists.\n", file,
             kept.path().string());
  return {};
}

void report_gaps(const PartialDump& partial) {
  std::vector<std::string> lost;
  std::vector<std::string> out_of_reach;
  for (const auto& [name, error] : partial.unreadable) {
    (error == Error::kLost ? lost : out_of_reach).push_back(name);
  }
  if (!lost.empty()) fmt::print("Lists that need a lost home: {}\n", fmt::join(lost, " "));
  if (!out_of_reach.empty()) {
    fmt::print("Lists that are out of reach: {}\n", fmt::join(out_of_reach, " "));
  }
  if (partial.names_unreadable) {
    fmt::print("Some names could not be read, so more lists may be missing.\n");
  }
  if (!out_of_reach.empty() || partial.names_unreadable.value_or(Error::kLost) != Error::kLost) {
    fmt::print("What is out of reach may come back, so keep this cluster. See `farlist status`.\n");
  }
}

void report_doubts(const Dump& doubtful, const WatchedPath& file) {
  std::vector<std::string_view> names;
  for (const DumpedList& list : doubtful.lists) names.push_back(list.name);
  if (!names.empty()) {
    fmt::print("Lists that may have been dropped, and are saved only in {}: {}\n",
               file.path().string(), fmt::join(names, " "));
  } else if (file.was_taken()) {
    fmt::print("{} is from an earlier rescue, and is left as it was.\n", file.path().string());
  }
}

Answer<void> check_replaceable(const std::string& file) {
  std::error_code ignored;
  const auto there = std::filesystem::symlink_status(file, ignored);
  if (!exists(there) || is_regular_file(there)) return {};
  return failure("{} is not a regular file, and a dump would replace it", file);
}

Answer<Exit> write_partial_dump(const Arguments& arguments, AsyncClient client, const DumpJob& job,
                                const WatchedPath& file) {
  const WatchedPath file_of_doubts(arguments.file + ".doubtful");
  if (!arguments.fill_from.empty()) FARLIST_TRY(check_replaceable(file_of_doubts.path()));
  const Answer<Dump> earlier =
      arguments.fill_from.empty() ? Dump() : load_dump(arguments.fill_from, job.progress);
  FARLIST_TRY(earlier);
  Answer<PartialDump> partial = take_partial_dump(std::move(client), job, *earlier);
  FARLIST_TRY(partial);
  if (!partial->complete()) FARLIST_TRY(keep_earlier_dump(arguments.file, *partial));

  std::vector<std::string> old_names;
  Dump doubtful;  // Neither their names nor their heads were found.
  std::vector<DumpedList>& lists = partial->whole.lists;
  std::vector<DumpedList> only_earlier = partial->only_in(*earlier);
  for (DumpedList& list : only_earlier) {
    if (partial->unreadable.contains(list.name)) continue;
    doubtful.lists.push_back(list);
  }
  // This comes first, so that no rescue looks finished while it lacks these.
  if (!doubtful.lists.empty()) {
    FARLIST_TRY(keep_earlier_dump(file_of_doubts.path(), *partial, doubtful));
    FARLIST_TRY(save_dump(doubtful, file_of_doubts, Progress(stderr)));
  }
  for (DumpedList& list : only_earlier) {
    if (!partial->unreadable.contains(list.name)) continue;
    old_names.push_back(list.name);
    lists.push_back(std::move(list));
  }
  std::ranges::sort(lists, {}, &DumpedList::name);
  FARLIST_TRY(save(partial->whole, file));
  report_gaps(*partial);
  if (!old_names.empty()) {
    fmt::print("Lists that are saved as they were in {}: {}\n", arguments.fill_from,
               fmt::join(old_names, " "));
  }
  report_doubts(doubtful, file_of_doubts);
  return partial->complete() ? Exit::kOk : Exit::kFoundFault;
}

Answer<Exit> write_dump(const Arguments& arguments) {
  FARLIST_TRY(check_replaceable(arguments.file));
  const WatchedPath file(arguments.file);
  Answer<AsyncClient> client = AsyncClient::connect(arguments.cluster, arguments.options);
  FARLIST_TRY(client);
  const auto spool = EntryFile::spool_beside(arguments.file);
  FARLIST_TRY(spool);
  const DumpJob job{arguments.cluster, arguments.options, *spool, Progress(stderr)};
  if (arguments.partial) return write_partial_dump(arguments, std::move(*client), job, file);
  const Answer<Dump> dump = take_dump(std::move(*client), job);
  FARLIST_TRY(dump);
  return to_exit(save(*dump, file));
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
       "end, and may have any that came or went meanwhile. It has an order that is moved within\n"
       "its list once, or else names that list. Stop the gateways for an exact dump.\n\n"
       "Nothing mends a lost home. Stop the gateways, `dump --partial --fill-from` the last whole\n"
       "dump, and `restore` the result into a new cluster. Keep the old one until that has "
       "worked."},
      [arguments] { return write_dump(*arguments); });
  command.add_option("FILE", arguments->file, "Where to save them")->required();
  add_cluster_option(command, arguments->cluster);
  CLI::Option* partial = command.add_flag(
      "--partial", arguments->partial,
      "If lists are lost or out of reach, save those that are whole and name the others (exit 1)");
  command
      .add_option("--fill-from", arguments->fill_from,
                  "An earlier dump, from which to take the lists that cannot be read. Those that "
                  "may have been dropped since go into FILE.doubtful")
      ->needs(partial);
  add_secret_option(command, arguments->options.secret_file);
  add_notes(command, R"(
A dump fails if another has replaced its file meanwhile.)");
}

}  // namespace farlist::cli
