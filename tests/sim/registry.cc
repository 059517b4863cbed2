#include "sim/registry.h"

#include <array>

#include "mirror/roll_call.h"

namespace farlist::sim {

class Registry::Visit final : public Directory {
 public:
  Visit(Registry& registry, ProcessId visitor)
      : registry_(registry), visitor_(visitor), luck_(registry.draw_luck()) {}

  Answer<std::vector<NodeInfo>> nodes() override {
    std::vector<NodeInfo> infos;
    for (const Node& node : registry_.network_.nodes()) infos.push_back(node.info);
    return answer(std::move(infos));
  }

  Answer<NodeInfo> node(NodeId id) override { return answer(registry_.network_.nodes()[id].info); }

  Answer<NodeInfo> call(const NodeInfo& seen) override {
    Node& node = registry_.network_.nodes()[seen.id];
    if (luck_ != Luck::kRefused && node.info.revision == seen.revision) {
      ++node.info.missed_calls;
      ++node.info.revision;
      Timeline& timeline = registry_.timeline_;
      timeline.after(timeline.dice().below(RollCall::kAnswerPeriod), [&node] {
        if (node.state == Node::kUp && std::exchange(node.info.missed_calls, 0) != 0) {
          ++node.info.revision;
        }
      });
    }
    return answer(node.info);
  }

  Answer<std::vector<Placement>> placements() override { return answer(registry_.placements_); }
  Answer<Placement> placement(HomeId home) override { return answer(registry_.placement(home)); }

  Answer<Placement> advance(HomeId home, const Placement& next) override {
    const auto install = [&registry = registry_, visitor = visitor_, home, next] {
      return registry.advance(visitor, home, next);
    };
    if (luck_ == Luck::kPostponed) {
      Timeline& timeline = registry_.timeline_;
      timeline.after(timeline.dice().spread(kMillisecond, registry_.network_.longest_delay),
                     install);
    }
    return answer(luck_ == Luck::kAnswered || luck_ == Luck::kUnheard ? install() : Placement{});
  }

 private:
  template <typename T>
  Answer<T> answer(T value) const {
    if (luck_ != Luck::kAnswered) return failure("no answer");
    return value;
  }

  Registry& registry_;
  ProcessId visitor_;
  Luck luck_;
};

Nanos Registry::travel(const Port& from) {
  Dice& dice = timeline_.dice();
  if (dice.strikes(stall_odds)) return dice.spread(from.latency, network_.longest_delay);
  return 1 + dice.below(2 * from.latency);
}

void Registry::visit(ProcessId visitor, const std::function<void(Directory&)>& job) {
  Visit visit(*this, visitor);
  job(visit);
}

Registry::Luck Registry::draw_luck() {
  static constexpr std::array kBadLuck{Luck::kRefused, Luck::kUnheard, Luck::kPostponed};
  if (down) return Luck::kRefused;
  Dice& dice = timeline_.dice();
  return dice.strikes(error_odds) ? dice.among(kBadLuck) : Luck::kAnswered;
}

Placement Registry::advance(ProcessId visitor, HomeId home, const Placement& next) {
  if (home > placements_.size()) {
    timeline_.fail("p{} left a gap before home {}", visitor, home);
  } else if (next.epoch != placement(home).epoch + 1) {
    ++races_lost_;
  } else {
    for (const Watcher& watcher : watchers) watcher(visitor, home, next);
    placements_.resize(std::max<size_t>(placements_.size(), home + 1));
    placements_[home] = next;
  }
  return placement(home);
}

}  // namespace farlist::sim
