#include "directory/ledgers.h"

#include <algorithm>

#include "base/openssl_use.h"
#include "fabric/gate.h"

namespace farlist {
namespace {

constexpr size_t kLinksKept = 16;

static_assert(ledger::sign_of_janitor(ledger::kJanitors) <=
              fabric::kLedgerBytes - fabric::kForebears * sizeof(uint64_t));

struct [[gnu::packed]] Cas {
  uint32_t verb;
  uint64_t expected;
  uint64_t desired;
};

Cas cas_of(uint32_t offset, Ledgers::Swap swap) {
  return {fabric::Verb(fabric::Verb::kCas, offset).bits(), swap.expected, swap.desired};
}

template <size_t kVerbs>
struct [[gnu::packed]] Request {
  uint32_t id;
  uint32_t reply_bytes = 64;
  fabric::ChainHeader address{.fence_key = 0, .era = 0, .region = fabric::kToTheLedger, .verbs = 0};
  fabric::ChainHeader chain{.fence_key = 0, .era = 0, .region = 0, .verbs = kVerbs};
  std::array<Cas, kVerbs> verbs;
};

Request<3> about_a_vote(uint32_t id, fabric::RegionId address, NodeId node, Ledgers::Swap beat,
                        Ledgers::Swap notch, Ledgers::Swap stamp) {
  const uint32_t offset = ledger::beat_of(node);
  Request<3> request{.id = id,
                     .verbs = {cas_of(offset, beat), cas_of(offset + sizeof(uint64_t), notch),
                               cas_of(ledger::stamp_of(node), stamp)}};
  request.address.region = address;
  return request;
}

struct [[gnu::packed]] Probe {
  uint32_t id;
  uint32_t reply_bytes = 64;
  fabric::ChainHeader address{.fence_key = 0, .era = 0, .region = fabric::kOnlyProbes, .verbs = 0};
  fabric::ChainHeader chain;
};

constexpr size_t kReplyWords = 4;  // The id, two results of the access check, and what was found.

}  // namespace

Answer<std::unique_ptr<Ledgers>> Ledgers::over_tcp(fabric::ClusterId cluster,
                                                   const std::string& secret) {
  const OpenSslUse use;
  if (!use) return failure("the program is exiting");
  auto transport = fabric::tcp::make_direct_transport(cluster, secret);
  FARLIST_TRY(transport);
  return std::make_unique<Ledgers>(cluster, std::move(*transport));
}

Ledgers::Ledgers(fabric::ClusterId cluster, std::unique_ptr<fabric::tcp::DirectTransport> transport)
    : cluster_(cluster), transport_(std::move(transport)) {
  transport_->keep_to_ledgers();
}

// The directory's thread may get here while the program exits.
Ledgers::~Ledgers() {
  const OpenSslUse use;
  transport_.reset();
}

// Seats come and go, so the link that has long been unused is given to the next.
NodeId Ledgers::link_to(const Seat& seat) {
  auto link = std::ranges::find(links_, seat, &Link::seat);
  if (link == links_.end()) {
    link = std::ranges::min_element(
        links_, {}, [](const Link& one) { return std::pair(!one.open.empty(), one.used_in); });
    const bool is_spare = links_.size() >= kLinksKept && link->open.empty();
    if (!is_spare && links_.size() <= fabric::kMaxNodes) link = links_.emplace(links_.end());
    link->seat = seat;
    const OpenSslUse use;
    transport_->set_target(link - links_.begin(), seat.peer.endpoint,
                           seat.peer.identity(cluster_, seat.node));
  }
  link->used_in = round_;
  return link - links_.begin();
}

// A connection may have been closed since the last round. Unless that is noticed first, the next
// message is lost on it.
uint32_t Ledgers::begin_round() {
  poll();
  return ++round_;
}

void Ledgers::poll() {
  if (const OpenSslUse use; use) transport_->poll(*this);
}

void Ledgers::cas(const Seat& seat, uint32_t offset, uint64_t expected, uint64_t desired) {
  const Request<1> request{.id = next_id_, .verbs = {cas_of(offset, {expected, desired})}};
  send(seat, expected, std::as_bytes(std::span(&request, 1)));
}

void Ledgers::ask_for_vote(const Seat& seat, NodeId node, Swap beat, Swap notch, Swap stamp) {
  Request<3> request = about_a_vote(next_id_, fabric::kForAVote, node, beat, notch, stamp);
  const size_t left_out = stamp.desired == 0 ? 1 : 0;
  request.chain.verbs -= left_out;
  const std::span<const std::byte> bytes = std::as_bytes(std::span(&request, 1));
  send(seat, beat.expected, bytes.first(bytes.size() - left_out * sizeof(Cas)));
}

void Ledgers::read_vote(const Seat& seat, NodeId node) {
  const Request<3> request = about_a_vote(next_id_, fabric::kEvenInDoubt, node, {}, {}, {});
  send(seat, 0, std::as_bytes(std::span(&request, 1)));
}

// Requires that the message bears the next id.
void Ledgers::send(const Seat& seat, uint64_t expected, std::span<const std::byte> message) {
  const NodeId link = link_to(seat);
  links_[link].open.emplace_back(next_id_++, Reply{seat, expected, std::nullopt, round_});
  transport_->send(link, message);
}

std::vector<Ledgers::Reply> Ledgers::collect(Nanos limit) {
  poll();
  if (replies_.empty() && limit > 0) {
    transport_->wait(limit);
    poll();
  }
  return std::exchange(replies_, {});
}

bool Ledgers::awaits_reply() const {
  return std::ranges::any_of(links_, [this](const Link& link) {
    return !link.open.empty() && link.open.back().second.round == round_;
  });
}

Ledgers::Words Ledgers::read_all(const Seats& seats, uint32_t offset, Nanos limit) {
  const uint32_t round = begin_round();
  for (const Seat& seat : seats) read(seat, offset);
  return await_words(round, limit);
}

// No region has the fence key that is sent, so each tells its own.
std::optional<uint64_t> Ledgers::probe(const Seat& seat, fabric::RegionId region, Nanos limit) {
  const uint32_t round = begin_round();
  const Probe request{.id = next_id_,
                      .chain = {.fence_key = UINT64_MAX, .era = 0, .region = region, .verbs = 0}};
  send(seat, 0, std::as_bytes(std::span(&request, 1)));
  const Words words = await_words(round, limit);
  return words.empty() ? std::nullopt : std::optional(words.begin()->second);
}

Ledgers::Words Ledgers::await_words(uint32_t round, Nanos limit) {
  Words words;
  for (const Nanos until = now() + limit; awaits_reply() && now() < until;) {
    for (const Reply& reply : collect(until - now())) {
      if (reply.found && reply.round == round) words[reply.seat.ledger] = *reply.found;
    }
  }
  return words;
}

Seats Ledgers::answering(Seats seats, Nanos limit) {
  const Words words = read_all(seats, ledger::kMark, limit);
  std::erase_if(seats, [&](const Seat& seat) { return !words.contains(seat.ledger); });
  return seats;
}

std::optional<fabric::Refusal> Ledgers::refusal(const Seat& seat) const {
  const auto link = std::ranges::find(links_, seat, &Link::seat);
  if (link == links_.end()) return std::nullopt;
  return transport_->refusal(link - links_.begin());
}

void Ledgers::pause(Nanos span) {
  for (const Nanos until = now() + span; now() < until;) collect(until - now());
}

void Ledgers::on_reply(NodeId link, std::span<const uint64_t> words) {
  for (auto& open = links_[link].open; !open.empty();) {
    auto [id, reply] = std::move(open.front());
    open.pop_front();
    if (id == words.front() && words.size() >= kReplyWords) {
      reply.found = words[kReplyWords - 1];
      if (words.size() > kReplyWords) reply.found_next = words[kReplyWords];
      if (words.size() > kReplyWords + 1) reply.found_stamp = words[kReplyWords + 1];
    }
    replies_.push_back(std::move(reply));
    if (id == words.front()) return;
  }
}

void Ledgers::on_broken(NodeId link) {
  for (auto& [id, reply] : std::exchange(links_[link].open, {})) replies_.push_back(reply);
}

}  // namespace farlist
