#include <sstream>

#include "base/remark.h"
#include "cli/commands.h"
#include "cli/outputs.h"
#include "floor/report/part_file.h"
#include "floor/report/report.h"
#include "floor/run/floor.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::string workload;
  floor::ClusterAddress address;
  std::string transport;
  std::string seed;
  std::vector<std::string> overrides;
  Outputs outputs;
  std::string part;
  Output part_file;
};

Answer<floor::Part> parse_part(const std::string& text) {
  constexpr uint32_t kMaxParts = 10'000;
  floor::Part part;
  if (text.empty()) return part;
  std::istringstream in(text);
  char slash = 0;
  in >> part.index >> slash >> part.count;
  if (in && in.eof() && slash == '/' && part.index < part.count && part.count <= kMaxParts) {
    return part;
  }
  return failure("--part must be I/N, with I from 0 to N - 1, not `{}`", text);
}

// The other parts may never deliver their files, so this one tells what it knows by itself.
Answer<Exit> deliver_part(const Arguments& arguments, floor::Results results,
                          floor::Evidence& evidence) {
  std::string violations;
  for (const std::string& violation : results.check_result.examples) {
    violations += fmt::format("WRONG ANSWER: {}\n", violation);
  }
  for (const floor::Testimony& testimony : results.check_result.last_words) {
    violations += fmt::format("The last words of {}:\n{}", testimony.process, testimony.words);
  }
  const bool is_right = results.check_result.examples.empty();
  evidence.add_violations("violations.txt", violations);
  fmt::print("{}", violations);
  const Answer<std::string> bytes = floor::encode_part(std::move(results));
  FARLIST_TRY(bytes);
  FARLIST_TRY(arguments.part_file.write(*bytes));
  fmt::print("Part {} is in {}, for `farlist merge`.\n", arguments.part, arguments.part_file.path);
  return is_right ? Exit::kOk : Exit::kFoundFault;
}

Answer<Exit> run_and_check(const Arguments& arguments, const floor::Workload& workload,
                           const floor::FloorOptions& options, floor::Evidence& evidence) {
  Answer<floor::Results> results = floor::run_floor(workload, options, evidence);
  FARLIST_TRY(results);
  if (!arguments.part.empty()) return deliver_part(arguments, std::move(*results), evidence);
  remark("Checking the history.\n");
  results->check(0);
  if (results->check_result.violations() != 0) {
    evidence.add_violations("report.json", floor::to_text(floor::make_report(*results)));
  }
  return arguments.outputs.publish(*results);
}

Answer<Exit> run(Arguments arguments) {
  FARLIST_TRY(arguments.outputs.watch());
  FARLIST_TRY(arguments.part_file.watch());
  if (!arguments.seed.empty()) arguments.overrides.push_back("seed=" + arguments.seed);
  const Answer<floor::Workload> workload =
      floor::load_workload(arguments.workload, arguments.overrides);
  FARLIST_TRY(workload);
  const Answer<floor::Part> part = parse_part(arguments.part);
  FARLIST_TRY(part);

  floor::FloorOptions options = {.address = arguments.address, .part = *part};
  if (!arguments.transport.empty()) {
    options.transport = arguments.transport == "tcp" ? TransportKind::kTcp : TransportKind::kShm;
  }
  floor::Evidence evidence;
  Answer<Exit> outcome = run_and_check(arguments, *workload, options, evidence);
  const bool was_called_off = !outcome && floor::was_interrupted() && !evidence.shows_a_violation();
  if (outcome == Exit::kOk || was_called_off || evidence.empty()) evidence.discard();
  evidence.add("workload.toml", workload->canonical_text);
  if (!outcome) evidence.add("error.txt", outcome.error() + "\n");
  return outcome;
}

}  // namespace

void add_floor(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      program,
      {"floor", "Trade a workload while things fail, measure the waits, and check the answers",
       "workloads/faults.toml --set gateways.rate=200000 --html floor.html"},
      [arguments] { return run(*arguments); });
  command.add_option("WORKLOAD", arguments->workload, "A file like workloads/harlow.toml")
      ->required();
  CLI::Option* const cluster =
      add_cluster_option(command, arguments->address.cluster)->required(false);
  add_secret_option(command, arguments->address.secret_file);
  command.add_option("--transport", arguments->transport, "Of its own cluster; shm by default")
      ->check(CLI::IsMember({"shm", "tcp"}));
  command.add_option("--seed", arguments->seed, "Takes the place of the workload's");
  command
      .add_option("--set", arguments->overrides, "Overrides one key, such as books.deepest=1000")
      ->allow_extra_args(false);
  arguments->outputs.add_options(command);
  CLI::Option* const part = command.add_option("--part", arguments->part,
                                               "I/N: runs one of N machines' shares, I from 0");
  CLI::Option* const part_file = command.add_option("--out", arguments->part_file.path,
                                                    "Where a part leaves its file for `merge`");
  part->needs(cluster, part_file)->excludes("--report", "--html");
  part_file->needs(part);
  add_notes(command, R"(
A failed run keeps its report, seed and logs in $TMPDIR/farlist-failed-*.

Fields of the report:
  updates           Rates, waits, round trips and failed CASes. The fields inserts,
                    cancels, replaces, fills, outraced and takes have the same.
  outraced          The fills that found their order gone.
  takes             With gateways.takes, fills call `take`, which goes on to the next
                    order. One that stays in doubt ends the checked history.
  walks             Entries for each second and each round trip, and waits.
                    duration_p99_us leaves a checker's backlog out.
  fabric            The idle and the loaded round trip, and the messages, verbs and
                    bytes for each update.
  memory            The peak of slots that awaited reuse, and the slots that leaked.
  check             What was checked, the violations with examples, and the last words
                    and stack of each failed process.
  answers, clients  How often each error came back, warm-up included, and the clients'
                    counters.
  hosts, load       Each machine's cores, errors and waits, and each node's messages.
  faults, timeline  With `distribution`, the data of the HTML page's charts.)");
}

}  // namespace farlist::cli
