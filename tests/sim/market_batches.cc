// The batches of a market's traders. Most are drawn from a walk, so that they could be done.
#include <algorithm>

#include "sim/market.h"

namespace farlist::sim {

// In a rush it is near the inserts.
const Key& Market::draw_key_of_a_batch(const Book& book) {
  if (!plan_.rush || dice_.one_in(4)) return dice_.among(book.keys);
  return book.keys[(book.tide + plan_.keys + 4 - dice_.below(12)) % plan_.keys];
}

// One with the same id, which may be the key itself.
Key Market::draw_destination(const Book& book, const Key& from) {
  for (int tries = 0; tries < 8; ++tries) {
    const Key& key = draw_key_of_a_batch(book);
    if (key.id == from.id && key != from) return key;
  }
  return from;
}

// Adds up to two steps on keys that no earlier step has.
void Market::add_steps(const Book& book, std::span<const Entry> seen,
                       std::vector<BatchStep>& steps) {
  const List list = *book.list;
  const auto is_used = [&](const Key& key) {
    return std::ranges::any_of(steps, [&](const BatchStep& step) {
      const bool moves_there = step.kind == BatchStep::kMove && step.new_key() == key;
      return step.list == list && (step.key == key || moves_there);
    });
  };
  const auto is_seen = [&](const Key& key) {
    return std::ranges::count(seen, key, &Entry::key) != 0;
  };
  const Key key = draw_key_of_a_batch(book);
  if (is_used(key)) return;
  const bool goes_on = dice_.one_in(6);
  if (is_seen(key) == dice_.one_in(16)) {
    steps.push_back(BatchStep::insert(list, key, draw_value(), account_of(key)));
    if (goes_on) steps.push_back(BatchStep::cancel(list, key, steps.back().value));
    return;
  }
  const uint64_t value = is_seen(key) ? std::ranges::find(seen, key, &Entry::key)->value : 0;
  const Key to = draw_destination(book, key);
  if (to != key && !is_used(to) && (!is_seen(to) || dice_.one_in(16)) && dice_.one_in(2)) {
    steps.push_back(BatchStep::move(list, key, to.price, to.time, value));
    if (goes_on) steps.push_back(BatchStep::replace(list, to, value, draw_value()));
  } else if (dice_.one_in(2)) {
    steps.push_back(BatchStep::replace(list, key, value, dice_.one_in(8) ? value : draw_value()));
  } else {
    const auto expected = dice_.one_in(2) ? std::optional(value) : std::nullopt;
    steps.push_back(BatchStep::cancel(list, key, expected));
    if (goes_on) steps.push_back(BatchStep::insert(list, key, draw_value(), account_of(key)));
  }
}

// Low limits are the likeliest, since few others would let it rest.
Task<Result<Posted>> Market::post(Caller& caller, const Book& book, const Key& key,
                                  uint64_t value) {
  const Entry entry{key, value, account_of(key)};
  const Book* other = &dice_.among(books_);
  if (plan_.only_posts) {
    other = &book == &books_.front() ? &books_.back() : &books_.front();
    if (!other->list) co_return Posted();
  }
  if (!other->list) other = &book;
  const int64_t limit =
      plan_.only_posts ? INT64_MAX : other->keys[dice_.spread(1, plan_.keys) - 1].price;
  const Ban ban{*other->list, limit};
  const Caller::Crossing crossing{other->keys, plan_.only_posts};
  co_return co_await caller.post(*book.list, entry, ban, crossing);
}

Task<> Market::make_batch(Caller& caller, Book& book) {
  if (plan_.only_posts || dice_.one_in(3)) {
    const Key from = draw_key_of_a_batch(book);
    co_await caller.move(*book.list, from, draw_destination(book, from));
    co_return;
  }
  std::vector<const Book*> books(1, &book);
  if (const Book& other = dice_.among(books_); other.list && &other != &book)
    books.push_back(&other);
  std::vector<BatchStep> steps;
  for (const Book* const one : books) {
    const Result<std::vector<Entry>> seen = co_await caller.walk(*one->list);
    if (!seen) co_return;
    for (int64_t i = dice_.between(2, dice_.one_in(8) ? 8 : 3); i != 0; --i) {
      add_steps(*one, *seen, steps);
    }
  }
  Task<Result<Batched>> batch = caller.batch(std::move(steps));
  co_await batch;
}

}  // namespace farlist::sim
