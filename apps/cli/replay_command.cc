#include <filesystem>
#include <fstream>

#include "base/remark.h"
#include "cli/commands.h"
#include "cli/outputs.h"
#include "floor/replay/replay.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::string trace;
  floor::ReplayOptions options;
  Outputs outputs;
};

// Many programs write a file without the last newline. But a pipe that ends so has more likely lost
// its writer, and nobody could look at it afterwards.
Answer<void> check_last_row(const floor::Trace& trace, const std::string& path) {
  if (!trace.open_end) return {};
  const std::string doubt =
      fmt::format("{}, {}, so it may have been cut off", path, *trace.open_end);
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored)) return failure("{}", doubt);
  remark("{}. It is taken as it stands.\n", doubt);
  return {};
}

Answer<floor::Trace> load_trace(const std::string& path) {
  std::error_code ignored;
  Answer<Descriptor> copy;
  if (!std::filesystem::is_regular_file(path, ignored)) copy = floor::spool_pipe(path);
  FARLIST_TRY(copy);
  std::ifstream file(*copy ? fmt::format("/proc/self/fd/{}", copy->get()) : path);
  if (!file) return system_failure("cannot read {}", path);
  return floor::parse_trace(file, path);
}

Answer<Exit> run(Arguments arguments) {
  if (!(arguments.options.speed >= 0)) return failure("--speed must be 0 or more");
  FARLIST_TRY(arguments.outputs.watch());
  const auto& address = arguments.options.address;
  const Answer<void> bound = bind_now(address.cluster, address.secret_file);
  const Answer<floor::Trace> trace = load_trace(arguments.trace);
  FARLIST_TRY(trace);
  FARLIST_TRY(check_last_row(*trace, arguments.trace));
  if (!trace->ignored_columns.empty()) {
    remark("These columns of {} are ignored: {}\n", arguments.trace,
           fmt::format("{}", fmt::join(trace->ignored_columns, ", ")));
  }
  FARLIST_TRY(bound);
  const Answer<floor::Results> results = floor::run_replay(*trace, arguments.options);
  FARLIST_TRY(results);
  FARLIST_TRY(arguments.outputs.publish(*results));

  const floor::UpdateCounters& counters = results->updates;
  const auto met = [&](Error error) { return counters.answers.at(static_cast<size_t>(error)); };
  fmt::print("Of {} rows, {} met `exists` and {} met `absent`.\n", trace->rows, met(Error::kExists),
             met(Error::kAbsent));
  if (counters.errors == 0) return Exit::kOk;
  return failure("{} rows failed, {} of them because the cluster is full", counters.errors,
                 met(Error::kFull));
}

}  // namespace

void add_replay(CLI::App& program) {
  constexpr uint32_t kMaxGateways = 10'000;
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      add_command(program,
                  {"replay", "Send recorded order flow to a cluster, and measure the waits",
                   "trace.csv --cluster /tmp/books --gateways 4 --speed 10"},
                  [arguments] { return run(*arguments); });
  floor::ReplayOptions& options = arguments->options;
  command
      .add_option("TRACE", arguments->trace,
                  "Columns: at_ns,gateway,list,op,price,time,id,value[,account]")
      ->required();
  add_cluster_option(command, options.address.cluster);
  add_secret_option(command, options.address.secret_file);
  add_number(command, "--gateways", options.gateways, "Processes; gateway g runs in number g % N",
             1, kMaxGateways)
      ->capture_default_str();
  command.add_option("--speed", options.speed, "Times the recorded pace; 0 is as fast as possible")
      ->capture_default_str();
  arguments->outputs.add_options(command);
  add_notes(command, R"(
A trace is CSV in UTF-8, with its columns in any order and letter case. `op` is insert,
cancel or replace, and an insert may have an account. Any other column is named and
ignored. Other separators, quotes, empty rows and titles change nothing.

A number with separators or an exponent is refused, since it may be rounded. So is a row
above the header or within a stray quote, one that may lack a cell, and one that a comma
in a number may have widened. A spreadsheet keeps only 15 digits, so give it at_ns, time
and id as text.

A line may have 1 MiB. A trace from a pipe may have 1 GiB, and must end with a newline.
A row takes one byte of memory, and 64 in a temporary file in $TMPDIR or /tmp.

Rows of one key take effect in file order. A row that meets `exists` or `absent` is only
counted. If any row fails, the replay goes on, and exits with 2.)");
}

}  // namespace farlist::cli
