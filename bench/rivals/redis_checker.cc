#include "redis_checker.h"

#include <algorithm>
#include <thread>

namespace farlist::bench {
namespace {

constexpr size_t kPage = 1024;

}  // namespace

RedisChecker::RedisChecker(const Shards& shards, uint32_t number)
    : shards_(shards),
      settings_(shards.market().workload().checkers),
      random_(mix(~shards.market().workload().seed) + mix(number)),
      turn_(uint64_t{shards.market().books()} * number / std::max<uint64_t>(settings_.count, 1)) {
  for (const Shard& shard : shards.all()) links_.emplace_back(shard.replica);
}

size_t RedisChecker::walk(floor::BookId book, const floor::Schedule& schedule, const auto& visit) {
  RedisLink& link = links_[shards_.shard_of(book)];
  const std::string page_size = std::to_string(kPage);
  std::string after = "-";
  Key previous = Key::min();
  for (size_t walked = 0;;) {
    const Reply& page =
        link.ask({"ZRANGE", shards_.name_of(book), after, "+", "BYLEX", "LIMIT", "0", page_size});
    for (std::string_view rest = page.strings; !rest.empty();
         rest.remove_prefix(SetMember::kBytes)) {
      const Entry entry = SetMember::decode(rest);
      if (entry.key <= previous || entry.value != floor::value_of(book, entry.key)) ++violations_;
      previous = entry.key;
      visit(entry.key);
    }
    walked += page.number;
    if (schedule.measures(monotonic_now())) entries_ += page.number;
    if (page.number != kPage) return walked;
    after = fmt::format("({}", SetMember({book, previous}).bytes());
  }
}

void RedisChecker::check(const floor::Schedule& schedule) {
  const floor::Market& market = shards_.market();
  const double nanos_per_entry =
      settings_.rate == 0 ? 0 : static_cast<double>(kSecond) * settings_.count / settings_.rate;
  Nanos due = schedule.start;
  for (Nanos now = monotonic_now(); std::max(now, due) < schedule.until; now = monotonic_now()) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(due - now));
    const floor::BookId book = floor::chance(random_, settings_.in_turn)
                                   ? turn_++ % market.books()
                                   : market.draw(random_, now - schedule.start);
    const size_t walked = walk(book, schedule, [](const Key&) {});
    due += static_cast<Nanos>(static_cast<double>(walked) * nanos_per_entry);
  }
}

uint64_t RedisChecker::sum_up() {
  uint64_t sum = 0;
  for (floor::BookId book = 0; book < shards_.market().books(); ++book) {
    walk(book, floor::Schedule(),
         [&](const Key& key) { sum += SetMember::fingerprint(book, key); });
  }
  return sum;
}

}  // namespace farlist::bench
