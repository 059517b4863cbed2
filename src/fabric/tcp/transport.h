#pragma once

#include <memory>
#include <string>

#include "base/answer.h"
#include "fabric/transport.h"

namespace farlist::fabric::tcp {

// A connection to each node, and what relaying needs to know of them.
class DirectTransport : public Transport {
 public:
  // Whether something sent is neither answered nor reported broken.
  virtual bool awaits_reply(NodeId node) const = 0;
};

Answer<std::unique_ptr<DirectTransport>> make_direct_transport(const std::string& secret);

}  // namespace farlist::fabric::tcp
