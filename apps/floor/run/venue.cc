#include "floor/run/venue.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "client/connect.h"
#include "cluster/host_limits.h"
#include "directory/location.h"

namespace farlist::floor {
namespace {

void clear_away(const std::filesystem::path& folder) {
  if (const Answer<void> stopped = LocalCluster::stop(folder); !stopped) {
    fmt::print(stderr, "The cluster in {} did not stop: {}\n", folder.string(), stopped.error());
    return;
  }
  std::error_code ignored;
  std::filesystem::remove_all(folder, ignored);
}

// If the floor is killed outright, its processes die with it, but its shared memory would stay.
int clear_away_after_parent(const std::filesystem::path& folder) {
  sigset_t parent_died;
  sigemptyset(&parent_died);
  sigaddset(&parent_died, SIGUSR1);
  sigaddset(&parent_died, SIGHUP);
  sigprocmask(SIG_BLOCK, &parent_died, nullptr);
  const pid_t parent = getppid();
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  while (getppid() == parent) sigwaitinfo(&parent_died, nullptr);
  clear_away(folder);
  return EXIT_SUCCESS;
}

}  // namespace

Answer<std::unique_ptr<Venue>> Venue::start(const ClusterSpec& spec) {
  std::string folder = std::filesystem::temp_directory_path() / "farlist-floor-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) return system_failure("cannot make {}", folder);
  if (const Answer<Folder> trusted = Folder::open(folder); !trusted) {
    rmdir(folder.c_str());
    return failure("{}; set $TMPDIR to another place", trusted.error());
  }
  std::unique_ptr<Venue> venue(new Venue);
  venue->own_folder_ = folder;
  const Answer<Process> undertaker = Process::fork([&] { return clear_away_after_parent(folder); });
  FARLIST_TRY(undertaker);
  venue->undertaker_ = *undertaker;
  Answer<LocalCluster> cluster = LocalCluster::start(folder, spec);
  FARLIST_TRY(cluster);
  venue->address_ = {.cluster = cluster->address()};
  venue->local_ = std::move(*cluster);
  FARLIST_TRY(venue->look_around());
  return venue;
}

Answer<std::unique_ptr<Venue>> Venue::visit(const Address& address, uint32_t clients) {
  std::unique_ptr<Venue> venue(new Venue);
  venue->address_ = address;
  if (Answer<LocalCluster> cluster = LocalCluster::open(address.cluster)) {
    venue->local_ = std::move(*cluster);
  }
  FARLIST_TRY(venue->look_around());
  FARLIST_TRY(check_host_for_clients(clients, venue->transport(), venue->nodes()));
  return venue;
}

Venue::~Venue() {
  if (own_folder_.empty()) return;
  clear_away(own_folder_);
  std::ignore = kill_all({undertaker_});
}

Answer<void> Venue::look_around() {
  Answer<std::unique_ptr<ClusterDirectory>> directory = open_directory(address_.cluster);
  FARLIST_TRY(directory);
  directory_ = std::move(*directory);
  const Answer<std::optional<ClusterSettings>> settings = directory_->settings();
  FARLIST_TRY(settings);
  if (!*settings) return failure("there is no cluster at {}", address_.cluster);
  FARLIST_TRY(check_versions(**settings));
  transport_ = (*settings)->transport;

  const Answer<std::vector<NodeInfo>> nodes = directory_->nodes();
  FARLIST_TRY(nodes);
  for (const NodeInfo& node : *nodes) {
    load_.push_back({.id = node.id, .machine = node.machine});
    at_opening_.push_back(local_ ? local_->counters(node.id) : NodeCounters());
  }
  return {};
}

const std::vector<NodeLoad>& Venue::load() {
  for (size_t i = 0; local_ && i < load_.size(); ++i) {
    const NodeCounters seen = local_->counters(load_[i].id);
    load_[i].messages = seen.messages - at_opening_[i].messages;
    load_[i].verbs = seen.verbs - at_opening_[i].verbs;
  }
  return load_;
}

}  // namespace farlist::floor
