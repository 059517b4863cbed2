#include "shards.h"

#include <endian.h>

#include <algorithm>

namespace farlist::bench {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;

}  // namespace

Shards::Shards(const floor::Market& market, std::vector<Shard> shards)
    : market_(market), shards_(std::move(shards)) {
  std::vector<double> loads(shards_.size());
  for (floor::BookId book = 0; book < market.books(); ++book) {  // The busiest come first.
    const auto idlest = std::ranges::min_element(loads);
    *idlest += market.share_of_rank(market.instrument_of(book));
    shard_of_.push_back(idlest - loads.begin());
    names_.push_back(std::to_string(book));
  }
}

SetMember::SetMember(const floor::Order& order)
    : words_{htobe64(order.key.price ^ kSignBit), htobe64(order.key.time), htobe64(order.key.id),
             floor::value_of(order.book, order.key)} {}

uint64_t SetMember::fingerprint(floor::BookId book, const Key& key) {
  return mix(mix(mix(mix(book) + key.price) + key.time) + key.id);
}

Entry SetMember::decode(std::string_view bytes) {
  std::array<uint64_t, 4> words{};
  bytes.copy(reinterpret_cast<char*>(words.data()), kBytes);
  const auto price = static_cast<int64_t>(be64toh(words[0]) ^ kSignBit);
  return {{price, be64toh(words[1]), be64toh(words[2])}, words[3]};
}

}  // namespace farlist::bench
