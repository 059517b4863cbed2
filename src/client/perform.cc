#include "client/perform.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/errors.h"

namespace farlist {
namespace {

static_assert(sizeof(farlist_entry) == sizeof(Entry) && sizeof(farlist_key) == sizeof(Key));
static_assert(sizeof(farlist_level) == sizeof(Level));
static_assert(FARLIST_LOST == kErrorKinds, "each Error has the status that is one above it");

// A Resolution does not tell a conditional call from its plain form, so the reply's `doubt` does.
// No Doubt's id has this bit.
constexpr uint64_t kConditional = uint64_t{1} << 63;

template <typename Row>
void set_rows(Reply& reply, const std::vector<Row>& rows) {
  const std::span<const std::byte> bytes = std::as_bytes(std::span(rows));
  reply.row_bytes.assign(bytes.begin(), bytes.end());
  reply.rows = reply.row_bytes.data();
  reply.row_count = rows.size();
}

// Where each type of answer goes in a reply.

void put(Reply& /*reply*/, const Handle& /*handle*/) {}
void put(Reply& reply, List list) { reply.list = list.number(); }
void put(Reply& reply, uint64_t value) { reply.value = value; }

void put(Reply& reply, const Entry& entry) {
  reply.key = std::bit_cast<farlist_key>(entry.key);
  reply.value = entry.value;
  reply.account = entry.account;
}

void put(Reply& reply, const Replaced& replaced) {
  if (!replaced.done) reply.status = FARLIST_DIFFERS;
  reply.value = replaced.value;
}

void put(Reply& reply, const Removed& removed) {
  if (!removed.done) reply.status = FARLIST_DIFFERS;
  reply.value = removed.value;
}

void put(Reply& reply, const Taken& taken) {
  put(reply, Entry{taken.key, taken.quantity, taken.account});
  if (taken.self) reply.status = FARLIST_SELF;
  reply.left = taken.left;
}

void put(Reply& /*reply*/, std::monostate /*cancelled*/) {}

void put(Reply& reply, const Resolution& resolution) {
  // In the order of Resolution::Answer.
  constexpr std::array kCalls{FARLIST_CANCEL, FARLIST_CREATE,  FARLIST_INSERT,
                              FARLIST_REMOVE, FARLIST_REPLACE, FARLIST_TAKE};
  static_assert(kCalls.size() == std::variant_size_v<Resolution::Answer>);
  if (resolution.verdict != Resolution::kDone) {
    reply.status =
        resolution.verdict == Resolution::kNotDone ? FARLIST_NOT_DONE : FARLIST_FORGOTTEN;
    return;
  }
  reply.resolved = kCalls.at(resolution.answer.index());
  std::visit([&](const auto& answer) { put(reply, answer); }, resolution.answer);
}

void put(Reply& reply, const std::optional<Key>& next) {
  reply.more = next ? 1 : 0;
  if (next) reply.key = std::bit_cast<farlist_key>(*next);
}

void put(Reply& reply, const std::vector<std::string>& names) {
  std::vector<std::array<char, sizeof(farlist_name)>> rows(names.size());
  for (size_t i = 0; i < names.size(); ++i) std::ranges::copy(names[i], rows[i].begin());
  set_rows(reply, rows);
}

void put(Reply& reply, const std::vector<Level>& levels) { set_rows(reply, levels); }

template <typename T>
Task<> answer(Reply& reply, Task<Result<T>> call) {
  const Result<T> result = co_await call;
  if (!result) reply.status = static_cast<uint32_t>(result.error()) + 1;
  if constexpr (!std::is_void_v<T>) {
    if (result) put(reply, *result);
  }
}

Task<> scan(AsyncClient& client, List list, Key from, size_t limit, Reply& reply) {
  std::vector<Entry> entries;
  Task<> batch = answer(reply, client.scan(list, from, limit, entries));
  co_await batch;
  set_rows(reply, entries);
}

Task<> advance(AsyncClient& client, Cursor cursor, size_t limit, Reply& reply) {
  std::vector<Entry> entries;
  Task<> batch = answer(reply, client.advance(cursor, limit, entries));
  co_await batch;
  set_rows(reply, entries);
  put(reply, cursor.from);
  if (reply.status != FARLIST_OK) reply.more = 0;
  reply.value = cursor.walk;
}

Task<> range(AsyncClient& client, List list, int64_t low, int64_t high, Reply& reply) {
  std::vector<Entry> entries;
  Task<> all = answer(reply, client.range(list, low, high, entries));
  co_await all;
  set_rows(reply, entries);
}

Task<> clear(AsyncClient& client, uint64_t list, std::optional<uint32_t> account, Reply& reply) {
  if (list == FARLIST_EVERY_LIST) return answer(reply, client.clear_all(account));
  return answer(reply, client.clear(List::of(list), account));
}

Task<> resolve_doubt(AsyncClient& client, uint64_t doubt, Reply& reply) {
  Task<> asking = answer(reply, client.resolve({doubt & ~kConditional}));
  co_await asking;
  if ((doubt & kConditional) == 0) co_return;
  if (reply.resolved == FARLIST_TAKE) reply.resolved = FARLIST_TAKE_FOR;
  if (reply.resolved == FARLIST_REMOVE) reply.resolved = FARLIST_REMOVE_IF;
}

Task<> dispatch(AsyncClient& client, const farlist_request& request, Reply& reply, Doubt* doubt) {
  const List list = List::of(request.list);
  const auto key = std::bit_cast<Key>(request.key);
  const std::string_view name(request.name, strnlen(request.name, sizeof(request.name)));
  const size_t limit = request.limit == 0 ? SIZE_MAX : request.limit;
  switch (request.call) {
    case FARLIST_CREATE:
      return answer(reply, client.create(name, doubt));
    case FARLIST_OPEN:
      return answer(reply, client.open(name));
    case FARLIST_NAMES:
      return answer(reply, client.names());
    case FARLIST_INSERT:
      return answer(reply, client.insert_entry(list, Entry{key, request.value, request.account},
                                               nullptr, doubt));
    case FARLIST_CANCEL:
      return answer(reply, client.cancel(list, key, nullptr, doubt));
    case FARLIST_REPLACE:
      return answer(reply,
                    client.replace(list, key, request.expected, request.value, nullptr, doubt));
    case FARLIST_REMOVE:
      return answer(reply, client.remove(list, key, std::nullopt, nullptr, doubt));
    case FARLIST_REMOVE_IF:
      return answer(reply, client.remove(list, key, request.expected, nullptr, doubt));
    case FARLIST_TAKE:
      return answer(reply,
                    client.take(list, key.price, request.value, std::nullopt, nullptr, doubt));
    case FARLIST_TAKE_FOR:
      return answer(reply,
                    client.take(list, key.price, request.value, request.account, nullptr, doubt));
    case FARLIST_RESOLVE:
      return resolve_doubt(client, request.value, reply);
    case FARLIST_FIND:
      return answer(reply, client.find(list, key));
    case FARLIST_FIRST:
      return answer(reply, client.first(list));
    case FARLIST_SCAN:
      return scan(client, list, Key::min(), limit, reply);
    case FARLIST_SCAN_FROM:
      return scan(client, list, key, limit, reply);
    case FARLIST_ADVANCE:
      return advance(client, {.list = list, .from = key, .walk = request.value}, limit, reply);
    case FARLIST_SETTLE:
      return client.settle();
    case FARLIST_LOCATE:
      return answer(reply, client.locate(list, key.id));
    case FARLIST_COUNT:
      return answer(reply, client.count(list));
    case FARLIST_RANGE:
      return range(client, list, key.price, request.high, reply);
    case FARLIST_DEPTH:
      return answer(reply, client.depth(list, limit));
    case FARLIST_CLEAR:
      return clear(client, request.list, std::nullopt, reply);
    case FARLIST_CLEAR_ACCOUNT:
      return clear(client, request.list, request.account, reply);
    case FARLIST_DROP:
      return answer(reply, client.drop(name));
    default:
      reply.status = FARLIST_INVALID;
      return client.sleep({});  // Like every call, it is answered in a poll.
  }
}

}  // namespace

Task<Reply> perform(AsyncClient& client, farlist_request request) {
  Reply reply;
  reply.tag = request.tag;
  Doubt doubt;
  co_await dispatch(client, request, reply, &doubt);
  const bool is_conditional = request.call == FARLIST_TAKE_FOR || request.call == FARLIST_REMOVE_IF;
  reply.doubt = doubt.id != 0 && is_conditional ? doubt.id | kConditional : doubt.id;
  co_return reply;
}

void set_name(farlist_request& request, std::string_view name) {
  if (name.size() >= sizeof(request.name) || name.find('\0') != std::string_view::npos) name = {};
  *std::ranges::copy(name, request.name).out = '\0';
}

}  // namespace farlist
