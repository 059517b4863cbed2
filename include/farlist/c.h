// farlist for C, and for the languages that bind to it. `pkg-config --cflags --libs farlist`.
//
// Every call is a request, which gets one reply. A program may wait for one (farlist_call) or for
// many (farlist_call_many), or collect them in an event loop (farlist_submit). Requests and replies
// are copied, and nothing calls back but the log.
//
// A call means what AsyncClient's of the same name does (async_client.h). A client belongs to one
// thread at a time, and must be neither used nor closed in the child of a fork().
#ifndef FARLIST_C_H
#define FARLIST_C_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
// NOLINTBEGIN(modernize-use-using)

// Only FARLIST_UNKNOWN and FARLIST_FORGOTTEN leave any doubt. After the others but FARLIST_OK,
// nothing has changed.
enum farlist_status {
  FARLIST_OK = 0,
  FARLIST_EXISTS = 1,        // The key, or the list's name, is taken.
  FARLIST_ABSENT = 2,        // There is no such entry.
  FARLIST_INVALID = 3,       // The request is malformed.
  FARLIST_NO_SUCH_LIST = 4,  // No list has this name or number.
  FARLIST_FULL = 5,          // No free memory. Cancels make room.
  FARLIST_UNAVAILABLE = 6,   // Needed memory was out of reach until the deadline. Retry.
  FARLIST_UNKNOWN = 7,       // The update may have taken effect, or may yet. Resolve it.
  FARLIST_LOST = 8,          // Every sound copy of something needed is gone. Do not retry.
  FARLIST_DISCONNECTED = 9,  // This client's cluster has been shut down. Connect again.
  FARLIST_DIFFERS = 64,      // The entry holds the reply's `value`, and not what was expected.
  FARLIST_SELF = 65,         // The first entry, at the reply's `key`, has the taker's own account.
  FARLIST_NOT_DONE = 66,     // The update that was in doubt has not taken effect, and never will.
  FARLIST_FORGOTTEN = 67,    // The cluster can no longer tell whether it has.
  FARLIST_CROSSES = 68,      // The other list of a post has an entry up to its limit.
};

// Each with the fields of the request that it reads, and then those of the reply that it sets.
enum farlist_call_kind {
  FARLIST_CREATE = 1,      // name -> list
  FARLIST_OPEN = 2,        // name -> list
  FARLIST_NAMES = 3,       // -> rows of farlist_name, sorted
  FARLIST_INSERT = 4,      // list, key, value, account
  FARLIST_CANCEL = 5,      // list, key
  FARLIST_REPLACE = 6,     // list, key, expected, value -> value
  FARLIST_FIND = 7,        // list, key -> value
  FARLIST_FIRST = 8,       // list -> key, value, account
  FARLIST_SCAN = 9,        // list, limit -> rows of farlist_entry, more, key
  FARLIST_SCAN_FROM = 10,  // The same from `key` on.
  FARLIST_SETTLE = 11,
  FARLIST_REMOVE = 12,     // list, key -> value
  FARLIST_REMOVE_IF = 13,  // The same if the value is `expected`.
  // list, key.price: the limit, value: the quantity -> key, value: what it took, left, account
  // Unless `other` is zero, the fill is put on record in that list, with `new_time` for its tag.
  FARLIST_TAKE = 14,
  FARLIST_TAKE_FOR = 15,  // The same, but not from an entry of `account`.
  FARLIST_RESOLVE = 16,   // value: a reply's `doubt` -> resolved, and the reply of that update
  // As FARLIST_SCAN_FROM, but quicker on a long and busy list. `value` is the Cursor's `walk`
  // (types.h): zero for a walk's first batch, and then that of the last reply. After an error
  // `more` is 0, but `key` and `value` still say where the walk can go on.
  FARLIST_ADVANCE = 19,

  FARLIST_LOCATE = 20,         // list, key.id -> key, value, account
  FARLIST_COUNT = 21,          // list -> value
  FARLIST_RANGE = 22,          // list, key.price, high -> rows of farlist_entry
  FARLIST_DEPTH = 23,          // list, limit -> rows of farlist_level
  FARLIST_CLEAR = 24,          // list, which may be FARLIST_EVERY_LIST -> value: how many
  FARLIST_CLEAR_ACCOUNT = 25,  // The same for the entries of `account`.
  FARLIST_DROP = 26,           // name

  FARLIST_MOVE = 27,     // list, key, new_price, new_time -> key: the new one, value
  FARLIST_MOVE_IF = 28,  // The same if the value is `expected`. It is only a step of a batch.
  // steps, step_count -> step and value, unless it is done. A step is a request for an insert, a
  // cancel, a remove, a replace, a move or a post.
  FARLIST_BATCH = 29,

  // As the two clears -> also rows of farlist_entry, by key: what it cancelled, even with an error.
  FARLIST_CLEAR_LISTING = 30,
  FARLIST_CLEAR_ACCOUNT_LISTING = 31,

  FARLIST_POST = 32,  // list, key, value, account, other, high: the limit
  // value: a token -> rows of farlist_name, value: the next token, left: 1 if it has named all,
  // and 2 if besides it may lack the names of dropped lists
  FARLIST_CHANGED = 33,

  // As FARLIST_TAKE -> rows of farlist_fill, even with an error; value: their sum; key, with
  // FARLIST_SELF
  FARLIST_SWEEP = 34,
  FARLIST_SWEEP_FOR = 35,  // The same, but not from an entry of `account`.
  FARLIST_SWEEP_ALL = 36,  // These two take the whole quantity or nothing.
  FARLIST_SWEEP_ALL_FOR = 37,

  // steps, of which only each `list` counts, step_count, limit -> rows of farlist_level_of
  FARLIST_LOOK = 38,
};

#define FARLIST_MOST_STEPS 256

#define FARLIST_EVERY_LIST UINT64_MAX

// Ascending by price, then time, then id. Every value is allowed. A bid list negates its prices.
typedef struct farlist_key {
  int64_t price;
  uint64_t time;
  uint64_t id;
} farlist_key;

typedef struct farlist_entry {
  farlist_key key;
  uint64_t value;
  uint32_t account;  // Whose it is. It never changes.
} farlist_entry;

typedef struct farlist_fill {
  farlist_key key;
  uint64_t quantity;
  uint64_t left;
  uint32_t account;
} farlist_fill;

// The entries of one price.
typedef struct farlist_level {
  int64_t price;
  uint64_t quantity;  // The sum of their values.
  uint64_t orders;
  uint64_t quantity_high;  // Zero, unless that sum needs more than 64 bits.
} farlist_level;

typedef struct farlist_level_of {
  farlist_level level;
  uint64_t which;  // Of the lists of a look, counted from 0.
} farlist_level_of;

// Up to 32 characters and a zero. There is room for more, so that a longer name which is cut to
// fit is refused, and not taken for another.
typedef char farlist_name[40];

typedef struct farlist_request {
  uint64_t tag;   // Yours. It comes back in the reply.
  uint32_t call;  // A farlist_call_kind.
  uint64_t list;  // From a reply. Valid in any client, until the list is dropped.
  farlist_key key;
  uint64_t value;
  uint64_t expected;
  uint64_t limit;  // The most rows. Zero sets no limit.
  int64_t high;    // The greatest price.
  farlist_name name;
  uint32_t account;
  uint32_t step_count;
  const struct farlist_request* steps;  // Not needed once the function that is given it returns.
  int64_t new_price;
  uint64_t new_time;
  uint64_t other;  // A list.
} farlist_request;

typedef struct farlist_reply {
  uint64_t tag;
  uint32_t status;  // A farlist_status.
  uint64_t list;
  farlist_key key;
  uint64_t value;
  // A scan is one batch of a walk, and may be short of its limit. If `more` is 1, go on with
  // FARLIST_SCAN_FROM at `key`. Rows that come with an error are a correct beginning.
  uint64_t more;
  uint64_t row_count;
  // The client's. Valid until its next farlist_call, farlist_call_many, farlist_poll or end.
  const void* rows;
  uint32_t account;
  uint32_t resolved;  // The farlist_call_kind of an update that FARLIST_RESOLVE found to be done.
  uint64_t left;
  uint64_t doubt;  // With FARLIST_UNKNOWN. Zero for a clear or a drop, which are to be repeated.
  uint32_t step;   // The first of a batch that could not be done, counted from 0.
} farlist_reply;

// As Options in types.h. Zero or null gives the default.
typedef struct farlist_options {
  uint64_t deadline_ms;
  uint64_t cache_bytes;
  const char* secret_file;
  const char* metrics_listen;
} farlist_options;

typedef struct farlist_client farlist_client;

// `cluster` is a cluster's folder, or etcd://HOST:PORT[,HOST:PORT...]/NAME. `options` may be null.
// On failure it returns null, and writes why into `error`, as snprintf would.
farlist_client* farlist_connect(const char* cluster, const farlist_options* options, char* error,
                                size_t error_size);
// Waits for the calls that are open, drops their replies, and settles. `client` may be null.
void farlist_close(farlist_client* client);

// Waits for one call. Returns its status. `reply` may be null.
uint32_t farlist_call(farlist_client* client, const farlist_request* request, farlist_reply* reply);
// Makes any number of calls, 64 at a time and in order, and waits for all. `replies[i]` answers
// `requests[i]`. Returns how many are not FARLIST_OK. If no call is answered for a whole deadline,
// those that have not begun are FARLIST_UNAVAILABLE at once.
size_t farlist_call_many(farlist_client* client, const farlist_request* requests,
                         farlist_reply* replies, size_t count);

// Makes calls, and waits for none. Their replies come from farlist_poll, in any order.
void farlist_submit(farlist_client* client, const farlist_request* requests, size_t count);
// Never blocks. Takes the open calls further, and hands over up to `room` replies, whose number it
// returns.
size_t farlist_poll(farlist_client* client, farlist_reply* replies, size_t room);
// A descriptor that is readable whenever farlist_poll is due, as AsyncClient::descriptor. It is the
// client's, so neither read nor close it. Negative if the process can open no more.
int farlist_descriptor(farlist_client* client);
// For a loop that has nothing else to watch: returns once farlist_poll may be due, or `limit_us`
// has passed.
void farlist_wait(farlist_client* client, uint64_t limit_us);

// A status as the shell prints it, such as "no_such_list", and as a sentence. Both are static.
const char* farlist_code(uint32_t status);
const char* farlist_explain(uint32_t status);

// As set_log_sink and flush_log in log.h. `level` is 0 for information, 1 for a warning and 2 for
// an error. The sink runs on a thread of the library's, and may be null.
typedef void (*farlist_log_sink)(void* context, int level, const char* text);
void farlist_set_log_sink(farlist_log_sink sink, void* context);
void farlist_flush_log(void);

// NOLINTEND(modernize-use-using)
#ifdef __cplusplus
}
#endif
#endif
