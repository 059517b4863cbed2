// A client's side of shm/layout.h.
//
// Nodes never wake clients. A client polls the oldest block that it has with each node, and naps
// only when the reply is already so late that the nap adds little.
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstring>
#include <limits>
#include <vector>

#include "base/check.h"
#include "fabric/connect.h"
#include "fabric/frames.h"
#include "fabric/pacer.h"
#include "fabric/shm/layout.h"
#include "fabric/shm/tenancy.h"

namespace farlist::fabric {
namespace shm {
namespace {

constexpr Nanos kNever = std::numeric_limits<Nanos>::max();
constexpr Nanos kReplyPatience = kMillisecond;  // Covers the waking of a node that slept.
constexpr Nanos kLatenessPerNap = 8;
constexpr Nanos kLongestNap = 5 * kMillisecond;
constexpr size_t kPrefetchBytes = 32 * kLineBytes;

// The block must hold the message, and later the reply.
size_t room_for(std::span<const std::byte> message) {
  MessageHeader header{};
  if (message.size() >= sizeof(header)) std::memcpy(&header, message.data(), sizeof(header));
  return std::max(message.size(), std::min<size_t>(header.reply_bytes, kMaxReplyBytes));
}

void prefetch_reply(Block& block, size_t words) {
  const size_t bytes = std::min(sizeof(Block) + words * sizeof(uint64_t), kPrefetchBytes);
  for (size_t at = kLineBytes; at < bytes; at += kLineBytes) {
    __builtin_prefetch(reinterpret_cast<const std::byte*>(&block) + at);
  }
}

// What a client has going with one node.
struct Link {
  struct Posted {
    Tenancy::Loan loan;
    Nanos due;  // No reply can be due before. Looking earlier would take the line from the node.
  };

  bool idle() const { return posted.empty() && backlog.empty(); }

  Life life;
  uint32_t latency_ns = 0;
  Sequence next = 0;
  bool listed = false;                    // In `waiting_`.
  absl::InlinedVector<Posted, 2> posted;  // Oldest first. Seldom more than a few.
  size_t disowned = 0;  // So many of the oldest were reported broken, though the node has them yet.
  FrameQueue backlog;   // Messages for which there was no ticket or no block.
};

class ShmTransport final : public Transport {
 public:
  explicit ShmTransport(Tenancy tenancy)
      : tenancy_(std::move(tenancy)), lobby_(tenancy_.lobby()), place_(tenancy_.place()) {}

  void set_endpoint(NodeId /*node*/, const std::string& /*endpoint*/) override {}

  void send(NodeId node, std::span<const std::byte> message) override {
    FARLIST_CHECK(node < kMaxNodes && message.size() <= kMaxMessageBytes);
    if (node >= links_.size()) links_.resize(node + 1);
    Link& link = links_[node];
    worked_ = true;
    if (!link.listed) {
      connect(node, link);
      link.listed = true;
      waiting_.push_back(node);
    }
    if (link.backlog.empty() && try_post(node, link, message)) return;
    if (link.backlog.bytes().size() < kMaxBacklogBytes) link.backlog.push(message);
  }

  void flush() override {
    if (to_ring_.empty()) return;
    // Either the node sees the tickets after it clears its bells, or we see the bells cleared.
    std::atomic_thread_fence(std::memory_order_seq_cst);
    for (const NodeId node : to_ring_) lobby_.ring_bell(node, place_.id());
    to_ring_.clear();
  }

  void poll(Receiver& receiver) override {
    if (waiting_.empty()) return;
    now();
    for (const NodeId node : waiting_) look(links_[node]);  // Starts all the cache misses at once.
    std::erase_if(waiting_, [&](NodeId node) {
      Link& link = links_[node];
      deliver(node, link, receiver);
      if (has_ended(node, link)) {
        abandon(link);
        receiver.on_broken(node);
      }
      post_backlog(node, link);
      link.listed = !link.idle();
      return !link.listed;
    });
    flush();
  }

  void wait(Nanos limit) override {
    const Nanos began = now();
    if (std::exchange(worked_, false)) pacer_.note_work(began);
    while (now_ - began < limit) {
      const Outlook outlook = look_ahead();
      flush();
      if (outlook.ready) return;
      const Nanos left = limit - (now_ - began);
      const Nanos nap = nap_length(outlook, left);
      if (nap > 0) {
        const timespec span = to_timespec(nap);
        nanosleep(&span, nullptr);
        return;
      }
      now_ = pacer_.relax(now_);
    }
  }

  Nanos now() override { return now_ = monotonic_now(); }

 private:
  struct Outlook {
    bool ready = false;         // `poll` has something to do.
    Nanos next_due = kNever;    // The soonest reply that is not due yet.
    Nanos least_late = kNever;  // Of the nodes that owe a reply, or a free ticket.
  };

  // The node's count of tickets trails its replies, so it is read only for a new life.
  void connect(NodeId node, Link& link) {
    const Life life = lobby_.signs[node].life.load();
    if (life == link.life) return;
    link.life = life;
    link.latency_ns = lobby_.signs[node].latency_ns.load();
    link.next = life.ended() ? 0 : lobby_.desks[node].next[place_.id()].load();
  }

  bool has_ended(NodeId node, const Link& link) const {
    return link.life.ended() || lobby_.signs[node].life.load() != link.life;
  }

  // A ticket is free again once its message has run, though the reply may not be due for long.
  bool has_ticket(const Link& link) const {
    if (link.posted.size() < kRingTickets) return true;
    const Tenancy::Loan holder = link.posted[link.posted.size() - kRingTickets].loan;
    return place_.block(holder.offset).outcome.load(std::memory_order_acquire) != Block::kPending;
  }

  bool try_post(NodeId node, Link& link, std::span<const std::byte> message) {
    if (!has_ticket(link) || link.life.ended()) return false;
    const std::optional<Tenancy::Loan> loan =
        tenancy_.borrow(room_for(message), link.posted.size());
    if (!loan) return false;
    std::atomic<Ticket>& ticket = place_.ring(node)[link.next];
    prefetch_to_write(&ticket);
    if (pacer_.shares_core()) prefetch_to_write(&lobby_.bell_of(node, place_.id()));
    Block& block = place_.block(loan->offset);
    block.outcome.store(Block::kPending, std::memory_order_relaxed);
    std::ranges::copy(message, block.message());
    ticket.store({link.life, link.next++, loan->offset, message.size()}, std::memory_order_release);
    link.posted.push_back({*loan, now_ + link.latency_ns});
    if (to_ring_.empty() || to_ring_.back() != node) to_ring_.push_back(node);
    return true;
  }

  void post_backlog(NodeId node, Link& link) {
    while (const auto message = link.backlog.front()) {
      if (!try_post(node, link, *message)) return;
      link.backlog.pop();
    }
  }

  // The outcome of the link's oldest message, which stays pending until the reply is due.
  uint64_t look(Link& link) {
    if (link.posted.empty() || now_ < link.posted.front().due) return Block::kPending;
    Block& block = place_.block(link.posted.front().loan.offset);
    const uint64_t outcome = block.outcome.load(std::memory_order_acquire);
    if (outcome == Block::kPending) return outcome;
    link.posted.front().due = block.due;
    prefetch_reply(block, outcome);
    return now_ < block.due ? Block::kPending : outcome;
  }

  void deliver(NodeId node, Link& link, Receiver& receiver) {
    for (uint64_t outcome = look(link); outcome != Block::kPending; outcome = look(link)) {
      const Tenancy::Loan loan = link.posted.front().loan;
      link.posted.erase(link.posted.begin());
      worked_ = true;
      if (link.disowned > 0) {
        --link.disowned;
      } else if (outcome == Block::kMalformed) {
        link.disowned = link.posted.size();
        link.backlog = {};
        receiver.on_broken(node);
      } else {
        receiver.on_reply(node, {place_.block(loan.offset).reply(), outcome});
      }
      tenancy_.give_back(loan);
    }
  }

  // S2: the blocks of a life that has ended are ours again.
  void abandon(Link& link) {
    for (const Link::Posted& posted : link.posted) tenancy_.give_back(posted.loan);
    link = {};
  }

  Outlook look_ahead() {
    Outlook outlook;
    for (const NodeId node : waiting_) {
      Link& link = links_[node];
      if (look(link) != Block::kPending || has_ended(node, link)) return {.ready = true};
      post_backlog(node, link);
      if (link.posted.empty()) continue;
      const Nanos due = link.posted.front().due;
      if (now_ < due && link.backlog.empty()) {
        outlook.next_due = std::min(outlook.next_due, due);
      } else {
        outlook.least_late = std::min(outlook.least_late, std::max<Nanos>(now_ - due, 0));
      }
    }
    return outlook;
  }

  // Zero to keep polling.
  Nanos nap_length(const Outlook& outlook, Nanos left) const {
    const Nanos nap = pacer_.safe_sleep(now_, std::min(left, outlook.next_due - now_));
    if (outlook.least_late == kNever) return nap;
    if (!pacer_.tired(now_, kReplyPatience)) return 0;
    return std::min({nap, outlook.least_late / kLatenessPerNap, kLongestNap});
  }

  Tenancy tenancy_;
  Lobby& lobby_;
  const Place place_;
  std::vector<Link> links_;      // By node.
  std::vector<NodeId> waiting_;  // Nodes whose links are not idle.
  std::vector<NodeId> to_ring_;
  Pacer pacer_;
  bool worked_ = false;  // Since the last `wait`.
  Nanos now_ = 0;        // As last read, so never ahead.
};

}  // namespace
}  // namespace shm

Answer<std::unique_ptr<Transport>> make_shm_transport(const std::string& segment) {
  Answer<shm::Tenancy> tenancy = shm::Tenancy::begin(segment);
  FARLIST_TRY(tenancy);
  return std::make_unique<shm::ShmTransport>(std::move(*tenancy));
}

}  // namespace farlist::fabric
