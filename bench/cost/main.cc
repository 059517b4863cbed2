#include <CLI/CLI.hpp>

#include "cost/meter.h"

int main(int argc, char** argv) {
  using namespace farlist;
  std::string path;
  std::vector<std::string> keys;
  std::vector<std::string> tape_paths;
  std::optional<uint32_t> replayed;
  CLI::App app("Counts what an update costs a gateway. Run it through bench/cost.py.");
  app.add_option("workload", path)->required();
  app.add_option("keys", keys, "Changes to the workload, as KEY=VALUE");
  app.add_option("--record", tape_paths, "Where to write the tapes of the first gateways");
  app.add_option("--replay", replayed, "The gateway whose tape is the standard input");
  CLI11_PARSE(app, argc, argv);

  const auto refuse = [](std::string_view why) {
    fmt::print(stderr, "cost_meter: {}\n", why);
    return 2;
  };
  const auto workload = floor::load_workload(path, keys);
  if (!workload) return refuse(workload.error());
  const floor::Market market(*workload);
  if (replayed) meter::replay(market, *replayed);

  if (tape_paths.size() > market.gateway_processes()) return refuse("more tapes than gateways");
  std::vector<std::FILE*> tapes;
  for (const std::string& tape_path : tape_paths) {
    tapes.push_back(std::fopen(tape_path.c_str(), "w"));
    if (tapes.back() == nullptr) return refuse("cannot write " + tape_path);
  }
  meter::record(market, tapes);
}
