#pragma once

#include <memory>
#include <string>

#include "base/answer.h"
#include "base/descriptor.h"
#include "fabric/transport.h"

namespace farlist::fabric::tcp {

// A connection to each node, with the extra calls that a transport which wraps it needs.
class DirectTransport : public Transport {
 public:
  // As `set_endpoint`, but the connection's number need not be the id of the node at its end.
  virtual void set_target(NodeId number, const std::string& endpoint, const Identity& wanted) = 0;
  // For a transport that talks only to ledgers. They are outside the gate, so it sends no
  // challenges. Nor does it hold messages back, or spin while it waits.
  virtual void keep_to_ledgers() = 0;
  // For a keeper's, after `keep_to_ledgers`. It then calls at vote desks (desk.h), and `wait`
  // returns while `bell` is readable.
  virtual Answer<void> serve_keeper(const Descriptor& bell) = 0;
  // Whether something sent is neither answered nor reported broken.
  virtual bool awaits_reply(NodeId node) const = 0;
};

Answer<std::unique_ptr<DirectTransport>> make_direct_transport(ClusterId cluster,
                                                               const std::string& secret);

}  // namespace farlist::fabric::tcp
