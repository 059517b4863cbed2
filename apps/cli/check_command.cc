#include <memory>

#include "cli/commands.h"
#include "inspect/audit.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::string cluster;
  std::string secret_file;
  uint32_t patience_s = 10;
};

Answer<Exit> check(const Arguments& arguments) {
  constexpr size_t kFlawsShown = 50;
  const Answer<CheckReport> report =
      audit(arguments.cluster, arguments.secret_file, arguments.patience_s * kSecond,
            {.progress = Progress(stderr)});
  FARLIST_TRY(report);
  if (report->flaws.empty()) {
    fmt::print(
        "Sound: {} lists with {} entries are in order and on two machines, and nothing is "
        "leaked.\n",
        report->lists, report->entries);
    return Exit::kOk;
  }
  if (report->awaits_upkeep) {
    fmt::print(
        "{} lists with {} entries are in order and on two machines. {} blocks await an upkeep that "
        "stands still, so leaks cannot be told. Check again with a janitor.\n",
        report->lists, report->entries, report->flaws.size());
    return Exit::kFoundRisk;
  }
  size_t shown = 0;
  for (const std::string& flaw : report->flaws) {
    if (shown++ < kFlawsShown) fmt::print("{}\n", flaw);
  }
  fmt::print("Not sound: {} flaws.\n", report->flaws.size());
  return Exit::kFoundFault;
}

}  // namespace

void add_check(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      program,
      {"check", "Verify the lists' order, their two copies, and that no memory is leaked",
       "--cluster /tmp/book"},
      [arguments] { return check(*arguments); });
  add_cluster_option(command, arguments->cluster);
  add_number(command, "--patience-s", arguments->patience_s,
             "How long a flaw must last not to be taken for work in progress", 0, UINT32_MAX)
      ->capture_default_str();
  add_secret_option(command, arguments->secret_file);
  add_notes(command, R"(
It exits with 1 on disorder, differing copies or leaks. Without a janitor it exits with
3 if it cannot tell a leak. If it reports leaks under overload, check again at rest.)");
}

}  // namespace farlist::cli
