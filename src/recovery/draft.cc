#include "recovery/draft.h"

#include <algorithm>

#include "base/decimal.h"
#include "directory/etcd_history.h"
#include "directory/rebased_store.h"

namespace farlist::recovery {
namespace {

constexpr size_t kMostBundleBytes = size_t{256} << 10;  // Unless one record has more.
constexpr int kMostTries = 16;

tl::unexpected<std::string> overtaken() { return failure("a later `recover` has taken over"); }

}  // namespace

Answer<Draft> Draft::begin(std::unique_ptr<Store> unheeding) {
  Answer<Record> request =
      overwrite(*unheeding, std::string(kRequestKey), std::to_string(fabric::draw_id()));
  FARLIST_TRY(request);
  return Draft(std::move(unheeding), std::move(*request));
}

void Draft::end() { std::ignore = store_->put(kRequestKey, "", request_.version); }

Answer<void> Draft::check_not_overtaken() {
  const Answer<Record> request = store_->get(kRequestKey);
  FARLIST_TRY(request);
  if (*request != request_) return overtaken();
  return {};
}

Answer<Record> Draft::get(std::string_view key) { return store_->get(key).map(without_base); }

Answer<std::vector<Record>> Draft::list(std::string_view prefix) {
  return store_->list(prefix).map([](std::vector<Record> records) {
    std::ranges::transform(records, records.begin(), without_base);
    return records;
  });
}

// What the keys held before may be too long for one reply, so a bundle that fails is made smaller.
Answer<void> Draft::put(std::span<const Record> wanted) {
  for (size_t most = Directory::kLargestBundle; !wanted.empty();) {
    size_t count = 1;
    for (size_t bytes = wanted[0].value.size(); count < std::min(most, wanted.size()); ++count) {
      if (bytes += wanted[count].value.size(); bytes > kMostBundleBytes) break;
    }
    const Answer<void> put = put_bundle(wanted.first(count));
    if (count == 1) FARLIST_TRY(put);
    if (put) {
      wanted = wanted.subspan(count);
    } else {
      most = std::max<size_t>(1, count / 8);
    }
  }
  return {};
}

// Others may still write the nodes' records, which need no hearing.
Answer<void> Draft::put_bundle(std::span<const Record> wanted) {
  std::vector<std::string> keys;
  for (const Record& record : wanted) keys.push_back(record.key);
  Answer<std::vector<Record>> held = store_->get_each(keys);
  for (int tries = 0; tries < kMostTries; ++tries) {
    FARLIST_TRY(held);
    std::vector<Record> due(wanted.begin(), wanted.end());
    std::vector<Record> puts;
    for (size_t i = 0; i < due.size(); ++i) {
      if (due[i].version == 0) due[i].version = without_base((*held)[i]).version + 1;
      puts.push_back(rebase((*held)[i], due[i]));
    }
    held = store_->put_each(puts, {&request_, 1});
    if (held && held->empty()) {
      // A put of the generation also fails its tests if it is repeated because its reply was lost.
      FARLIST_TRY(check_not_overtaken());
      held = store_->get_each(keys);
    }
    if (held && std::ranges::equal(*held, due, {}, without_base)) return {};
  }
  return failure("the directory's records keep changing");
}

Answer<uint64_t> Draft::generation() {
  const Answer<Record> held = store_->get(etcd::kGenerationKey);
  FARLIST_TRY(held);
  uint64_t generation = 0;
  if (held->version == 0 || parse_decimal(held->value, generation)) return generation;
  return failure("the directory's record {} is damaged", held->key);
}

Answer<void> Draft::begin_generation(uint64_t generation) {
  const Record record{std::string(etcd::kGenerationKey), std::to_string(generation)};
  return put({&record, 1});
}

}  // namespace farlist::recovery
