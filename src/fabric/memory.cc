#include "fabric/memory.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace farlist::fabric {
namespace {

static_assert(std::endian::native == std::endian::little, "words are used as they come");

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kSmallestRegionBytes = kFloorOffset + kWordBytes;
constexpr size_t kLargestRegionBytes = size_t{1} << 30;  // What a verb can address.
constexpr size_t kMostPrefetchBytes = 16 * kLineBytes;

template <typename T>
T take(const std::byte*& from) {
  T value;
  std::memcpy(&value, from, sizeof(T));
  from += sizeof(T);
  return value;
}

// A read is followed by no word, a write by one and a CAS by two.
constexpr size_t operand_bytes(Verb verb) { return verb.kind() * kWordBytes; }

uint64_t& word_at(std::byte* region, uint32_t offset) {
  return *reinterpret_cast<uint64_t*>(region + offset);
}

// Most verbs come in chains that read one word after another. They are still a verb for each word,
// but once recognised they can be fetched a line at a time. Gives the offset of the first.
inline std::optional<uint32_t> run_of_reads(const std::byte* verbs, size_t count) {
  constexpr size_t kShortestRun = 4;
  if (count < kShortestRun) return std::nullopt;
  const auto first = take<uint32_t>(verbs);
  if (Verb(first).kind() != Verb::kRead) return std::nullopt;
  uint32_t differences = 0;
  uint32_t expected = first;
  for (size_t i = 1; i < count; ++i) {
    differences |= take<uint32_t>(verbs) ^ (expected += kWordBytes);
  }
  return differences == 0 ? std::optional(first) : std::nullopt;
}

// Moves `next` past a chain's verbs and says how many words they fetch, or nothing if one is bad.
std::optional<size_t> check_verbs(const std::byte*& next, const std::byte* end, size_t count,
                                  const std::byte* region, size_t region_bytes) {
  // What is left for operands once every verb has its own four bytes.
  ptrdiff_t spare = (end - next) - static_cast<ptrdiff_t>(count * sizeof(Verb));
  if (spare < 0) return std::nullopt;
  if (const std::optional<uint32_t> first = run_of_reads(next, count)) {
    const size_t bytes = count * kWordBytes;
    if (*first % kWordBytes != 0 || *first + bytes > region_bytes) return std::nullopt;
    for (size_t at = 0; at < std::min(bytes, kMostPrefetchBytes); at += kLineBytes) {
      __builtin_prefetch(region + *first + at);
    }
    next += count * sizeof(Verb);
    return count;
  }
  size_t fetched = count;
  uint32_t all_bits = 0;
  for (; count > 0; --count) {
    const Verb verb(take<uint32_t>(next));
    all_bits |= verb.bits();
    if (verb.bits() < region_bytes) [[likely]] {  // Only a read can be, since its kind is zero.
      __builtin_prefetch(region + verb.bits());
      continue;
    }
    spare -= static_cast<ptrdiff_t>(operand_bytes(verb));
    if (verb.kind() > Verb::kCas || verb.offset() >= region_bytes || spare < 0) return std::nullopt;
    __builtin_prefetch(region + verb.offset());
    if (verb.kind() == Verb::kWrite) {
      --fetched;
      next += kWordBytes;
    } else {
      next += 2 * kWordBytes;
    }
  }
  if (all_bits % kWordBytes != 0) return std::nullopt;
  return fetched;
}

}  // namespace

Answer<Memory> Memory::create(size_t regions, size_t region_bytes) {
  if (regions == 0 || regions > kMaxRegions) {
    return failure("a node has 1 to {} regions, not {}", kMaxRegions, regions);
  }
  if (region_bytes < kSmallestRegionBytes || region_bytes > kLargestRegionBytes ||
      region_bytes % kWordBytes != 0) {
    return failure("a region cannot have {} bytes", region_bytes);
  }
  Answer<Mapping> mapping = Mapping::anonymous(regions * (region_bytes + kStaggerBytes));
  FARLIST_TRY(mapping);
  return Memory(std::move(*mapping), regions, region_bytes);
}

std::optional<CheckedMessage> Memory::check(std::span<const std::byte> message) const {
  if (message.size() < sizeof(MessageHeader) || message.size() > kMaxMessageBytes) {
    return std::nullopt;
  }
  const std::byte* next = message.data();
  const std::byte* const end = next + message.size();
  const auto header = take<MessageHeader>(next);
  CheckedMessage checked{.bytes = message, .reply_words = 1, .verbs = 0};
  while (next != end) {
    if (static_cast<size_t>(end - next) < sizeof(ChainHeader)) return std::nullopt;
    const auto chain = take<ChainHeader>(next);
    const std::byte* region = start_of(chain.region < regions_ ? chain.region : 0);
    __builtin_prefetch(region + kKeyOffset);
    const std::optional<size_t> fetched =
        check_verbs(next, end, chain.verbs, region, region_bytes_);
    if (!fetched) return std::nullopt;
    checked.reply_words += 1 + std::max<size_t>(*fetched, 1);  // A refusal may carry the key.
    checked.verbs += chain.verbs;
  }
  if (checked.reply_words * kWordBytes > header.reply_bytes) return std::nullopt;
  return checked;
}

size_t Memory::run(const CheckedMessage& message, uint64_t* reply) {
  Execution execution(*this, message, reply);
  execution.finish();
  return execution.reply().size();
}

size_t Memory::serve(std::span<const std::byte> message, uint64_t* reply) {
  const std::optional<CheckedMessage> checked = check(message);
  return checked ? run(*checked, reply) : 0;
}

Execution::Execution(Memory& memory, const CheckedMessage& message, uint64_t* reply)
    : memory_(&memory),
      next_(message.bytes.data()),
      end_(next_ + message.bytes.size()),
      reply_(reply),
      out_(reply) {
  *out_++ = take<MessageHeader>(next_).id;
}

inline void Execution::skip_verbs(size_t count) {
  for (; count > 0; --count) {
    const Verb verb(take<uint32_t>(next_));
    next_ += operand_bytes(verb);
  }
}

inline void Execution::open_chain() {
  const auto chain = take<ChainHeader>(next_);
  if (chain.region >= memory_->regions()) {
    *out_++ = Verdict(Verdict::kNoRegion, 0).word();
    return skip_verbs(chain.verbs);
  }
  region_ = memory_->start_of(chain.region);
  const uint64_t key = word_at(region_, kKeyOffset);
  const uint64_t floor = word_at(region_, kFloorOffset);
  if (chain.key != key) {
    *out_++ = Verdict(Verdict::kWrongKey, 0).word();
    *out_++ = key;
    return skip_verbs(chain.verbs);
  }
  if (chain.era < floor) {
    *out_++ = Verdict(Verdict::kExpired, floor).word();
    return skip_verbs(chain.verbs);
  }
  *out_++ = Verdict(Verdict::kServed, floor).word();
  verbs_left_ = chain.verbs;
}

inline void Execution::run_verbs(size_t count) {
  verbs_left_ -= count;
  if (const std::optional<uint32_t> first = run_of_reads(next_, count)) {
    std::memcpy(out_, region_ + *first, count * kWordBytes);
    out_ += count;
    next_ += count * sizeof(Verb);
    return;
  }
  for (; count > 0; --count) {
    const Verb verb(take<uint32_t>(next_));
    uint64_t& word = word_at(region_, verb.offset());
    if (verb.kind() == Verb::kRead) [[likely]] {
      *out_++ = word;
    } else if (verb.kind() == Verb::kWrite) {
      word = take<uint64_t>(next_);
    } else {
      const auto expected = take<uint64_t>(next_);
      const auto desired = take<uint64_t>(next_);
      const uint64_t found = word;
      if (found == expected) word = desired;
      *out_++ = found;
    }
  }
}

void Execution::step() {
  if (between_chains()) {
    open_chain();
  } else {
    run_verbs(1);
  }
}

void Execution::finish() {
  run_verbs(verbs_left_);
  while (!done()) {
    open_chain();
    run_verbs(verbs_left_);
  }
}

}  // namespace farlist::fabric
