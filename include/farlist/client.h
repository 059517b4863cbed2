// The blocking form of farlist's calls: one at a time, and each returns its answer.
#pragma once

#include <cstddef>
#include <iterator>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "farlist/async_client.h"
#include "farlist/types.h"

namespace farlist {

// One connection to a cluster. Each call means what AsyncClient's of the same name does, and fails
// in the same ways; Error says what each failure lets the caller assume.
//
// Thread safety: one thread at a time, for the client and its walks. Clients share nothing, so give
// each thread its own. A client must be neither used nor destroyed in the child of a fork().
//
// A client works only during its calls. One that is left idle holds nobody up.
class Client {
 public:
  class Walk;
  static constexpr size_t kAll = std::numeric_limits<size_t>::max();

  static tl::expected<Client, std::string> connect(const std::string& cluster,
                                                   const Options& options = {});

  Client(Client&&) noexcept;
  // Settles first, and ends within two deadlines.
  ~Client();

  Result<List> create(std::string_view name, Doubt* doubt = nullptr);
  Result<List> open(std::string_view name);
  Result<void> drop(std::string_view name);
  Result<std::vector<std::string>> names();
  Result<Changes> changed(uint64_t token);

  Result<Handle> insert(List list, Key key, uint64_t value, Doubt* doubt = nullptr);
  Result<Handle> insert_entry(List list, const Entry& entry, Doubt* doubt = nullptr);
  Result<void> cancel(List list, Key key, Doubt* doubt = nullptr);
  Result<void> cancel(Handle handle, Doubt* doubt = nullptr);
  Result<Replaced> replace(List list, Key key, uint64_t expected, uint64_t value,
                           Doubt* doubt = nullptr);
  Result<Removed> remove(List list, Key key, std::optional<uint64_t> expected = std::nullopt,
                         Doubt* doubt = nullptr);
  Result<Taken> take(List list, int64_t limit_price, uint64_t quantity,
                     std::optional<uint32_t> account = std::nullopt, Doubt* doubt = nullptr);
  Result<Taken> take_into(List list, int64_t limit_price, uint64_t quantity,
                          std::optional<uint32_t> account, Into into, Doubt* doubt = nullptr);
  Result<Swept> sweep(List list, const SweepTerms& terms, std::vector<Taken>& fills,
                      Doubt* doubt = nullptr);
  Result<Moved> move(List list, Key key, int64_t new_price, uint64_t new_time,
                     Doubt* doubt = nullptr);
  Result<Posted> post(List list, const Entry& entry, List other, int64_t limit_price,
                      Doubt* doubt = nullptr);
  Result<Batched> batch(std::span<const BatchStep> steps, Doubt* doubt = nullptr);
  Result<Resolution> resolve(Doubt doubt);
  Result<uint64_t> find(List list, Key key);
  Result<Entry> first(List list);
  Result<Entry> locate(List list, uint64_t id);
  Result<uint64_t> count(List list);
  Result<void> range(List list, int64_t low, int64_t high, std::vector<Entry>& out);
  Result<std::vector<Level>> depth(List list, size_t levels);
  Result<Depths> look(std::span<const List> lists, size_t levels);
  Result<uint64_t> clear(List list, std::optional<uint32_t> account = std::nullopt,
                         std::vector<Entry>* cancelled = nullptr);
  Result<uint64_t> clear_all(std::optional<uint32_t> account = std::nullopt,
                             std::vector<Entry>* cancelled = nullptr);

  // Up to `limit` entries with keys from `from` on. Reads nothing until it is iterated.
  Walk walk(List list, Key from = Key::min(), size_t limit = kAll);
  // One batch of a walk, for a caller that wants the entries in bulk.
  Result<std::optional<Key>> scan(List list, Key from, size_t limit, std::vector<Entry>& out);
  Result<void> advance(Cursor& cursor, size_t limit, std::vector<Entry>& out);

  void settle();
  const Stats& stats() const;

 private:
  explicit Client(AsyncClient async);

  std::optional<AsyncClient> async_;  // Empty once moved from.
};

// A walk as an input range of Result<Entry>:
//
//   for (const Result<Entry>& entry : client.walk(asks)) {
//     if (!entry) return report(entry.error());
//     ...
//   }
//
// An error is the last element, and those before it are a correct beginning of the list. It is an
// element, and not a status to ask for afterwards, so that a walk cut short cannot pass for a short
// list. AsyncClient::scan says which entries a walk must and may return.
//
// A walk may be left standing for any time, and its client used meanwhile, but not moved.
class Client::Walk {
 public:
  class Iterator {
   public:
    using value_type = Result<Entry>;
    using difference_type = std::ptrdiff_t;

    explicit Iterator(Walk& walk) : walk_(&walk) {}

    const Result<Entry>& operator*() const { return *walk_->current_; }
    Iterator& operator++() {
      walk_->advance();
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t) const { return !walk_->current_; }

   private:
    Walk* walk_;
  };

  // To be called once.
  Iterator begin() { return ++Iterator(*this); }
  static std::default_sentinel_t end() { return {}; }

 private:
  friend class Client;

  Walk(Client& client, List list, Key from, size_t limit)
      : client_(&client), cursor_{list, from}, left_(limit) {}

  void advance();
  void fetch();

  Client* client_;
  Cursor cursor_;
  size_t left_;
  size_t delivered_ = 0;  // By all batches so far.
  std::vector<Entry> batch_;
  size_t taken_ = 0;
  std::optional<Error> error_;  // Follows the batch.
  std::optional<Result<Entry>> current_;
};

}  // namespace farlist
