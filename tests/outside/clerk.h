// Makes a day trader's calls through the C interface, and has them recorded.
#pragma once

#include "farlist/c.h"
#include "scribe.h"

namespace outside {

struct DayBook {
  uint16_t name = 0;
  uint64_t list = 0;  // Zero for a call that goes by name.
};

class Clerk {
 public:
  Clerk(farlist_client* client, Record record);
  Clerk(const Clerk&) = delete;
  ~Clerk() { close(epoll_); }

  // Makes all at once and in this order, waits for them, and resolves what ends `unknown`. Only the
  // client's descriptor wakes it, so it hangs if that ever fails to.
  std::vector<Call*> call_all(DayBook book, const std::vector<Call>& calls);
  Call& call(DayBook book, const Call& one) { return *call_all(book, {one}).front(); }
  // By a create or an open.
  std::optional<DayBook> look_up(Verb verb, uint16_t name);
  // It is recorded as a walk past that one key.
  void locate(DayBook book, uint16_t key);

  void idle_until(uint64_t due_ns);

 private:
  std::span<const farlist_reply> await_replies(int timeout_ms);
  void end(Call& call, const farlist_reply& reply);

  farlist_client* client_;
  Scribe scribe_;
  int epoll_;
  std::array<farlist_reply, 64> replies_{};
  uint64_t latest_list_ = 0;  // That a create or an open has given.
};

}  // namespace outside
