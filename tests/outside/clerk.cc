#include "clerk.h"

#include <sys/epoll.h>

#include <algorithm>

namespace outside {
namespace {

constexpr uint16_t kKeys = kKeysOfList[kDayBook];
constexpr uint64_t kTimeStep = 1000;
constexpr uint64_t kResolving = uint64_t{1} << 32;  // In a tag, beside the call's position.

farlist_key day_key(uint32_t key) {
  return {day_price_of(key), key * kTimeStep, (key + 1) * 0x9E37'79B9'7F4A'7C15};
}

uint32_t recognize(const farlist_key& key, uint32_t account) {
  const uint64_t position = key.time / kTimeStep;
  if (position >= kKeys || account != account_of(position)) return kGarbageKey;
  const farlist_key sent = day_key(position);
  return key.price == sent.price && key.time == sent.time && key.id == sent.id ? position
                                                                               : kGarbageKey;
}

// Zero only for no list.
uint32_t life_of(uint64_t list) { return list == 0 ? 0 : list * 0x9E37'79B9'7F4A'7C15 >> 32 | 1; }

std::string day_name(const Call& call) { return "day." + std::to_string(call.name); }

farlist_call_kind kind_of(const Call& call) {
  switch (call.verb) {
    case Verb::kInsert:
      return FARLIST_INSERT;
    case Verb::kCancel:
      return FARLIST_CANCEL;
    case Verb::kReplace:
      return FARLIST_REPLACE;
    case Verb::kFind:
      return FARLIST_FIND;
    case Verb::kWalk:
      return call.key == 0 ? FARLIST_SCAN : FARLIST_SCAN_FROM;
    case Verb::kRemove:
      return call.expected == kNoValue ? FARLIST_REMOVE : FARLIST_REMOVE_IF;
    case Verb::kTake:
      return call.customer == 0 ? FARLIST_TAKE : FARLIST_TAKE_FOR;
    case Verb::kClear:
      return call.customer == 0 ? FARLIST_CLEAR : FARLIST_CLEAR_ACCOUNT;
    case Verb::kCount:
      return FARLIST_COUNT;
    case Verb::kDepth:
      return FARLIST_DEPTH;
    case Verb::kCreate:
      return FARLIST_CREATE;
    case Verb::kDrop:
      return FARLIST_DROP;
    case Verb::kNames:
      return FARLIST_NAMES;
    default:
      return FARLIST_OPEN;
  }
}

farlist_request request_of(const Call& call, uint64_t list, uint64_t tag) {
  farlist_request request{.tag = tag,
                          .call = kind_of(call),
                          .list = list,
                          .key = day_key(call.key),
                          .value = call.value,
                          .expected = call.expected};
  day_name(call).copy(request.name, sizeof request.name);
  request.account = call.customer != 0 ? kAccounts[call.customer - 1] : account_of(call.key);
  if (call.verb == Verb::kDepth) request.limit = call.end_key;
  if (call.verb == Verb::kTake) {
    request.key.price = day_price_of(kKeysTakenFrom - 1);
    request.value = call.end_key != 0 ? call.end_key : UINT64_MAX;
  }
  return request;
}

Answer answer_of_status(uint32_t status) {
  switch (status) {
    case FARLIST_OK:
      return Answer::kOk;
    case FARLIST_EXISTS:
      return Answer::kExists;
    case FARLIST_ABSENT:
      return Answer::kAbsent;
    case FARLIST_NO_SUCH_LIST:
      return Answer::kNoSuchList;
    case FARLIST_FULL:
      return Answer::kFull;
    case FARLIST_UNAVAILABLE:
      return Answer::kUnavailable;
    case FARLIST_UNKNOWN:
      return Answer::kUnknown;
    case FARLIST_LOST:
      return Answer::kLost;
    case FARLIST_DIFFERS:
      return Answer::kDiffers;
    case FARLIST_SELF:
      return Answer::kSelf;
    case FARLIST_NOT_DONE:
      return Answer::kNotDone;
    default:
      return Answer::kRefused;
  }
}

bool leaves_the_doubt(const farlist_reply& resolved) {
  return resolved.status == FARLIST_UNAVAILABLE || resolved.status == FARLIST_LOST ||
         resolved.status == FARLIST_FORGOTTEN || resolved.status == FARLIST_NO_SUCH_LIST;
}

template <typename Row>
std::span<const Row> rows_of(const farlist_reply& reply) {
  return {static_cast<const Row*>(reply.rows), reply.row_count};
}

}  // namespace

Clerk::Clerk(farlist_client* client, Record record)
    : client_(client), scribe_(record), epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  epoll_event event{.events = EPOLLIN};
  if (epoll_ctl(epoll_, EPOLL_CTL_ADD, farlist_descriptor(client), &event) != 0) {
    throw std::system_error(errno, std::generic_category(), "epoll_ctl");
  }
}

std::vector<Call*> Clerk::call_all(DayBook book, const std::vector<Call>& calls) {
  std::vector<Call*> recorded;
  std::vector<farlist_request> requests;
  for (Call call : calls) {
    call.life = life_of(book.list);
    call.name = book.name;
    call.list = kDayBook;
    requests.push_back(request_of(call, book.list, recorded.size()));
    recorded.push_back(&scribe_.begin(call));
  }
  farlist_submit(client_, requests.data(), requests.size());
  for (size_t open = calls.size(); open != 0;) {
    requests.clear();
    for (const farlist_reply& reply : await_replies(/*timeout_ms=*/-1)) {
      Call& call = *recorded.at(reply.tag % kResolving);
      if (reply.status == FARLIST_UNKNOWN && reply.doubt != 0) {
        requests.push_back(
            {.tag = reply.tag | kResolving, .call = FARLIST_RESOLVE, .value = reply.doubt});
        continue;
      }
      const bool in_doubt = reply.tag >= kResolving && leaves_the_doubt(reply);
      in_doubt ? Scribe::end(call, Answer::kUnknown) : end(call, reply);
      --open;
    }
    if (!requests.empty()) farlist_submit(client_, requests.data(), requests.size());
  }
  return recorded;
}

std::optional<DayBook> Clerk::look_up(Verb verb, uint16_t name) {
  if (call({.name = name}, {.verb = verb}).answer != Answer::kOk) return std::nullopt;
  return DayBook{name, latest_list_};
}

void Clerk::locate(DayBook book, uint16_t key) {
  Call& call = scribe_.begin({.life = life_of(book.list),
                              .name = book.name,
                              .key = key,
                              .list = kDayBook,
                              .verb = Verb::kWalk});
  const farlist_request request{
      .call = FARLIST_LOCATE, .list = book.list, .key = {.id = day_key(key).id}};
  farlist_reply reply;
  const Answer answer = answer_of_status(farlist_call(client_, &request, &reply));
  std::vector<Sighting> seen;
  if (answer == Answer::kOk) seen.push_back({recognize(reply.key, reply.account), reply.value});
  const bool passed = answer == Answer::kOk || answer == Answer::kAbsent;
  scribe_.end_walk(call, seen, passed ? key + 1 : key, passed ? Answer::kOk : answer);
}

void Clerk::idle_until(uint64_t due_ns) {
  for (uint64_t now = now_ns(); now < due_ns; now = now_ns()) {
    await_replies(static_cast<int>(1 + (due_ns - now) / 1'000'000));
  }
}

std::span<const farlist_reply> Clerk::await_replies(int timeout_ms) {
  epoll_event event;
  if (epoll_wait(epoll_, &event, 1, timeout_ms) != 1) return {};
  return {replies_.data(), farlist_poll(client_, replies_.data(), replies_.size())};
}

void Clerk::end(Call& call, const farlist_reply& reply) {
  Answer answer = answer_of_status(reply.status);
  const bool done = answer == Answer::kOk;
  std::vector<Sighting> seen;
  switch (call.verb) {
    case Verb::kWalk: {
      for (const farlist_entry& entry : rows_of<farlist_entry>(reply)) {
        seen.push_back({recognize(entry.key, entry.account), entry.value});
      }
      const uint16_t reached = seen.empty() ? call.key : seen.back().key + 1;
      return scribe_.end_walk(call, seen, done && reply.more == 0 ? kKeys : reached, answer);
    }
    case Verb::kDepth:
      for (const farlist_level& level : rows_of<farlist_level>(reply)) {
        seen.push_back(Sighting::of_level(level.price, level.orders, level.quantity));
      }
      return scribe_.end_walk(call, seen, call.end_key, answer);
    case Verb::kInsert:
      if (done) ++scribe_.progress().inserts;
      break;
    case Verb::kCreate:
    case Verb::kOpen:
      if (done) latest_list_ = reply.list;
      if (done) call.life = life_of(reply.list);
      break;
    case Verb::kNames: {
      const auto is_it = [own = day_name(call)](const char* name) { return name == own; };
      const bool named = std::ranges::any_of(rows_of<farlist_name>(reply), is_it);
      if (done) answer = named ? Answer::kExists : Answer::kNoSuchList;
      break;
    }
    case Verb::kTake:
      if (done || answer == Answer::kSelf) call.key = recognize(reply.key, reply.account);
      call.expected = reply.value + reply.left;
      call.value = reply.left;
      break;
    case Verb::kFind:
    case Verb::kRemove:
    case Verb::kReplace:
    case Verb::kClear:
    case Verb::kCount:
      if (done || answer == Answer::kDiffers) call.value = reply.value;
      break;
    default:
      break;
  }
  Scribe::end(call, answer);
}

}  // namespace outside
