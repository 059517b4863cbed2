// How a process learns that its machine is no clone, so that an end which it has seen there is the
// node's, and not a twin's (R11).
//
// The node's machine is the one to which the node's address leads. But only a caller that was not
// cloned along can show where that is, and a caller's own address does not tell: a container has
// one too, and a proxy hides it. So the caller must be a *sponsor*: a process of a node that
// belongs to another machine. Nodes of one host have one machine's name, or they could not mirror.
//
//   the process   draws a word, once it has seen the end
//                 sends it to nodes of other machines, at their addresses     Errand::kRequest
//   a sponsor     sends it back, to the address in the directory              Errand::kCallBack
//
// Both errands need the secret, and the word is new, so a stranger can neither forge one nor use an
// old one. He can pass one on, as any router does: the address then leads where he sends it.
// A process that waits for its id is a sponsor too, so nodes that have all crashed come back.
#pragma once

#include <future>
#include <list>

#include "directory/cluster_directory.h"
#include "fabric/server.h"
#include "fabric/tcp/tls.h"

namespace farlist {

// Both parts, for one process. Errors of the directory only cost time, since requests are repeated.
class Sponsorship {
 public:
  Sponsorship(fabric::ClusterId cluster, NodeId self, fabric::tcp::TlsContext context)
      : cluster_(cluster), self_(self), context_(std::move(context)) {}

  // Deals with the errands that `server` has taken. It waits only for the directory.
  void run_errands(ClusterDirectory& directory, fabric::Server& server);

  // Whether a sponsor has shown that the address of `ended` leads to `server`. If not, it asks for
  // that now and then. Requires that this process of the node has ended on this machine.
  bool is_sponsored(const NodeInfo& ended, ClusterDirectory& directory, fabric::Server& server);
  // The same, but it waits up to three seconds.
  bool await_sponsor(const NodeInfo& ended, ClusterDirectory& directory, fabric::Server& server);

 private:
  struct Question {
    fabric::Incarnation about = 0;
    uint64_t word = 0;
    Nanos next_round = 0;
    bool answered = false;
  };

  void ask_some(const NodeInfo& ended, ClusterDirectory& directory);
  void send(fabric::Errand::Kind kind, uint64_t word, const NodeInfo& receiver);

  fabric::ClusterId cluster_;
  NodeId self_;
  fabric::tcp::TlsContext context_;
  Question question_;
  std::list<std::future<Answer<void>>> under_way_;
};

}  // namespace farlist
