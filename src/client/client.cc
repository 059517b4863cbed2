#include "farlist/client.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "client/readings.h"

namespace farlist {
namespace {

static_assert(std::ranges::input_range<Client::Walk>);

}  // namespace

tl::expected<Client, std::string> Client::connect(const std::string& cluster,
                                                  const Options& options) {
  return AsyncClient::connect(cluster, options).map([](AsyncClient&& async) {
    return Client(std::move(async));
  });
}

Client::Client(AsyncClient async) : async_(std::move(async)) {}
Client::Client(Client&& other) noexcept : async_(std::exchange(other.async_, std::nullopt)) {}

Client::~Client() {
  if (async_) settle();
}

Result<List> Client::create(std::string_view name, Doubt* doubt) {
  return async_->run(async_->create(name, doubt));
}

Result<List> Client::open(std::string_view name) { return async_->run(async_->open(name)); }

Result<void> Client::drop(std::string_view name) { return async_->run(async_->drop(name)); }

Result<std::vector<std::string>> Client::names() { return async_->run(async_->names()); }

Result<Changes> Client::changed(uint64_t token) { return async_->run(async_->changed(token)); }

Result<Handle> Client::insert(List list, Key key, uint64_t value, Doubt* doubt) {
  return async_->run(async_->insert(list, key, value, nullptr, doubt));
}

Result<Handle> Client::insert_entry(List list, const Entry& entry, Doubt* doubt) {
  return async_->run(async_->insert_entry(list, entry, nullptr, doubt));
}

Result<void> Client::cancel(List list, Key key, Doubt* doubt) {
  return async_->run(async_->cancel(list, key, nullptr, doubt));
}

Result<void> Client::cancel(Handle handle, Doubt* doubt) {
  return async_->run(async_->cancel(handle, nullptr, doubt));
}

Result<Replaced> Client::replace(List list, Key key, uint64_t expected, uint64_t value,
                                 Doubt* doubt) {
  return async_->run(async_->replace(list, key, expected, value, nullptr, doubt));
}

Result<Removed> Client::remove(List list, Key key, std::optional<uint64_t> expected, Doubt* doubt) {
  return async_->run(async_->remove(list, key, expected, nullptr, doubt));
}

Result<Taken> Client::take(List list, int64_t limit_price, uint64_t quantity,
                           std::optional<uint32_t> account, Doubt* doubt) {
  return async_->run(async_->take(list, limit_price, quantity, account, nullptr, doubt));
}

Result<Taken> Client::take_into(List list, int64_t limit_price, uint64_t quantity,
                                std::optional<uint32_t> account, Into into, Doubt* doubt) {
  return async_->run(async_->take_into(list, limit_price, quantity, account, into, nullptr, doubt));
}

Result<Swept> Client::sweep(List list, const SweepTerms& terms, std::vector<Taken>& fills,
                            Doubt* doubt) {
  return async_->run(async_->sweep(list, terms, fills, nullptr, doubt));
}

Result<Moved> Client::move(List list, Key key, int64_t new_price, uint64_t new_time, Doubt* doubt) {
  return async_->run(async_->move(list, key, new_price, new_time, nullptr, doubt));
}

Result<Posted> Client::post(List list, const Entry& entry, List other, int64_t limit_price,
                            Doubt* doubt) {
  return async_->run(async_->post(list, entry, other, limit_price, nullptr, doubt));
}

Result<Batched> Client::batch(std::span<const BatchStep> steps, Doubt* doubt) {
  return async_->run(async_->batch(steps, nullptr, doubt));
}

Result<Resolution> Client::resolve(Doubt doubt) { return async_->run(async_->resolve(doubt)); }

Result<uint64_t> Client::find(List list, Key key) { return async_->run(async_->find(list, key)); }

Result<Entry> Client::first(List list) { return async_->run(async_->first(list)); }

Result<Entry> Client::locate(List list, uint64_t id) {
  return async_->run(async_->locate(list, id));
}

Result<uint64_t> Client::count(List list) { return async_->run(async_->count(list)); }

Result<void> Client::range(List list, int64_t low, int64_t high, std::vector<Entry>& out) {
  return async_->run(async_->range(list, low, high, out));
}

Result<std::vector<Level>> Client::depth(List list, size_t levels) {
  return async_->run(async_->depth(list, levels));
}

Result<Depths> Client::look(std::span<const List> lists, size_t levels) {
  return async_->run(async_->look(lists, levels));
}

Result<uint64_t> Client::clear(List list, std::optional<uint32_t> account,
                               std::vector<Entry>* cancelled) {
  return async_->run(async_->clear(list, account, cancelled));
}

Result<uint64_t> Client::clear_all(std::optional<uint32_t> account, std::vector<Entry>* cancelled) {
  return async_->run(async_->clear_all(account, cancelled));
}

Client::Walk Client::walk(List list, Key from, size_t limit) { return {*this, list, from, limit}; }

Result<std::optional<Key>> Client::scan(List list, Key from, size_t limit,
                                        std::vector<Entry>& out) {
  return async_->run(async_->scan(list, from, limit, out));
}

Result<void> Client::advance(Cursor& cursor, size_t limit, std::vector<Entry>& out) {
  return async_->run(async_->advance(cursor, limit, out));
}

void Client::settle() { async_->run(async_->settle()); }

const Stats& Client::stats() const { return async_->stats(); }

void Client::Walk::advance() {
  while (taken_ == batch_.size() && cursor_.from && left_ > 0) fetch();
  if (taken_ < batch_.size()) {
    current_ = batch_[taken_++];
  } else if (error_) {
    current_ = tl::unexpected(*std::exchange(error_, std::nullopt));
  } else {
    current_.reset();
  }
}

void Client::Walk::fetch() {
  const size_t limit = std::min(left_, readings::batch_after(delivered_));
  batch_.clear();
  taken_ = 0;
  const Result<void> outcome = client_->advance(cursor_, limit, batch_);
  left_ -= batch_.size();
  delivered_ += batch_.size();
  if (outcome) return;
  error_ = outcome.error();
  cursor_.from.reset();
}

}  // namespace farlist
