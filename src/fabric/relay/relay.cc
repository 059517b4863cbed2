#include "fabric/relay/relay.h"

#include <algorithm>
#include <random>
#include <utility>

namespace farlist::fabric::relay {
namespace {

// A tick lasts this long for each neighbour, which bounds the packets that a machine sends.
constexpr Nanos kTickPerNeighbour = 60 * kMicrosecond;
constexpr size_t kReadBytes = 4 * kMaxReplyBytes;

// Silence is counted in checks, so that a node does not take its own pause for its neighbours'.
constexpr Nanos kCheckPeriod = 25 * kMillisecond;
constexpr uint32_t kSilentChecksUntilAvoided = 4;
constexpr uint32_t kSilentChecksUntilClosed = 60;
constexpr Nanos kDialPeriod = 250 * kMillisecond;
constexpr Nanos kDialStepPeriod = 2 * kMillisecond;

// Leaves room to count upwards for ever.
uint64_t random_start() {
  std::random_device entropy;
  return std::uniform_int_distribution<uint64_t>()(entropy) >> 2;
}

}  // namespace

Relay::Relay(const Identity& self, const RelaySettings& settings, const tcp::TlsContext& context,
             tcp::Poller& poller, Memory& memory, ServerCounters& counters)
    : self_(self.node),
      fingerprint_(self.fingerprint()),
      grid_{settings.columns},
      poller_(poller),
      memory_(memory),
      counters_(counters),
      reply_(kMaxReplyBytes / sizeof(uint64_t)),
      scratch_(std::make_unique_for_overwrite<std::byte[]>(kReadBytes)),
      next_tag_(kLeastTag + random_start()) {
  for (NodeId node = 0; node < self_; ++node) {
    if (grid_.linked(node, self_)) diallers_.emplace_back(self, node, settings.locate, context);
  }
}

Relay::Link* Relay::find(uint64_t tag) {
  const auto found = links_.find(tag);
  return found == links_.end() ? nullptr : &found->second;
}

Relay::Link* Relay::link_to(NodeId neighbour) {
  const auto found = neighbours_.find(neighbour);
  return found == neighbours_.end() ? nullptr : find(found->second);
}

void Relay::befriend(Link& link, NodeId neighbour) {
  if (const Link* old = link_to(neighbour)) close(*old);  // Y2
  link.neighbour = neighbour;
  neighbours_[neighbour] = link.tag;
}

void Relay::close(const Link& link) {
  if (link.neighbour) neighbours_.erase(*link.neighbour);
  links_.erase(uint64_t{link.tag});
}

void Relay::adopt(tcp::Line line, std::optional<NodeId> neighbour) {
  if (neighbour == self_) return;
  const uint64_t tag = next_tag_++;
  Link& link = links_.emplace(tag, Link{tag, std::move(line)}).first->second;
  if (neighbour) befriend(link, *neighbour);
  link.listed = true;  // It may be owed something still.
  unsent_.push_back(tag);
  if (!poller_.watch(link.line.channel.socket(), EPOLLIN, tag) || !unpack(link)) close(link);
}

void Relay::attend(uint64_t tag) {
  Link* link = find(tag);
  if (link == nullptr) return;
  link->silent_checks = 0;
  if (!link->line.receive({scratch_.get(), kReadBytes}) || !unpack(*link)) {
    close(*link);
  }
}

// False means close it.
bool Relay::unpack(Link& link) {
  for (FrameQueue& in = link.line.pipes.in; in.front_length() <= kMaxParcelBytes; in.pop()) {
    const auto frame = in.front();
    if (!frame) return true;
    const std::optional<Label> label = label_of(*frame);
    if (!label || !accept(link, *label, frame->subspan(sizeof(Label)))) return false;
  }
  return false;
}

bool Relay::accept(Link& from, Label label, std::span<const std::byte> contents) {
  if (label.kind == Label::kGreeting) return from.neighbour == label.origin;
  if (label.outbound()) {
    if (contents.size() > kMaxMessageBytes) return false;
    if (!from.neighbour) {
      if (label.origin != self_) return false;
      label.client = from.tag;
    }
    pass_on(label, contents);
  } else {
    if (!from.neighbour) return false;
    pass_back(label, contents);
  }
  return true;
}

void Relay::pass_on(Label label, std::span<const std::byte> contents) {
  if (label.target == self_) return serve(label, contents);
  Link* next = link_to(label.via == self_ ? label.target : label.via);
  if (next != nullptr && next->silent_checks <= kSilentChecksUntilAvoided) {  // Y1
    return put(*next, label, contents);
  }
  label.kind = Label::kReturned;
  pass_back(label, {});
}

void Relay::pass_back(const Label& label, std::span<const std::byte> contents) {
  Link* next = label.origin == self_ ? find(label.client)
                                     : link_to(label.via == self_ ? label.origin : label.via);
  if (next != nullptr) put(*next, label, contents);
}

void Relay::serve(Label label, std::span<const std::byte> message) {
  size_t words = 0;
  if (label.fingerprint != fingerprint_) {  // Y4
    log_.refused(fmt::format("a parcel from a client of node {}", label.origin),
                 Refusal::kOtherIncarnation);
    label.kind = Label::kReturned;
  } else if (label.kind == Label::kProbe) {
    label.kind = Label::kEcho;
  } else if (const std::optional<CheckedMessage> checked = memory_.check(message)) {
    words = memory_.run(*checked, reply_.data());
    counters_.add(1, checked->verbs);
    label.kind = Label::kReply;
  } else {
    label.kind = Label::kReturned;  // The link is shared, so one client's fault must not break it.
  }
  pass_back(label, std::as_bytes(std::span(reply_).first(words)));
}

void Relay::put(Link& link, const Label& label, std::span<const std::byte> contents) {
  FrameQueue& out = link.line.pipes.out;
  if (out.bytes().size() >= kMaxBacklogBytes) return;
  std::byte* frame = out.reserve_frame(sizeof label + contents.size());
  std::memcpy(frame, &label, sizeof label);
  std::ranges::copy(contents, frame + sizeof label);
  out.commit_frame(sizeof label + contents.size());
  if (!std::exchange(link.listed, true)) unsent_.push_back(link.tag);
}

Nanos Relay::tick(Nanos now) {
  if (now >= next_check_) {
    next_check_ = now + kCheckPeriod;
    check_neighbours();
  }
  if (now >= next_dial_) next_dial_ = now + (dial(now) ? kDialStepPeriod : kDialPeriod);
  if (now >= next_send_ && !unsent_.empty()) {
    next_send_ = now + kTickPerNeighbour * std::max<Nanos>(1, std::ssize(neighbours_));
    send_gathered();
  }
  return std::min({next_check_, next_dial_, unsent_.empty() ? next_check_ : next_send_});
}

void Relay::send_gathered() {
  std::erase_if(unsent_, [&](uint64_t tag) {
    Link* link = find(tag);
    if (link == nullptr) return true;
    if (link->line.pipes.out.bytes().size() >= kMaxBacklogBytes || !link->line.transmit()) {
      close(*link);  // Y1
      return true;
    }
    link->listed = !link->line.all_sent();
    return !link->listed;
  });
}

void Relay::check_neighbours() {
  std::vector<const Link*> silent;
  for (const auto& [neighbour, tag] : neighbours_) {
    Link& link = *find(tag);
    put(link, {.origin = self_, .target = neighbour, .kind = Label::kGreeting});
    if (++link.silent_checks > kSilentChecksUntilClosed) silent.push_back(&link);
  }
  for (const Link* link : silent) close(*link);  // Y1
}

// Returns whether any attempt is under way.
bool Relay::dial(Nanos now) {
  bool busy = false;
  for (Dialler& dialler : diallers_) {
    const NodeId neighbour = dialler.neighbour();
    if (neighbours_.contains(neighbour)) continue;
    if (std::optional<tcp::Line> line = dialler.step(now, log_)) adopt(std::move(*line), neighbour);
    busy |= dialler.busy();
  }
  return busy;
}

}  // namespace farlist::fabric::relay
