#include "redis_link.h"

#include <stdexcept>

#include <fmt/compile.h>
#include <fmt/format.h>

#include "base/host_port.h"

namespace farlist::bench {
namespace {

constexpr int64_t kErrorReply = -1;

Reply& reply_of(const redisReadTask* task) { return *static_cast<Reply*>(task->privdata); }

Reply* begin_reply(const redisReadTask* task, int64_t number) {
  Reply& reply = reply_of(task);
  reply.number = number;
  reply.strings.clear();
  return &reply;
}

redisReplyObjectFunctions flatten = {
    .createString = [](const redisReadTask* task, char* text, size_t size) -> void* {
      if (task->parent == nullptr) {
        begin_reply(task, task->type == REDIS_REPLY_ERROR ? kErrorReply : 0);
      }
      reply_of(task).strings.append(text, size);
      return task->privdata;
    },
    .createArray = [](const redisReadTask* task, auto size) -> void* {
      return begin_reply(task, size);
    },
    .createInteger = [](const redisReadTask* task, long long number) -> void* {
      return begin_reply(task, number);
    },
    .createNil = [](const redisReadTask* task) -> void* { return begin_reply(task, 0); },
    .freeObject = [](void*) {}};

redisContext* connect_to(const std::string& socket) {
  const std::optional<HostPort> address = HostPort::parse(socket);
  return address ? redisConnectNonBlock(address->host.c_str(), address->port)
                 : redisConnectUnixNonBlock(socket.c_str());
}

}  // namespace

RedisLink::RedisLink(const std::string& socket) : context_(connect_to(socket), redisFree) {
  require(context_->err);
  context_->reader->fn = &flatten;
  context_->reader->privdata = &reply_;
  context_->reader->maxbuf = 0;  // Keeps its buffer, however large.
}

void RedisLink::queue(std::initializer_list<std::string_view> words) {
  fmt::format_to(std::back_inserter(queued_), FMT_COMPILE("*{}\r\n"), words.size());
  for (const std::string_view word : words) {
    fmt::format_to(std::back_inserter(queued_), FMT_COMPILE("${}\r\n{}\r\n"), word.size(), word);
  }
}

void RedisLink::send_queued() {
  require(redisAppendFormattedCommand(context_.get(), queued_.data(), queued_.size()));
  queued_.clear();
  write();
}

void RedisLink::write() {
  int done = 0;
  require(redisBufferWrite(context_.get(), &done));
  unwritten_ = done == 0;
}

pollfd RedisLink::interest() const {
  return {.fd = context_->fd, .events = static_cast<short>(POLLIN | (unwritten_ ? POLLOUT : 0))};
}

void RedisLink::serve(const pollfd& found) {
  if ((found.revents & POLLOUT) != 0) write();
  if ((found.revents & ~POLLOUT) != 0) require(redisBufferRead(context_.get()));
}

const Reply* RedisLink::next() {
  void* whole = nullptr;
  require(redisGetReplyFromReader(context_.get(), &whole));
  if (whole == nullptr) return nullptr;
  if (reply_.number == kErrorReply) throw std::runtime_error("Redis: " + reply_.strings);
  return &reply_;
}

const Reply& RedisLink::ask(std::initializer_list<std::string_view> words) {
  queue(words);
  send_queued();
  while (next() == nullptr) {
    pollfd found = interest();
    await({&found, 1}, kSecond);
    serve(found);
  }
  return reply_;
}

void RedisLink::require(int status) const {
  if (status != REDIS_OK) throw std::runtime_error(fmt::format("Redis: {}", context_->errstr));
}

void await(std::span<pollfd> interests, Nanos limit) {
  limit = std::max<Nanos>(limit, 0);
  const timespec timeout = {limit / kSecond, limit % kSecond};
  ppoll(interests.data(), interests.size(), &timeout, nullptr);
}

}  // namespace farlist::bench
