#include "cluster/sponsorship.h"

#include <algorithm>
#include <chrono>
#include <random>
#include <thread>

#include "fabric/tcp/errand.h"

namespace farlist {
namespace {

using fabric::Errand;

constexpr Nanos kRoundPeriod = 250 * kMillisecond;
constexpr size_t kAskedInARound = 4;
constexpr size_t kMostUnderWay = 64;  // Requests to silent nodes take up half of that.
constexpr Nanos kPatience = 3 * kSecond;
constexpr std::chrono::milliseconds kNap{5};

}  // namespace

void Sponsorship::run_errands(ClusterDirectory& directory, fabric::Server& server) {
  bool directory_answers = true;
  for (const Errand& errand : server.take_errands()) {
    if (errand.kind == Errand::kCallBack) {
      question_.answered |= errand.word == question_.word;
    } else if (directory_answers) {
      const Answer<std::optional<Registration>> asker = directory.registration(errand.sender);
      directory_answers = asker.has_value();
      if (asker && *asker) send(Errand::kCallBack, errand.word, (*asker)->node);
    }
  }
}

bool Sponsorship::is_sponsored(const NodeInfo& ended, ClusterDirectory& directory,
                               fabric::Server& server) {
  if (question_.about != ended.incarnation) {
    question_ = {.about = ended.incarnation, .word = fabric::draw_id()};
  }
  server.take_errands_for(ended.incarnation);
  run_errands(directory, server);
  if (!question_.answered && monotonic_now() >= question_.next_round) {
    ask_some(ended, directory);
    question_.next_round = monotonic_now() + kRoundPeriod;
  }
  return question_.answered;
}

bool Sponsorship::await_sponsor(const NodeInfo& ended, ClusterDirectory& directory,
                                fabric::Server& server) {
  const Nanos until = monotonic_now() + kPatience;
  while (!is_sponsored(ended, directory, server)) {
    if (monotonic_now() > until) return false;
    std::this_thread::sleep_for(kNap);
  }
  return true;
}

void Sponsorship::ask_some(const NodeInfo& ended, ClusterDirectory& directory) {
  std::vector<NodeInfo> nodes = directory.nodes().value_or(std::vector<NodeInfo>());
  std::erase_if(nodes,
                [&](const NodeInfo& node) { return node.machine == ended.machine || node.ended; });
  std::ranges::shuffle(nodes, std::mt19937_64(fabric::draw_id()));
  nodes.resize(std::min(nodes.size(), kAskedInARound));
  for (const NodeInfo& node : nodes) send(Errand::kRequest, question_.word, node);
}

void Sponsorship::send(Errand::Kind kind, uint64_t word, const NodeInfo& receiver) {
  under_way_.remove_if([](const std::future<Answer<void>>& sent) {
    return sent.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  });
  if (under_way_.size() == kMostUnderWay) return;
  under_way_.push_back(fabric::tcp::send_errand(context_, {kind, self_, word},
                                                receiver.peer().identity(cluster_, receiver.id),
                                                receiver.endpoint));
}

}  // namespace farlist
