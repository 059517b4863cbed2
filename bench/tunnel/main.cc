#include <unistd.h>

#include <fstream>
#include <map>

#include "cli/outputs.h"
#include "floor/check/crew.h"
#include "tunnel/scene.h"
#include "tunnel/tunnel.h"

namespace farlist::tunnel {
namespace {

// More gain little, since a stride ends only with its busiest client.
constexpr size_t kMostThreadsByDefault = 8;

struct Arguments {
  Scene scene;
  Settings settings = {.threads = std::min(floor::Crew::cores(), kMostThreadsByDefault),
                       .progress = stdout};
  std::optional<double> ramp_s;
  std::string recording;
  cli::Outputs outputs;
};

// Stricter than CLI::Range, which lets `nan` pass.
CLI::Option* add_real(CLI::App& app, const std::string& name, auto& number,
                      const std::string& meaning, double least, double most) {
  return app.add_option(name, number, meaning)->check([=](const std::string& text) {
    double value = 0;
    if (CLI::detail::lexical_cast(text, value) && value >= least && value <= most)
      return std::string();
    return fmt::format("{} is not a number from {} to {}", text, least, most);
  });
}

void add_weather(CLI::App& app, Weather& weather) {
  add_real(app, "--round-trip-ms", weather.round_trip_ms, "The mean for one message", 0, 1000);
  add_real(app, "--jitter", weather.jitter, "The share of that which is random", 0, 1);
  add_real(app, "--node-mb-s", weather.node_mb_s, "What one node can carry; 0 is no limit", 0, 1e6)
      ->check([](const std::string& text) {
        const double rate = std::stod(text);
        return rate != 0 && rate < 0.01 ? "must be 0, or at least 0.01" : "";
      });
  cli::add_number(app, "--slow-machines", weather.slow_machines, "So many answer late", 0, 10'000);
  add_real(app, "--slow-ms", weather.slow_ms, "What they add to a round trip's mean", 0, 10'000);
  CLI::Option* const span =
      add_real(app, "--stall-ms", weather.stall.for_ms, "Stalls once, for so long", 0, 600'000);
  add_real(app, "--stall-at-s", weather.stall.at_s,
           "When, in the measured seconds; less than 0 is in the warm-up", -86'400, 86'400)
      ->needs(span);
  static const std::map<std::string, Stall::Target> kTargets = {
      {"everything", Stall::Target::kEverything},
      {"gateways", Stall::Target::kGateways},
      {"speed", Stall::Target::kSpeed},
      {"machine", Stall::Target::kMachine},
      {"network", Stall::Target::kNetwork}};
  const auto choose = [&](const std::string& name) { weather.stall.target = kTargets.at(name); };
  app.add_option_function<std::string>("--stall", choose, "What stalls; everything by default")
      ->check(CLI::IsMember(kTargets))
      ->needs(span);
}

void add_options(CLI::App& app, Arguments& arguments) {
  Scene& scene = arguments.scene;
  Settings& settings = arguments.settings;
  app.add_option("WORKLOAD", scene.path, "A file like workloads/harlow.toml")->required();
  app.add_option("KEY=VALUE", scene.overrides, "Overrides keys of the whole workload");
  CLI::Option* const busiest =
      cli::add_number(app, "--busiest", scene.busiest,
                      "Keeps only so many lists, at their true rates", 1, 2'000'000);
  add_real(app, "--share", scene.share, "Keeps this share of the machines and rates", 1e-6, 1)
      ->excludes(busiest);
  add_real(app, "--ramp-s", arguments.ramp_s, "The rate rises from nothing for so long", 0, 86'400);
  CLI::Option* const play = app.add_option("--play", arguments.recording,
                                           "A trace, as for `farlist replay`, which the gateways "
                                           "send in place of the workload's traffic");
  app.option_defaults()->always_capture_default();
  add_real(app, "--speed", settings.speed, "Of that trace; 0 is as fast as possible", 0, 1e9)
      ->needs(play);
  add_weather(app, settings.weather);
  cli::add_number(app, "--threads", settings.threads, "They change no result", 1, 1024);
  app.add_flag("--stale-routes", settings.stale_routes,
               "Checkers join before the janitors have evened out the homes");
  app.add_flag("--slow-fill", settings.slow_fill,
               "The lists are filled as on machines: all at once, over the slow network");
  app.add_flag("--trace", settings.traces, "Also says where the round trips go");
  arguments.outputs.add_options(app);
}

// The clients' gigabytes are read at random, which huge pages make quicker. `prefer_huge_pages`
// covers only the start of one thread's heap, and for more glibc heeds only its environment.
void restart_with_huge_pages(char** argv) {
  constexpr const char* kName = "GLIBC_TUNABLES";
  if (std::getenv(kName) != nullptr) return;
  setenv(kName, "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=0x2000000", 0);
  execv("/proc/self/exe", argv);  // If that fails, the run is only slower.
}

Answer<cli::Exit> run(Arguments arguments) {
  Answer<floor::Workload> workload = load_scene(arguments.scene, arguments.settings.weather);
  FARLIST_TRY(workload);
  FARLIST_TRY(arguments.outputs.watch());
  if (!arguments.recording.empty()) {
    std::ifstream file(arguments.recording);
    if (!file) return system_failure("cannot read {}", arguments.recording);
    Answer<floor::Trace> trace = floor::parse_trace(file, arguments.recording);
    FARLIST_TRY(trace);
    arguments.settings.recording = std::move(*trace);
  }
  workload->ramp_seconds = arguments.ramp_s.value_or(workload->ramp_seconds);
  const Answer<floor::Results> results = run_tunnel(*workload, arguments.settings);
  FARLIST_TRY(results);
  return arguments.outputs.publish(*results);
}

}  // namespace
}  // namespace farlist::tunnel

int main(int argc, char** argv) {
  using farlist::cli::Exit;
  farlist::tunnel::restart_with_huge_pages(argv);
  CLI::App app("Runs a floor over a modelled network, in one process and in virtual time.");
  app.footer("Example:\n  wind_tunnel workloads/harlow.toml --busiest 1 --ramp-s 2 seconds=5");
  farlist::tunnel::Arguments arguments;
  farlist::tunnel::add_options(app, arguments);
  farlist::Answer<Exit> outcome;
  try {
    app.parse(argc, argv);
    outcome = farlist::tunnel::run(arguments);
  } catch (const CLI::ParseError& error) {
    outcome = app.exit(error) == 0 ? Exit::kOk : Exit::kRefused;
  } catch (const std::exception& error) {
    outcome = farlist::failure("{}", error.what());
  }
  if (!outcome) fmt::print(stderr, "wind_tunnel: {}\n", outcome.error());
  return static_cast<int>(outcome.value_or(Exit::kRefused));
}
