#include "fabric/tcp/columns.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <utility>

#include "base/bits.h"
#include "fabric/tcp/session.h"
#include "fabric/wire.h"

namespace farlist::fabric::tcp {
namespace {

using ChainRegion = Field<0, 16>;
using ChainVerbs = Field<16, 16>;
using ChainEra = Field<32, 32>;

constexpr size_t kChainWords = 2;
constexpr size_t kOperandBytes = sizeof(uint64_t);

template <typename T>
T take_field(const std::byte*& from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  from += sizeof value;
  return value;
}

template <typename T>
void put_field(std::byte*& to, T value) {
  std::memcpy(to, &value, sizeof value);
  to += sizeof value;
}

// They are mostly so few that a call of memcpy would cost more than the copy.
void copy_words(const std::byte*& from, std::byte*& to, size_t bytes) {
  for (; bytes != 0; bytes -= kOperandBytes) put_field(to, take_field<uint64_t>(from));
}

uint64_t whole_era(uint64_t low_half) { return int64_t{static_cast<int32_t>(low_half)}; }

size_t bytes_of_headers(std::span<const std::byte> frame) {
  return (is_extension_frame(frame) ? kExtensionHeaderBytes : 0) + sizeof(MessageHeader);
}

struct Shape {
  size_t chains = 0;
  size_t verbs = 0;
};

// Nothing unless the frame is a whole message.
std::optional<Shape> shape_of(std::span<const std::byte> frame) {
  const size_t headers = bytes_of_headers(frame);
  if (frame.size() < headers || frame.size() > kMaxRequestFrameBytes) return std::nullopt;
  const std::byte* from = frame.data() + headers - sizeof(MessageHeader);
  if (take_field<MessageHeader>(from).reply_bytes == 0) return std::nullopt;
  const auto has = [&](size_t bytes) { return frame.size() - (from - frame.data()) >= bytes; };
  Shape shape;
  for (; has(1); ++shape.chains) {
    if (!has(sizeof(ChainHeader))) return std::nullopt;
    const auto chain = take_field<ChainHeader>(from);
    if (chain.era != whole_era(chain.era)) return std::nullopt;
    shape.verbs += chain.verbs;
    for (size_t i = 0; i < chain.verbs; ++i) {
      if (!has(sizeof(Verb))) return std::nullopt;
      const Verb verb(take_field<uint32_t>(from));
      if (!has(verb.operand_bytes())) return std::nullopt;
      from += verb.operand_bytes();
    }
  }
  return shape;
}

size_t bytes_of_verb_column(size_t verbs) { return (verbs + verbs % 2) * sizeof(Verb); }

}  // namespace

size_t sort_into_columns(std::span<const std::byte> frame, uint64_t* words) {
  auto* to = reinterpret_cast<std::byte*>(words);
  const std::optional<Shape> shape = shape_of(frame);
  if (!shape) {
    words[frame.size() / sizeof(uint64_t)] = 0;
    std::ranges::copy(frame, to);
    return 0;
  }
  const std::byte* from = frame.data();
  copy_words(from, to, bytes_of_headers(frame));
  std::byte* verbs = to + shape->chains * kChainWords * sizeof(uint64_t);
  std::byte* operands = verbs + bytes_of_verb_column(shape->verbs);
  uint32_t last = 0;
  for (size_t i = 0; i < shape->chains; ++i) {
    const auto chain = take_field<ChainHeader>(from);
    put_field(to, chain.fence_key);
    put_field(to, ChainEra::put(chain.era) | ChainVerbs::put(chain.verbs) | chain.region);
    for (size_t j = 0; j < chain.verbs; ++j) {
      const Verb verb(take_field<uint32_t>(from));
      put_field(verbs, verb.bits() - std::exchange(last, verb.bits()));
      copy_words(from, operands, verb.operand_bytes());
    }
  }
  if (shape->verbs % 2 != 0) put_field(verbs, uint32_t{0});
  return shape->chains;
}

bool restore_from_columns(std::span<const uint64_t> words, size_t chains,
                          std::span<std::byte> frame) {
  const std::span<const std::byte> columns = std::as_bytes(words);
  if (chains == 0) {
    std::ranges::copy(columns.first(frame.size()), frame.begin());
    return true;
  }
  const size_t headers = bytes_of_headers(columns);
  if (frame.size() < headers + chains * sizeof(ChainHeader)) return false;
  const auto chain_words = words.subspan(headers / sizeof(uint64_t), chains * kChainWords);
  size_t verb_count = 0;
  for (size_t i = 1; i < chain_words.size(); i += kChainWords) {
    verb_count += ChainVerbs::of(chain_words[i]);
  }
  const size_t fixed = headers + chains * sizeof(ChainHeader) + verb_count * sizeof(Verb);
  if (frame.size() < fixed || (frame.size() - fixed) % kOperandBytes != 0) return false;
  size_t for_operands = frame.size() - fixed;

  const std::byte* from = columns.data();
  std::byte* to = frame.data();
  copy_words(from, to, headers);
  const std::byte* verbs = from + chain_words.size_bytes();
  const std::byte* operands = verbs + bytes_of_verb_column(verb_count);
  uint32_t last = 0;
  for (size_t i = 0; i < chain_words.size(); i += kChainWords) {
    const uint64_t rest = chain_words[i + 1];
    put_field(to, chain_words[i]);
    put_field(to, whole_era(ChainEra::of(rest)));
    put_field(to, static_cast<RegionId>(ChainRegion::of(rest)));
    put_field(to, static_cast<uint16_t>(ChainVerbs::of(rest)));
    for (size_t j = 0; j < ChainVerbs::of(rest); ++j) {
      const Verb verb(last += take_field<uint32_t>(verbs));
      if (verb.operand_bytes() > for_operands) return false;
      for_operands -= verb.operand_bytes();
      put_field(to, verb.bits());
      copy_words(operands, to, verb.operand_bytes());
    }
  }
  return for_operands == 0;
}

}  // namespace farlist::fabric::tcp
