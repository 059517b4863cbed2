// Any number of requests, of which only a few are open at once. Were all made together, most would
// spend their deadline in the client's queue.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/perform.h"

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
  void note_answer();

  std::vector<farlist_request> requests_;
  std::vector<Reply> replies_;
  std::function<void()> on_end_;
  size_t begun_ = 0;
  size_t unanswered_ = 0;
  size_t reached_ = 0;  // The calls that ended other than unavailable or unknown.
  bool stopped_ = false;
};

}  // namespace farlist
