#include "fabric/tcp/callers.h"

#include <algorithm>

namespace farlist::fabric::tcp {
namespace {

constexpr size_t kBytesLikeASystemCall = 8192;  // To read and answer a connection costs as much.

}  // namespace

void Callers::add(Caller caller) {
  const uint64_t tag = next_tag_++;
  caller.watched = EPOLLIN;
  caller.is_waiting = false;
  if (poller_.watch(caller.connection.channel.socket(), EPOLLIN, tag) && answer(tag, caller)) {
    callers_.emplace(tag, std::move(caller));
  }
}

std::vector<Callers::Caller> Callers::take(double share, Nanos silent_since) {
  double wanted = 0;
  for (const auto& [tag, caller] : callers_) wanted += share * static_cast<double>(caller.work);
  std::vector<Caller> taken;
  for (auto next = callers_.begin(); next != callers_.end();) {
    auto& [tag, caller] = *next;
    const auto work = static_cast<double>(std::exchange(caller.work, 0));
    if (share < 1 && (work == 0 || work > wanted) && caller.heard_at >= silent_since) {
      ++next;
      continue;
    }
    wanted -= work;
    poller_.forget(caller.connection.channel.socket());
    if (caller.is_waiting) std::erase(waiting_, tag);
    taken.push_back(std::move(caller));
    next = callers_.erase(next);
  }
  return taken;
}

void Callers::handle_event(uint64_t tag, Nanos now) {
  const auto found = callers_.find(tag);
  if (found == callers_.end() || take_turn(tag, found->second, now)) return;
  if (found->second.is_waiting) std::erase(waiting_, tag);
  callers_.erase(found);
}

void Callers::let_through() {
  were_waiting_.clear();
  std::swap(waiting_, were_waiting_);
  for (const uint64_t tag : were_waiting_) {
    const auto found = callers_.find(tag);
    if (found == callers_.end()) continue;
    found->second.is_waiting = false;
    if (!answer(tag, found->second)) callers_.erase(found);
  }
}

Callers::ByTag::const_iterator Callers::longest_silent() const {
  return std::ranges::min_element(callers_, {},
                                  [](const auto& entry) { return entry.second.heard_at; });
}

Nanos Callers::longest_silent_since() const {
  return callers_.empty() ? INT64_MAX : longest_silent()->second.heard_at;
}

void Callers::close_longest_silent() {
  if (!callers_.empty()) callers_.erase(longest_silent());
}

bool Callers::take_turn(uint64_t tag, Caller& caller, Nanos now) {
  if (caller.watched == EPOLLRDHUP) return false;  // It has hung up.
  if (caller.connection.all_sent()) {              // T2
    if (!caller.connection.receive(scratch_)) return false;
    caller.heard_at = now;
    caller.work += kBytesLikeASystemCall + caller.connection.buffers.in.bytes().size();
  }
  return answer(tag, caller);
}

bool Callers::answer(uint64_t tag, Caller& caller) {
  Connection& connection = caller.connection;
  const Served served = serve_frames(connection.buffers, service_, caller.pass);
  if (served == Served::kUpToExtensionFrame) {
    poller_.forget(connection.channel.socket());
    hand_on_(std::move(connection));
    return false;
  }
  caller.work += connection.buffers.out.bytes().size();
  // The messages before a malformed one have run, and get their replies.
  if (!connection.transmit() || served == Served::kUpToMalformed) return false;
  const bool is_stopped = served == Served::kUpToTheGate;
  if ((is_stopped || caller.pass.held_bytes() != 0) && !std::exchange(caller.is_waiting, true)) {
    waiting_.push_back(tag);
  }
  const uint32_t wanted = !connection.all_sent() ? EPOLLOUT : is_stopped ? EPOLLRDHUP : EPOLLIN;
  return std::exchange(caller.watched, wanted) == wanted ||
         poller_.rewatch(connection.channel.socket(), wanted, tag);
}

}  // namespace farlist::fabric::tcp
