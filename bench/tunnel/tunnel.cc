#include "tunnel/tunnel.h"

#include <unistd.h>

#include <deque>

#include "floor/workers/checker.h"
#include "floor/workers/collect.h"
#include "tunnel/chores.h"
#include "tunnel/process.h"

namespace farlist::tunnel {
namespace {

using Processes = std::deque<Process>;

// The lists are filled over a fast network. It then slows down, gently enough for the clients to
// suspect nobody, and they get to know it for as long again.
constexpr Nanos kSlowingDown = 2 * kSecond;
// No job takes this long, unless it hangs.
constexpr Nanos kPatience = 600 * kSecond;
constexpr Nanos kTimeToFinish = 10 * floor::kDeadline;

class Tunnel {
 public:
  Tunnel(const floor::Workload& workload, const Settings& settings, floor::Results& results)
      : settings_(settings),
        results_(results),
        shared_(workload, {}),
        cluster_(shared_.market()),
        links_(settings.weather, workload.machines(), workload.seed),
        crew_(settings.threads),
        network_(cluster_, links_, crew_, workload.seed) {}

  Answer<void> run() {
    if (settings_.traces) {
      Answer<CoroutineNames> names = read_coroutine_names();
      FARLIST_TRY(names);
      names_ = std::move(*names);
    }
    FARLIST_TRY(network_.start_nodes());
    FARLIST_TRY(found_cluster());
    FARLIST_TRY(load_books());
    slow_down();
    trade();
    audit();
    return {};
  }

 private:
  Answer<void> found_cluster() {
    FARLIST_TRY(connect(janitors_, 1));
    FARLIST_TRY(run_all(janitors_, [](Process& founder) { return found(founder.client()); }));
    const size_t checkers = shared_.checkers().size();
    if (settings_.stale_routes) FARLIST_TRY(connect(checkers_, checkers));
    FARLIST_TRY(run_all(janitors_,
                        [&](Process& founder) { return create_lists(founder.client(), shared_); }));
    // A new cluster's janitor moves some homes, to even out the nodes.
    constexpr Nanos kQuiet = 5 * kSecond;
    for (std::vector<Placement> before; before != cluster_.placements;) {
      before = cluster_.placements;
      advance_to(network_.now() + kQuiet);
    }
    FARLIST_TRY(connect(janitors_, 2));
    janitors_.back().client().engine().become_janitor();
    FARLIST_TRY(connect(checkers_, checkers));
    return connect(gateways_, shared_.gateways().size());
  }

  Answer<void> load_books() {
    for (size_t i = 0; i < gateways_.size(); ++i) {
      gateways_[i].become_gateway(shared_, *shared_.gateways()[i], settings_.calls);
    }
    // All gateways may fill a single list, and a rush would leave it with a poor index.
    constexpr size_t kOrdersForEachInFlight = 256;
    const uint32_t width =
        1 + shared_.market().resting_orders() / gateways_.size() / kOrdersForEachInFlight;
    FARLIST_TRY(
        run_all(gateways_, [&](Process& each) { return each.gateway().load_books(width); }));
    return run_all(gateways_, [](Process& each) { return each.gateway().warm_caches(); });
  }

  void slow_down() {
    const Nanos began = network_.now();
    const Nanos rest = floor::from_seconds(shared_.workload().rest_seconds);
    shared_.start_at(began + 2 * kSlowingDown + rest);
    schedule_ = shared_.schedule();
    for_each_worker([&](Process& process, floor::WorkerState& /*state*/, auto /*name*/) {
      process.client().spawn(ping_until(process.client(), schedule_.start));
    });
    for (; network_.now() < schedule_.start; network_.advance(schedule_.start)) {
      links_.slow_to(std::min(1.0, static_cast<double>(network_.now() - began) / kSlowingDown));
    }
  }

  void trade() {
    plan_stall();
    for_each_worker([](Process& process, floor::WorkerState& state, auto /*name*/) {
      state.onlooker = &process;
    });
    if (settings_.traces) for_each_process([&](Process& each) { each.tracer.emplace(names_); });
    if (shared_.workload().gateways.count > 0) {
      for (Process& gateway : gateways_) gateway.trade(schedule_);
    }
    for (size_t i = 0; i < checkers_.size(); ++i) {
      AsyncClient& client = checkers_[i].client();
      checkers_[i].start(floor::walk_lists(shared_, *shared_.checkers()[i], client, schedule_));
    }
    show_seconds("warm-up", schedule_.from);
    if (settings_.traces) for_each_process([](Process& each) { each.tracer->clear(); });
    show_seconds("second", schedule_.until);
    if (settings_.traces) show_trace();
    const Nanos limit =
        schedule_.until + floor::from_millis(settings_.weather.stall.for_ms) + kTimeToFinish;
    await(gateways_, limit);
    await(checkers_, limit);
  }

  // As on the floor, the waits of the workers that a fault holds are left out, unless it holds all.
  void plan_stall() {
    const Stall& stall = settings_.weather.stall;
    if (stall.for_ms == 0) return;
    links_.plan_stall(schedule_.from);
    const Nanos from = floor::from_seconds(stall.at_s);
    const Nanos until = from + floor::from_millis(stall.for_ms);
    std::string target = stall.target == Stall::Target::kNetwork ? "the network" : "everything";
    if (stall.target == Stall::Target::kMachine) {
      target = fmt::format("machine m{}", links_.middle_machine());
      for_each_worker([&](Process& process, floor::WorkerState& state, auto /*name*/) {
        if (process.machine() != links_.middle_machine()) return;
        state.fault_window.begin(schedule_.from + from);
        state.fault_window.end(schedule_.from + until);
      });
    }
    results_.fault_records.push_back(
        {.kind = "pause", .target = target, .from = from, .until = until});
  }

  void show_seconds(std::string_view label, Nanos until) {
    for (int second = 1; network_.now() < until; ++second) {
      advance_to(std::min(network_.now() + kSecond, until));
      Tally sum;
      for_each_process([&](Process& each) { sum.merge(std::exchange(each.tally, {})); });
      show(fmt::format("{:<10} {}\n", fmt::format("{} {}", label, second), sum.describe()));
    }
  }

  void show_trace() {
    Tracer sum(names_);
    for_each_process([&](Process& each) { sum.merge(*each.tracer); });
    show(sum.describe());
  }

  void show(std::string_view text) const {
    if (settings_.progress == nullptr) return;
    fmt::print(settings_.progress, "{}", text);
    std::fflush(settings_.progress);
  }

  void audit() {
    floor::CheckResult& findings = results_.check_result;
    for_each_worker([&](Process& process, floor::WorkerState& state, const std::string& name) {
      if (process.is_busy()) {
        findings.report(floor::Violation::kCrash,
                        name + " was still at work long after its deadlines");
      }
      floor::take_violations(name, state, schedule_.start, findings);
    });
    const Answer<void> read = connect(readers_, 1).and_then([&] {
      return run_all(readers_, [&](Process& reader) {
        return read_lists(reader.client(), shared_, reader_state_, results_.ledger);
      });
    });
    if (!read) findings.report(floor::Violation::kCrash, "reading the lists: " + read.error());
    floor::take_violations("reading the lists", reader_state_, schedule_.start, findings);
    floor::collect(shared_, schedule_.start, results_);
    results_.info.sampled_lists = shared_.sampled_books();
    results_.info.row_width = schedule_.row_width;
    results_.memory.busiest_list_nodes = floor::nodes_of_deepest_list(shared_, cluster_.placements);
  }

  // Adds processes until there are `count`.
  Answer<void> connect(Processes& processes, size_t count) {
    while (processes.size() < count) {
      Process& process = processes.emplace_back(network_);
      process.start(join(process.client()));
    }
    return await_jobs(processes);
  }

  template <typename Job>
  Answer<void> run_all(Processes& processes, Job job) {
    for (Process& process : processes) process.start(job(process));
    return await_jobs(processes);
  }

  Answer<void> await_jobs(const Processes& processes) {
    await(processes, network_.now() + kPatience);
    for (const Process& process : processes) {
      if (process.is_busy()) return failure("a client hung");
      FARLIST_TRY(process.outcome());
    }
    return {};
  }

  void await(const Processes& processes, Nanos limit) {
    for (const Process& process : processes) {
      while (process.is_busy() && network_.now() < limit) network_.advance();
    }
  }

  void advance_to(Nanos time) {
    while (network_.now() < time) network_.advance(time);
  }

  template <typename Visit>
  void for_each_process(Visit visit) {
    for (Processes* const processes : {&janitors_, &checkers_, &gateways_}) {
      for (Process& process : *processes) visit(process);
    }
  }

  template <typename Visit>
  void for_each_worker(Visit visit) {
    for (size_t i = 0; i < gateways_.size(); ++i) {
      visit(gateways_[i], shared_.gateways()[i]->worker, fmt::format("gateway {}", i));
    }
    for (size_t i = 0; i < checkers_.size(); ++i) {
      visit(checkers_[i], shared_.checkers()[i]->worker, fmt::format("checker {}", i));
    }
  }

  const Settings& settings_;
  floor::Results& results_;
  floor::SharedState shared_;
  floor::Schedule schedule_;
  floor::WorkerState reader_state_;
  meter::Cluster cluster_;
  Links links_;
  floor::Crew crew_;
  Network network_;
  CoroutineNames names_;
  Processes janitors_;
  Processes checkers_;
  Processes gateways_;
  Processes readers_;
};

Answer<void> check_settings(const floor::Workload& workload, const Weather& weather) {
  if (weather.slow_machines > workload.machines()) {
    return failure("--slow-machines is {}, but there are only {} machines", weather.slow_machines,
                   workload.machines());
  }
  if (weather.stall.for_ms != 0 && weather.stall.at_s >= workload.seconds) {
    return failure("--stall-at-s must lie within the {} measured seconds", workload.seconds);
  }
  const uint64_t wanted_mib = uint64_t{workload.cluster.nodes} * workload.cluster.memory_mib;
  const uint64_t machine_mib = (sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)) >> 20;
  if (wanted_mib > machine_mib) {
    return failure("the nodes need {} MiB, and this machine has {}. Lower cluster.memory_mib",
                   wanted_mib, machine_mib);
  }
  return {};
}

}  // namespace

Answer<floor::Results> run_tunnel(const floor::Workload& workload, const Settings& settings) {
  FARLIST_TRY(check_settings(workload, settings.weather));
  floor::Results results;
  results.info = floor::RunInfo::of(workload);
  results.info.transport = "a modelled network";
  results.info.nodes = workload.cluster.nodes;
  results.info.memory_mib = workload.cluster.memory_mib;
  FARLIST_TRY(Tunnel(workload, settings, results).run());
  results.check(0);
  return results;
}

}  // namespace farlist::tunnel
