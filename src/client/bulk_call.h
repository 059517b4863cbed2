// Any number of requests, of which only a few are open at once. Were all made together, most would
// spend their deadline in the client's queue. So would those of one key, which therefore wait here
// for each other.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "client/perform.h"
#include "runtime/scheduler.h"

namespace farlist {

class BulkCall {
 public:
  // `on_end` is called once every request has its reply: within a poll, unless there is no request.
  static std::shared_ptr<BulkCall> start(AsyncClient& client, std::vector<farlist_request> requests,
                                         std::function<void()> on_end = {});

  // The requests that have not begun will be answered FARLIST_UNAVAILABLE.
  void stop() { stopped_ = true; }
  bool has_ended() const { return unanswered_ == 0; }
  // In the order of the requests.
  std::vector<Reply>& replies() { return replies_; }

 private:
  static Task<> work(AsyncClient& client, std::shared_ptr<BulkCall> self);
  // Makes the request the last for each of its keys. Gives those that were.
  std::vector<size_t> line_up(size_t number);
  void note_answer(size_t number, Scheduler& scheduler);

  std::vector<farlist_request> requests_;
  std::vector<Reply> replies_;
  std::function<void()> on_end_;
  std::vector<bool> is_answered_;
  // By the hash of a list and a key: the last request for it, unless that has been answered.
  absl::flat_hash_map<size_t, size_t> last_for_key_;
  Signal answered_;
  size_t open_steps_ = 0;  // Of batches.
  size_t begun_ = 0;
  size_t unanswered_ = 0;
  size_t reached_ = 0;  // The calls that ended other than unavailable or unknown.
  bool stopped_ = false;
};

}  // namespace farlist
