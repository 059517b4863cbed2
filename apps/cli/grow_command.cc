#include <memory>

#include "base/wait_until.h"
#include "cli/commands.h"
#include "client/connect.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::string cluster;
  std::string secret_file;
};

// Each home needs regions on old nodes too, which come free only as janitors move copies off them.
Answer<void> grow(const Arguments& arguments) {
  constexpr Nanos kPatience = 30 * kSecond;
  constexpr Nanos kPause = 500 * kMillisecond;
  const auto connected =
      connect_engine(arguments.cluster, {.secret_file = arguments.secret_file}, Purpose::kObserve);
  FARLIST_TRY(connected);
  Engine& engine = **connected;
  engine.memory().batcher().rtt().never_be_hasty();
  const Homes& homes = engine.memory().homes();
  const size_t before = homes.count();
  while (engine.run(engine.memory().regions().can_grow())) {
    const size_t known = homes.count();
    Grown last = Grown::kFully;
    const auto has_grown = [&] {
      last = engine.run(engine.balancer().growth().fill_the_room());
      return homes.count() > known;
    };
    if (wait_until(kPatience, has_grown, kPause)) continue;
    return failure(
        "the cluster has {} homes, and has got no more for {} s: {}. Growing takes a running "
        "janitor, and "
        "two copies of every home. See `farlist status`",
        known, kPatience / kSecond, describe(last));
  }
  fmt::print("The cluster had {} homes, and has {}. No more fit on the nodes that answer.\n",
             before, homes.count());
  return {};
}

}  // namespace

void add_grow(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      program,
      {"grow", "Make all the homes that the nodes have room for, before they are needed",
       "--cluster /tmp/book\n\n"
       "Janitors make more homes once seven eighths of the slots are in use. Run this after "
       "adding\n"
       "many machines, so that each gets enough homes to carry its share. Homes are never "
       "removed,\n"
       "so first drain the machines that are to go."},
      [arguments] { return to_exit(grow(*arguments)); });
  add_cluster_option(command, arguments->cluster);
  add_secret_option(command, arguments->secret_file);
}

}  // namespace farlist::cli
