#include "fabric/tcp/acceptor.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/thread.h"

namespace farlist::fabric::tcp {
namespace {

// A true caller sends its ClientHello as soon as it has connected, so it is displaced only if this
// many unauthenticated callers arrive in between.
constexpr size_t kMaxUnauthenticated = 4096;
// They get one in so many of the process's open files, which it needs for etcd, nodes and its disk.
constexpr size_t kFilesPerUnauthenticated = 4;
constexpr size_t kMaxFinishing = 8192;
constexpr size_t kAcceptsPerTurn = 16;
// Left for the rest of the process, which opens the directory and links to relays.
constexpr size_t kFewDescriptors = 16;

constexpr Nanos kPromptAfter = 250 * kMillisecond;  // A caller of wire version 1 waits a second.
constexpr Nanos kHandshakeLimit = 3 * kSecond;
constexpr std::chrono::milliseconds kNap{1};

constexpr uint64_t kListenerTag = 0;
constexpr uint64_t kEndTag = 1;
constexpr uint64_t kFirstCallerTag = 2;

// Gives the socket the lowest descriptor that is free, if that is lower than its own.
void move_down(Descriptor& socket) {
  Descriptor lowest(fcntl(socket.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
  if (lowest && lowest.get() < socket.get()) socket = std::move(lowest);
}

}  // namespace

Acceptor::Acceptor(Descriptor listener, Poller poller, const TlsContext& context,
                   const TcpServerSettings& settings)
    : listener_(std::move(listener)),
      stop_(eventfd(0, EFD_CLOEXEC)),
      doorbell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      poller_(std::move(poller)),
      context_(context),
      own_(PskIdentity::of_client(settings.identity, context)),
      cut_off_(settings.cut_off),
      gate_(settings.gate),
      next_tag_(kFirstCallerTag) {}

Answer<std::unique_ptr<Acceptor>> Acceptor::start(Descriptor listener, const TlsContext& context,
                                                  const TcpServerSettings& settings) {
  Answer<Poller> poller = Poller::create();
  FARLIST_TRY(poller);
  std::unique_ptr<Acceptor> acceptor(
      new Acceptor(std::move(listener), std::move(*poller), context, settings));
  FARLIST_TRY(acceptor->poller_.watch(acceptor->listener_, EPOLLIN, kListenerTag));
  FARLIST_TRY(acceptor->poller_.watch(acceptor->stop_, EPOLLIN, kEndTag));
  Answer<std::thread> thread = start_thread([self = acceptor.get()] { self->run(); });
  FARLIST_TRY(thread);
  acceptor->thread_ = std::move(*thread);
  return acceptor;
}

Acceptor::~Acceptor() {
  stopping_ = true;
  eventfd_write(stop_.get(), 1);
  if (thread_.joinable()) thread_.join();
}

std::vector<Admitted> Acceptor::take_admitted() {
  eventfd_t rings = 0;
  eventfd_read(doorbell_.get(), &rings);
  const std::scoped_lock lock(mutex_);
  return std::exchange(admitted_, {});
}

void Acceptor::run() {
  while (!stopping_) {
    if (is_cut_off()) {
      std::this_thread::sleep_for(kNap);
      continue;
    }
    const std::span<const epoll_event> events = poller_.ready();
    for (const epoll_event& event : events) {
      if (is_cut_off()) break;
      if (event.data.u64 == kListenerTag) accept_some();
      const auto found = callers_.find(event.data.u64);
      if (found != callers_.end()) handle_event(found->second);
    }
    const Nanos idle = expire();
    if (events.empty()) poller_.sleep(idle);
  }
}

void Acceptor::accept_some() {
  const size_t limit = descriptor_limit();
  const size_t ration = std::min(kMaxUnauthenticated, limit / kFilesPerUnauthenticated);
  for (size_t i = 0; i < kAcceptsPerTurn; ++i) {
    SocketAddress address;
    Descriptor socket = accept_from(listener_, address);
    if (!socket) {
      // Only the first try is known to have had a caller: the kernel looks for a descriptor first.
      const bool exhausted = i == 0 && (errno == EMFILE || errno == ENFILE);
      const bool is_own_limit = errno == EMFILE;
      if (!exhausted || drop_oldest_unauthenticated()) return;
      if (is_own_limit && shortage_ == 0) ask_for_room();
      std::this_thread::sleep_for(kNap);
      return;
    }
    // The kernel gives the lowest free descriptor, so a high one shows that few are left.
    const bool few_left = socket.get() + kFewDescriptors >= limit;
    has_had_few_left_ |= few_left;
    if (few_left || arrived_.size() + prompted_.size() >= ration) {
      drop_oldest_unauthenticated();  // A2
    }
    // Left where it is, it would leave the freed descriptor to the next caller, who displaced
    // nobody.
    if (few_left) move_down(socket);
    const uint64_t tag = next_tag_++;
    if (!poller_.watch(socket, EPOLLIN, tag)) continue;
    auto cipher = std::make_unique<NodeCipher>(context_, own_, recent_hellos_, gate_);
    NodeCipher* const handshake = cipher.get();
    arrived_.push_back({tag,
                        address,
                        {Channel(std::move(socket), std::move(cipher))},
                        handshake,
                        &arrived_,
                        monotonic_now()});
    handle_event(callers_[tag] = std::prev(arrived_.end()));
  }
}

// The node's part of the handshake is far smaller than a socket's buffer, so it is never blocked.
void Acceptor::handle_event(Queue::iterator caller) {
  if (!caller->connection.receive(scratch_) || !caller->connection.transmit()) {
    if (const std::optional<Refusal> refusal = caller->cipher->refusal()) {
      log_.refused("a connection from " + caller->address.host(), *refusal);
    }
    drop(caller);
  } else if (caller->cipher->established()) {
    admit(caller);
  } else if (caller->cipher->has_key() && caller->queue != &finishing_) {
    if (finishing_.size() == kMaxFinishing) drop(finishing_.begin());
    move(caller, finishing_);
  }
}

// The rest of the process holds any number, so only a count tells. Those of unauthenticated callers
// count as free (A2).
bool Acceptor::is_short_of_descriptors() const {
  return has_had_few_left_ &&
         free_descriptors() + arrived_.size() + prompted_.size() < kFewDescriptors;
}

void Acceptor::ask_for_room() {
  log::warn(shortage_log_,
            "This node has nearly all of its {} open files in use, and closes the connections of "
            "the most silent clients. Raise `ulimit -n`, or systemd's LimitNOFILE.",
            descriptor_limit());
  ++shortage_;
  eventfd_write(doorbell_.get(), 1);
}

void Acceptor::admit(Queue::iterator caller) {
  if (is_short_of_descriptors()) ask_for_room();
  poller_.forget(caller->connection.channel.socket());
  std::optional<NodeId> neighbour;
  const uint32_t id = caller->cipher->psk_identity().caller;
  if (id < PskIdentity::kClient) neighbour = id;
  const bool means_this_process = caller->cipher->psk_identity().incarnation == own_.incarnation;
  {
    const std::scoped_lock lock(mutex_);
    admitted_.push_back({std::move(caller->connection), neighbour,
                         means_this_process ? Pass::Reach::kAll : Pass::Reach::kLedger,
                         id == PskIdentity::kKeeper});
  }
  eventfd_write(doorbell_.get(), 1);
  drop(caller);
}

void Acceptor::move(Queue::iterator caller, Queue& to) {
  to.splice(to.end(), *caller->queue, caller);
  caller->queue = &to;
  caller->since = monotonic_now();
}

void Acceptor::drop(Queue::iterator caller) {
  callers_.erase(caller->tag);
  caller->queue->erase(caller);
}

bool Acceptor::drop_oldest_unauthenticated() {
  Queue& oldest = prompted_.empty() ? arrived_ : prompted_;
  if (oldest.empty()) return false;
  drop(oldest.begin());
  return true;
}

// A3. Returns how long until it has more to do.
Nanos Acceptor::expire() {
  const Nanos now = monotonic_now();
  const auto left = [now](const Queue& queue, Nanos limit) {
    return queue.empty() ? kHandshakeLimit : queue.front().since + limit - now;
  };
  while (left(arrived_, kPromptAfter) <= 0) {
    const auto caller = arrived_.begin();
    move(caller, prompted_);
    caller->cipher->prompt();
    handle_event(caller);
  }
  while (left(prompted_, kHandshakeLimit) <= 0) drop(prompted_.begin());
  while (left(finishing_, kHandshakeLimit) <= 0) drop(finishing_.begin());
  return std::min({left(arrived_, kPromptAfter), left(prompted_, kHandshakeLimit),
                   left(finishing_, kHandshakeLimit)});
}

}  // namespace farlist::fabric::tcp
