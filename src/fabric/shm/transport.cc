// A client's side of shm/layout.h.
//
// Nodes never wake clients. A client polls the oldest block that it has with each node, and naps
// only when the reply is already so late that the nap adds little.
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <limits>
#include <vector>

#include "base/check.h"
#include "fabric/connect.h"
#include "fabric/frames.h"
#include "fabric/pacer.h"
#include "fabric/shm/clock.h"
#include "fabric/shm/layout.h"
#include "fabric/shm/tenancy.h"

namespace farlist::fabric {
namespace shm {
namespace {

constexpr Nanos kNever = std::numeric_limits<Nanos>::max();
constexpr Nanos kReplyPatience = kMillisecond;  // Covers the waking of a node that slept.
constexpr Nanos kLatenessPerNap = 8;
constexpr Nanos kLongestNap = 5 * kMillisecond;
constexpr Nanos kCrowdedTurn = 300 * kMicrosecond;
constexpr size_t kPrefetchBytes = 32 * kLineBytes;

// The block must hold the message, and later the reply.
size_t room_for(std::span<const std::byte> message) {
  MessageHeader header{};
  if (message.size() >= sizeof(header)) std::memcpy(&header, message.data(), sizeof(header));
  return std::max(message.size(), std::min<size_t>(header.reply_bytes, kMaxReplyBytes));
}

// The header has just been written. A wider read across it would wait for every store before it,
// and so for the last message's block to come from its node.
void copy_fresh(std::span<const std::byte> message, std::byte* to) {
  constexpr size_t kHeader = sizeof(MessageHeader);
  if (message.size() >= kHeader) {
    std::memcpy(to, message.data(), kHeader);
    message = message.subspan(kHeader);
    to += kHeader;
  }
  std::ranges::copy(message, to);
}

// A message that a node has, or whose reply is still in its block. One for each block.
struct Posted {
  Nanos due = 0;  // No reply can be due before. Looking earlier would take the line from the node.
  Tenancy::Loan loan;
  uint16_t prefetch_bytes = 0;
  BlockId newer = 0;  // The next message to the same node.
};

// A reply that has been copied out of its block before it is due.
struct Parked {
  Nanos due = 0;
  std::vector<uint64_t> reply;
};

// What a client has going with one node. Small, so that hundreds of them stay in the cache.
struct Link {
  bool idle() const { return posted == 0 && !backlogged && !parked; }

  Life life;
  uint32_t latency_ns = 0;
  uint16_t posted = 0;
  uint16_t disowned = 0;  // So many of the oldest were reported broken, though the node has them.
  BlockId oldest = 0;
  BlockId newest = 0;
  BlockId oldest_ticket = 0;  // Of the last `tickets` messages, which may not have run yet.
  uint8_t tickets = 0;
  Sequence next = 0;
  bool listed = false;  // In `waiting_`.
  bool backlogged = false;
  bool meant = false;   // `life` is the process that the client was told of (S5).
  bool failed = false;  // To be reported broken, though `life` may go on.
  bool parked = false;  // Has replies in `parked_`.
};
static_assert(sizeof(Link) == kLineBytes / 2);

class ShmTransport final : public Transport {
 public:
  ShmTransport(ClusterId cluster, Tenancy tenancy)
      : cluster_(cluster),
        tenancy_(std::move(tenancy)),
        lobby_(tenancy_.lobby()),
        place_(tenancy_.place()) {}

  void set_endpoint(NodeId node, const Peer& peer) override {
    FARLIST_CHECK(node < kMaxNodes);
    if (node >= links_.size()) add_links(node);
    const uint64_t wanted = peer.identity(cluster_, node).fingerprint();
    if (std::exchange(fingerprints_[node], wanted) == wanted) return;
    Link& link = links_[node];
    link.meant = is_meant(node, link.life);
    link.failed |= !link.idle();
  }

  void send(NodeId node, std::span<const std::byte> message) override {
    FARLIST_CHECK(node < kMaxNodes && message.size() <= kMaxMessageBytes);
    if (node >= links_.size()) add_links(node);
    Link& link = links_[node];
    worked_ = true;
    if (!link.listed) {
      connect(node, link);
      link.listed = true;
      waiting_.push_back(node);
    }
    link.failed |= !link.meant;
    if (link.failed) return;
    if (!link.backlogged && try_post(node, link, message)) return;
    link.backlogged = true;
    FrameQueue& backlog = backlogs_[node];
    if (backlog.bytes().size() < kMaxBacklogBytes) backlog.push(message);
  }

  void flush() override {
    if (to_ring_.empty()) return;
    // Either the node sees the tickets after it clears its bells, or we see the bells cleared.
    std::atomic_thread_fence(std::memory_order_seq_cst);
    for (const NodeId node : to_ring_) lobby_.ring_bell(node, place_.id());
    to_ring_.clear();
  }

  void poll(Receiver& receiver) override {
    if (waiting_.empty() || too_soon(now())) return;
    for (const NodeId node : waiting_) look(links_[node]);  // Starts all the cache misses at once.
    std::erase_if(waiting_, [&](NodeId node) {
      Link& link = links_[node];
      deliver(node, link, receiver);
      if (has_ended(node, link)) {
        abandon(node, link);
        receiver.on_broken(node);
      } else if (link.failed) {
        disown(node, link, receiver);
      }
      post_backlog(node, link);
      link.listed = !link.idle();
      return !link.listed;
    });
    flush();
  }

  void wait(Nanos limit) override {
    flush();
    const Nanos began = now();
    const bool worked = std::exchange(worked_, false);
    if (worked) pacer_.note_work(began);
    if (worked && pacer_.owes_yield(began)) relax();
    while (now_ - began < limit) {
      const Outlook outlook = look_ahead();
      flush();
      if (outlook.ready) return;
      const Nanos left = limit - (now_ - began);
      const Nanos nap = nap_length(outlook, left);
      if (nap > 0) {
        const timespec span = to_timespec(nap);
        nanosleep(&span, nullptr);
        pacer_.begin_turn(now());
        return;
      }
      relax();
    }
  }

  std::optional<Refusal> refusal(NodeId node) const override {
    const bool other =
        node < links_.size() && !has_ended(node, links_[node]) && !links_[node].meant;
    return other ? std::optional(Refusal::kOtherIncarnation) : std::nullopt;
  }

  bool crowded() const { return pacer_.crowded(); }
  Nanos now() override { return now_ = monotonic_now(); }

 private:
  struct Outlook {
    bool ready = false;         // `poll` has something to do.
    Nanos next_due = kNever;    // The soonest reply that is not due yet.
    Nanos least_late = kNever;  // Of the nodes that owe a reply, or a free ticket.
  };

  // On a crowded machine no reply comes within a short turn, and looking only slows the nodes.
  bool too_soon(Nanos now) const {
    return now < posted_at_ + kCrowdedTurn && crowded() && pacer_.owes_yield(now);
  }

  void relax() {
    now_ = pacer_.relax(now_, !waiting_.empty());
    posted_at_ = 0;
    if (!crowded() || pacer_.keeps_core(now_)) return;
    prefetch_table(links_, waiting_.size());
    for (const NodeId node : waiting_) {
      const Posted& oldest = posted_[links_[node].oldest];
      prefetch_to_write(&block_of(oldest), oldest.prefetch_bytes);
    }
  }

  void add_links(NodeId last) {
    links_.resize(last + 1);
    fingerprints_.resize(last + 1);
  }

  bool is_meant(NodeId node, Life life) const {
    return lobby_.badges[node].load() == Lobby::badge_of(life, fingerprints_[node]);
  }

  // The node's count of tickets trails its replies, so it is read only for a new life.
  void connect(NodeId node, Link& link) {
    const Life life = lobby_.signs[node].life.load();
    if (life == link.life) return;
    link.life = life;
    link.meant = is_meant(node, life);
    link.latency_ns = lobby_.signs[node].latency_ns.load();
    link.next = life.ended() ? 0 : lobby_.desks[node].next[place_.id()].load();
  }

  bool has_ended(NodeId node, const Link& link) const {
    return link.life.ended() || lobby_.signs[node].life.load() != link.life;
  }

  Block& block_of(const Posted& posted) const { return place_.block(posted.loan.offset); }

  void free_ticket(Link& link) const {
    link.oldest_ticket = posted_[link.oldest_ticket].newer;
    --link.tickets;
  }

  // A ticket is free again once its message has run, though the reply may not be due for long.
  bool has_ticket(Link& link) const {
    if (link.tickets < kRingTickets) return true;
    const Block& holder = block_of(posted_[link.oldest_ticket]);
    if (holder.outcome.load(std::memory_order_acquire) == Block::kPending) return false;
    free_ticket(link);
    return true;
  }

  bool try_post(NodeId node, Link& link, std::span<const std::byte> message) {
    if (!has_ticket(link) || link.life.ended()) return false;
    const size_t room = room_for(message);
    Tenancy::Loan loan = tenancy_.borrow(room, link.posted);
    while (!loan && park_oldest(node, link)) loan = tenancy_.borrow(room, link.posted);
    if (!loan) return false;
    std::atomic<Ticket>& ticket = place_.ring(node)[link.next];
    prefetch_to_write(&ticket);
    if (pacer_.shares_core()) prefetch_to_write(&lobby_.bell_of(node, place_.id()));
    Block& block = place_.block(loan.offset);
    prefetch_to_write(&block, std::min(sizeof(Block) + message.size(), kPrefetchBytes));
    block.outcome.store(Block::kPending, std::memory_order_relaxed);
    copy_fresh(message, block.message());
    ticket.store({link.life, link.next++, loan.offset, message.size()}, std::memory_order_release);
    to_ring_.push_back(node);

    Posted& posted = posted_[loan.id];
    posted.due = now_ + link.latency_ns;
    posted.loan = loan;
    posted.prefetch_bytes = std::min(sizeof(Block) + room, kPrefetchBytes);
    (link.posted++ == 0 ? link.oldest : posted_[link.newest].newer) = loan.id;
    link.newest = loan.id;
    if (link.tickets++ == 0) link.oldest_ticket = loan.id;
    if (posted_at_ == 0) posted_at_ = now_;
    return true;
  }

  // Frees the link's oldest block by copying out its reply, if only the injected latency holds that
  // back. Otherwise a client could send no more messages in a round trip than it has blocks, a
  // limit that a real network does not have.
  bool park_oldest(NodeId node, Link& link) {
    if (link.posted == 0 || link.disowned != 0) return false;
    Block& block = block_of(posted_[link.oldest]);
    const uint64_t words = block.outcome.load(std::memory_order_acquire);
    if (words == Block::kPending || words == Block::kMalformed || block.due <= now_) return false;
    parked_[node].push_back({block.due, {block.reply(), block.reply() + words}});
    link.parked = true;
    take_oldest(link);
    return true;
  }

  // Delivers the parked replies that are due. Returns whether none is left.
  bool deliver_parked(NodeId node, Link& link, Receiver& receiver) {
    std::deque<Parked>& parked = parked_[node];
    for (; !parked.empty() && parked.front().due <= now_; parked.pop_front()) {
      worked_ = true;
      receiver.on_reply(node, parked.front().reply);
    }
    link.parked = !parked.empty();
    return parked.empty();
  }

  void post_backlog(NodeId node, Link& link) {
    if (!link.backlogged) return;
    FrameQueue& backlog = backlogs_[node];
    while (const auto message = backlog.front()) {
      if (!try_post(node, link, *message)) return;
      backlog.pop();
    }
    link.backlogged = false;
  }

  // The outcome of the link's oldest message, which stays pending until the reply is due.
  uint64_t look(const Link& link) {
    Posted& oldest = posted_[link.oldest];
    if (link.posted == 0 || now_ < oldest.due) return Block::kPending;
    const Block& block = block_of(oldest);
    const uint64_t outcome = block.outcome.load(std::memory_order_acquire);
    if (outcome == Block::kPending) return outcome;
    oldest.due = block.due + clock_offset_;
    if (!crowded()) prefetch(&block, oldest.prefetch_bytes);
    return now_ < oldest.due ? Block::kPending : outcome;
  }

  // Only the next post can write over the block.
  const Posted& take_oldest(Link& link) {
    const Posted& oldest = posted_[link.oldest];
    if (link.tickets == link.posted) free_ticket(link);
    link.oldest = oldest.newer;
    --link.posted;
    tenancy_.give_back(oldest.loan);
    return oldest;
  }

  void deliver(NodeId node, Link& link, Receiver& receiver) {
    if (link.parked && !deliver_parked(node, link, receiver)) return;
    for (uint64_t outcome = look(link); outcome != Block::kPending; outcome = look(link)) {
      Block& block = block_of(take_oldest(link));
      worked_ = true;
      if (link.disowned > 0) {
        --link.disowned;
      } else if (outcome == Block::kMalformed) {
        disown(node, link, receiver);
      } else {
        receiver.on_reply(node, {block.reply(), outcome});
      }
    }
  }

  // Reports a link broken whose node lives on, and so keeps the blocks that it has.
  void disown(NodeId node, Link& link, Receiver& receiver) {
    link.disowned = link.posted;
    link.failed = false;
    link.parked = false;
    parked_.erase(node);
    backlogs_.erase(node);
    receiver.on_broken(node);
  }

  // S2: the blocks of a life that has ended are ours again.
  void abandon(NodeId node, Link& link) {
    while (link.posted != 0) take_oldest(link);
    backlogs_.erase(node);
    parked_.erase(node);
    link = {};
  }

  Outlook look_ahead() {
    Outlook outlook;
    for (const NodeId node : waiting_) {
      Link& link = links_[node];
      if (look(link) != Block::kPending || link.failed || has_ended(node, link))
        return {.ready = true};
      post_backlog(node, link);
      if (link.posted == 0 && !link.parked) continue;
      const Nanos due = link.parked ? parked_[node].front().due : posted_[link.oldest].due;
      if (link.parked && due <= now_) return {.ready = true};
      if (now_ < due && !link.backlogged) {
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

  const ClusterId cluster_;
  Tenancy tenancy_;
  Lobby& lobby_;
  const Place place_;
  std::vector<Link> links_;                                              // By node.
  std::vector<uint64_t> fingerprints_;                                   // By node.
  std::vector<Posted> posted_ = std::vector<Posted>(Tenancy::blocks());  // By block.
  std::vector<NodeId> waiting_;  // Nodes whose links are not idle.
  std::vector<NodeId> to_ring_;
  // Messages for which there was no ticket or no block.
  absl::flat_hash_map<NodeId, FrameQueue> backlogs_;
  absl::flat_hash_map<NodeId, std::deque<Parked>> parked_;  // Older than any reply in a block.
  Pacer pacer_;
  const Nanos clock_offset_ = clock_offset();
  bool worked_ = false;  // Since the last `wait`.
  Nanos now_ = 0;        // As last read, so never ahead.
  Nanos posted_at_ = 0;  // The first post of this turn on a crowded core.
};

}  // namespace
}  // namespace shm

Answer<std::unique_ptr<Transport>> make_shm_transport(ClusterId cluster,
                                                      const std::string& segment) {
  Answer<shm::Tenancy> tenancy = shm::Tenancy::begin(segment);
  FARLIST_TRY(tenancy);
  return std::make_unique<shm::ShmTransport>(cluster, std::move(*tenancy));
}

}  // namespace farlist::fabric
