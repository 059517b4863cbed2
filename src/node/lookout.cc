#include "node/lookout.h"

#include "base/thread.h"
#include "client/connect.h"
#include "directory/location.h"

namespace farlist {
namespace {

constexpr Nanos kLongestWait = 50 * kMillisecond;

void run_client(const std::string& cluster, const Options& options, const std::stop_token& stop) {
  do {
    const Answer<std::unique_ptr<Engine>> engine =
        connect_engine(cluster, options, Purpose::kUpkeep);
    while (engine && !stop.stop_requested()) {
      if (!(*engine)->poll()) (*engine)->wait(kLongestWait);
    }
  } while (sleep_unless_stopped(kSecond, stop));
}

}  // namespace

Answer<ClusterDirectory*> Lookout::directory() {
  if (!directory_) {
    auto opened = open_directory(cluster_, secret_file_);
    FARLIST_TRY(opened);
    directory_ = std::move(*opened);
  }
  return directory_.get();
}

Answer<Observer*> Lookout::observe() {
  if (!observer_) {
    Answer<Observer> connected = Observer::connect(cluster_, secret_file_);
    FARLIST_TRY(connected);
    observer_.emplace(std::move(*connected));
  }
  FARLIST_TRY(observer_->refresh());
  return &*observer_;
}

void Lookout::stand_in_for_janitors() {
  if (stand_in_.joinable()) return;
  auto started = start_thread<std::jthread>([this](const std::stop_token& stop) {
    run_client(cluster_, {.secret_file = secret_file_}, stop);
  });
  if (started) stand_in_ = std::move(*started);
}

}  // namespace farlist
