// gateway.cc in C, with an event loop that sleeps in epoll. It enters 1,000 orders on the list
// ACME.asks, 64 at a time, and cancels every other one.
//
//   cc gateway.c $(pkg-config --cflags --libs farlist)
#include <stdio.h>
#include <sys/epoll.h>
#include <time.h>

#include <farlist/c.h>

enum { ORDERS = 1000, MOST_OPEN = 64 };
// A failover takes far less. A cluster that has been shut down never answers.
enum { SECONDS_TO_RESOLVE = 10 };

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
  uint64_t doubts[ORDERS] = {0};  // Of the orders whose update is being resolved.
  time_t give_up_at[ORDERS] = {0};
  for (uint64_t next = 0; next < ORDERS || open > 0;) {
    for (; next < ORDERS && open < MOST_OPEN; ++open) submit(client, asks, FARLIST_INSERT, next++);
    struct epoll_event event;
    epoll_wait(epoll, &event, 1, -1);  // A real gateway has its sockets in here too.

    farlist_reply replies[MOST_OPEN];
    const size_t count = farlist_poll(client, replies, MOST_OPEN);
    for (const farlist_reply* reply = replies; reply < replies + count; ++reply) {
      const unsigned long long id = reply->tag / 2;
      // To repeat an insert instead could bring back an order that has been filled meanwhile.
      if (reply->status != FARLIST_UNAVAILABLE) doubts[id] = reply->doubt;
      if (reply->status == FARLIST_UNKNOWN) give_up_at[id] = time(NULL) + SECONDS_TO_RESOLVE;
      if (doubts[id] != 0 && time(NULL) < give_up_at[id]) {
        const farlist_request ask = {
            .tag = reply->tag, .call = FARLIST_RESOLVE, .value = doubts[id]};
        farlist_submit(client, &ask, 1);
        continue;
      }
      if (reply->status != FARLIST_OK) {  // Nothing changed, unless the resolve could not tell.
        fprintf(stderr, "order %llu: %s\n", id,
                farlist_explain(doubts[id] != 0 ? FARLIST_UNKNOWN : reply->status));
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

  const farlist_request create = {.call = FARLIST_CREATE, .name = "ACME.asks"};
  const farlist_request open = {.call = FARLIST_OPEN, .name = "ACME.asks"};
  farlist_reply asks;
  while (farlist_call(client, &create, &asks) == FARLIST_EXISTS) {
    // Another client may drop the list between the two calls.
    if (farlist_call(client, &open, &asks) != FARLIST_NO_SUCH_LIST) break;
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
