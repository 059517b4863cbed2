#pragma once

#include <hiredis/hiredis.h>
#include <poll.h>

#include <initializer_list>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/time.h"

namespace farlist::bench {

// A reply, flattened. hiredis would otherwise allocate twice for each entry of a walk, on cores
// that Redis could use.
struct Reply {
  int64_t number = 0;   // An integer's value, or an array's length.
  std::string strings;  // An array's strings, end to end.
};

// A pipelined connection to one Redis server. Throws std::runtime_error on any error.
class RedisLink {
 public:
  // A path, or HOST:PORT.
  explicit RedisLink(const std::string& socket);
  RedisLink(const RedisLink&) = delete;

  void queue(std::initializer_list<std::string_view> words);
  // What the socket does not take now, `serve` writes later.
  void send_queued();
  pollfd interest() const;
  // Acts on what `await` found.
  void serve(const pollfd& found);
  // The next whole reply, if there is one. Valid until the next call.
  const Reply* next();

  // One command, waited for.
  const Reply& ask(std::initializer_list<std::string_view> words);

 private:
  void write();
  void require(int status) const;

  std::unique_ptr<redisContext, decltype(&redisFree)> context_;
  std::string queued_;
  bool unwritten_ = false;
  Reply reply_;
};

void await(std::span<pollfd> interests, Nanos limit);

}  // namespace farlist::bench
