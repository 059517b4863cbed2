#include "floor/run/floor.h"

#include <thread>

#include "floor/run/collect.h"
#include "floor/run/cpu_meter.h"
#include "floor/run/injector.h"
#include "floor/run/rendezvous.h"
#include "floor/run/steward.h"
#include "floor/workers/checker.h"
#include "floor/workers/gateway.h"
#include "floor/workers/seating.h"

namespace farlist::floor {
namespace {

// An update that is due at the last moment may wait one deadline for its turn and run for another.
// A gateway must also count each one that never gets its turn, however absurd the rate.
Nanos time_to_finish(const Market& market) {
  constexpr Nanos kTimeToTidy = 30 * kSecond;  // On a machine that may be very busy.
  constexpr double kSecondsToCountOne = 100e-9;
  const Workload& workload = market.workload();
  const double offered_to_each =
      workload.gateways.rate * workload.total_seconds() / market.dealers();
  return 2 * kDeadline + kTimeToTidy + from_seconds(offered_to_each * kSecondsToCountOne);
}

class Floor {
 public:
  Floor(Stage& stage, Venue& venue, Rendezvous& rendezvous, Findings& findings,
        const BooksMaker& books)
      : stage_(stage),
        venue_(venue),
        findings_(findings),
        host_(findings.hosts.emplace_back(
            Host{.part = stage.part().index, .cores = std::thread::hardware_concurrency()})),
        rendezvous_(rendezvous),
        steward_(stage, venue.address()),
        gateways_(hire_gateways(books)),
        checkers_(hire_checkers()),
        injector_(stage, venue, gateways_, checkers_) {}

  Answer<void> run() {
    FARLIST_TRY(injector_.check());
    FARLIST_TRY(prepare());
    FARLIST_TRY(fill());
    FARLIST_TRY(trade());
    FARLIST_TRY(finish());
    collect(stage_, schedule_.start, findings_);
    steward_.report(findings_);
    findings_.memory.busiest_list_nodes = nodes_of_deepest_list(
        stage_, venue_.directory().placements().value_or(std::vector<Placement>()));
    findings_.incidents = injector_.incidents();
    return {};
  }

 private:
  std::vector<Worker> hire_gateways(const BooksMaker& books) {
    std::vector<Worker> workers;
    for (GatewaySeat* const seat : stage_.gateways()) {
      workers.emplace_back(
          fmt::format("gateway {}", seat->seat.number), seat->seat, venue_.address(),
          [=, this](AsyncClient& client) { return run_gateway(stage_, *seat, *books(client)); });
    }
    return workers;
  }

  std::vector<Worker> hire_checkers() {
    std::vector<Worker> workers;
    for (CheckerSeat* const seat : stage_.checkers()) {
      workers.emplace_back(
          fmt::format("checker {}", seat->seat.number), seat->seat, venue_.address(),
          [=, this](AsyncClient& client) { return run_checker(stage_, *seat, client); });
    }
    return workers;
  }

  Answer<void> prepare() {
    fmt::print(stderr, "Creating {} lists.\n", stage_.market().lists());
    FARLIST_TRY(steward_.prepare_lists());
    FARLIST_TRY(rendezvous_.meet("prepared"));
    FARLIST_TRY(steward_.open_lists());
    host_.round_trip = steward_.round_trip();
    return rendezvous_.meet("opened");
  }

  Answer<void> fill() {
    fmt::print(stderr, "Filling them with {} orders.\n", stage_.market().resting_orders());
    // Somebody else's nodes are not ours to move.
    std::vector<LocalNode> nodes;
    if (venue_.is_own()) nodes = venue_.local()->nodes().value_or(nodes);
    stage_.adopt(Seating({nodes.size(), gateways_.size(), checkers_.size()}));
    const Seating& seating = stage_.seating();
    for (const LocalNode& node : nodes)
      seating.seat(Seating::kNode, node.id, node.member.process.pid());
    const auto start = [&](std::vector<Worker>& workers, Seating::Role role) -> Answer<void> {
      for (Worker& worker : workers) {
        FARLIST_TRY(worker.start());
        seating.seat(role, worker.seat().number, worker.pid());
      }
      return await_ready(workers);
    };
    FARLIST_TRY(start(gateways_, Seating::kGateway));
    return start(checkers_, Seating::kChecker);
  }

  Answer<void> trade() {
    const Answer<Nanos> start = rendezvous_.agree_on_start(host_);
    FARLIST_TRY(start);
    stage_.open_at(*start);
    schedule_ = stage_.schedule();
    findings_.setting.moment = schedule_.moment;
    injector_.plan(schedule_);
    Worker watcher = steward_.memory_watcher(schedule_);
    if (stage_.part().index == 0) FARLIST_TRY(watcher.start());
    fmt::print(stderr, "Trading: {} s to warm up, {} s measured.\n",
               stage_.workload().warmup_seconds, stage_.workload().seconds);

    FARLIST_TRY(nap_until(schedule_.from));
    const CpuMeter cpu;
    const std::vector<NodeLoad> before = venue_.load();
    FARLIST_TRY(inject_faults());
    host_.busy_cores = cpu.busy_share() * host_.cores;
    findings_.nodes = venue_.load();
    for (size_t i = 0; i < before.size(); ++i) {
      findings_.nodes[i].messages -= before[i].messages;
      findings_.nodes[i].verbs -= before[i].verbs;
    }
    FARLIST_TRY(injector_.conclude());
    // On an overloaded machine, the watcher's first survey may still be under way.
    return await_end({&watcher, 1}, schedule_.until + 2 * kDeadline);
  }

  Answer<void> inject_faults() {
    for (Nanos second = schedule_.from; second < schedule_.until; second += kSecond) {
      const Nanos end = std::min(second + kSecond, schedule_.until);
      while (injector_.next_step() < end) {
        FARLIST_TRY(nap_until(injector_.next_step()));
        FARLIST_TRY(injector_.take_steps(injector_.next_step()));
      }
      FARLIST_TRY(nap_until(end));
      show_progress(end - second, end - schedule_.from);
    }
    return {};
  }

  void show_progress(Nanos span, Nanos elapsed) {
    Totals now;
    for (const GatewaySeat* gateway : stage_.gateways()) {
      now.updates += gateway->tally.acked + gateway->tally.acked_while_held;
      now.errors += gateway->tally.errors;
    }
    for (const CheckerSeat* checker : stage_.checkers()) now.entries += checker->tally.entries;
    const auto rate = [&](uint64_t count) { return static_cast<double>(count) / to_seconds(span); };
    fmt::print(stderr, "{:6.1f} s {:10.0f} updates/s {:11.0f} entries/s {:8} errors\n",
               to_seconds(elapsed), rate(now.updates - shown_.updates),
               rate(now.entries - shown_.entries), now.errors - shown_.errors);
    shown_ = now;
  }

  Answer<void> finish() {
    for (std::vector<Worker>* const workers : {&gateways_, &checkers_}) {
      FARLIST_TRY(await_end(*workers, schedule_.until + time_to_finish(stage_.market())));
      dismiss(*workers, findings_.verdict);
    }
    FARLIST_TRY(rendezvous_.agree_on_end(host_));
    fmt::print(stderr, "Reading the lists, and waiting for memory to drain.\n");
    return steward_.audit();
  }

  struct Totals {
    uint64_t updates = 0;
    uint64_t entries = 0;
    uint64_t errors = 0;
  };

  Stage& stage_;
  Venue& venue_;
  Findings& findings_;
  Host& host_;
  Rendezvous& rendezvous_;
  Steward steward_;
  std::vector<Worker> gateways_;
  std::vector<Worker> checkers_;
  Injector injector_;
  Schedule schedule_;
  Totals shown_;
};

Answer<std::unique_ptr<Venue>> find_venue(const Market& market, const FloorOptions& options,
                                          Setting& setting) {
  const Workload& workload = market.workload();
  const uint32_t clients =
      options.part.share_of(market.dealers()) + options.part.share_of(workload.checkers.count);
  if (!options.address.cluster.empty()) return Venue::visit(options.address, clients);
  const uint32_t given_mib = workload.cluster.memory_mib;
  setting.memory_mib = given_mib != 0 ? given_mib : enough_memory_mib(market);
  const ClusterSpec spec = {.nodes = workload.cluster.nodes,
                            .machines = workload.cluster.machines,
                            .transport = options.transport.value_or(TransportKind::kShm),
                            .memory_mib = setting.memory_mib,
                            .clients = clients,
                            .lifetime = Lifetime::kTied};
  FARLIST_TRY(check_transport(workload, spec.transport));
  fmt::print(stderr, "Starting {} nodes of {} MiB on {}.\n", spec.nodes, spec.memory_mib,
             name_of(spec.transport));
  return Venue::start(spec);
}

// Part 0 measures for all, since the parts must agree on the lists.
Answer<uint32_t> choose_lanes(const Market& market, const Venue& venue, Part part,
                              Rendezvous& rendezvous) {
  const uint32_t given = market.workload().books.lanes;
  if (given != 0 || venue.is_own()) return std::max(given, 1U);
  const Answer<Nanos> measured = part.index == 0 ? measure_round_trip(venue.address()) : 0;
  return measured.and_then([&](Nanos own) { return rendezvous.follow_first("round trip", own); })
      .map([&](Nanos round_trip) { return enough_lanes(market, round_trip); });
}

Answer<void> run_part(const Market& market, const FloorOptions& options, Venue& venue,
                      Rendezvous& rendezvous, Findings& findings) {
  Workload workload = market.workload();
  const Answer<uint64_t> run = rendezvous.join(workload.terms);
  FARLIST_TRY(run);
  findings.setting.run = *run;
  const Answer<uint32_t> lanes = choose_lanes(market, venue, options.part, rendezvous);
  FARLIST_TRY(lanes);
  findings.setting.lanes = workload.books.lanes = *lanes;
  Stage stage(workload, options.part);
  return Floor(stage, venue, rendezvous, findings, options.books).run();
}

}  // namespace

Answer<Findings> run_floor(const Workload& workload, const FloorOptions& options) {
  catch_interrupts();
  const Market market(workload);
  Findings findings;
  findings.setting = {.workload = workload.name,
                      .seed = workload.seed,
                      .gateways = workload.gateways.count,
                      .checkers = workload.checkers.count,
                      .lists = market.books(),
                      .parts = options.part.count,
                      .warmup = from_seconds(workload.warmup_seconds),
                      .measured = from_seconds(workload.seconds)};
  const Answer<std::unique_ptr<Venue>> found = find_venue(market, options, findings.setting);
  FARLIST_TRY(found);
  Venue& venue = **found;
  if (options.transport && options.transport != venue.transport()) {
    return failure("the cluster runs on {}, not {}", name_of(venue.transport()),
                   name_of(*options.transport));
  }
  findings.setting.transport = name_of(venue.transport());
  findings.setting.nodes = venue.nodes();
  Rendezvous rendezvous(venue.directory().store(), options.part);
  const Answer<void> outcome = run_part(market, options, venue, rendezvous, findings);
  if (!outcome) rendezvous.give_up(outcome.error());
  FARLIST_TRY(outcome);
  return findings;
}

}  // namespace farlist::floor
