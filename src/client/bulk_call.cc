#include "client/bulk_call.h"

#include <algorithm>

#include "base/for_each_concurrently.h"

namespace farlist {

std::shared_ptr<BulkCall> BulkCall::start(AsyncClient& client,
                                          std::vector<farlist_request> requests,
                                          std::function<void()> on_end) {
  auto self = std::make_shared<BulkCall>();
  self->unanswered_ = requests.size();
  self->replies_.resize(requests.size());
  self->requests_ = std::move(requests);
  self->on_end_ = std::move(on_end);
  if (self->has_ended() && self->on_end_) self->on_end_();
  const size_t workers = std::min(self->unanswered_, kDefaultConcurrency);
  for (size_t i = 0; i < workers; ++i) client.spawn(work(client, self));
  return self;
}

Task<> BulkCall::work(AsyncClient& client, std::shared_ptr<BulkCall> self) {
  while (self->begun_ < self->requests_.size()) {
    const farlist_request& request = self->requests_[self->begun_];
    Reply& reply = self->replies_[self->begun_++];
    if (self->stopped_) {
      reply.tag = request.tag;
      reply.status = FARLIST_UNAVAILABLE;
    } else {
      const size_t reached_before = self->reached_;
      reply = co_await perform(client, request);
      const bool timed_out = reply.status == FARLIST_UNAVAILABLE;
      if (!timed_out && reply.status != FARLIST_UNKNOWN) ++self->reached_;
      // Nothing was answered for a whole deadline. The rest would each wait out another.
      if (timed_out && self->reached_ == reached_before) self->stop();
    }
    self->note_answer();
  }
}

void BulkCall::note_answer() {
  if (--unanswered_ == 0 && on_end_) on_end_();
}

}  // namespace farlist
