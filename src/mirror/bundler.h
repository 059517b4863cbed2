// Lets requests of one kind share their visits to the directory (R10). A request leaves at once if
// none of its kind is on its way. Otherwise it waits for that visit to end, and goes with the next.
// So a lone request loses no time, and a crowd of them takes two visits.
//
// I1: A request is answered by a visit that began after it was made. It never joins one that has
//     left, whose answer could be older than what the asker has seen since (R7, B11).
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "directory/directory.h"
#include "runtime/scheduler.h"

namespace farlist {

template <typename Request, typename Reply>
class Bundler {
 public:
  using Method = Directory::Answers<Reply> (Directory::*)(std::span<const Request>);
  // Whether two requests must go in different visits.
  using Clash = bool (*)(const Request&, const Request&);

  Bundler(Scheduler& scheduler, DirectoryRunner& directory, Method method, Clash clash = nullptr)
      : scheduler_(scheduler), directory_(directory), method_(method), clash_(clash) {}

  Task<Directory::Answer<Reply>> ask(Request request) {
    const bool idle = bundles_.empty();
    if (bundles_.size() <= 1 || !has_room_for(request)) {  // I1
      bundles_.push_back(std::make_shared<Bundle>());
    }
    const std::shared_ptr<Bundle> bundle = bundles_.back();
    const size_t place = bundle->requests.size();
    bundle->requests.push_back(request);
    if (idle) send_first();
    co_await bundle->answered.wait();
    co_return std::move(bundle->answers[place]);
  }

 private:
  // It is shared with the job, which may outlive this object on another thread.
  struct Bundle {
    std::vector<Request> requests;
    Directory::Answers<Reply> answers;
    Signal answered;
  };

  bool has_room_for(const Request& request) const {
    const std::vector<Request>& others = bundles_.back()->requests;
    const auto clashes = [&](const Request& other) { return clash_(request, other); };
    return others.size() < Directory::kLargestBundle &&
           (clash_ == nullptr || std::ranges::none_of(others, clashes));
  }

  void send_first() {
    ++scheduler_.stats().directory_calls;
    const auto job = [bundle = bundles_.front(), method = method_](Directory& directory) {
      bundle->answers = (directory.*method)(bundle->requests);
    };
    directory_.submit(job, [this] {
      bundles_.front()->answered.notify_all(scheduler_);
      bundles_.erase(bundles_.begin());
      if (!bundles_.empty()) send_first();
    });
  }

  Scheduler& scheduler_;
  DirectoryRunner& directory_;
  Method method_;
  Clash clash_;
  std::vector<std::shared_ptr<Bundle>> bundles_;  // The first is on its way.
};

}  // namespace farlist
