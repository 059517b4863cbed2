#include "farlist/client.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace farlist {
namespace {

// Batches begin small, so that a walk which stops near the best price reads little that it does not
// use. They grow until the walker finds them long enough for the network.
constexpr size_t kFirstBatch = 64;
constexpr size_t kBatchGrowth = 4;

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

Result<List> Client::create(std::string_view name) { return async_->run(async_->create(name)); }

Result<List> Client::open(std::string_view name) { return async_->run(async_->open(name)); }

Result<std::vector<std::string>> Client::names() { return async_->run(async_->names()); }

Result<Handle> Client::insert(List list, Key key, uint64_t value) {
  return async_->run(async_->insert(list, key, value));
}

Result<Handle> Client::insert_entry(List list, const Entry& entry) {
  return async_->run(async_->insert_entry(list, entry));
}

Result<void> Client::cancel(List list, Key key) { return async_->run(async_->cancel(list, key)); }

Result<void> Client::cancel(Handle handle) { return async_->run(async_->cancel(handle)); }

Result<Replaced> Client::replace(List list, Key key, uint64_t expected, uint64_t value) {
  return async_->run(async_->replace(list, key, expected, value));
}

Result<uint64_t> Client::find(List list, Key key) { return async_->run(async_->find(list, key)); }

Result<Entry> Client::first(List list) { return async_->run(async_->first(list)); }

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
  const size_t limit = std::min(left_, std::max(kFirstBatch, kBatchGrowth * delivered_));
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
