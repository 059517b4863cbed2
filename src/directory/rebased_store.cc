#include "directory/rebased_store.h"

#include <algorithm>
#include <map>

#include "base/decimal.h"
#include "directory/etcd_history.h"

namespace farlist {
namespace {

constexpr uint64_t kNoVersion = uint64_t{1} << 62;  // No key has it, and etcd can parse it.

// Takes the base off the value.
uint64_t take_base(std::string& value) {
  const size_t end = value.starts_with('\t') ? value.find('\t', 1) : std::string::npos;
  uint64_t base = 0;
  if (end == std::string::npos || !parse_decimal(value.substr(1, end - 1), base)) return 0;
  value.erase(0, end + 1);
  return base;
}

// The sums wrap, so a base can also lower a version.
Record with_base(Record record, uint64_t base) {
  if (base == 0) return record;
  record.value = fmt::format("\t{}\t{}", base, record.value);
  record.version = std::min(record.version - base, kNoVersion);
  return record;
}

class RebasedStore final : public Store {
 public:
  explicit RebasedStore(std::unique_ptr<Store> raw) : raw_(std::move(raw)) {}

  Answer<void> put_untraced(const Record& record) override { return raw_->put_untraced(record); }
  Condition condition() const override { return raw_->condition(); }

  Answer<Record> get(std::string_view key) override { return raw_->get(key).map(without_base); }
  Answer<std::vector<Record>> list(std::string_view prefix) override {
    return raw_->list(prefix).map(without_bases);
  }
  Answer<std::vector<Record>> try_list(std::string_view prefix) override {
    return raw_->try_list(prefix).map(without_bases);
  }
  Answer<void> tend(std::string_view prefix, size_t count) override {
    return raw_->tend(prefix, count);
  }
  Answer<std::vector<Record>> get_each(std::span<const std::string> keys) override {
    return raw_->get_each(keys).map(without_bases);
  }

  // The generation is one more guard, so that no put lands with the base of an earlier one.
  Answer<std::vector<Record>> put_each(std::span<const Record> records,
                                       std::span<const Record> guards) override {
    if (records.empty()) return {};
    FARLIST_TRY(read_missing_bases(records));
    FARLIST_TRY(read_missing_bases(guards));
    std::vector<Record> raw_guards = with_bases(guards);
    raw_guards.push_back(generation_);
    const Answer<std::vector<Record>> held = raw_->put_each(with_bases(records), raw_guards);
    FARLIST_TRY(held);
    if (!held->empty()) return without_bases(*held);

    const Answer<Record> generation = raw_->get(etcd::kGenerationKey);
    FARLIST_TRY(generation);
    if (*generation == generation_) return {};
    generation_ = *generation;
    bases_.clear();
    return put_each(records, guards);
  }

 private:
  static std::vector<Record> without_bases(std::vector<Record> records) {
    for (Record& record : records) record = without_base(std::move(record));
    return records;
  }

  std::vector<Record> with_bases(std::span<const Record> records) const {
    std::vector<Record> raw;
    for (const Record& record : records) {
      const auto known = bases_.find(record.key);
      raw.push_back(with_base(record, known == bases_.end() ? 0 : known->second));
    }
    return raw;
  }

  Answer<void> read_missing_bases(std::span<const Record> records) {
    if (generation_.version == 0) return {};
    std::vector<std::string> keys;
    for (const Record& record : records) {
      if (!bases_.contains(record.key)) keys.push_back(record.key);
    }
    Answer<std::vector<Record>> held = raw_->get_each(keys);
    FARLIST_TRY(held);
    for (Record& record : *held) bases_[record.key] = take_base(record.value);
    return {};
  }

  const std::unique_ptr<Store> raw_;
  Record generation_{std::string(etcd::kGenerationKey)};
  std::map<std::string, uint64_t> bases_;  // Of the keys that this store has put in `generation_`.
};

}  // namespace

std::unique_ptr<Store> hide_bases(std::unique_ptr<Store> raw) {
  return std::make_unique<RebasedStore>(std::move(raw));
}

Record without_base(Record raw) {
  raw.version += take_base(raw.value);
  return raw;
}

Record rebase(const Record& held, const Record& wanted) {
  Record put = with_base(wanted, wanted.version - (held.version + 1));
  put.version = held.version;
  return put;
}

}  // namespace farlist
