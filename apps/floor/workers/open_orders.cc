#include "floor/workers/open_orders.h"

#include <utility>

namespace farlist::floor {

OpenOrders::OpenOrders(const Market& market, uint32_t gateway, AppendLog<OrderRecord>& records,
                       size_t expected_records)
    : records_(records), books_(market.books()) {
  records.prefault_first(expected_records);
  for (BookId book = 0; book < market.books(); ++book) {
    const uint32_t share = market.resting_share(gateway, book);
    books_[book].resting.reserve(share + share / 2);
  }
  // A record that a killed incarnation left in flight stays so, and the final check treats its
  // order as in doubt.
  for (RecordId id = 0; id < records.size(); ++id) {
    if (records[id].state == OrderRecord::State::kResting) add_to_book(id);
    if (records[id].state == OrderRecord::State::kFree) release(id);
  }
}

RecordId OpenOrders::begin_insert(const Order& order) {
  if (first_free_ == kNone) {
    records_.append({});
    release(static_cast<RecordId>(records_.size() - 1));
  }
  const RecordId id = std::exchange(first_free_, records_[first_free_].place);
  OrderRecord& record = records_[id];
  record.handle.key = order.key;
  record.book = order.book;
  record.revision = 0;
  store_ordered(record.state, OrderRecord::State::kInFlight);
  return id;
}

void OpenOrders::begin_cancel(RecordId id) {
  store_ordered(records_[id].state, OrderRecord::State::kInFlight);
  remove_from_book(id);
}

void OpenOrders::begin_replace(RecordId id) {
  store_ordered(records_[id].state, OrderRecord::State::kReplacing);
  remove_from_book(id);
}

void OpenOrders::set_replaced(RecordId id, const Handle& handle) {
  ++records_[id].revision;
  set_resting(id, handle);
}

void OpenOrders::remove_from_book(RecordId id) {
  const OrderRecord& record = records_[id];
  auto& of_book = books_[record.book].resting;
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
  records_[id].place = std::exchange(first_free_, id);
}

void OpenOrders::add_to_book(RecordId id) {
  auto& of_book = books_[records_[id].book].resting;
  records_[id].place = static_cast<uint32_t>(of_book.size());
  of_book.push_back(id);
}

}  // namespace farlist::floor
