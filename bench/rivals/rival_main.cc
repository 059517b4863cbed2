#include "rival_main.h"

#include <CLI/CLI.hpp>

#include "base/files.h"

namespace farlist::bench {

int rival_main(int argc, char** argv, RivalFloor rival) {
  std::string workload_file;
  std::string report_file;
  std::vector<std::string> cluster;
  std::vector<std::string> overrides;
  CLI::App program("Trades one of floor's workloads on a rival of farlist. See compare.py.");
  program.add_option("WORKLOAD", workload_file)->required();
  program.add_option("--cluster", cluster)->required();
  program.add_option("--set", overrides);
  program.add_option("--report", report_file)->required();
  CLI11_PARSE(program, argc, argv);

  const Answer<void> outcome =
      floor::load_workload(workload_file, overrides)
          .and_then([&](const floor::Workload& workload) { return rival(workload, cluster); })
          .and_then(
              [&](const auto& report) { return write_private_file(report_file, report.dump()); });
  if (outcome) return 0;
  fmt::print(stderr, "{}\n", outcome.error());
  return 2;
}

}  // namespace farlist::bench
