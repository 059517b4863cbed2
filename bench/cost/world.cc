#include "cost/world.h"

#include "cost/tape.h"

namespace farlist::meter {
namespace {

// Virtual time is the same for every version of the client, so that the flow is too.
constexpr Nanos kLatency = 6 * kMicrosecond;
constexpr Nanos kTurn = 300;
constexpr Nanos kForEachRoundTrip = 600;
constexpr Nanos kWaitForCore = 300 * kMicrosecond;  // In a crowd, after a client has yielded.

constexpr size_t kRepliesOfANodeInATurn = 8;  // As many as a ring in shared memory holds.

size_t count_chains(std::span<const std::byte> message) {
  size_t chains = 0;
  for (size_t at = sizeof(fabric::MessageHeader); at < message.size(); ++chains) {
    fabric::ChainHeader header;
    std::memcpy(&header, &message[at], sizeof header);
    at += sizeof header;
    for (uint32_t i = 0, bits = 0; i < header.verbs; ++i) {
      std::memcpy(&bits, &message[at], sizeof bits);
      at += sizeof bits + fabric::Verb(bits).operand_bytes();
    }
  }
  return chains;
}

}  // namespace

World::World(const Cluster& cluster, bool is_crowded) : is_crowded_(is_crowded) {
  for (const NodeInfo& node : cluster.nodes) {
    memories_.push_back(fabric::NodeMemory::create(node.regions, cluster.region_bytes).value());
  }
}

void World::add(Client& client, std::FILE* tape) {
  Member& member = members_.emplace_back(Member{&client, now, tape});
  next_.emplace(now, members_.size() - 1);
  client.port->on_send = [this, &member](NodeId node, std::span<const std::byte> message) {
    if (member.tape != nullptr) chains += count_chains(message);
    ++member.awaited;
    messages_.emplace(member.busy_until(),
                      Message{&member, node, {message.begin(), message.end()}});
  };
}

Nanos World::Member::busy_until() const {
  return clock + kTurn +
         kForEachRoundTrip * (client->client->stats().round_trips - round_trips_before);
}

void World::serve_messages() {
  while (!messages_.empty() && messages_.begin()->first <= now) {
    const auto [sent, message] = std::move(*messages_.begin());
    messages_.erase(messages_.begin());
    const size_t words = memories_[message.node].serve(message.bytes, reply_.data());
    message.from->inbox.push_back(
        {sent + kLatency, message.node, Words(reply_.data(), reply_.data() + words)});
  }
}

void World::hand_over_replies(Member& member, Phase phase) const {
  Port& port = *member.client->port;
  port.turn = {static_cast<uint64_t>(now), phase};
  for (size_t left = kRepliesOfANodeInATurn * memories_.size(); left != 0;
       --left, member.inbox.pop_front()) {
    if (member.inbox.empty() || member.inbox.front().due > now) break;
    const Reply& reply = member.inbox.front();
    port.turn.insert(port.turn.end(), {reply.node, reply.words.size()});
    port.turn.insert(port.turn.end(), reply.words.begin(), reply.words.end());
    --member.awaited;
  }
  port.words = port.turn.size();
}

void World::take_turn(Member& member, Phase phase) {
  now = member.clock;
  serve_messages();
  hand_over_replies(member, phase);
  const Port& port = *member.client->port;
  if (member.tape != nullptr) write_to_tape<uint64_t>(member.tape, port.turn);
  member.round_trips_before = member.client->client->stats().round_trips;
  const bool busy = member.client->take_turn();
  member.clock = member.busy_until();
  if (busy) return;
  if (is_crowded_) {
    member.clock += kWaitForCore;
    return;
  }
  Nanos nap = member.awaited != 0 ? std::min(port.nap, kLatency) : port.nap;
  if (!member.inbox.empty()) nap = std::min(nap, member.inbox.front().due - member.clock);
  member.clock += std::max<Nanos>(nap, 0);
}

}  // namespace farlist::meter
