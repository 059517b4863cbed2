#include "client/shutdown_watch.h"

#include "base/trust.h"
#include "directory/tombstone.h"

namespace farlist {
namespace {

// It is used by the directory's thread, whose jobs may outlive the runner.
struct ShutdownWatch {
  void look(const Store& store) {
    constexpr Nanos kPause = 100 * kMillisecond;
    if (monotonic_now() < due_at) return;
    *is_shut_down = name_file.empty() ? tombstone.explains(store) : names_another();
    due_at = monotonic_now() + kPause;
  }

  bool names_another() const {
    std::error_code error;
    if (!exists(name_file, error)) return !error;
    return read_own_file(name_file).value_or(shm_name) != shm_name;
  }

  Tombstone tombstone;
  std::filesystem::path name_file;  // Empty unless the cluster has a folder.
  std::string shm_name;
  std::shared_ptr<std::atomic<bool>> is_shut_down;
  Nanos due_at = 0;
};

class WatchingRunner final : public DirectoryRunner {
 public:
  WatchingRunner(std::unique_ptr<DirectoryRunner> inner, ShutdownWatch watch)
      : inner_(std::move(inner)), watch_(std::make_shared<ShutdownWatch>(std::move(watch))) {}

  void submit(std::function<void(Directory&)> job, std::function<void()> done) override {
    auto watched = [job = std::move(job), watch = watch_](Directory& directory) {
      job(directory);
      watch->look(static_cast<ClusterDirectory&>(directory).store());
    };
    inner_->submit(std::move(watched), std::move(done));
  }
  void poll() override { inner_->poll(); }

 private:
  std::unique_ptr<DirectoryRunner> inner_;
  std::shared_ptr<ShutdownWatch> watch_;
};

}  // namespace

std::unique_ptr<DirectoryRunner> watch_for_shutdown(
    std::unique_ptr<DirectoryRunner> inner, const std::string& cluster, const Location& location,
    const ClusterSettings& settings, std::shared_ptr<std::atomic<bool>> is_shut_down) {
  const std::filesystem::path& folder = location.folder();
  return std::make_unique<WatchingRunner>(
      std::move(inner), ShutdownWatch{{cluster, settings.cluster_id},
                                      folder.empty() ? folder : folder / Location::kShmNameFile,
                                      settings.shm_name,
                                      std::move(is_shut_down)});
}

}  // namespace farlist
