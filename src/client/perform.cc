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
static_assert(FARLIST_MOST_STEPS == kMostBatchSteps);
static_assert(FARLIST_DISCONNECTED == kErrorKinds,
              "each Error has the status that is one above it");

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

void put(Reply& reply, const std::vector<Taken>& fills) {
  std::vector<farlist_fill> rows(fills.size());
  for (size_t i = 0; i < fills.size(); ++i) {
    rows[i].key = std::bit_cast<farlist_key>(fills[i].key);
    rows[i].quantity = fills[i].quantity;
    rows[i].left = fills[i].left;
    rows[i].account = fills[i].account;
    reply.value += fills[i].quantity;
  }
  set_rows(reply, rows);
}

void put(Reply& reply, const Swept& swept) {
  if (!swept.self) return;
  reply.status = FARLIST_SELF;
  reply.key = std::bit_cast<farlist_key>(*swept.self);
}

void put(Reply& reply, const Moved& moved) { put(reply, Entry{moved.key, moved.value}); }

void put(Reply& reply, const Posted& posted) {
  if (!posted.done) reply.status = FARLIST_CROSSES;
}

void put(Reply& reply, const Batched& batched) {
  // In the order of Batched::Verdict.
  constexpr std::array kStatuses{FARLIST_OK, FARLIST_ABSENT, FARLIST_EXISTS, FARLIST_DIFFERS,
                                 FARLIST_CROSSES};
  reply.status = kStatuses.at(batched.verdict);
  reply.step = batched.step;
  reply.value = batched.value;
}

void put(Reply& /*reply*/, std::monostate /*cancelled*/) {}

void put(Reply& reply, const Resolution& resolution) {
  // In the order of Resolution::Answer.
  constexpr std::array kCalls{FARLIST_CANCEL,  FARLIST_CREATE, FARLIST_INSERT, FARLIST_REMOVE,
                              FARLIST_REPLACE, FARLIST_TAKE,   FARLIST_MOVE,   FARLIST_BATCH,
                              FARLIST_POST,    FARLIST_SWEEP};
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

void put(Reply& reply, const Changes& changes) {
  put(reply, changes.names);
  reply.value = changes.token;
  reply.left = (changes.is_all ? 1 : 0) + (changes.may_lack_drops ? 1 : 0);
}

void put(Reply& reply, const std::vector<Level>& levels) { set_rows(reply, levels); }

void put(Reply& reply, const Depths& depths) {
  std::vector<farlist_level_of> rows;
  for (size_t which = 0; which < depths.size(); ++which) {
    for (const Level& level : depths[which])
      rows.push_back({std::bit_cast<farlist_level>(level), which});
  }
  set_rows(reply, rows);
}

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

Task<> clear(AsyncClient& client, uint64_t list, std::optional<uint32_t> account, Reply& reply,
             std::vector<Entry>* cancelled = nullptr) {
  if (list == FARLIST_EVERY_LIST) return answer(reply, client.clear_all(account, cancelled));
  return answer(reply, client.clear(List::of(list), account, cancelled));
}

Task<> clear_listing(AsyncClient& client, uint64_t list, std::optional<uint32_t> account,
                     Reply& reply) {
  std::vector<Entry> cancelled;
  Task<> clearing = clear(client, list, account, reply, &cancelled);
  co_await clearing;
  std::ranges::sort(cancelled, {}, &Entry::key);
  set_rows(reply, cancelled);
}

SweepTerms terms_of(const farlist_request& request) {
  const uint32_t call = request.call;
  SweepTerms terms{.limit_price = request.key.price,
                   .quantity = request.value,
                   .all = call == FARLIST_SWEEP_ALL || call == FARLIST_SWEEP_ALL_FOR};
  if (call == FARLIST_TAKE_FOR || call == FARLIST_SWEEP_FOR || call == FARLIST_SWEEP_ALL_FOR) {
    terms.account = request.account;
  }
  if (request.other != 0) terms.into = Into{List::of(request.other), request.new_time};
  return terms;
}

Task<> take(AsyncClient& client, List list, const SweepTerms& terms, Reply& reply, Doubt* doubt) {
  const auto& [limit_price, quantity, account, all, into] = terms;
  if (!into)
    return answer(reply, client.take(list, limit_price, quantity, account, nullptr, doubt));
  return answer(reply,
                client.take_into(list, limit_price, quantity, account, *into, nullptr, doubt));
}

Task<> sweep(AsyncClient& client, List list, SweepTerms terms, Reply& reply, Doubt* doubt) {
  std::vector<Taken> fills;
  Task<> sweeping = answer(reply, client.sweep(list, terms, fills, nullptr, doubt));
  co_await sweeping;
  put(reply, fills);
}

Task<> resolve_doubt(AsyncClient& client, uint64_t doubt, Reply& reply) {
  Task<> asking = answer(reply, client.resolve({doubt & ~kConditional}));
  co_await asking;
  if ((doubt & kConditional) == 0) co_return;
  if (reply.resolved == FARLIST_TAKE) reply.resolved = FARLIST_TAKE_FOR;
  if (reply.resolved == FARLIST_REMOVE) reply.resolved = FARLIST_REMOVE_IF;
}

Task<> refuse(AsyncClient& client, Reply& reply) {
  reply.status = FARLIST_INVALID;
  return client.sleep({});  // Like every call, it is answered in a poll.
}

std::optional<BatchStep> to_step(const farlist_request& step) {
  const List list = List::of(step.list);
  const auto key = std::bit_cast<Key>(step.key);
  switch (step.call) {
    case FARLIST_INSERT:
      return BatchStep::insert(list, key, step.value, step.account);
    case FARLIST_CANCEL:
    case FARLIST_REMOVE:
      return BatchStep::cancel(list, key);
    case FARLIST_REMOVE_IF:
      return BatchStep::cancel(list, key, step.expected);
    case FARLIST_REPLACE:
      return BatchStep::replace(list, key, step.expected, step.value);
    case FARLIST_MOVE:
      return BatchStep::move(list, key, step.new_price, step.new_time);
    case FARLIST_MOVE_IF:
      return BatchStep::move(list, key, step.new_price, step.new_time, step.expected);
    case FARLIST_POST:
      return BatchStep::post(list, {key, step.value, step.account}, List::of(step.other),
                             step.high);
    default:
      return std::nullopt;
  }
}

bool has_sound_steps(const farlist_request& request) {
  return (request.steps != nullptr || request.step_count == 0) &&
         request.step_count <= kMostBatchSteps;
}

Task<> look(AsyncClient& client, const farlist_request& request, size_t levels, Reply& reply) {
  if (!has_sound_steps(request)) return refuse(client, reply);
  std::vector<List> lists;
  for (const farlist_request& step : std::span(request.steps, request.step_count)) {
    lists.push_back(List::of(step.list));
  }
  return answer(reply, client.look(lists, levels));
}

Task<> batch(AsyncClient& client, const farlist_request& request, Reply& reply, Doubt* doubt) {
  if (!has_sound_steps(request)) return refuse(client, reply);
  std::vector<BatchStep> steps;
  steps.reserve(request.step_count);
  for (const farlist_request& given : std::span(request.steps, request.step_count)) {
    const std::optional<BatchStep> step = to_step(given);
    if (!step) return refuse(client, reply);
    steps.push_back(*step);
  }
  return answer(reply, client.batch(steps, nullptr, doubt));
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
    case FARLIST_TAKE_FOR:
      return take(client, list, terms_of(request), reply, doubt);
    case FARLIST_SWEEP:
    case FARLIST_SWEEP_FOR:
    case FARLIST_SWEEP_ALL:
    case FARLIST_SWEEP_ALL_FOR:
      return sweep(client, list, terms_of(request), reply, doubt);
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
    case FARLIST_LOOK:
      return look(client, request, limit, reply);
    case FARLIST_CLEAR:
      return clear(client, request.list, std::nullopt, reply);
    case FARLIST_CLEAR_ACCOUNT:
      return clear(client, request.list, request.account, reply);
    case FARLIST_CLEAR_LISTING:
      return clear_listing(client, request.list, std::nullopt, reply);
    case FARLIST_CLEAR_ACCOUNT_LISTING:
      return clear_listing(client, request.list, request.account, reply);
    case FARLIST_DROP:
      return answer(reply, client.drop(name));
    case FARLIST_MOVE:
      return answer(reply,
                    client.move(list, key, request.new_price, request.new_time, nullptr, doubt));
    case FARLIST_POST:
      return answer(reply, client.post(list, Entry{key, request.value, request.account},
                                       List::of(request.other), request.high, nullptr, doubt));
    case FARLIST_CHANGED:
      return answer(reply, client.changed(request.value));
    case FARLIST_BATCH:
      return batch(client, request, reply, doubt);
    default:
      return refuse(client, reply);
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
