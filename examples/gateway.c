// gateway.cc in C, with an event loop that sleeps in epoll. It enters 1,000 orders on the list
// ACME.asks, 64 at a time, and cancels every other one.
//
//   cc gateway.c $(pkg-config --cflags --libs farlist)
#include <stdio.h>
#include <sys/epoll.h>

#include <farlist/c.h>

enum { ORDERS = 1000, MOST_OPEN = 64 };

// A request's tag says which order it is for, and whether it is the cancel.
static void submit(farlist_client* client, uint64_t asks, uint32_t call, uint64_t id) {
  const farlist_request request = {.tag = 2 * id + (call == FARLIST_CANCEL),
                                   .call = call,
                                   .list = asks,
                                   .key = {.price = 995 + id % 10, .time = id, .id = id},
                                   .value = 100};
  farlist_submit(client, &request, 1);
}

// Returns how many orders failed.
static int trade(farlist_client* client, uint64_t asks, int epoll) {
  int open = 0;
  int failed = 0;
  for (uint64_t next = 0; next < ORDERS || open > 0;) {
    for (; next < ORDERS && open < MOST_OPEN; ++open) submit(client, asks, FARLIST_INSERT, next++);
    struct epoll_event event;
    epoll_wait(epoll, &event, 1, -1);  // A real gateway has its sockets in here too.

    farlist_reply replies[MOST_OPEN];
    const size_t count = farlist_poll(client, replies, MOST_OPEN);
    for (const farlist_reply* reply = replies; reply < replies + count; ++reply) {
      const unsigned long long id = reply->tag / 2;
      if (reply->status != FARLIST_OK) {  // Nothing changed, unless it is FARLIST_UNKNOWN.
        fprintf(stderr, "order %llu: %s\n", id, farlist_explain(reply->status));
        ++failed;
      } else if (reply->tag % 2 == 0 && id % 2 == 1) {
        submit(client, asks, FARLIST_CANCEL, id);
        continue;
      }
      --open;
    }
  }
  return failed;
}

static int fail(const char* why) {
  fprintf(stderr, "%s\n", why);
  return 1;
}

int main(int argc, char** argv) {
  if (argc != 2) return fail("usage: gateway CLUSTER");
  char error[500];
  farlist_client* client = farlist_connect(argv[1], NULL, error, sizeof error);
  if (client == NULL) return fail(error);

  farlist_request request = {.call = FARLIST_CREATE, .name = "ACME.asks"};
  farlist_reply asks;
  if (farlist_call(client, &request, &asks) == FARLIST_EXISTS) {
    request.call = FARLIST_OPEN;
    farlist_call(client, &request, &asks);
  }
  if (asks.status != FARLIST_OK) return fail(farlist_explain(asks.status));

  const int epoll = epoll_create1(EPOLL_CLOEXEC);
  struct epoll_event readable = {.events = EPOLLIN};
  if (epoll_ctl(epoll, EPOLL_CTL_ADD, farlist_descriptor(client), &readable) != 0) {
    return fail("cannot watch the client");
  }
  const int failed = trade(client, asks.list, epoll);
  farlist_close(client);
  printf("%d orders, %d failed\n", ORDERS, failed);
  return failed == 0 ? 0 : 1;
}
