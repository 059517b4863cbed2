#include "sim/atomicity.h"

#include <algorithm>
#include <map>

namespace farlist::sim {
namespace {

constexpr int kRoundsOfNarrowing = 2;

// One step of a batch.
struct Part {
  std::vector<Step>* steps;
  size_t index;

  Step& step() const { return (*steps)[index]; }
};

// Steps that share a moment may be in either order.
bool is_explained(std::vector<Step> steps) {
  for (Step& step : steps) {
    step.began *= 2;
    if (step.ended != kForever) step.ended = 2 * step.ended + 1;
  }
  return !find_unexplained(steps);
}

bool is_needed(const Part& part) {
  std::vector<Step> others = *part.steps;
  others.erase(others.begin() + static_cast<ptrdiff_t>(part.index));
  return !is_explained(std::move(others));
}

bool fits_within(const Part& part, Moment began, Moment ended) {
  std::vector<Step> steps = *part.steps;
  steps[part.index].began = began;
  steps[part.index].ended = ended;
  return is_explained(std::move(steps));
}

// The moments in the span at which one end of some step of the key lies, and the span's own ends.
std::vector<Moment> moments(const Part& part, Moment Step::*end, Moment began, Moment ended) {
  std::vector<Moment> found{began, ended};
  for (const Step& step : *part.steps) {
    if (step.*end > began && step.*end < ended) found.push_back(step.*end);
  }
  std::ranges::sort(found);
  return found;
}

// Cuts the span in which a batch took effect to what each of its keys allows. False if none is
// left.
bool narrow(std::span<const Part> parts) {
  Moment began = 0;
  Moment ended = kForever;
  for (const Part& part : parts) {
    began = std::max(began, part.step().began);
    ended = std::min(ended, part.step().ended);
  }
  if (began > ended) return false;
  for (const Part& part : parts) {
    if (!fits_within(part, began, ended)) return false;
    const std::vector<Moment> starts = moments(part, &Step::began, began, ended);
    const Moment earliest = *std::ranges::partition_point(
        starts, [&](Moment until) { return !fits_within(part, began, until); });
    const std::vector<Moment> ends = moments(part, &Step::ended, earliest, ended);
    const auto too_late = std::ranges::partition_point(
        ends, [&](Moment from) { return fits_within(part, from, ended); });
    if (too_late == ends.begin()) return false;
    began = earliest;
    ended = too_late[-1];
  }
  for (const Part& part : parts) {
    part.step().began = began;
    part.step().ended = ended;
  }
  return true;
}

}  // namespace

std::optional<Moment> find_torn_batch(std::vector<std::vector<Step>> keys) {
  std::map<Moment, std::vector<Part>> batches;
  Moment last = 0;
  for (std::vector<Step>& steps : keys) {
    for (size_t i = 0; i < steps.size(); ++i) {
      last = std::max({last, steps[i].began, steps[i].ended != kForever ? steps[i].ended : 0});
      if (steps[i].batch == 0) continue;
      batches[steps[i].batch].push_back({&steps, i});
      steps[i].settles = false;  // It would settle more than it did, once its span begins later.
    }
  }
  for (int round = 0; round < kRoundsOfNarrowing; ++round) {
    for (const auto& [batch, parts] : batches) {
      if (parts.size() == 1) continue;
      if (!parts.front().step().certain) {
        if (std::ranges::none_of(parts, is_needed)) continue;
        for (const Part& part : parts) {
          part.step().certain = true;
          part.step().ended = last + 1;
        }
      }
      if (!narrow(parts)) return batch;
    }
  }
  return std::nullopt;
}

}  // namespace farlist::sim
