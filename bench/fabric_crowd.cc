// Many node and client processes on one machine, with no list on top: what the fabric alone gives.
// In a *round* a client reads a slot from each of some random nodes, and waits for all of them.

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <csignal>
#include <fstream>
#include <list>
#include <thread>

#include "base/random.h"
#include "fabric/idle_strategy.h"
#include "rig.h"

namespace farlist::fabric {
namespace {

constexpr size_t kSlotWords = 7;
constexpr size_t kSamplesPerClient = 4096;

struct Options {
  NodeId nodes = 8;
  size_t clients = 20;
  size_t fan_out = 4;
  double rounds_per_s = 0;
  double seconds = 3;
  bool tcp = false;
  size_t hot_percent = 0;
  // Gains nothing: it cut the crowd from 12.8M messages a second to 0.7M, and so is off. Turn it on
  // only to see whether another kernel does the same (journal/waiting.md).
  bool sessions = false;
};

struct Tally {
  std::atomic<uint64_t> rounds;
  std::array<Nanos, kSamplesPerClient> waits;  // A fair sample of all.
};

struct Signals {
  std::atomic<size_t> ready;
  std::atomic<bool> started;
  std::atomic<bool> measuring;
};

class Client final : Receiver {
 public:
  Client(const Options& options, const Rig& rig, uint64_t seed)
      : options_(options), transport_(rig.connect()), random_(seed) {
    const RigSettings shape;
    for (size_t i = 0; i < kMessageChoices; ++i) {
      const uint32_t slot = random_.below(shape.region_bytes / kLineBytes);
      messages_.push_back(
          Message().chain(random_.below(shape.regions)).read_words(slot * kLineBytes, kSlotWords));
    }
  }

  [[noreturn]] void run(const Signals& signals, Tally& tally) {
    for (Nanos due = transport_->now();; due += draw_gap()) {
      // A gateway overlaps its rounds, so the time spent on earlier ones is not counted.
      const Nanos began = std::max(due, transport_->now());
      for (Nanos now = 0; (now = transport_->now()) < due;) transport_->wait(due - now);
      make_round();
      if (!signals.measuring) continue;
      const uint64_t seen = tally.rounds++;
      const uint64_t at = seen < kSamplesPerClient ? seen : random_.below(seen + 1);
      if (at < kSamplesPerClient) tally.waits[at] = transport_->now() - began;
    }
  }

 private:
  static constexpr size_t kMessageChoices = 64;

  Nanos draw_gap() {
    if (options_.rounds_per_s == 0) return 0;
    const double uniform = std::ldexp(static_cast<double>(random_.next() | 1), -64);
    return std::llround(-std::log(uniform) * kSecond / options_.rounds_per_s);
  }

  void make_round() {
    for (unanswered_ = 0; unanswered_ < options_.fan_out; ++unanswered_) {
      const NodeId node =
          random_.below(100) < options_.hot_percent ? 0 : random_.below(options_.nodes);
      transport_->send(node, messages_[random_.below(kMessageChoices)].bytes());
    }
    transport_->flush();
    while (unanswered_ > 0) {
      transport_->wait(kSecond);
      transport_->poll(*this);
    }
  }

  void on_reply(NodeId /*node*/, std::span<const uint64_t> /*reply*/) override { --unanswered_; }
  void on_broken(NodeId node) override {
    fmt::print(stderr, "lost node {}\n", node);
    _exit(1);
  }

  const Options& options_;
  std::unique_ptr<Transport> transport_;
  Random random_;
  std::vector<Message> messages_;
  size_t unanswered_ = 0;
};

double seconds_since(Nanos then) { return static_cast<double>(monotonic_now() - then) / kSecond; }

double cpu_seconds(const std::vector<pid_t>& processes) {
  double total = 0;
  for (const pid_t pid : processes) {
    clockid_t clock{};
    timespec used{};
    if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &used);
    total += static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / kSecond;
  }
  return total;
}

size_t page_table_mib(const std::vector<pid_t>& processes) {
  size_t total_kib = 0;
  for (const pid_t pid : processes) {
    std::ifstream status(fmt::format("/proc/{}/status", pid));
    for (std::string word; status >> word && word != "VmPTE:";) continue;
    size_t kib = 0;
    status >> kib;
    total_kib += kib;
  }
  return total_kib >> 10;
}

void report_waits(std::span<const Tally> tallies, size_t fan_out, double seconds) {
  uint64_t rounds = 0;
  std::vector<Nanos> waits;
  for (const Tally& tally : tallies) {
    const uint64_t count = tally.rounds;
    rounds += count;
    std::copy_n(tally.waits.begin(), std::min(count, kSamplesPerClient), std::back_inserter(waits));
  }
  if (waits.empty()) return;
  std::ranges::sort(waits);
  const auto us = [&](size_t per_mille) {
    return static_cast<double>(waits[(waits.size() - 1) * per_mille / 1000]) / kMicrosecond;
  };
  fmt::print("{:.3f}M messages/s; a round waits p50 {:.1f}, p99 {:.1f}, p99.9 {:.1f} us; ",
             static_cast<double>(rounds * fan_out) / seconds / 1e6, us(500), us(990), us(999));
}

void measure(const Options& options) {
  const Nanos began = monotonic_now();
  Rig rig({.kind = options.tcp ? Kind::kTcp : Kind::kShm, .session_per_node = options.sessions});
  std::vector<pid_t> processes;
  for (NodeId node = 0; node < options.nodes; ++node) {
    rig.start(node);
    processes.push_back(rig.process(node).pid());
  }

  auto& signals = *static_cast<Signals*>(shared_zeros(sizeof(Signals)));
  const std::span tallies(static_cast<Tally*>(shared_zeros(options.clients * sizeof(Tally))),
                          options.clients);
  std::list<Child> clients;
  for (Tally& tally : tallies) {
    clients.emplace_back([&] {
      if (options.sessions) setsid();
      Client client(options, rig, getpid());
      tally.waits.fill(0);  // Takes the page faults now.
      ++signals.ready;
      while (!signals.started) usleep(20'000);
      client.run(signals, tally);
    });
    processes.push_back(clients.back().pid());
  }
  while (signals.ready < options.clients) usleep(1000);
  const double start_up = seconds_since(began);
  signals.started = true;
  sleep(1);

  const double cpu_before = cpu_seconds(processes);
  const Nanos measured_from = monotonic_now();
  signals.measuring = true;
  std::this_thread::sleep_for(std::chrono::duration<double>(options.seconds));
  signals.measuring = false;
  const double seconds = seconds_since(measured_from);
  const double cores = (cpu_seconds(processes) - cpu_before) / seconds_since(measured_from);
  for (const Child& client : clients) kill(client.pid(), SIGSTOP);

  report_waits(tallies, options.fan_out, seconds);
  fmt::print("{:.3f} cores; page tables {} MiB; start-up {:.1f} s\n", cores,
             page_table_mib(processes), start_up);
}

}  // namespace
}  // namespace farlist::fabric

int main(int argc, char** argv) {
  farlist::fabric::Options options;
  CLI::App app("Measures the fabric among many processes.");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", options.nodes)
      ->check(CLI::Range(size_t{1}, farlist::fabric::kMaxNodes));
  app.add_option("--clients", options.clients)->check(CLI::PositiveNumber);
  app.add_option("--fan-out", options.fan_out, "Messages in a round");
  app.add_option("--rate", options.rounds_per_s, "Rounds a second of each client; 0 is flat out");
  app.add_option("--seconds", options.seconds);
  app.add_flag("--tcp", options.tcp);
  app.add_option("--hot-percent", options.hot_percent, "Of messages, which go to one node");
  app.add_flag("--sessions", options.sessions,
               "Gives each process a session, and so a scheduling group");
  CLI11_PARSE(app, argc, argv);
  farlist::fabric::measure(options);
}
