#include "sim/witnesses/network.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "sim/witnesses/node.h"

namespace farlist::witnesses {
namespace {

constexpr Nanos kRetransmission = 200 * kMillisecond;
// As in fabric/tcp/transport.cc.
constexpr Nanos kSilenceCheckPeriod = 100 * kMillisecond;
constexpr int kSilentChecksAllowed = 10;

}  // namespace

Connection::Connection(Network& network, Link& link, NodeId number, fabric::Identity wanted)
    : network_(network),
      link_(&link),
      number_(number),
      caller_(link.process_.host()),
      wanted_(std::move(wanted)),
      is_for_ledgers_(link.keeps_to_ledgers_) {}

void Connection::Direction::take(fabric::FrameQueue& more) {
  if (more.empty()) return;
  Network& network = connection_.network_;
  const Nanos lag = network.lag_of(connection_.caller_) +
                    (connection_.server_ != nullptr ? network.lag_of(connection_.callee_) : 0);
  if (frames.empty()) wake_after(network.draw_delay() + lag);
  for (; !more.empty(); more.pop()) frames.emplace_back(more.front()->begin(), more.front()->end());
}

void Connection::Direction::wake_after(Nanos delay) {
  Timeline& timeline = connection_.network_.timeline_;
  timeline.wake(*this, timeline.now() + delay);
}

void Connection::reply() {
  if (!buffers.out.empty()) ++records_;
  down_.take(buffers.out);
}

void Connection::move_to(Node& server) {
  server_ = &server;
  callee_ = server.host();
  pass = fabric::Pass(&server.gate());
  server.accept(*this);
}

void Connection::shake_hands() {
  if (is_hung_up()) return;
  Node* const node = network_.router_(wanted_.node, caller_);
  if (node == nullptr || node->state() == Process::State::kVanished ||
      !network_.joins(caller_, node->host())) {
    up_.wake_after(kRetransmission);
  } else if (!node->listens() ||
             (node->info().incarnation != wanted_.incarnation &&
              !(is_for_ledgers_ && node->gate().has_ledger_of(wanted_.incarnation)))) {
    reset(node->host());
  } else if (!node->holds_up(up_)) {
    move_to(*node);
    up_.wake_after(network_.draw_delay());
  }
}

void Connection::pump_up() {
  if (is_reset_) return;
  if (server_ == nullptr) return shake_hands();
  sim::Dice& dice = network_.timeline_.dice();
  const Node* const listener = network_.router_(wanted_.node, caller_);
  const bool is_off = server_->state() == Process::State::kVanished && listener == server_;
  if (is_off || !network_.carries_request(caller_, callee_)) {
    if (!is_hung_up() || !dice.one_in(16)) up_.wake_after(kRetransmission);
  } else if (!server_->listens() || dice.strikes(network_.weather.reset_odds)) {
    reset(callee_);
  } else if (!server_->holds_up(up_)) {
    for (const std::vector<std::byte>& frame : std::exchange(up_.frames, {})) {
      ++records_;
      server_->receive(*this, frame);
    }
  }
}

void Connection::reset(Host by) {
  is_reset_ = true;
  callee_ = by;
  down_.wake_after(network_.draw_delay());
}

void Connection::pump_down() {
  if (is_hung_up()) return;
  if (!network_.carries_reply(caller_, callee_)) {
    if (!link_->process_.is_dead()) down_.wake_after(kRetransmission);
    return;
  }
  for (const std::vector<std::byte>& frame : std::exchange(down_.frames, {})) {
    link_->receive(number_, frame);
  }
  if (is_reset_) link_->disconnect(number_);
}

Link::~Link() {
  for (const Line& line : lines_) {
    if (line.connection != nullptr) line.connection->hang_up();
  }
}

void Link::set_endpoint(NodeId node, const fabric::Peer& peer) {
  set_target(node, peer.endpoint, peer.identity(0, node));
}

void Link::set_target(NodeId number, const std::string& /*endpoint*/,
                      const fabric::Identity& wanted) {
  if (lines_.size() <= number) lines_.resize(number + 1);
  if (std::exchange(lines_[number].wanted, wanted) != wanted) disconnect(number);
}

bool Link::awaits_reply(NodeId number) const { return lines_[number].session.awaits_reply(); }

void Link::send(NodeId number, std::span<const std::byte> message) {
  Line& line = lines_[number];
  if (!line.session.awaits_reply()) line.silent_checks = 0;
  if (!keeps_to_ledgers_) line.session.challenge_if_idle(now());
  line.session.send(message);
}

void Link::flush() {
  for (NodeId number = 0; number < lines_.size(); ++number) {
    Line& line = lines_[number];
    if (line.is_broken || line.session.buffers().out.empty()) continue;
    if (line.connection == nullptr) {
      line.connection = &network_.connections_.emplace_back(network_, *this, number, line.wanted);
    }
    line.connection->send(line.session.buffers().out);
  }
}

void Link::poll(fabric::Receiver& receiver) {
  const bool checks_silence = now() >= next_check_;
  if (checks_silence) next_check_ = now() + kSilenceCheckPeriod;
  for (NodeId number = 0; number < lines_.size(); ++number) {
    Line& line = lines_[number];
    if (!line.session.awaits_reply()) continue;
    FARLIST_CHECK(line.session.deliver(number, receiver, now()));
    if (checks_silence && ++line.silent_checks > kSilentChecksAllowed) disconnect(number);
    if (!std::exchange(line.is_broken, false)) continue;
    if (line.session.awaits_reply()) receiver.on_broken(number);
    line.session = {};
  }
  flush();
}

void Link::wait(Nanos limit) {
  if (limit <= 0) return;
  waiter_ = Fiber::current();
  Fiber::wait(process_.real_span(std::min(limit, longest_wait())));
  waiter_ = nullptr;
}

Nanos Link::longest_wait() const {
  const auto is_owed = [](const Line& line) { return line.session.awaits_reply(); };
  return std::ranges::any_of(lines_, is_owed) ? kSilenceCheckPeriod : 10 * kSecond;
}

std::vector<fabric::Incarnation> Link::debtors() const {
  std::vector<fabric::Incarnation> all;
  for (const Line& line : lines_) {
    all.insert(all.end(), line.session.unanswered(), line.wanted.incarnation);
  }
  return all;
}

void Link::receive(NodeId number, std::span<const std::byte> frame) {
  lines_[number].session.buffers().in.push(frame);
  lines_[number].silent_checks = 0;
  if (waiter_ != nullptr) network_.timeline_.wake(*waiter_, 0);
}

void Link::disconnect(NodeId number) {
  Line& line = lines_[number];
  if (line.connection != nullptr) std::exchange(line.connection, nullptr)->hang_up();
  line.is_broken = line.session.awaits_reply();
  if (!line.is_broken) line.session = {};
  if (line.is_broken && waiter_ != nullptr) network_.timeline_.wake(*waiter_, 0);
}

bool Network::drops(Host from, Host to, bool is_request) const {
  return from != to && std::ranges::any_of(cuts_, [&](const Cut& cut) {
           const bool leaves = (cut.some & only(from)) != 0 && (cut.others & only(to)) != 0;
           const bool enters = (cut.some & only(to)) != 0 && (cut.others & only(from)) != 0;
           if (cut.kind == Cut::kCalls) return is_request ? leaves : enters;
           return leaves || (enters && cut.kind == Cut::kBothWays);
         });
}

bool Network::carries_request(Host caller, Host callee) const {
  return !drops(caller, callee, /*is_request=*/true);
}

bool Network::carries_reply(Host caller, Host callee) const {
  return !drops(callee, caller, /*is_request=*/false);
}

Nanos Network::draw_delay() {
  sim::Dice& dice = timeline_.dice();
  Nanos delay = dice.spread(20 * kMicrosecond, weather.most_delay);
  for (Nanos wait = kRetransmission; dice.strikes(weather.loss_odds); wait *= 2) delay += wait;
  return delay;
}

}  // namespace farlist::witnesses
