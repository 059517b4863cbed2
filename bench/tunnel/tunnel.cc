#include "tunnel/tunnel.h"

#include <unistd.h>

#include <deque>

#include "floor/workers/checker.h"
#include "floor/workers/collect.h"
#include "tunnel/chores.h"
#include "tunnel/playback.h"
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
        // Replayers wait for each other's rows, so threads would make their order vary.
        crew_(settings.recording ? 1 : settings.threads),
        network_(cluster_, links_, crew_, workload.seed) {}

  Answer<void> run() {
    if (settings_.traces) {
      Answer<CoroutineNames> names = read_coroutine_names();
      FARLIST_TRY(names);
      names_ = std::move(*names);
    }
    FARLIST_TRY(network_.start_nodes());
    FARLIST_TRY(found_cluster());
    if (settings_.recording) return play(*settings_.recording);
    FARLIST_TRY(load_books());
    slow_down();
    FARLIST_TRY(trade());
    audit();
    results_.check(0);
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
    uint32_t width =
        1 + shared_.market().resting_orders() / gateways_.size() / kOrdersForEachInFlight;
    if (settings_.slow_fill) {
      width = UINT32_MAX;
      slow_down_until(network_.now() + 2 * kSlowingDown);
    }
    const Nanos began = network_.now();
    if (settings_.traces && settings_.slow_fill)
      for_each_process([&](Process& each) { each.tracer.emplace(names_); });
    const Answer<void> filled =
        run_all(gateways_, [&](Process& each) { return each.gateway().load_books(width); });
    if (settings_.slow_fill) show_fill(network_.now() - began);
    FARLIST_TRY(filled);
    return run_all(gateways_, [](Process& each) { return each.gateway().warm_caches(); });
  }

  void slow_down() {
    const Nanos rest = floor::from_seconds(shared_.workload().rest_seconds);
    shared_.start_at(network_.now() + 2 * kSlowingDown + rest);
    schedule_ = shared_.schedule();
    slow_down_until(schedule_.start);
  }

  void slow_down_until(Nanos until) {
    for_each_worker([&](Process& process, floor::WorkerState& /*state*/, auto /*name*/) {
      process.client().spawn(ping_until(process.client(), until));
    });
    if (!slowed_from_) slowed_from_ = network_.now();
    for (; network_.now() < until; network_.advance(until)) {
      const auto passed = static_cast<double>(network_.now() - *slowed_from_);
      links_.slow_to(std::min(1.0, passed / kSlowingDown));
    }
  }

  void show_fill(Nanos took) {
    uint64_t unavailable = 0;
    size_t given_up = 0;
    for (const floor::GatewayState* state : shared_.gateways()) {
      unavailable += state->counters.answers[static_cast<size_t>(Error::kUnavailable)];
    }
    for (const Process& gateway : gateways_) given_up += static_cast<size_t>(!gateway.outcome());
    show(fmt::format("{:<10} {:.1f} s, {} times unavailable, {} gateways gave up\n", "fill",
                     floor::to_seconds(took), unavailable, given_up));
    if (settings_.traces) show_trace();
  }

  Answer<void> trade() {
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
    FARLIST_TRY(show_seconds("warm-up", schedule_.from));
    if (settings_.traces) for_each_process([](Process& each) { each.tracer->clear(); });
    std::ignore = network_.take_loads();
    FARLIST_TRY(show_seconds("second", schedule_.until));
    results_.nodes = network_.take_loads();
    if (settings_.traces) show_trace();
    const Nanos limit =
        schedule_.until + floor::from_millis(settings_.weather.stall.for_ms) + kTimeToFinish;
    await(gateways_, limit);
    await(checkers_, limit);
    return {};
  }

  Answer<void> play(const floor::Trace& trace) {
    Playback& playback = playback_.emplace(trace, gateways_.size(), settings_.speed);
    FARLIST_TRY(
        run_all(janitors_, [&](Process& each) { return playback.create_lists(each.client()); }));
    slow_down();
    floor::Schedule schedule = schedule_;
    schedule.from = schedule.start;
    schedule.until = floor::kNever;
    if (settings_.traces) for_each_process([&](Process& each) { each.tracer.emplace(names_); });
    for (size_t i = 0; i < gateways_.size(); ++i) {
      gateways_[i].replay(playback.replay(), schedule, playback.state_of(i));
    }
    await(gateways_, floor::kNever);  // Every row ends in time.
    if (settings_.traces) show_trace();
    results_.info = {.workload = trace.name,
                     .transport = results_.info.transport,
                     .nodes = results_.info.nodes,
                     .gateways = static_cast<uint32_t>(gateways_.size())};
    playback.collect(schedule, results_);
    if (results_.updates.errors != 0) return {};
    results_.info.lists = trace.lists.size();
    FARLIST_TRY(connect(readers_, 1));
    return run_all(readers_, [&](Process& reader) {
      return playback.check_lists(reader.client(), results_.check_result);
    });
  }

  // As on the floor, the waits of the workers that a fault holds are left out, unless it holds all.
  void plan_stall() {
    const Stall& stall = settings_.weather.stall;
    if (stall.for_ms == 0) return;
    links_.plan_stall(schedule_.from);
    const Nanos from = floor::from_seconds(stall.at_s);
    const Nanos until = from + floor::from_millis(stall.for_ms);
    std::string target = stall.target == Stall::Target::kNetwork ? "the network" : "everything";
    if (stall.target == Stall::Target::kGateways) {
      restart_at_ = schedule_.from + from;
      results_.fault_records.push_back(
          {.kind = "kill", .target = "every gateway", .from = from, .until = until});
      return;
    }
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

  Answer<void> restart_gateways() {
    advance_to(std::exchange(restart_at_, floor::kNever));
    for (Process& gateway : gateways_) gateway.kill();
    dead_gateways_.swap(gateways_);
    advance_to(network_.now() + floor::from_millis(settings_.weather.stall.for_ms));
    FARLIST_TRY(connect(gateways_, dead_gateways_.size()));
    for (size_t i = 0; i < gateways_.size(); ++i) {
      floor::GatewayState& state = *shared_.gateways()[i];
      ++state.worker.incarnation;
      state.worker.onlooker = &gateways_[i];
      if (settings_.traces) gateways_[i].tracer.emplace(names_);
      gateways_[i].become_gateway(shared_, state, settings_.calls);
      gateways_[i].trade(schedule_);
    }
    return {};
  }

  Answer<void> show_seconds(std::string_view label, Nanos until) {
    for (int second = 1; network_.now() < until; ++second) {
      const Nanos end = std::min(network_.now() + kSecond, until);
      if (restart_at_ < end) FARLIST_TRY(restart_gateways());
      advance_to(end);
      Tally sum;
      Tally of_the_quick;
      for_each_process([&](Process& each) {
        if (!links_.is_slow(each.machine())) of_the_quick.merge(each.tally);
        sum.merge(std::exchange(each.tally, {}));
      });
      show(fmt::format("{:<10} {}\n", fmt::format("{} {}", label, second), sum.describe()));
      if (settings_.weather.slow_machines == 0) continue;
      show(fmt::format("{:<10} {}\n", " not slow", of_the_quick.describe()));
    }
    return {};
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
  std::optional<Nanos> slowed_from_;
  Nanos restart_at_ = floor::kNever;
  floor::Crew crew_;
  Network network_;
  CoroutineNames names_;
  std::optional<Playback> playback_;
  Processes janitors_;
  Processes checkers_;
  Processes gateways_;
  Processes dead_gateways_;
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
  if (settings.recording && (workload.gateways.count == 0 || settings.weather.stall.for_ms != 0)) {
    return failure("a trace needs at least one gateway, and goes without stalls");
  }
  floor::Results results;
  results.info = floor::RunInfo::of(workload);
  results.info.transport = "a modelled network";
  results.info.nodes = workload.cluster.nodes;
  results.info.memory_mib = workload.cluster.memory_mib;
  FARLIST_TRY(Tunnel(workload, settings, results).run());
  return results;
}

}  // namespace farlist::tunnel
