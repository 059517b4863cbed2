#include "farlist/async_client.h"

#include "client/engine.h"

namespace farlist {
namespace {

// The operation of one public call, with its accounting. Memory::retry starts and ends it.
class Call : public Operation {
 public:
  Call(Engine& engine, CallKind kind, Cost* report)
      : Operation(engine.memory(), 0, Urgency::kNow),
        meter_(engine.meter()),
        report_(report),
        kind_(kind) {}

  void start() {
    deadline = memory->begin().deadline;
    if (meter_ != nullptr) began_ = memory->scheduler().now();
  }

  template <typename T>
  void end(const Result<T>& result) {
    memory->stats().failed_cas += cost.failed_cas;
    if (report_ != nullptr) {
      report_->round_trips += cost.round_trips;
      report_->failed_cas += cost.failed_cas;
    }
    if (meter_ != nullptr) {
      meter_->count(kind_, memory->scheduler().now() - began_,
                    result ? std::nullopt : std::optional(result.error()));
    }
  }

 private:
  Meter* meter_;
  Cost* report_;
  CallKind kind_;
  Nanos began_ = 0;
};

template <typename T>
Task<Result<T>> refusal(Error error) {
  co_return tl::unexpected(error);
}

// Makes attempts by `body`, unless `list` cannot have come from this cluster's catalogue.
template <typename Body>
auto call_on(List list, Engine& engine, CallKind kind, Cost* cost, Body body) {
  using Outcome = decltype(body(std::declval<Attempt>()).take());
  const bool fits_a_pointer = list.id == head_of(list).block();
  if (!fits_a_pointer || !engine.memory().geometry().slots().has(head_of(list).index())) {
    return refusal<typename Outcome::value_type>(Error::kNoSuchList);
  }
  return engine.memory().retry(Call(engine, kind, cost), std::move(body));
}

}  // namespace

AsyncClient::AsyncClient(std::unique_ptr<Engine> engine) : engine_(std::move(engine)) {}
AsyncClient::AsyncClient(AsyncClient&&) noexcept = default;
AsyncClient& AsyncClient::operator=(AsyncClient&&) noexcept = default;
AsyncClient::~AsyncClient() = default;

Task<Result<List>> AsyncClient::create(std::string_view name) {
  const std::optional<Name> parsed = Name::parse(name);
  if (!parsed) return refusal<List>(Error::kInvalid);
  return engine_->memory().retry(Call(*engine_, CallKind::kCreate, nullptr),
                                 [&catalogue = engine_->catalogue(), parsed](Attempt attempt) {
                                   return catalogue.create(attempt, *parsed);
                                 });
}

Task<Result<List>> AsyncClient::open(std::string_view name) {
  const std::optional<Name> parsed = Name::parse(name);
  if (!parsed) return refusal<List>(Error::kInvalid);
  return engine_->memory().retry(Call(*engine_, CallKind::kOpen, nullptr),
                                 [&catalogue = engine_->catalogue(), parsed](Attempt attempt) {
                                   return catalogue.open(attempt, *parsed);
                                 });
}

Task<Result<std::vector<std::string>>> AsyncClient::names() { return engine_->catalogue().names(); }

Task<Result<Handle>> AsyncClient::insert(List list, Key key, uint64_t value, Cost* cost) {
  engine_->calls().prefetch(list, key);
  return call_on(list, *engine_, CallKind::kInsert, cost,
                 [&calls = engine_->calls(), list, entry = Entry{key, value}](Attempt attempt) {
                   return calls.insert(attempt, list, entry);
                 });
}

Task<Result<void>> AsyncClient::cancel(List list, Key key, Cost* cost) {
  return cancel(Handle{.list = list, .key = key}, cost);
}

Task<Result<void>> AsyncClient::cancel(Handle handle, Cost* cost) {
  engine_->calls().prefetch(handle.list, handle.key);
  return call_on(handle.list, *engine_, CallKind::kCancel, cost,
                 [&calls = engine_->calls(), handle](Attempt attempt) {
                   return calls.cancel(attempt, handle);
                 });
}

Task<Result<Replaced>> AsyncClient::replace(List list, Key key, uint64_t expected, uint64_t value,
                                            Cost* cost) {
  return call_on(list, *engine_, CallKind::kReplace, cost,
                 [&calls = engine_->calls(), list, entry = Entry{key, value}, expected](
                     Attempt attempt) { return calls.replace(attempt, list, entry, expected); });
}

Task<Result<uint64_t>> AsyncClient::find(List list, Key key, Cost* cost) {
  return call_on(list, *engine_, CallKind::kFind, cost,
                 [&calls = engine_->calls(), list, key](Attempt attempt) {
                   return calls.find(attempt, list, key);
                 });
}

Task<Result<Entry>> AsyncClient::first(List list, Cost* cost) {
  std::vector<Entry> entries;
  for (std::optional<Key> from = Key::min(); from && entries.empty();) {
    const Result<std::optional<Key>> next = co_await scan(list, *from, 1, entries, cost);
    if (!next) co_return tl::unexpected(next.error());
    from = *next;
  }
  if (entries.empty()) co_return tl::unexpected(Error::kAbsent);
  co_return entries.front();
}

Task<Result<std::optional<Key>>> AsyncClient::scan(List list, Key from, size_t limit,
                                                   std::vector<Entry>& out, Cost* cost) {
  return call_on(list, *engine_, CallKind::kScan, cost,
                 [&walker = engine_->walker(), list, from, limit, &out](Attempt attempt) {
                   return walker.scan(attempt, list, from, limit, out);
                 });
}

Task<Result<std::chrono::nanoseconds>> AsyncClient::ping() {
  Memory& memory = engine_->memory();
  const Route route = memory.homes().route(memory.random().below(memory.homes().count()));
  co_await engine_->scheduler().sleep(0);  // Both readings of the clock are then those of a turn.
  const Nanos began = engine_->scheduler().now();
  Batch batch(memory.batcher());
  batch.add(route.primary(), kTimeless).read(header::kMinEra);
  co_await batch.run();
  if (!batch[0].answered()) co_return tl::unexpected(Error::kUnavailable);
  co_return std::chrono::nanoseconds(engine_->scheduler().now() - began);
}

Task<> AsyncClient::sleep(std::chrono::nanoseconds duration) {
  co_await engine_->scheduler().sleep(duration.count());
}

void AsyncClient::spawn(Task<> task) { engine_->scheduler().spawn(std::move(task)); }
bool AsyncClient::poll() { return engine_->poll(); }
void AsyncClient::wait(std::chrono::nanoseconds limit) { engine_->wait(limit.count()); }
Task<> AsyncClient::settle() { return engine_->settle(); }
const Stats& AsyncClient::stats() const { return engine_->scheduler().stats(); }

}  // namespace farlist
