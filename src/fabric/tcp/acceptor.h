// The thread that accepts a node's connections and shakes hands, so that the serving thread never
// meets a caller who has not proved itself. A caller is *unauthenticated* until it has sent a
// ClientHello that was made with the secret.
//
// A1: Such a caller costs constant time, and no cryptography unless it can name this process.
// A2: They displace only each other, the oldest first. They take at most a quarter of the
//     descriptors, and never the last ones.
// A3: Every caller has a few seconds to finish.
#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <vector>

#include "fabric/pass.h"
#include "fabric/tcp/handshake.h"
#include "fabric/tcp/socket.h"

namespace farlist::fabric::tcp {

struct Admitted {
  Connection connection;            // Its first messages may have arrived already.
  std::optional<NodeId> neighbour;  // If the caller is a node, and not a client.
  Pass::Reach reach = Pass::Reach::kAll;
  bool is_keeper = false;
};

class Acceptor {
 public:
  // Accepts until it is destroyed, but not while the settings say that it is cut off.
  static Answer<std::unique_ptr<Acceptor>> start(Descriptor listener, const TlsContext& context,
                                                 const TcpServerSettings& settings);
  ~Acceptor();

  // Readable when `take_admitted` or `take_shortage` has something.
  const Descriptor& doorbell() const { return doorbell_; }
  std::vector<Admitted> take_admitted();
  // How many connections the server should close, since the process is running out of descriptors.
  size_t take_shortage() { return shortage_.exchange(0); }

 private:
  struct Caller;
  using Queue = std::list<Caller>;  // The oldest first.

  struct Caller {
    uint64_t tag;
    SocketAddress address;
    Connection connection;
    NodeCipher* cipher;  // Owned by `connection`.
    Queue* queue;
    Nanos since;  // In that queue.
  };

  Acceptor(Descriptor listener, Poller poller, const TlsContext& context,
           const TcpServerSettings& settings);

  bool is_cut_off() const { return cut_off_ != nullptr && cut_off_->load(); }
  void run();
  void accept_some();
  void handle_event(Queue::iterator caller);
  void admit(Queue::iterator caller);
  void move(Queue::iterator caller, Queue& to);
  void drop(Queue::iterator caller);
  bool drop_oldest_unauthenticated();
  bool is_short_of_descriptors() const;
  void ask_for_room();
  Nanos expire();

  const Descriptor listener_;
  const Descriptor stop_;
  const Descriptor doorbell_;
  Poller poller_;
  const TlsContext context_;
  const PskIdentity own_;
  const std::atomic<bool>* const cut_off_;
  const Gate* const gate_;

  Queue arrived_;    // Unauthenticated callers who came a moment ago.
  Queue prompted_;   // Unauthenticated callers who have been here for longer.
  Queue finishing_;  // Callers who have only their Finished left to send.
  // By tags that never repeat, so that a late event cannot be taken for a newer caller's.
  std::unordered_map<uint64_t, Queue::iterator> callers_;
  uint64_t next_tag_;
  RecentHellos recent_hellos_;
  RefusalLog log_;
  log::RateLimit shortage_log_;
  bool has_had_few_left_ = false;
  std::array<std::byte, 4096> scratch_{};

  std::mutex mutex_;
  std::vector<Admitted> admitted_;  // Guarded by `mutex_`.

  std::atomic<size_t> shortage_ = 0;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace farlist::fabric::tcp
