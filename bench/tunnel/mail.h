// The packets that are on their way, kept so that many threads can post them without a lock.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/time.h"

namespace farlist::tunnel {

struct Packet {
  Nanos due;
  uint32_t sender;
  uint32_t bytes;
  uint64_t serial;  // Among all that the sender has sent.
  const uint64_t* words;
};

// The contents of the packets that one thread posts.
class alignas(64) Store {
 public:
  // Room for one packet, of which `keep` must be told before the next.
  uint64_t* reserve(size_t bytes);
  void keep(const Packet& packet);
  // Frees what was due before `time`.
  void reuse(Nanos time);

 private:
  static constexpr size_t kChunkWords = 32 << 10;
  struct Chunk {
    std::unique_ptr<uint64_t[]> words;
    Nanos last_due = 0;
  };

  Chunk open_;
  size_t used_ = kChunkWords;
  std::vector<Chunk> full_;
  std::vector<Chunk> free_;
};

// The packets of one direction. Nobody posts while anybody takes.
class Mail {
 public:
  explicit Mail(size_t hands) : posted_(hands) {}

  void add_receiver();
  void post(size_t hand, size_t receiver, const Packet& packet) {
    posted_[hand][receiver].push_back(packet);
  }
  // What is due before `time`, in an order that does not depend on which thread posted what. It is
  // valid until the receiver takes again.
  std::span<const Packet> take(size_t receiver, Nanos time);

 private:
  struct alignas(64) Box {
    std::vector<Packet> packets;
    size_t kept = 0;  // The others have been taken.
  };

  std::vector<std::vector<std::vector<Packet>>> posted_;  // By hand and receiver.
  std::vector<Box> boxes_;
};

}  // namespace farlist::tunnel
