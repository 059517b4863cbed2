// What farlist/c.h declares. It knows no call by name: perform.cc does.
#include <algorithm>
#include <cstdio>
#include <deque>

#include "base/errors.h"
#include "client/bulk_call.h"
#include "client/engine.h"
#include "farlist/c.h"
#include "farlist/log.h"

struct farlist_client {
  explicit farlist_client(farlist::AsyncClient connected) : async(std::move(connected)) {}

  farlist::AsyncClient async;
  size_t open = 0;                   // Of the submitted calls.
  std::deque<farlist::Reply> ended;  // Their replies, until they are handed over.
  std::vector<farlist::Reply> lent;  // The latest that were, for the sake of their rows.
};

namespace farlist {
namespace {

constexpr std::chrono::seconds kLongestWait{1};

Options to_options(const farlist_options& given) {
  Options options;
  if (given.deadline_ms != 0) {
    options.deadline = std::chrono::milliseconds(std::min<uint64_t>(given.deadline_ms, INT64_MAX));
  }
  if (given.cache_bytes != 0) options.cache_bytes = given.cache_bytes;
  if (given.secret_file != nullptr) options.secret_file = given.secret_file;
  if (given.metrics_listen != nullptr) options.metrics_listen = given.metrics_listen;
  return options;
}

std::optional<Error> to_error(uint32_t status) {
  if (status == FARLIST_OK || status > kErrorKinds) return std::nullopt;
  return static_cast<Error>(status - 1);
}

Task<> collect(farlist_client& client, farlist_request request) {
  ++client.open;
  Reply reply = co_await perform(client.async, request);
  client.ended.push_back(std::move(reply));
  --client.open;
}

// Replies that wait to be handed over are work for the caller's loop too.
void announce_replies(farlist_client& client) {
  if (!client.ended.empty()) client.async.engine().ask_for_poll();
}

}  // namespace
}  // namespace farlist

using namespace farlist;

farlist_client* farlist_connect(const char* cluster, const farlist_options* options, char* error,
                                size_t error_size) {
  auto async = AsyncClient::connect(cluster != nullptr ? cluster : "",
                                    options != nullptr ? to_options(*options) : Options());
  if (async) return new farlist_client(std::move(*async));
  if (error != nullptr) std::snprintf(error, error_size, "%s", async.error().c_str());
  return nullptr;
}

void farlist_close(farlist_client* client) {
  if (client == nullptr) return;
  while (client->open != 0) {
    if (!client->async.poll()) client->async.wait(kLongestWait);
  }
  client->async.run(client->async.settle());
  delete client;
}

uint32_t farlist_call(farlist_client* client, const farlist_request* request,
                      farlist_reply* reply) {
  client->lent.resize(1);
  client->lent[0] = client->async.run(perform(client->async, *request));
  if (reply != nullptr) *reply = client->lent[0];
  announce_replies(*client);
  return client->lent[0].status;
}

size_t farlist_call_many(farlist_client* client, const farlist_request* requests,
                         farlist_reply* replies, size_t count) {
  const auto bulk = BulkCall::start(client->async, {requests, requests + count});
  while (!bulk->has_ended()) {
    if (!client->async.poll()) client->async.wait(kLongestWait);
  }
  client->lent = std::move(bulk->replies());
  std::ranges::copy(client->lent, replies);
  announce_replies(*client);
  return count - std::ranges::count(client->lent, FARLIST_OK, &Reply::status);
}

void farlist_submit(farlist_client* client, const farlist_request* requests, size_t count) {
  for (const farlist_request& request : std::span(requests, count)) {
    client->async.spawn(collect(*client, request));
  }
}

size_t farlist_poll(farlist_client* client, farlist_reply* replies, size_t room) {
  client->async.poll();
  client->lent.clear();
  for (; client->lent.size() < room && !client->ended.empty(); client->ended.pop_front()) {
    client->lent.push_back(std::move(client->ended.front()));
  }
  std::ranges::copy(client->lent, replies);
  announce_replies(*client);
  return client->lent.size();
}

int farlist_descriptor(farlist_client* client) { return client->async.descriptor().value_or(-1); }

void farlist_wait(farlist_client* client, uint64_t limit_us) {
  const std::chrono::microseconds limit(std::min<uint64_t>(limit_us, kLongestSpan / kMicrosecond));
  if (client->ended.empty()) client->async.wait(limit);
}

// The views that `code` and `explain` give are of whole literals, so a zero follows them.

const char* farlist_code(uint32_t status) {
  if (const std::optional<Error> error = to_error(status)) return code(*error).data();
  if (status == FARLIST_DIFFERS) return "differs";
  if (status == FARLIST_SELF) return "self";
  if (status == FARLIST_NOT_DONE) return "not_done";
  if (status == FARLIST_FORGOTTEN) return "forgotten";
  if (status == FARLIST_CROSSES) return "crosses";
  return status == FARLIST_OK ? "ok" : "no_such_status";
}

const char* farlist_explain(uint32_t status) {
  if (const std::optional<Error> error = to_error(status)) return explain(*error).data();
  if (status == FARLIST_DIFFERS) return "the entry holds another value; nothing changed";
  if (status == FARLIST_SELF) return "the first entry has the taker's account; nothing changed";
  if (status == FARLIST_NOT_DONE) return "the update has not taken effect, and never will";
  if (status == FARLIST_CROSSES) return "it would cross the other list; nothing changed";
  if (status == FARLIST_FORGOTTEN) {
    return "the outcome is kept only for a minute, and only while memory is not short";
  }
  return status == FARLIST_OK ? "done" : "no status has this number";
}

void farlist_set_log_sink(farlist_log_sink sink, void* context) {
  if (sink == nullptr) return set_log_sink(nullptr);
  set_log_sink([sink, context](const LogLine& line) {
    sink(context, static_cast<int>(line.level), line.text.c_str());
  });
}

void farlist_flush_log() { flush_log(); }
