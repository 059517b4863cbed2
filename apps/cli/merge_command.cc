#include "cli/commands.h"
#include "cli/outputs.h"
#include "cli/validators.h"
#include "floor/report/part_file.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::vector<std::string> files;
  std::optional<double> clock_error_us;
  Outputs outputs;
};

Answer<Exit> run(Arguments arguments) {
  FARLIST_TRY(arguments.outputs.watch());
  Answer<floor::Results> results = floor::merge_part_files(arguments.files);
  FARLIST_TRY(results);
  results->check(arguments.clock_error_us
                     ? static_cast<Nanos>(*arguments.clock_error_us * kMicrosecond)
                     : floor::measured_clock_error(*results));
  return arguments.outputs.publish(*results);
}

}  // namespace

void add_merge(CLI::App& program) {
  constexpr double kMaxClockErrorUs = 1e9;
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      program,
      {"merge", "Join the parts of a floor that ran on several machines, and check the answers",
       "parts/*.part --report floor.json"},
      [arguments] { return run(*arguments); });
  command.add_option("PART", arguments->files, "The file of each `floor --part`")->required();
  command
      .add_option(
          "--clock-error-us", arguments->clock_error_us,
          "The most that two parts' clocks differed; by default, the bound that they measured")
      ->check(real_between(0, kMaxClockErrorUs));
  arguments->outputs.add_options(command);
  add_notes(command, R"(
It needs about 130 bytes of memory for each call on a list whose history is checked.)");
}

}  // namespace farlist::cli
