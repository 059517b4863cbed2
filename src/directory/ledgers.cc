#include "directory/ledgers.h"

#include <algorithm>

#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "directory/openssl_use.h"
#include "fabric/gate.h"

namespace farlist {
namespace {

constexpr size_t kMostSeats = 8;
constexpr size_t kMostLinks = 32;

struct [[gnu::packed]] Request {
  uint32_t id;
  uint32_t reply_bytes = 64;
  fabric::ChainHeader address{.fence_key = 0, .era = 0, .region = fabric::kToTheLedger, .verbs = 0};
  fabric::ChainHeader chain{.fence_key = 0, .era = 0, .region = 0, .verbs = 1};
  uint32_t verb;
  uint64_t expected;
  uint64_t desired;
};
constexpr size_t kReplyWords = 4;  // The id, two results of the access check, and what was found.

}  // namespace

std::string encode_seats(const Seats& seats) {
  std::string text;
  for (const auto& [node, peer] : seats) {
    text += fmt::format("{} {} {} {} ", node, peer.machine, peer.endpoint, peer.incarnation);
  }
  return text;
}

std::optional<Seats> decode_seats(std::string_view text) {
  const std::vector<std::string> words = absl::StrSplit(std::string(text), ' ', absl::SkipEmpty());
  if (words.size() % 4 != 0 || words.size() > 4 * kMostSeats) return std::nullopt;
  Seats seats;
  for (size_t at = 0; at < words.size(); at += 4) {
    Seat seat{.peer = {.endpoint = words[at + 2], .machine = words[at + 1]}};
    if (!parse_decimal(words[at], seat.node) || seat.node >= fabric::kMaxNodes ||
        !parse_decimal(words[at + 3], seat.peer.incarnation)) {
      return std::nullopt;
    }
    seats.push_back(std::move(seat));
  }
  return seats;
}

Seats either_of(Seats some, const Seats& others) {
  for (const Seat& seat : others) {
    if (std::ranges::count(some, seat) == 0) some.push_back(seat);
  }
  return some;
}

Answer<std::unique_ptr<Ledgers>> Ledgers::make(fabric::ClusterId cluster,
                                               const std::string& secret) {
  const OpenSslUse use;
  if (!use) return failure("the program is exiting");
  auto transport = fabric::tcp::make_direct_transport(cluster, secret);
  FARLIST_TRY(transport);
  (*transport)->never_challenge();
  return std::make_unique<Ledgers>(cluster, std::move(*transport));
}

NodeId Ledgers::link_to(const Seat& seat) {
  auto link = std::ranges::find(links_, seat, &Link::seat);
  if (link == links_.end()) {
    link = links_.size() < kMostLinks ? links_.emplace(link)
                                      : std::ranges::min_element(links_, {}, &Link::used_in);
    link->seat = seat;
    transport_->set_target(link - links_.begin(), seat.peer.endpoint,
                           seat.peer.identity(cluster_, seat.node));
  }
  link->used_in = round_;
  return link - links_.begin();
}

void Ledgers::cas(const Seat& seat, uint32_t offset, uint64_t expected, uint64_t desired) {
  const Request request{.id = next_id_,
                        .verb = fabric::Verb(fabric::Verb::kCas, offset).bits(),
                        .expected = expected,
                        .desired = desired};
  const NodeId link = link_to(seat);
  links_[link].open.emplace_back(next_id_++, Reply{seat, expected, std::nullopt, round_});
  transport_->send(link, std::as_bytes(std::span(&request, 1)));
}

std::vector<Ledgers::Reply> Ledgers::collect(Nanos limit) {
  if (const OpenSslUse use; use) transport_->poll(*this);
  if (replies_.empty()) transport_->wait(limit);
  return std::exchange(replies_, {});
}

bool Ledgers::awaits_reply() const {
  return std::ranges::any_of(links_, [this](const Link& link) {
    return !link.open.empty() && link.open.back().second.round == round_;
  });
}

std::map<fabric::Incarnation, uint64_t> Ledgers::read_all(const Seats& seats, uint32_t offset,
                                                          Nanos limit) {
  const uint32_t round = begin_round();
  for (const Seat& seat : seats) read(seat, offset);
  std::map<fabric::Incarnation, uint64_t> words;
  for (const Nanos until = monotonic_now() + limit; awaits_reply() && monotonic_now() < until;) {
    for (const Reply& reply : collect(until - monotonic_now())) {
      if (reply.found && reply.round == round) words[reply.seat.peer.incarnation] = *reply.found;
    }
  }
  return words;
}

void Ledgers::on_reply(NodeId link, std::span<const uint64_t> words) {
  for (auto& open = links_[link].open; !open.empty();) {
    auto [id, reply] = std::move(open.front());
    open.pop_front();
    if (id == words.front() && words.size() == kReplyWords) reply.found = words.back();
    replies_.push_back(std::move(reply));
    if (id == words.front()) return;
  }
}

void Ledgers::on_broken(NodeId link) {
  for (auto& [id, reply] : std::exchange(links_[link].open, {})) replies_.push_back(reply);
}

}  // namespace farlist
