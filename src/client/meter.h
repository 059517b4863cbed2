#pragma once

#include <optional>

#include "base/time.h"
#include "directory/directory.h"
#include "farlist/types.h"
#include "mirror/laggards.h"

namespace farlist {

enum class CallKind : uint8_t {
  kCreate,
  kOpen,
  kInsert,
  kCancel,
  kReplace,
  kFind,
  kScan,
  kTake,
  kResolve,
  kMove,
  kBatch,
  kPost
};

// Is told how a client fares, on the client's own thread, and must never make that thread wait.
class Meter {
 public:
  virtual ~Meter() = default;

  // A call has ended. `cost` is its own record, which lies in its coroutine's frame.
  virtual void count(CallKind kind, Nanos wait, const Cost& cost, std::optional<Error> error) = 0;
  virtual void note(const Stats& stats) = 0;
  virtual void note(NodeId node, const ReplyTimes& replies) = 0;
  // The caller has left calls open for so long, without polling or waiting.
  virtual void count_gap(Nanos gap) = 0;
};

}  // namespace farlist
