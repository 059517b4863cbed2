#include "farlist/async_client.h"

#include "client/engine.h"

namespace farlist {
namespace {

// One public call: its operation, and the accounting at its end.
class Call {
 public:
  Call(Engine& engine, CallKind kind, Cost* cost)
      : engine_(engine),
        op_(engine.memory().begin()),
        cost_(cost),
        kind_(kind),
        began_(engine.meter() != nullptr ? engine.scheduler().now() : 0) {}

  Op& op() { return op_; }

  // Whether `list` could have come from this cluster's catalogue.
  bool admits(List list) const {
    const bool fits_a_pointer = list.id == head_of(list).block();
    return fits_a_pointer && engine_.memory().geometry().slots().has(head_of(list).index());
  }

  template <typename T>
  T finish(T result) {
    engine_.scheduler().stats().failed_cas += op_.cost.failed_cas;
    if (cost_ != nullptr) {
      cost_->round_trips += op_.cost.round_trips;
      cost_->failed_cas += op_.cost.failed_cas;
    }
    if (Meter* const meter = engine_.meter()) {
      meter->count(kind_, engine_.scheduler().now() - began_,
                   result ? std::nullopt : std::optional(result.error()));
    }
    return result;
  }

 private:
  Engine& engine_;
  Op op_;
  Cost* cost_;
  CallKind kind_;
  Nanos began_;
};

constexpr auto kNoSuchList = tl::unexpected(Error::kNoSuchList);

}  // namespace

AsyncClient::AsyncClient(std::unique_ptr<Engine> engine) : engine_(std::move(engine)) {}
AsyncClient::AsyncClient(AsyncClient&&) noexcept = default;
AsyncClient& AsyncClient::operator=(AsyncClient&&) noexcept = default;
AsyncClient::~AsyncClient() = default;

Task<Result<List>> AsyncClient::create(std::string name) {
  const std::optional<Name> parsed = Name::parse(name);
  if (!parsed) co_return tl::unexpected(Error::kInvalid);
  Call call(*engine_, CallKind::kCreate, nullptr);
  co_return call.finish(co_await engine_->catalogue().create(call.op(), *parsed));
}

Task<Result<List>> AsyncClient::open(std::string name) {
  const std::optional<Name> parsed = Name::parse(name);
  if (!parsed) co_return tl::unexpected(Error::kInvalid);
  Call call(*engine_, CallKind::kOpen, nullptr);
  co_return call.finish(co_await engine_->catalogue().open(call.op(), *parsed));
}

Task<Result<std::vector<std::string>>> AsyncClient::names() { return engine_->catalogue().names(); }

Task<Result<Handle>> AsyncClient::insert(List list, Key key, uint64_t value, Cost* cost) {
  Call call(*engine_, CallKind::kInsert, cost);
  if (!call.admits(list)) co_return kNoSuchList;
  const Entry entry{key, value};
  co_return call.finish(co_await engine_->lists().insert(call.op(), list, entry));
}

Task<Result<void>> AsyncClient::cancel(List list, Key key, Cost* cost) {
  return cancel(Handle{.list = list, .key = key}, cost);
}

Task<Result<void>> AsyncClient::cancel(Handle handle, Cost* cost) {
  Call call(*engine_, CallKind::kCancel, cost);
  if (!call.admits(handle.list)) co_return kNoSuchList;
  co_return call.finish(co_await engine_->lists().cancel(call.op(), handle));
}

Task<Result<Replaced>> AsyncClient::replace(List list, Key key, uint64_t expected, uint64_t value,
                                            Cost* cost) {
  Call call(*engine_, CallKind::kReplace, cost);
  if (!call.admits(list)) co_return kNoSuchList;
  const Entry entry{key, value};
  co_return call.finish(co_await engine_->lists().replace(call.op(), list, entry, expected));
}

Task<Result<uint64_t>> AsyncClient::find(List list, Key key, Cost* cost) {
  Call call(*engine_, CallKind::kFind, cost);
  if (!call.admits(list)) co_return kNoSuchList;
  co_return call.finish(co_await engine_->lists().find(call.op(), list, key));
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
  Call call(*engine_, CallKind::kScan, cost);
  if (!call.admits(list)) co_return kNoSuchList;
  co_return call.finish(co_await engine_->walker().scan(call.op(), list, from, limit, out));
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
