#include "cluster/janitor.h"

#include <future>

#include "base/log.h"
#include "base/thread.h"
#include "client/connect.h"
#include "cluster/attendance.h"
#include "cluster/control_block.h"
#include "cluster/folder.h"
#include "cluster/retirement.h"
#include "directory/location.h"
#include "directory/records.h"
#include "membership/fate.h"

namespace farlist {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kSupervisionPeriod = 50 * kMillisecond;
constexpr Nanos kTendingPeriod = 2 * kSecond;
constexpr Nanos kPauseAfterFailedTending = 10 * kSecond;

// `up` leaves no service manager behind, so its janitors play that part for its nodes: they record
// that a process has ended, as `farlist retire` would. That only saves waiting for a roll call, or
// for an operator. The directory may block, so it is left to another thread.
Task<> supervise(Memory& memory, std::shared_ptr<Coroner> coroner) {
  for (std::future<Answer<void>> recording;;) {
    co_await memory.scheduler().sleep(kSupervisionPeriod);
    if (recording.valid() && recording.wait_for(0s) != std::future_status::ready) continue;
    std::vector<NodeInfo> silent;
    for (const NodeInfo& node : memory.homes().nodes()) {
      if (!node.ended && memory.batcher().suspected(node.id)) silent.push_back(node);
    }
    if (silent.empty()) continue;
    recording = answer_soon([coroner, silent] {
      for (const NodeInfo& node : silent) coroner->record_end_if_seen(node.id, node.incarnation);
      return Answer<void>();
    });
  }
}

// Keeps connecting cheap for etcd (directory/etcd_digest.h).
Task<> tend_directory(Memory& memory, std::shared_ptr<Store> store) {
  static log::RateLimit limit;
  for (;;) {
    std::future<Answer<void>> tending =
        answer_soon([store, homes = memory.homes().count(), nodes = memory.homes().nodes().size()] {
          return store->tend(records::kNodePrefix, nodes).and_then([&] {
            return store->tend(records::kHomePrefix, homes);
          });
        });
    do {
      co_await memory.scheduler().sleep(kTendingPeriod);
    } while (tending.wait_for(0s) != std::future_status::ready);
    const Answer<void> tended = tending.get();
    if (tended) continue;
    log::warn(limit, "This janitor cannot renew the directory's digests: {}.", tended.error());
    co_await memory.scheduler().sleep(kPauseAfterFailedTending);
  }
}

}  // namespace

Answer<void> serve_as_janitor(const std::string& cluster, const ClusterSettings& settings,
                              const Options& options, std::optional<size_t> index) {
  const Answer<ControlBlock> control =
      index ? Folder::open(cluster).and_then(&Folder::control_block) : ControlBlock::unshared();
  FARLIST_TRY(control);
  ProcessControl& own = control->of_janitor(index.value_or(0));
  const std::atomic<bool>& cut_off = own.cut_off;
  const Answer<std::unique_ptr<Engine>> engine =
      connect_engine(cluster, options, Purpose::kUpkeep, &cut_off);
  FARLIST_TRY(engine);
  (*engine)->become_janitor();
  log::info("This janitor serves the cluster {}.", cluster);
  const Answer<Location> location = Location::resolve(cluster);
  FARLIST_TRY(location);
  if (location->on_etcd()) {
    Answer<std::unique_ptr<Store>> store = location->open_store(options.secret_file);
    FARLIST_TRY(store);
    (*engine)->scheduler().spawn(tend_directory((*engine)->memory(), std::move(*store)));
  }
  std::atomic<bool> is_removed = false;
  Answer<std::jthread> attendant;
  if (index) {
    Answer<Coroner> coroner = open_coroner(cluster, options.secret_file);
    FARLIST_TRY(coroner);
    (*engine)->scheduler().spawn(
        supervise((*engine)->memory(), std::make_shared<Coroner>(std::move(*coroner))));
  } else {
    attendant = start_thread<std::jthread>([&](const std::stop_token& stop) {
      is_removed =
          attend(cluster, options.secret_file, settings, own, stop) == Attended::kUntilRemoval;
    });
    FARLIST_TRY(attendant);
  }
  while (!is_removed) {
    own.last_turn = unix_now();
    if (!(*engine)->poll()) (*engine)->wait(kSecond);
  }
  return {};
}

}  // namespace farlist
