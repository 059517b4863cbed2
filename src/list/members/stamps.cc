#include "list/members/stamps.h"

#include <algorithm>

namespace farlist::stamps {
namespace {

constexpr size_t kKnownStamps = 4096;

bool are_of_one_try(const Slot& status, const Slot& later) {
  return later.self == status.self && later.claim.is_same_use(status.claim);
}

// Accounts have the table's last quarter. Otherwise one list with many of them would keep changing
// the stamps of all other lists in its home.
uint32_t stamps_of_accounts(const Geometry& geometry) { return geometry.stamps().size() / 4; }

Address address_at(List list, uint64_t place, const Geometry& geometry) {
  return Address{head_of(list).home()}.word(geometry.stamps().first + place);
}

// The two stamps of one list follow each other, so that they differ if the table has room.
Address stamp_of_list(List list, uint64_t which, const Geometry& geometry) {
  const uint32_t stamps = geometry.stamps().size() - stamps_of_accounts(geometry);
  return address_at(list, (mix(list.id) % stamps + which) % stamps, geometry);
}

size_t row_of(Address address) {
  return mix(uint64_t{address.home} << 32 | address.offset) % kKnownStamps;
}

}  // namespace

Address address_of(List list, const Geometry& geometry) { return stamp_of_list(list, 0, geometry); }

Address address_of_moves(List list, std::optional<uint32_t> account, const Geometry& geometry) {
  const uint32_t stamps = stamps_of_accounts(geometry);
  if (!account || stamps == 0) return stamp_of_list(list, 1, geometry);
  const uint64_t place = mix(uint64_t{list.id} << 32 | *account) % stamps;
  return address_at(list, geometry.stamps().size() - 1 - place, geometry);
}

void add_addresses(List list, uint32_t account, Rank rank, const Geometry& geometry,
                   std::vector<Address>& addresses) {
  const auto add = [&addresses](Address address) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  };
  add(address_of(list, geometry));
  if (!rank.is_of_a_move()) return;
  add(address_of_moves(list, std::nullopt, geometry));
  add(address_of_moves(list, account, geometry));
}

Reading Known::recall(Address address, Homes& homes) const {
  const uint64_t serial = homes.route(address.home).serial();
  const Row* const row = rows_.empty() ? nullptr : &rows_[row_of(address)];
  const bool serves = row != nullptr && row->address == address && row->reading.serial == serial;
  return serves ? row->reading : Reading{0, serial};
}

void Known::note(Address address, const Reading& reading) {
  if (rows_.empty() && reading.stamp == 0) return;
  rows_.resize(kKnownStamps);
  rows_[row_of(address)] = {address, reading};
}

void read(Round& round, Address address, Reading& reading) {
  round.read(address, 1, &reading.stamp);
  reading.serial = round.attempt().memory().homes().route(address.home).serial();
}

// No reading can end in a list whose head is lost.
Task<> stamp(Attempt attempt, std::span<const Address> addresses, Known* known) {
  Homes& homes = attempt.memory().homes();
  static_assert(kBlank >> 63 != 0);
  const uint64_t fresh = attempt.memory().random().next() >> 1 | 1;
  std::vector<std::pair<Address, Reading>> written;
  Round round(attempt);
  for (const Address address : addresses) {
    if (homes.lost(address.home)) continue;
    round.write(address, std::span(&fresh, 1));
    written.emplace_back(address, Reading{fresh, homes.route(address.home).serial()});
  }
  co_await round.run();
  if (known == nullptr) co_return;
  for (const auto& [address, reading] : written) known->note(address, reading);
}

void Statuses::read_again(Round& round) {
  open_.clear();
  for (const Slot& status : met_) {
    if (!status.link.marked()) open_.push_back(status);
  }
  now_ = open_;
  for (Slot& status : now_) read_slot(round, status);
}

bool Statuses::stand() const {
  const auto has_not_committed = [](const Slot& status, const Slot& later) {
    return is_whole_slip(later) && are_of_one_try(status, later) && !is_committed(later);
  };
  const auto is_from_before = [this](const Slot& status) {
    return std::ranges::any_of(committed_,
                               [&](const Slot& known) { return are_of_one_try(known, status); });
  };
  bool is_whole = std::ranges::equal(open_, now_, has_not_committed);
  for (const Slot& status : met_) is_whole &= !is_committed(status) || is_from_before(status);
  return is_whole;
}

void Statuses::next_pass() {
  committed_.clear();
  for (const Slot& status : met_) {
    if (is_committed(status)) committed_.push_back(status);
  }
  met_.clear();
}

Task<Result<bool>> Watch::end_pass(Attempt attempt) {
  std::vector<Reading> readings(lists_.size());
  Round round(attempt);
  for (size_t i = 0; i < lists_.size(); ++i) {
    read(round, address_of(lists_[i], attempt.memory().geometry()), readings[i]);
  }
  statuses_.read_again(round);
  co_await round.run();

  const bool is_whole = readings == readings_ && statuses_.stand();
  readings_ = std::move(readings);
  statuses_.next_pass();
  co_return is_whole;
}

}  // namespace farlist::stamps
