#include "directory/checked_store.h"

#include "directory/council.h"
#include "directory/rebased_store.h"
#include "directory/records.h"

namespace farlist {
namespace {

// Other nodes copy a voter's machine and address into the council's record, and into their leases'.
bool can_be_seated(const NodeInfo& node) {
  const Seats seats{Seat::of(node)};
  return node.ledger == 0 || decode_seats(encode_seats(seats)) == seats;
}

bool reads_back(const Record& record) {
  const std::string& key = record.key;
  if (key == records::kSettingsKey) return records::decode_settings(record).has_value();
  if (key == kCouncilKey) return Council::decode(record).has_value();
  if (key.starts_with(records::kNodePrefix)) {
    const Answer<Registration> read = records::decode_registration(record);
    return read && can_be_seated(read->node);
  }
  if (key.starts_with(records::kHomePrefix)) {
    return records::decode_home(record) && records::decode_placement(record);
  }
  return !key.starts_with(records::kTranscriptPrefix) || records::decode_transcript(record);
}

class CheckedStore final : public Store {
 public:
  explicit CheckedStore(std::unique_ptr<Store> store) : store_(std::move(store)) {}

  Answer<std::vector<Record>> put_each(std::span<const Record> records,
                                       std::span<const Record> guards) override {
    for (const auto& [key, value, version] : records) {
      if (reads_back(without_base({key, value, version + 1}))) continue;
      return failure("the directory's record {} could not be read back, so it is not written", key);
    }
    return store_->put_each(records, guards);
  }

  Answer<void> put_untraced(const Record& record) override { return store_->put_untraced(record); }
  Condition condition() const override { return store_->condition(); }
  Answer<Record> get(std::string_view key) override { return store_->get(key); }
  Answer<std::vector<Record>> get_each(std::span<const std::string> keys) override {
    return store_->get_each(keys);
  }
  Answer<std::vector<Record>> list(std::string_view prefix) override {
    return store_->list(prefix);
  }
  Answer<std::vector<Record>> try_list(std::string_view prefix) override {
    return store_->try_list(prefix);
  }
  Answer<void> tend(std::string_view prefix, size_t count) override {
    return store_->tend(prefix, count);
  }
  Answer<void> replace_all(const Record& guard, std::span<const Record> lasting) override {
    return store_->replace_all(guard, lasting);
  }

 private:
  const std::unique_ptr<Store> store_;
};

}  // namespace

std::unique_ptr<Store> refuse_unreadable(std::unique_ptr<Store> store) {
  return std::make_unique<CheckedStore>(std::move(store));
}

}  // namespace farlist
