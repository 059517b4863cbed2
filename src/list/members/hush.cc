#include "list/members/hush.h"

#include <algorithm>
#include <bit>

#include "base/bits.h"
#include "list/members/stance.h"

namespace farlist {
namespace {

using Tag = Field<48, 16>;
using Number = Field<32, 16>;
using Lot = Field<6, 26>;
using LogOfTime = Field<0, 6>;
constexpr uint64_t kTag = 0x4855;
constexpr Nanos kRoundTripsKept =
    16;  // Of a waiting call's deadline, which is enough for two tries.

uint32_t number_of(Address stamp, const Geometry& geometry) {
  return stamp.offset / kWordBytes - geometry.stamps().first;
}

// Requires that the home has room for hushes.
uint32_t place_of(Address stamp, const Geometry& geometry) {
  return number_of(stamp, geometry) % geometry.hushes().size();
}

void erase(Memory& memory, Address address, uint64_t word) {
  if (!memory.homes().writable(address.home)) return;
  memory.post_hints(kTimeless, Urgency::kNow, address.home,
                    [&](Chain&& chain) { chain.cas(address.offset, word, 0); });
}

}  // namespace

void Hush::put_up(Memory& memory, Address stamp, Nanos time) {
  const Geometry& geometry = memory.geometry();
  if (geometry.hushes().size() == 0 || !memory.homes().writable(stamp.home)) return;
  address_ = Address{stamp.home}.word(geometry.hushes().first + place_of(stamp, geometry));
  word_ = Tag::put(kTag) | Number::put(number_of(stamp, geometry)) |
          Lot::put(memory.random().below(Lot::kMax)) |
          LogOfTime::put(std::bit_width(static_cast<uint64_t>(time)));
  memory.post_hints(kTimeless, Urgency::kNow, stamp.home,
                    [&](Chain&& chain) { chain.write(address_.offset, word_); });
}

void Hush::take_down(Memory& memory) {
  if (word_ != 0) erase(memory, address_, std::exchange(word_, 0));
}

void Hushes::add_home(HomeId home) {
  if (std::ranges::count(homes_, home, &OfAHome::home) == 0) homes_.push_back({home});
}

void Hushes::add_to(Round& round) {
  Memory& memory = round.attempt().memory();
  const BlockRange table = memory.geometry().hushes();
  for (OfAHome& one : homes_) {
    one.words = {};
    if (table.size() == 0 || !memory.homes().worth_trying(one.home)) continue;
    round.read_hints(one.home, one.words.data()).read(table.first * kWordBytes, table.size());
  }
}

std::optional<Hushes::Found> Hushes::find(const Geometry& geometry, std::span<const Address> stamps,
                                          uint64_t own) const {
  if (geometry.hushes().size() == 0) return std::nullopt;
  for (const Address stamp : stamps) {
    const uint32_t place = place_of(stamp, geometry);
    const uint64_t word = std::ranges::find(homes_, stamp.home, &OfAHome::home)->words[place];
    if (word != own && Tag::of(word) == kTag && Number::of(word) == number_of(stamp, geometry)) {
      return Found{Address{stamp.home}.word(geometry.hushes().first + place), word};
    }
  }
  return std::nullopt;
}

// A hush that outlasts its time is that of a dead reader, and must not hold up the next batch too.
Task<> Hushes::heed(Attempt attempt, std::span<const Address> stamps, uint64_t own) {
  Memory& memory = attempt.memory();
  Operation& call = attempt.operation();
  const Nanos began = memory.scheduler().active_time();
  const Nanos kept = std::clamp(kRoundTripsKept * memory.rtt().round_trip(), memory.deadline() / 2,
                                memory.deadline() / 4 * 3);
  while (const std::optional<Found> hush = find(memory.geometry(), stamps, own)) {
    const Nanos waited = memory.scheduler().active_time() - began;
    const bool is_pressed = memory.time_left(call) < kept;
    const bool is_over = static_cast<uint64_t>(waited) >> LogOfTime::of(hush->word) != 0 ||
                         (is_pressed && waited >= memory.deadline() / 5);
    if (is_over) erase(memory, hush->address, hush->word);
    if (is_over || is_pressed) break;
    const Nanos rest = std::max(kLeastTimeOfALook, waited / 8) - memory.rtt().round_trip();
    if (rest > 0) co_await memory.pause(call, rest);
    Round round(attempt.timeless());
    add_to(round);
    co_await round.run();
  }
}

}  // namespace farlist
