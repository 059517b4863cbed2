#include "sim/caller.h"

#include "sim/auction.h"
#include "sim/delisting.h"
#include "sim/quotes.h"
#include "sim/twins.h"

namespace farlist::sim {
namespace {

// A `create` in doubt does not know its list, so the history says only that the name is taken.
constexpr uint64_t kTaken = 1;

History::Subject subject_of(const Name& name) { return {name.catalogue().id, name.key}; }

}  // namespace

History::Call& Caller::begin(std::string_view verb, History::Subject subject, uint64_t before,
                             std::optional<uint64_t> after) {
  History::Call& call = history_.begin(process_.id, subject, before, after);
  if (world_.timeline().traced()) {
    world_.timeline().trace("p{} begins {} {} of {}", process_.id, verb, show(subject.second),
                            show(List{subject.first}));
  }
  return call;
}

History::Call& Caller::begin_in_order(std::string_view verb, History::Subject subject,
                                      uint64_t before, std::optional<uint64_t> after) {
  History::Call& call = begin(verb, subject, before, after);
  if (history_.keep_in_order(call)) ++world_.tally()[Rare::kOverlap];
  return call;
}

template <typename T>
Result<T> Caller::end(History::Call& call, Result<T> result, Error refusal) {
  world_.timeline().trace("p{} ends #{}: {}", process_.id, call.step.began,
                          result ? "ok" : code(result.error()));
  if (result) {
    history_.took_effect(call);
  } else if (result.error() == refusal) {
    history_.only_saw(call, refusal == Error::kExists ? kAnyValue : kNothing);
  } else {
    history_.failed(call, result.error());
    note(result.error());
  }
  return result;
}

// For caller_matching.cc.
template Result<Removed> Caller::end(History::Call&, Result<Removed>, Error);
template Result<Taken> Caller::end(History::Call&, Result<Taken>, Error);

void Caller::note(Error error) {
  Tally& tally = world_.tally();
  if (error == Error::kUnknown) {
    ++tally[Rare::kUnknown];
  } else if (error == Error::kUnavailable) {
    ++tally[Rare::kUnavailable];
  } else if (error == Error::kFull) {
    ++tally[Rare::kFull];
  } else if (error == Error::kLost && world_.anything_lost()) {
    ++tally[Rare::kLost];
  } else {
    world_.timeline().fail("p{} was told `{}` without cause", process_.id, code(error));
  }
}

Task<Result<List>> Caller::create(std::string name) {
  History::Call& call = begin("create", subject_of(*Name::parse(name)), kNothing, kTaken);
  Doubt doubt;
  const Result<List> list =
      co_await watch("create", process_.client().create(name, if_asked(doubt)));
  keep(doubt, call);
  co_return end(call, list, Error::kExists);
}

Task<Result<List>> Caller::open(std::string name) {
  History::Call& call = begin("open", subject_of(*Name::parse(name)), kTaken, std::nullopt);
  co_return end(call, co_await watch("open", process_.client().open(name)), Error::kNoSuchList);
}

Task<Result<std::vector<std::string>>> Caller::names() {
  const Moment began = world_.timeline().moment();
  const Result<std::vector<std::string>> names = co_await watch("names", process_.client().names());
  if (!names) {
    note(names.error());
    co_return names;
  }
  for (Name part; part.part < Name::kParts; ++part.part) {
    History::Walk walk{process_.id, part.catalogue(), began, Key::min()};
    for (const std::string& text : *names) {
      const Name name = Name::parse(text).value_or(Name());
      if (name.part == part.part && text != Delisting::kName &&
          std::ranges::count(Auction::kNames, text) == 0 &&
          std::ranges::count(Quotes::kNames, text) == 0 &&
          std::ranges::count(Twins::kNames, text) == 0)
        walk.entries.push_back({name.key, kTaken});
    }
    std::ranges::sort(walk.entries, {}, &Entry::key);
    history_.walked(std::move(walk));
  }
  co_return names;
}

Task<Result<Handle>> Caller::insert(List list, Key key, uint64_t value, uint32_t account) {
  History::Call& call = begin_in_order("insert", {list.id, key}, kNothing, value);
  Doubt doubt;
  const Entry entry{key, value, account};
  const Result<Handle> handle = co_await watch(
      "insert", process_.client().insert_entry(list, entry, nullptr, if_asked(doubt)));
  keep(doubt, call);
  co_return end(call, handle, Error::kExists);
}

Task<Result<void>> Caller::cancel(Handle handle) {
  History::Call& call = begin_in_order("cancel", {handle.list.id, handle.key}, kAnyValue, kNothing);
  call.absent_from = call.step.began;
  Doubt doubt;
  const Result<void> done =
      co_await watch("cancel", process_.client().cancel(handle, nullptr, if_asked(doubt)));
  keep(doubt, call);
  co_return end(call, done, Error::kAbsent);
}

Task<Result<Replaced>> Caller::replace(List list, Key key, uint64_t expected, uint64_t value) {
  History::Call& call = begin_in_order("replace", {list.id, key}, expected, value);
  Doubt doubt;
  const Result<Replaced> result = co_await watch(
      "replace", process_.client().replace(list, key, expected, value, nullptr, if_asked(doubt)));
  keep(doubt, call);
  if (result && (result->done ? result->value != value : result->value == expected)) {
    world_.timeline().fail("p{}'s replace reported the wrong value", process_.id);
  }
  if (result && !result->done) {
    call.step.before = result->value;
    call.step.after.reset();
  }
  co_return end(call, result, Error::kAbsent);
}

Task<Result<uint64_t>> Caller::find(List list, Key key) {
  History::Call& call = begin_in_order("find", {list.id, key}, kAnyValue, std::nullopt);
  const Result<uint64_t> result = co_await watch("find", process_.client().find(list, key));
  if (result) call.step.before = *result;
  co_return end(call, result, Error::kAbsent);
}

Task<Result<Entry>> Caller::first(List list) {
  History::Walk walk{process_.id, list, world_.timeline().moment(), Key::min()};
  const Result<Entry> first = co_await watch("first", process_.client().first(list));
  if (!first && first.error() != Error::kAbsent) {
    note(first.error());
    co_return first;
  }
  if (first) {
    walk.entries.push_back(*first);
    walk.until = first->key.successor();
  }
  history_.walked(std::move(walk));
  co_return first;
}

Task<> Caller::settle() { return process_.deadlines().watch_settling(process_.client().settle()); }

Task<Result<std::vector<Entry>>> Caller::walk(List list, Key from, size_t batch) {
  std::vector<Entry> all;
  // Every other walk keeps its cursor, so that a batch may show what an earlier one has read.
  const bool keeps_cursor = ++walks_ % 2 == 1;
  const auto began = world_.timeline().moment();
  for (farlist::Cursor cursor{list, from}; cursor.from;) {
    if (!keeps_cursor) cursor.walk = 0;
    History::Walk walk{process_.id, list, keeps_cursor ? began : world_.timeline().moment(),
                       *cursor.from};
    world_.timeline().trace("p{} begins a walk", process_.id);
    const auto result =
        co_await watch("scan", process_.client().advance(cursor, batch, walk.entries));
    world_.timeline().trace("p{} ends #{}: {} entries, {}", process_.id, walk.began,
                            walk.entries.size(), result ? "ok" : code(result.error()));
    if (walk.entries.size() > batch) world_.timeline().fail("a batch was longer than asked");
    if (walk.entries.empty() && result && cursor.from) world_.timeline().fail("a batch was empty");
    walk.until = cursor.from;  // What came before an error is a correct beginning.
    all.insert(all.end(), walk.entries.begin(), walk.entries.end());
    history_.walked(std::move(walk));
    if (!result) {
      note(result.error());
      co_return tl::unexpected(result.error());
    }
  }
  co_return all;
}

}  // namespace farlist::sim
