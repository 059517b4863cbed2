// What a trader writes down and the judge reads. record.py and test_judge.py repeat the
// layouts.
//
// Each trader has two files, mapped so that they outlive a SIGKILL. NAME.calls holds a Progress and
// then Calls, in the order in which they began. NAME.seen holds the Sightings of its walks.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <string>
#include <system_error>

namespace outside {

// Book N is named "outside.N", and its keys are numbered from 0 in ascending order. To the judge
// the names of new lists are the keys of one more list. The last number stands for every day book,
// which is a list that is soon dropped.
inline constexpr auto kKeysOfList =
    std::to_array<uint32_t>({16384, 4096, 1024, 256, 64, 32, 512, 4096, 2048});
inline constexpr size_t kBooks = kKeysOfList.size() - 2;
inline constexpr uint16_t kCatalogue = kBooks;
inline constexpr uint16_t kDayBook = kBooks + 1;
// A take's limit lets it reach only so many keys. One that is never answered may have changed any.
inline constexpr uint16_t kKeysTakenFrom = 16;
inline constexpr uint32_t kGarbageKey = ~0U;  // A key that nobody ever sent to this list.
inline constexpr uint64_t kNoValue = 0;       // Never sent, and so stands for "absent".

// Nearly half of a day book's keys have its second price.
constexpr uint32_t day_price_of(uint32_t key) {
  return key >= kKeysTakenFrom && key < 1024 ? 1 : key / kKeysTakenFrom;
}

// A key always belongs to the same one of these. A *customer* is a place here, counted from 1.
inline constexpr std::array<uint32_t, 3> kAccounts = {0, 0xFFFF'FFFF, 0x9ABC'1234};
constexpr uint16_t customer_of(uint32_t key) { return 1 + key % kAccounts.size(); }
constexpr uint32_t account_of(uint32_t key) { return kAccounts[customer_of(key) - 1]; }

enum class Verb : uint8_t {
  kNone,
  kOpen,
  kInsert,
  kCancel,
  kReplace,
  kFind,
  kWalk,
  kRemove,
  kTake,
  kClear,
  kCount,
  kDepth,
  // These three, and kOpen, are about a day book's name.
  kCreate,
  kDrop,
  kNames,  // kExists if it is among them, and otherwise kNoSuchList.
};

enum class Answer : uint8_t {
  kNone,  // The trader died first.
  kOk,
  kExists,
  kAbsent,
  kDiffers,
  kFull,
  kUnavailable,
  kUnknown,
  kLost,
  kRefused,  // `invalid`, or `no_such_list` for a list that is never dropped.
  kNotDone,  // By `resolve`. If that says that it was done, the answer is kOk.
  kSelf,
  kNoSuchList,
};

// Whether the answer came from the list itself.
constexpr bool is_definite(Answer answer) {
  return (answer >= Answer::kOk && answer <= Answer::kDiffers) || answer == Answer::kSelf;
}

// A remove has in `expected` the value that it insists on, if any, and in `value` what it found.
// A take has in `end_key` its quantity, or 0 for any, in `expected` what it found, and in `value`
// what it left. A clear and a count have their number in `value`. A depth has in `end_key` how many
// levels it asks for, and a Sighting for each that it got.
struct Call {
  uint64_t began_ns;  // On the monotonic clock, which all traders must share.
  // For kUnknown, when a repetition got a definite answer, or 0 if none did.
  uint64_t ended_ns;
  uint64_t value;  // Sent or got. A walk: the position of its first Sighting.
  // By a replace. A walk: how many Sightings it has. A cancel: the nanoseconds since this trader
  // last inserted the key, if ever. An insert: the slot that it got. `create` and `open`: the list.
  uint64_t expected;
  uint32_t life;      // Tells apart the day books that have had one name.
  uint16_t name;      // A day book is named "day.NAME".
  uint16_t customer;  // Of a clear or a take, or 0.
  uint16_t key;       // A walk vouches for the keys from `key` up to, but without, `end_key`.
  uint16_t end_key;   // A cancel: 1 if it went by a handle.
  uint16_t list;
  Verb verb;      // Written last when the call begins,
  Answer answer;  // and this when it ends.
};
static_assert(sizeof(Call) == 48);

struct [[gnu::packed]] Sighting {
  static constexpr Sighting of_level(uint16_t price, uint16_t orders, uint64_t quantity) {
    return {uint32_t{price} << 16 | orders, quantity};
  }
  constexpr uint32_t price() const { return key >> 16; }
  constexpr uint32_t orders() const { return key & 0xFFFF; }

  uint32_t key;
  uint64_t value;
};

// Lets the faults' author see, while a fault lasts, that this trader is not held up.
struct Progress {
  std::array<uint64_t, kBooks> updates;  // Acknowledged.
  std::array<uint64_t, kBooks> walks;    // Batches without an error.
  uint64_t inserts;
};

inline constexpr size_t kFileBytes = size_t{16} << 30;  // Sparse.

inline char* map_file(const std::string& path, bool create) {
  const int file = open(path.c_str(), create ? O_RDWR | O_CREAT | O_EXCL : O_RDONLY, 0644);
  const bool ready = file >= 0 && (!create || ftruncate(file, kFileBytes) == 0);
  const int access = create ? PROT_READ | PROT_WRITE : PROT_READ;
  void* bytes = ready ? mmap(nullptr, kFileBytes, access, MAP_SHARED, file, 0) : MAP_FAILED;
  if (bytes == MAP_FAILED) throw std::system_error(errno, std::generic_category(), path);
  close(file);
  return static_cast<char*>(bytes);
}

// One trader's files, mapped until the process ends.
struct Record {
  Record(const std::string& stem, bool create)
      : seen(reinterpret_cast<Sighting*>(map_file(stem + ".seen", create))),
        progress(reinterpret_cast<Progress*>(map_file(stem + ".calls", create))),
        calls(reinterpret_cast<Call*>(progress + 1)) {}

  Sighting* seen;
  Progress* progress;
  Call* calls;  // Up to the first whose verb is kNone.
};

}  // namespace outside
