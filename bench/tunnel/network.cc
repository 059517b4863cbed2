#include "tunnel/network.h"

#include <algorithm>
#include <cstring>

#include <absl/container/inlined_vector.h>

#include "base/prefetch.h"
#include "floor/workers/clock.h"

namespace farlist::tunnel {
namespace {

constexpr Nanos kTick = kMillisecond;
constexpr size_t kCheckedAtOnce = 8;
// After a stride with less traffic, to wake other threads would take longer than the work.
constexpr size_t kBytesWorthThreads = 64 << 10;

// Each client has its own place within the tick.
Nanos next_turn(uint32_t client, Nanos earliest) {
  const auto offset = static_cast<Nanos>(mix(client) % kTick);
  return (earliest - offset + kTick - 1) / kTick * kTick + offset;
}

void prefetch_contents(std::span<const Packet> packets) {
  constexpr size_t kMostBytes = 4 * kLineBytes;
  for (const Packet& packet : packets)
    prefetch(packet.words, std::min<size_t>(packet.bytes, kMostBytes));
}

}  // namespace

class Network::Port final : public fabric::Transport {
 public:
  Port(Network& network, Program& program)
      : network_(network),
        program_(program),
        id_(network.ports_.size()),
        machine_(network.machine_of(id_)),
        now_(network.now_),
        last_messages_(network.nodes_.size()) {}

  void set_endpoint(NodeId /*node*/, const fabric::Peer& /*peer*/) override {}
  void send(NodeId node, std::span<const std::byte> message) override {
    const Links& links = network_.links_;
    const uint32_t to = network_.machine_of(node);
    Nanos& due = last_messages_[node];
    due = links.after_stall(to, std::max(due, now_ + links.delay(machine_, to, now_)));
    Store& store = network_.stores_[hand_];
    uint64_t* const words = store.reserve(message.size());
    std::memcpy(words, message.data(), message.size());
    const Packet packet = {due, id_, static_cast<uint32_t>(message.size()), sent_++, words};
    store.keep(packet);
    network_.messages_.post(hand_, node, packet);
  }
  void flush() override {}
  void poll(fabric::Receiver& receiver) override {
    if (replies_.empty() || replies_[0].due > now_) return;
    for (; !replies_.empty() && replies_[0].due <= now_; replies_ = replies_.subspan(1)) {
      const Packet& reply = replies_[0];
      receiver.on_reply(reply.sender, {reply.words, reply.bytes / kWordBytes});
    }
    program_.note_replies();
  }
  void wait(Nanos /*limit*/) override {}
  Nanos now() override { return now_; }

  void take_turns(Nanos until, size_t hand) {
    const Nanos* const outer_time = std::exchange(floor::virtual_time, &now_);
    hand_ = hand;
    replies_ = network_.replies_.take(id_, until);
    prefetch_contents(replies_);
    if (program_.is_dead()) replies_ = {};
    for (now_ = next_turn(id_, now_); now_ < until && !program_.is_dead(); now_ += kTick) {
      if (!network_.links_.is_frozen(machine_, now_)) program_.take_turn();
    }
    FARLIST_CHECK(replies_.empty());
    now_ = until;
    hand_ = 0;
    floor::virtual_time = outer_time;
  }

 private:
  Network& network_;
  Program& program_;
  uint32_t id_;
  uint32_t machine_;
  Nanos now_;
  size_t hand_ = 0;
  uint64_t sent_ = 0;
  std::span<const Packet> replies_;
  std::vector<Nanos> last_messages_;  // By node: when the latest arrives. None overtakes it.
};

// One client's visits to the directory. They take place between two strides.
class Network::Visits final : public DirectoryRunner {
 public:
  void submit(std::function<void(Directory&)> job, std::function<void()> done) override {
    waiting_.push_back({std::move(job), std::move(done)});
  }
  void poll() override {
    for (const Visit& visit : std::exchange(made_, {})) visit.done();
  }

  void make(Directory& directory) {
    for (Visit& visit : waiting_) made_.emplace_back(std::move(visit)).job(directory);
    waiting_.clear();
  }

 private:
  struct Visit {
    std::function<void(Directory&)> job;
    std::function<void()> done;
  };

  std::vector<Visit> waiting_;
  std::vector<Visit> made_;
};

Network::Network(meter::Cluster& cluster, Links& links, floor::Crew& crew, uint64_t seed)
    : cluster_(cluster),
      links_(links),
      crew_(crew),
      seed_(mix(seed)),
      directory_(meter::make_directory(cluster)),
      nodes_(cluster.nodes.size()),
      stores_(crew.hands()),
      messages_(crew.hands()),
      replies_(crew.hands()) {
  floor::virtual_time = &now_;
}

Network::~Network() { floor::virtual_time = nullptr; }

Answer<void> Network::start_nodes() {
  std::vector<Answer<void>> outcomes(nodes_.size());
  crew_.for_each(nodes_.size(), [&](size_t id, size_t /*hand*/) {
    outcomes[id] =
        fabric::NodeMemory::create(cluster_.nodes[id].regions, cluster_.region_bytes)
            .map([&](fabric::NodeMemory&& made) { nodes_[id].memory = std::move(made); });
  });
  for (const Answer<void>& outcome : outcomes) {
    FARLIST_TRY(outcome);
    messages_.add_receiver();
  }
  return {};
}

Network::Connection Network::connect(Program& program) {
  const uint32_t id = ports_.size();
  auto port = std::make_unique<Port>(*this, program);
  auto visits = std::make_unique<Visits>();
  ports_.push_back(port.get());
  visits_.push_back(visits.get());
  replies_.add_receiver();
  for (Node& node : nodes_) node.last_replies.push_back(0);
  const EngineSettings settings = {
      .geometry = Geometry(cluster_.region_bytes), .seed = seed_ + id, .between_machines = true};
  return {std::make_unique<Engine>(std::move(port), std::move(visits), settings), machine_of(id)};
}

// A message that is yet to be sent arrives after the middle of the stride, and the reply to any
// that does comes after its end.
void Network::advance(Nanos limit) {
  const Nanos middle = now_ + links_.least_delay();
  const Nanos end = std::min(middle + links_.least_delay(), limit);
  const bool is_quiet = bytes_in_stride_.exchange(0) < kBytesWorthThreads;
  const auto for_each = [&](size_t items, const floor::Crew::Job& job) {
    if (!is_quiet) return crew_.for_each(items, job);
    for (size_t item = 0; item < items; ++item) job(item, 0);
  };
  for_each(nodes_.size(), [&](size_t id, size_t hand) { serve(id, middle, hand); });
  for_each(ports_.size(), [&](size_t id, size_t hand) { ports_[id]->take_turns(end, hand); });
  for (Visits* const visits : visits_) visits->make(*directory_);
  for (Store& store : stores_) store.reuse(std::min(middle, end));
  now_ = end;
}

std::vector<floor::NodeLoad> Network::take_loads() {
  std::vector<floor::NodeLoad> loads;
  for (uint32_t id = 0; id < nodes_.size(); ++id) {
    floor::NodeLoad& load = loads.emplace_back(std::exchange(nodes_[id].load, {}));
    load.id = id;
    load.machine = cluster_.nodes[id].machine;
  }
  return loads;
}

void Network::serve(NodeId id, Nanos until, size_t hand) {
  std::span<const Packet> left = messages_.take(id, until);
  absl::InlinedVector<fabric::CheckedMessage, kCheckedAtOnce> checked;
  size_t bytes = 0;
  for (; !left.empty(); checked.clear()) {
    const std::span<const Packet> some = left.first(std::min(left.size(), kCheckedAtOnce));
    left = left.subspan(some.size());
    prefetch_contents(left.first(std::min(left.size(), kCheckedAtOnce)));
    for (const Packet& message : some) {
      const auto* const first = reinterpret_cast<const std::byte*>(message.words);
      const auto well_formed = nodes_[id].memory->check({first, message.bytes});
      FARLIST_CHECK(well_formed);
      checked.push_back(*well_formed);
      bytes += message.bytes + well_formed->reply_words * kWordBytes;
    }
    for (size_t i = 0; i < some.size(); ++i) answer(id, some[i], checked[i], hand);
  }
  if (bytes != 0) bytes_in_stride_ += bytes;
}

// A message runs when it arrives, and its reply waits for the bytes that are ahead of it.
void Network::answer(NodeId id, const Packet& message, const fabric::CheckedMessage& checked,
                     size_t hand) {
  Node& node = nodes_[id];
  uint64_t* const words = stores_[hand].reserve(checked.reply_words * kWordBytes);
  const auto bytes = static_cast<uint32_t>(node.memory->run(checked, words) * kWordBytes);
  const Nanos sent = node.busy_until =
      std::max(node.busy_until, message.due) + links_.time_to_carry(message.bytes + bytes);
  ++node.load.messages;
  node.load.verbs += checked.verbs;
  const uint32_t client = message.sender;
  const uint32_t to = machine_of(client);
  Nanos& due = node.last_replies[client];
  due = next_turn(client, std::max(due, sent + links_.delay(machine_of(id), to, sent)));
  due = next_turn(client, links_.after_stall(to, due));
  const Packet reply = {due, id, bytes, node.served++, words};
  stores_[hand].keep(reply);
  replies_.post(hand, client, reply);
}

}  // namespace farlist::tunnel
