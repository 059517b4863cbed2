#include "floor/workers/open_orders.h"

namespace farlist::floor {
namespace {

// Vectors that double leave as much behind as they hold, and are half empty.
constexpr size_t kPoolBytesPerRecord = 4 * sizeof(RecordId);
constexpr uint32_t kSpareRecordsPerBook = 2;

}  // namespace

OpenOrders::OpenOrders(const Market& market, uint32_t gateway, AppendLog<OrderRecord>& records,
                       size_t expected_records)
    : records_(records),
      free_(expected_records),
      buffer_((expected_records + market.books()) * kPoolBytesPerRecord),
      pool_(buffer_.data(), buffer_.size()) {
  records.prefault_first(expected_records);
  free_.clear();  // Its pages stay.
  resting_.reserve(market.books());
  for (BookId book = 0; book < market.books(); ++book) {
    const uint32_t share = market.resting_share(gateway, book);
    resting_.emplace_back(&pool_).reserve(share + share / 2 + kSpareRecordsPerBook);
  }
  // A record that a killed incarnation left in flight stays so, and the final check treats its
  // order as in doubt.
  for (RecordId id = 0; id < records.size(); ++id) {
    if (records[id].state == OrderRecord::State::kResting) add_to_book(id);
    if (records[id].state == OrderRecord::State::kFree) free_.push_back(id);
  }
}

RecordId OpenOrders::begin_insert(const Order& order) {
  if (free_.empty()) {
    free_.push_back(static_cast<RecordId>(records_.size()));
    records_.append({});
  }
  const RecordId id = free_.back();
  free_.pop_back();
  OrderRecord& record = records_[id];
  record.handle.key = order.key;
  record.book = order.book;
  store_ordered(record.state, OrderRecord::State::kInFlight);
  return id;
}

void OpenOrders::begin_cancel(RecordId id) {
  OrderRecord& record = records_[id];
  store_ordered(record.state, OrderRecord::State::kInFlight);
  std::pmr::vector<RecordId>& of_book = resting_[record.book];
  records_[of_book.back()].place = record.place;
  of_book[record.place] = of_book.back();
  of_book.pop_back();
}

void OpenOrders::set_resting(RecordId id, const Handle& handle) {
  records_[id].handle = handle;
  store_ordered(records_[id].state, OrderRecord::State::kResting);
  add_to_book(id);
}

void OpenOrders::release(RecordId id) {
  store_ordered(records_[id].state, OrderRecord::State::kFree);
  free_.push_back(id);
}

void OpenOrders::add_to_book(RecordId id) {
  std::pmr::vector<RecordId>& of_book = resting_[records_[id].book];
  records_[id].place = static_cast<uint32_t>(of_book.size());
  of_book.push_back(id);
}

}  // namespace farlist::floor
