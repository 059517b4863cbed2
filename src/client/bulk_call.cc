#include "client/bulk_call.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/for_each_concurrently.h"
#include "client/engine.h"

namespace farlist {
namespace {

std::span<const farlist_request> steps_of(const farlist_request& request) {
  const bool is_a_batch = request.call == FARLIST_BATCH && request.steps != nullptr &&
                          request.step_count <= FARLIST_MOST_STEPS;
  return {request.steps, is_a_batch ? request.step_count : 0};
}

// Visits the hash of each list and key for which the client orders that call (O1).
template <typename Visit>
void each_key_of(const farlist_request& request, const Visit& visit) {
  const std::span<const farlist_request> steps = steps_of(request);
  for (const farlist_request& part : steps.empty() ? std::span(&request, 1) : steps) {
    switch (part.call) {
      case FARLIST_MOVE:
      case FARLIST_MOVE_IF:
        visit(absl::HashOf(part.list, part.new_price, part.new_time, part.key.id));
        [[fallthrough]];
      case FARLIST_INSERT:
      case FARLIST_CANCEL:
      case FARLIST_REPLACE:
      case FARLIST_FIND:
      case FARLIST_REMOVE:
      case FARLIST_REMOVE_IF:
      case FARLIST_POST:
        visit(absl::HashOf(part.list, part.key.price, part.key.time, part.key.id));
        break;
      default:
        break;
    }
  }
}

}  // namespace

std::shared_ptr<BulkCall> BulkCall::start(AsyncClient& client,
                                          std::vector<farlist_request> requests,
                                          std::function<void()> on_end) {
  auto self = std::make_shared<BulkCall>();
  self->unanswered_ = requests.size();
  self->replies_.resize(requests.size());
  self->is_answered_.resize(requests.size());
  self->requests_ = std::move(requests);
  self->on_end_ = std::move(on_end);
  if (self->has_ended() && self->on_end_) self->on_end_();
  const size_t workers = std::min(self->unanswered_, kDefaultConcurrency);
  for (size_t i = 0; i < workers; ++i) client.spawn(work(client, self));
  return self;
}

Task<> BulkCall::work(AsyncClient& client, std::shared_ptr<BulkCall> self) {
  while (self->begun_ < self->requests_.size()) {
    // Further batches would wait in the client, while their deadlines run.
    const size_t steps = steps_of(self->requests_[self->begun_]).size();
    if (2 * (self->open_steps_ + steps) > Admission::kMostKeysOfBatches) {
      co_await self->answered_.wait();
      continue;
    }
    self->open_steps_ += steps;
    const size_t number = self->begun_++;
    const farlist_request& request = self->requests_[number];
    Reply& reply = self->replies_[number];
    const std::vector<size_t> ahead = self->line_up(number);
    for (const size_t earlier : ahead) {
      while (!self->is_answered_[earlier]) co_await self->answered_.wait();
    }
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
    self->open_steps_ -= steps;
    self->note_answer(number, client.engine().scheduler());
  }
}

// A lone request's steps are gone once it has begun.
std::vector<size_t> BulkCall::line_up(size_t number) {
  std::vector<size_t> ahead;
  if (requests_.size() == 1) return ahead;
  each_key_of(requests_[number], [&](size_t key) {
    size_t& last = last_for_key_.try_emplace(key, number).first->second;
    if (last != number) ahead.push_back(std::exchange(last, number));
  });
  return ahead;
}

void BulkCall::note_answer(size_t number, Scheduler& scheduler) {
  is_answered_[number] = true;
  if (!last_for_key_.empty()) {
    each_key_of(requests_[number], [&](size_t key) {
      const auto last = last_for_key_.find(key);
      if (last != last_for_key_.end() && last->second == number) last_for_key_.erase(last);
    });
  }
  answered_.notify_all(scheduler);
  if (--unanswered_ == 0 && on_end_) on_end_();
}

}  // namespace farlist
