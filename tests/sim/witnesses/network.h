// TCP between simulated processes. The shipped sessions (fabric/tcp/session.h) run at both ends.
#pragma once

#include "fabric/tcp/session.h"
#include "fabric/tcp/transport.h"
#include "sim/witnesses/process.h"

namespace farlist::witnesses {

class Network;
class Node;
class Link;

// Its packets arrive in order, and wait while their way is blocked. What was sent before the caller
// hung up may still arrive.
class Connection {
 public:
  Connection(Network& network, Link& link, fabric::NodeId number, fabric::Identity wanted);

  bool is_for_ledgers() const { return is_for_ledgers_; }
  bool is_hung_up() const { return link_ == nullptr; }
  // Counts what the server's end has taken and sent, as TLS does.
  uint64_t records() const { return records_; }

  // The caller's end.
  void send(fabric::FrameQueue& frames) { up_.take(frames); }
  void hang_up() { link_ = nullptr; }

  // The server's end.
  void reply();
  void close() { reset(callee_); }
  void move_to(Node& server);
  fabric::tcp::PlainBuffers buffers;
  fabric::Pass pass;
  const Node* answered_by = nullptr;  // These two are of the latest message behind the gate.
  Nanos answered_at = 0;

 private:
  class Direction final : public sim::Actor {
   public:
    Direction(Connection& connection, void (Connection::*pump)())
        : connection_(connection), pump_(pump) {}

    void take(fabric::FrameQueue& frames);
    void wake_after(Nanos delay);
    std::vector<std::vector<std::byte>> frames;

   private:
    void act() override { (connection_.*pump_)(); }

    Connection& connection_;
    void (Connection::*pump_)();
  };

  void pump_up();
  void pump_down();
  void shake_hands();
  void reset(Host by);

  Network& network_;
  Link* link_;
  const fabric::NodeId number_;
  const Host caller_;
  const fabric::Identity wanted_;
  const bool is_for_ledgers_;
  Node* server_ = nullptr;  // Null until the handshake.
  Host callee_ = 0;
  bool is_reset_ = false;
  uint64_t records_ = 0;
  Direction up_{*this, &Connection::pump_up};
  Direction down_{*this, &Connection::pump_down};
};

// One thread's transport. It gives a silent connection up as the real one does.
class Link final : public fabric::tcp::DirectTransport {
 public:
  Link(Network& network, Process& process) : network_(network), process_(process) {}
  ~Link() override;

  void set_endpoint(fabric::NodeId node, const fabric::Peer& peer) override;
  void set_target(fabric::NodeId number, const std::string& endpoint,
                  const fabric::Identity& wanted) override;
  void keep_to_ledgers() override { keeps_to_ledgers_ = true; }
  Answer<void> serve_keeper(const Descriptor& /*bell*/) override { return {}; }
  bool awaits_reply(fabric::NodeId number) const override;
  void send(fabric::NodeId number, std::span<const std::byte> message) override;
  void flush() override;
  void poll(fabric::Receiver& receiver) override;
  void wait(Nanos limit) override;
  Nanos now() override { return process_.now(); }

  // For an owner that is no fiber: it is woken by what arrives, and must poll within the time.
  void set_owner(sim::Actor& owner) { waiter_ = &owner; }
  Nanos longest_wait() const;
  // The processes that owe it replies, once for each.
  std::vector<fabric::Incarnation> debtors() const;
  const Connection* connection(fabric::NodeId number) const { return lines_[number].connection; }

 private:
  friend class Connection;

  struct Line {
    fabric::Identity wanted;
    fabric::tcp::ClientSession session;
    Connection* connection = nullptr;
    bool is_broken = false;
    int silent_checks = 0;
  };

  void receive(fabric::NodeId number, std::span<const std::byte> frame);
  void disconnect(fabric::NodeId number);

  Network& network_;
  Process& process_;
  std::vector<Line> lines_;
  sim::Actor* waiter_ = nullptr;
  bool keeps_to_ledgers_ = false;
  Nanos next_check_ = 0;
};

class Network {
 public:
  struct Cut {
    enum Kind : uint8_t {
      kBothWays,
      kPackets,  // Only those from `some` to `others` are lost.
      kCalls,    // As by a firewall: only the connections that `some` open to `others` are dead.
    };

    Hosts some = 0;
    Hosts others = 0;
    Kind kind = kBothWays;

    bool operator==(const Cut&) const = default;
  };

  struct Weather {
    Nanos most_delay = 300 * kMicrosecond;  // One way.
    uint32_t loss_odds = 0;                 // A lost packet is sent again, 200 ms later or more.
    uint32_t reset_odds = 0;                // A packet breaks its connection.
  };

  // Says who listens at a node's address, as seen from a host.
  using Router = std::function<Node*(fabric::NodeId, Host caller)>;

  Network(Timeline& timeline, Router router) : timeline_(timeline), router_(std::move(router)) {}

  void cut(const Cut& cut) { cuts_.push_back(cut); }
  void mend(const Cut& cut) { std::erase(cuts_, cut); }
  void mend_all() { cuts_.clear(); }
  bool carries_request(Host caller, Host callee) const;
  bool carries_reply(Host caller, Host callee) const;
  bool joins(Host caller, Host callee) const {
    return carries_request(caller, callee) && carries_reply(caller, callee);
  }
  Nanos draw_delay();
  Nanos lag_of(Host host) const { return lags.contains(host) ? lags.at(host) : 0; }

  Weather weather;
  std::map<Host, Nanos> lags;  // Added to each packet that such a host sends or gets.

 private:
  friend class Connection;
  friend class Link;

  bool drops(Host from, Host to, bool is_request) const;

  Timeline& timeline_;
  Router router_;
  std::vector<Cut> cuts_;
  std::deque<Connection> connections_;
};

}  // namespace farlist::witnesses
