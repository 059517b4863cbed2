// The values that farlist's calls take and return. All are plain data: copy them freely, between
// threads or between the processes of one cluster.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <variant>
#include <vector>

#include <tl/expected.hpp>

namespace farlist {

// Ascending by price, then time, then id. Every value is allowed. A bid list negates its prices.
struct Key {
  int64_t price = 0;
  uint64_t time = 0;
  uint64_t id = 0;

  static constexpr Key min() { return {std::numeric_limits<int64_t>::min(), 0, 0}; }
  static constexpr Key max() { return {std::numeric_limits<int64_t>::max(), ~0ULL, ~0ULL}; }

  // The least key above this one, if there is any.
  constexpr std::optional<Key> successor() const {
    if (id != max().id) return Key{price, time, id + 1};
    if (time != max().time) return Key{price, time + 1, 0};
    if (price != max().price) return Key{price + 1, 0, 0};
    return std::nullopt;
  }

  constexpr auto operator<=>(const Key&) const = default;
};

struct Entry {
  Key key;
  uint64_t value = 0;
  uint32_t account = 0;  // Whose it is. It never changes, not even by `replace` or `take`.

  constexpr bool operator==(const Entry&) const = default;

  // Like a map's element, it unpacks to two names: `auto [key, value] = entry`.
  template <size_t I>
  constexpr auto& get() & {
    return std::get<I>(std::tie(key, value));
  }
  template <size_t I>
  constexpr auto& get() const& {
    return std::get<I>(std::tie(key, value));
  }
  template <size_t I>
  constexpr auto&& get() && {
    return std::move(get<I>());
  }
};

// The entries of one price.
struct Level {
  int64_t price = 0;
  uint64_t quantity = 0;  // The sum of their values.
  uint64_t orders = 0;
  uint64_t quantity_high = 0;  // Zero, unless that sum needs more than 64 bits.

  constexpr bool operator==(const Level&) const = default;
};

// The first levels of each of some lists.
using Depths = std::vector<std::vector<Level>>;

// A list, as `create` or `open` returned it. Once it has been dropped, every call on it fails with
// kNoSuchList, even if its name has been created anew.
struct List {
  uint32_t id = 0;  // No two lists have the same at one time.
  // Tells apart the lists that have had this id. It is zero only within the library, where it
  // stands for whichever list has the id now.
  uint32_t birth = 0;

  // As one number, which is how C has it.
  constexpr uint64_t number() const { return uint64_t{birth} << 32 | id; }
  static constexpr List of(uint64_t number) {
    return {static_cast<uint32_t>(number), static_cast<uint32_t>(number >> 32)};
  }

  constexpr bool operator==(const List& other) const {
    return id == other.id && (birth == other.birth || birth == 0 || other.birth == 0);
  }
};

// Where an insert put its entry, which saves `cancel` a search. A handle never goes bad: once the
// entry has moved or gone, it means the same as its list and key.
struct Handle {
  List list;
  uint32_t slot = 0;
  Key key;
  uint64_t claim = 0;
};

struct Replaced {
  bool done = false;   // False: the entry did not hold the expected value, and nothing changed.
  uint64_t value = 0;  // What the entry holds now.
  Handle handle;       // A replace moves the entry, and this tells where to.
};

struct Removed {
  bool done = false;   // False: the entry did not hold the expected value, and nothing changed.
  uint64_t value = 0;  // What the entry held.
};

// What `take` did to the first entry.
struct Taken {
  Key key;
  uint64_t quantity = 0;  // That it took.
  uint64_t left = 0;      // The entry is gone if this is zero, unless `self`.
  uint32_t account = 0;
  bool self = false;  // The entry has the taker's own account, and nothing changed.
};

// Where fills are put on record. Each adds the entry {{price, tag, id}, quantity, account} to
// `list`, with the price, the id and the account of the entry that it took from.
struct Into {
  List list;
  uint64_t tag = 0;
};

// What `sweep` is to take.
struct SweepTerms {
  int64_t limit_price = 0;
  uint64_t quantity = 0;
  std::optional<uint32_t> account{};  // It stops at an entry of this one.
  bool all = false;                   // The whole quantity at one moment, or nothing.
  std::optional<Into> into{};
};

struct Swept {
  uint64_t quantity = 0;      // That it took.
  std::optional<Key> self{};  // The entry of the taker's own account at which it stopped.
};

// Where `move` has put an entry.
struct Moved {
  Key key;
  uint64_t value = 0;
};

// What `post` came to.
struct Posted {
  bool done = false;  // False: it would have crossed the other list, and nothing changed.
};

// What `batch` came to. Unless it is done, nothing changed.
struct Batched {
  enum Verdict : uint8_t { kDone, kAbsent, kExists, kDiffers, kCrosses };

  Verdict verdict = kDone;
  uint32_t step = 0;  // The first that could not be done, counted from 0.
  // After kDiffers, the value that this step found. After kDone, the last that any step found.
  uint64_t value = 0;

  constexpr bool done() const { return verdict == kDone; }
  constexpr bool operator==(const Batched&) const = default;
};

// What `changed` has found.
struct Changes {
  std::vector<std::string> names;  // Sorted. Some may have been dropped.
  uint64_t token = 0;              // For the next call.
  bool is_all = false;             // It has named every list, so any other name has none.
  // Lists may have been dropped that it could not name, so forget all others. Only with `is_all`.
  bool may_lack_drops = false;
};

// Names an update that ended with kUnknown, to the client that made it. Zero names none.
struct Doubt {
  uint64_t id = 0;
};

// What became of such an update.
struct Resolution {
  enum Verdict : uint8_t {
    kDone,
    kNotDone,    // Nor will it ever be.
    kForgotten,  // The cluster can no longer tell.
  };
  using Answer = std::variant<std::monostate, List, Handle, Removed, Replaced, Taken, Moved,
                              Batched, Posted, std::vector<Taken>>;

  Verdict verdict = kForgotten;
  Answer answer;  // After kDone: what the call would have returned, or a sweep's further fills.
};

// Why a call did not do what it was asked. Only kUnknown leaves any doubt.
enum class [[nodiscard]] Error : uint8_t {
  kExists,        // The key, or the list's name, is taken. Nothing changed.
  kAbsent,        // There is no such entry. Nothing changed.
  kInvalid,       // The request is malformed. Nothing changed.
  kNoSuchList,    // No list has this name, or the list has been dropped. Nothing changed.
  kFull,          // No free memory. Nothing changed; cancels make room.
  kUnavailable,   // Needed memory was out of reach until the deadline. Nothing changed; retry.
  kUnknown,       // The update may have taken effect, or may yet, wholly. `resolve` tells.
  kLost,          // Every sound copy of something needed is gone. Nothing changed; do not retry.
  kDisconnected,  // This client's cluster has been shut down. Nothing changed; connect again.
};

// The error's code as the shell prints it, such as "no_such_list".
std::string_view code(Error error);
// One sentence for a person.
std::string_view explain(Error error);

template <typename T>
using Result = tl::expected<T, Error>;

// Where one walk stands between two batches. Give it a list, and bounds if you like, and pass it to
// `advance` until `from` is empty. It needs no closing, and any client may go on with it.
struct Cursor {
  List list;
  std::optional<Key> from = Key::min();  // The next batch begins here. Empty at the walk's end.
  Key to = Key::max();                   // The greatest key that the walk may show.
  uint64_t walk = 0;  // By this the client finds what it has read ahead. Zero begins a new walk.
};

// What one operation cost while its caller waited. Calls add to it.
struct Cost {
  uint32_t round_trips = 0;
  uint32_t failed_cas = 0;
};

// What one client has done since it connected, its background work included.
struct Stats {
  uint64_t round_trips = 0;
  uint64_t messages = 0;
  uint64_t verbs = 0;            // Every word that is read counts, however it was encoded.
  uint64_t bytes = 0;            // Of the messages and of their replies.
  uint64_t failed_cas = 0;       // Changes of a link that lost to a rival's.
  uint64_t helps = 0;            // Others' half-done changes that this client completed.
  uint64_t doubts = 0;           // Changes whose outcome had to be found out after a fault.
  uint64_t expired = 0;          // Attempts that were refused for their age, and began again.
  uint64_t hops = 0;             // Links followed without a hint, a round trip each.
  uint64_t suspicions = 0;       // Times that a node was taken for dead.
  uint64_t repairs = 0;          // Homes that this client gave a new epoch.
  uint64_t directory_calls = 0;  // Visits to the directory.
  uint64_t eras_advanced = 0;
  uint64_t slots_swept = 0;  // Slots that others left behind and this client recovered.
  uint64_t page_splits = 0;
  uint64_t page_merges = 0;
  uint64_t fans_laid = 0;  // Blocks of dummy nodes, which keep racing inserts apart.
  uint64_t fans_lifted = 0;
  uint64_t calls_queued = 0;   // Calls that could not begin at once, since the client was busy.
  uint64_t queued_ns = 0;      // How long they waited for that, all together.
  uint64_t calls_refused = 0;  // Those of them that failed without having begun.
};

struct Options {
  // How long an operation, or one batch of a walk, tries before it gives up.
  std::chrono::milliseconds deadline{2000};
  // The most memory that the client spends on remembering where things are.
  size_t cache_bytes = size_t{64} << 20;
  // The file with the cluster's secret. Empty: $FARLIST_SECRET_FILE, or the cluster folder's own.
  std::string secret_file;
  // HOST:PORT on which a thread serves this client's waits and Stats to Prometheus. Empty: none.
  // Only the client knows its waits, so this is how a dashboard gets them. It is off because it
  // takes a port and a thread, and adds atomic counts to each call, whose cost was not measured.
  // Set it for a client that is monitored (journal/library.md).
  std::string metrics_listen;
};

}  // namespace farlist

template <>
struct std::tuple_size<farlist::Entry> : std::integral_constant<size_t, 2> {};
template <size_t I>
struct std::tuple_element<I, farlist::Entry>
    : std::tuple_element<I, std::tuple<farlist::Key, uint64_t>> {};
