#include "tunnel/mail.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"

namespace farlist::tunnel {
namespace {

size_t words_for(size_t bytes) { return (bytes + sizeof(uint64_t) - 1) / sizeof(uint64_t); }

}  // namespace

uint64_t* Store::reserve(size_t bytes) {
  FARLIST_CHECK(words_for(bytes) <= kChunkWords);
  if (used_ + words_for(bytes) > kChunkWords) {
    if (open_.words) full_.push_back(std::move(open_));
    if (free_.empty()) free_.push_back({std::make_unique_for_overwrite<uint64_t[]>(kChunkWords)});
    open_ = std::move(free_.back());
    free_.pop_back();
    used_ = 0;
  }
  return &open_.words[used_];
}

void Store::keep(const Packet& packet) {
  used_ += words_for(packet.bytes);
  open_.last_due = std::max(open_.last_due, packet.due);
}

void Store::reuse(Nanos time) {
  const auto past =
      std::ranges::partition(full_, [&](const Chunk& chunk) { return chunk.last_due >= time; });
  std::ranges::move(past, std::back_inserter(free_));
  full_.erase(past.begin(), past.end());
}

void Mail::add_receiver() {
  boxes_.emplace_back();
  for (auto& of_hand : posted_) of_hand.emplace_back();
}

std::span<const Packet> Mail::take(size_t receiver, Nanos time) {
  auto& [packets, kept] = boxes_[receiver];
  packets.resize(kept);
  for (auto& of_hand : posted_) {
    if (of_hand[receiver].empty()) continue;
    packets.insert(packets.end(), of_hand[receiver].begin(), of_hand[receiver].end());
    of_hand[receiver].clear();
  }
  const auto due =
      std::ranges::partition(packets, [&](const Packet& packet) { return packet.due >= time; });
  std::ranges::sort(due, [](const Packet& a, const Packet& b) {
    return std::tie(a.due, a.sender, a.serial) < std::tie(b.due, b.sender, b.serial);
  });
  kept = packets.size() - due.size();
  return due;
}

}  // namespace farlist::tunnel
