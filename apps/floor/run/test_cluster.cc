#include "floor/run/test_cluster.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "base/files.h"
#include "base/remark.h"
#include "client/connect.h"
#include "directory/location.h"
#include "local/host_limits.h"

namespace farlist::floor {
namespace {

void remove_cluster(const std::filesystem::path& folder) {
  const auto stop = [](const Folder& opened) { return LocalCluster::stop(opened); };
  if (const Answer<void> stopped = Folder::open(folder).and_then(stop); !stopped) {
    remark("The cluster in {} did not stop: {}\n", folder.string(), stopped.error());
    return;
  }
  std::error_code ignored;
  std::filesystem::remove_all(folder, ignored);
}

// The reaper process, which removes the cluster when its parent dies. If the floor is killed with
// SIGKILL, the cluster's processes die with it, but their shared memory would stay.
int remove_cluster_after_parent(const std::filesystem::path& folder) {
  sigset_t parent_died;
  sigemptyset(&parent_died);
  sigaddset(&parent_died, SIGUSR1);
  sigaddset(&parent_died, SIGHUP);
  sigprocmask(SIG_BLOCK, &parent_died, nullptr);
  const pid_t parent = getppid();
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  while (getppid() == parent) sigwaitinfo(&parent_died, nullptr);
  remove_cluster(folder);
  return EXIT_SUCCESS;
}

}  // namespace

Answer<std::unique_ptr<TestCluster>> TestCluster::start(const ClusterSpec& spec,
                                                        Evidence& evidence) {
  std::string folder = std::filesystem::temp_directory_path() / "farlist-floor-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) return system_failure("cannot make {}", folder);
  if (const Answer<Folder> trusted = Folder::open(folder); !trusted) {
    rmdir(folder.c_str());
    return failure("{}; set $TMPDIR to another place", trusted.error());
  }
  std::unique_ptr<TestCluster> cluster(new TestCluster);
  cluster->own_folder_ = folder;
  cluster->evidence_ = &evidence;
  const Answer<Process> reaper = Process::fork([&] { return remove_cluster_after_parent(folder); });
  FARLIST_TRY(reaper);
  cluster->reaper_ = *reaper;
  Answer<LocalCluster> local = LocalCluster::start(folder, spec);
  FARLIST_TRY(local);
  cluster->address_ = {.cluster = local->address()};
  cluster->local_ = std::move(*local);
  FARLIST_TRY(cluster->load_directory());
  return cluster;
}

Answer<std::unique_ptr<TestCluster>> TestCluster::attach(const ClusterAddress& address,
                                                         uint32_t clients) {
  std::unique_ptr<TestCluster> cluster(new TestCluster);
  cluster->address_ = address;
  if (Answer<LocalCluster> local = LocalCluster::open(address.cluster)) {
    cluster->local_ = std::move(*local);
  }
  FARLIST_TRY(cluster->load_directory());
  FARLIST_TRY(check_host_for_clients(clients, cluster->transport(), cluster->nodes()));
  return cluster;
}

TestCluster::~TestCluster() {
  if (own_folder_.empty()) return;
  evidence_->add_copies_of_files_in(own_folder_ / "logs");
  remove_cluster(own_folder_);
  std::ignore = kill_all({reaper_});
}

Answer<void> TestCluster::load_directory() {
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
    at_start_.push_back(local_ ? local_->counters(node.id) : NodeCounters());
  }
  return {};
}

void TestCluster::testify(CheckResult& result) const {
  constexpr size_t kBytesKept = 4096;
  if (!is_own()) return;
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(own_folder_ / "logs", ignored)) {
    const std::string log = read_file(file.path()).value_or("");
    const size_t bug = log.find("farlist bug at");
    if (bug == std::string::npos) continue;
    const size_t end = std::min(log.find('\n', bug), log.size());
    const size_t begin = end - std::min(end, kBytesKept);
    const std::string name = file.path().stem();
    result.report(Violation::kCrash,
                  fmt::format("{} died after: {}", name, log.substr(bug, end - bug)));
    result.keep_last_words({name, log.substr(begin, end - begin) + "\n"});
  }
}

const std::vector<NodeLoad>& TestCluster::load() {
  for (size_t i = 0; local_ && i < load_.size(); ++i) {
    const NodeCounters seen = local_->counters(load_[i].id);
    load_[i].messages = seen.messages - at_start_[i].messages;
    load_[i].verbs = seen.verbs - at_start_[i].verbs;
  }
  return load_;
}

}  // namespace farlist::floor
