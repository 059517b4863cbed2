#include "cluster/survey.h"

#include <algorithm>

#include "cluster/picture.h"

namespace farlist {
namespace {

constexpr uint64_t kSlotsInSample = 16384;

void count(const Reading& reading, uint64_t weight, SlotCounts& counts) {
  counts.free += weight * reading.free;
  counts.awaiting_reuse += weight * reading.stamped;
  for (const Slot& slot : reading.held) {
    if (is_catalogue_head(slot.self)) continue;
    if (!slot.intact() || !slot.owner.linked() || slot.link.marked()) {
      counts.awaiting_reuse += weight;
    } else if (slot.owner.kind() == Owner::kEntry && !is_catalogue(slot.owner.list())) {
      counts.live += weight;
    }
  }
  counts.total = counts.live + counts.awaiting_reuse + counts.free;
}

class Tally {
 public:
  Tally(Observer& observer, SurveyDepth depth)
      : observer_(observer), live_by_node_(fabric::kMaxNodes) {
    const uint64_t slots = observer.homes().count() * observer.range().size();
    if (depth == SurveyDepth::kSampled) {
      step_ = std::clamp<uint64_t>(slots / kSlotsInSample, 1, observer.range().size());
    }
  }

  Task<bool> visit(HomeId home) {
    const Copies copies = observer_.copies(home);
    const Copy copy = copies.primary ? *copies.primary : *copies.mirror;
    const uint32_t first = observer_.range().first + observer_.random().below(step_);
    const std::optional<Reading> reading = co_await observer_.read(copy, first, step_);
    if (!reading) co_return false;
    const uint64_t live_before = slots_.live;
    count(*reading, step_, slots_);
    live_by_node_[copy.site.node] += slots_.live - live_before;
    co_return true;
  }

  Survey conclude() const {
    const Homes& homes = observer_.homes();
    Survey survey{.homes = static_cast<uint32_t>(homes.count()), .slots = slots_};
    std::vector<uint32_t> homes_by_node(Site::kNowhere + 1);
    for (size_t home = 0; home < homes.count(); ++home) {
      const Copies copies = observer_.copies(home);
      if (copies.primary) ++homes_by_node[copies.primary->site.node];
      if (copies.mirror) ++homes_by_node[copies.mirror->site.node];
      survey.repairs += homes.route(home).at.epoch - 1;
      if (homes.lost(home)) {
        ++survey.homes_lost;
      } else if (!copies.primary || !copies.mirror) {
        ++survey.homes_without_mirror;
      }
    }
    for (const Registration& one : observer_.nodes()) {
      const NodeId id = one.node.id;
      survey.nodes.push_back({one, observer_.answers(id), homes_by_node[id], live_by_node_[id],
                              observer_.refusal(id)});
    }
    return survey;
  }

 private:
  Observer& observer_;
  uint32_t step_ = 1;
  SlotCounts slots_;
  std::vector<uint64_t> live_by_node_;
};

}  // namespace

Surveyor::Surveyor(std::unique_ptr<Observer> observer) : observer_(std::move(observer)) {}
Surveyor::Surveyor(Surveyor&&) noexcept = default;
Surveyor::~Surveyor() = default;

Answer<Surveyor> Surveyor::connect(const std::string& cluster, const std::string& secret_file) {
  Answer<Observer> observer = Observer::connect(cluster, secret_file);
  FARLIST_TRY(observer);
  return Surveyor(std::make_unique<Observer>(std::move(*observer)));
}

Answer<Survey> Surveyor::survey(SurveyDepth depth) {
  Tally tally(*observer_, depth);
  FARLIST_TRY(observer_->tour([&](HomeId home) { return tally.visit(home); }));
  Survey survey = tally.conclude();
  if (survey.homes_lost == 0 || depth == SurveyDepth::kSampled) return survey;

  const Answer<Diagnosis> diagnosis = Picture::take_and_study(*observer_);
  FARLIST_TRY(diagnosis);
  survey.lists_affected.assign(diagnosis->lists_affected.begin(), diagnosis->lists_affected.end());
  survey.list_names_lost = diagnosis->names_lost;
  return survey;
}

}  // namespace farlist
