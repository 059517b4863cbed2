#include "floor/workers/blotter.h"

namespace farlist::floor {
namespace {

// Vectors that double leave as much behind as they hold, and are half empty.
constexpr size_t kPoolBytesPerTicket = 4 * sizeof(TicketId);
constexpr uint32_t kSpareTicketsPerBook = 2;

}  // namespace

Blotter::Blotter(const Market& market, uint32_t gateway, Log<Ticket>& tickets,
                 size_t expected_tickets)
    : tickets_(tickets),
      free_(expected_tickets),
      buffer_((expected_tickets + market.books()) * kPoolBytesPerTicket),
      pool_(buffer_.data(), buffer_.size()) {
  tickets.prefault_first(expected_tickets);
  free_.clear();  // Its pages stay.
  resting_.reserve(market.books());
  for (BookId book = 0; book < market.books(); ++book) {
    const uint32_t dealt = market.dealt_to(gateway, book);
    resting_.emplace_back(&pool_).reserve(dealt + dealt / 2 + kSpareTicketsPerBook);
  }
  // A ticket that an earlier life left open stays so, for the final check to see as in doubt.
  for (TicketId id = 0; id < tickets.size(); ++id) {
    if (tickets[id].state == Ticket::State::kResting) list(id);
    if (tickets[id].state == Ticket::State::kFree) free_.push_back(id);
  }
}

TicketId Blotter::open_new(const Order& order) {
  if (free_.empty()) {
    free_.push_back(static_cast<TicketId>(tickets_.size()));
    tickets_.append({});
  }
  const TicketId id = free_.back();
  free_.pop_back();
  Ticket& ticket = tickets_[id];
  ticket.handle.key = order.key;
  ticket.book = order.book;
  commit(ticket.state, Ticket::State::kOpen);
  return id;
}

void Blotter::open(TicketId id) {
  Ticket& ticket = tickets_[id];
  commit(ticket.state, Ticket::State::kOpen);
  std::pmr::vector<TicketId>& of_book = resting_[ticket.book];
  tickets_[of_book.back()].place = ticket.place;
  of_book[ticket.place] = of_book.back();
  of_book.pop_back();
}

void Blotter::rest(TicketId id, const Handle& handle) {
  tickets_[id].handle = handle;
  commit(tickets_[id].state, Ticket::State::kResting);
  list(id);
}

void Blotter::free(TicketId id) {
  commit(tickets_[id].state, Ticket::State::kFree);
  free_.push_back(id);
}

void Blotter::list(TicketId id) {
  std::pmr::vector<TicketId>& of_book = resting_[tickets_[id].book];
  tickets_[id].place = static_cast<uint32_t>(of_book.size());
  of_book.push_back(id);
}

}  // namespace farlist::floor
