#include "fabric/tcp/staff.h"

#include <sched.h>

#include <algorithm>
#include <numeric>

#include "base/cgroup.h"
#include "base/check.h"

namespace farlist::fabric::tcp {
namespace {

constexpr Nanos kReviewPeriod = 20 * kMillisecond;
// Only the front desk makes room for new connections (T3), so the silent ones go back to it.
constexpr Nanos kSilenceAtABackDesk = kSecond;

// A desk that is less busy gains nothing by help, since it then only serves fewer at a time.
constexpr double kFull = 0.9;
// A desk closes if the others would then have no more than this.
constexpr double kComfortable = 0.675;
constexpr double kLeastUnevenness = 0.2;

}  // namespace

std::optional<Handover> plan_handover(std::span<const double> loads, size_t most_desks) {
  const size_t desks = loads.size();
  const double total = std::accumulate(loads.begin(), loads.end(), 0.0);
  const auto place = [&](auto load) { return static_cast<size_t>(load - loads.begin()); };
  const size_t fullest = place(std::ranges::max_element(loads));
  const size_t emptiest = place(std::ranges::min_element(loads));
  if (desks > 1 && total < kComfortable * static_cast<double>(desks - 1)) {
    const size_t to = place(std::ranges::min_element(loads.first(desks - 1)));
    return Handover{Handover::Reason::kTooMany, desks - 1, to, 1};
  }
  if (loads[fullest] < kFull) return std::nullopt;
  const double gap = loads[fullest] - loads[emptiest];
  if (gap >= kLeastUnevenness) {
    return Handover{Handover::Reason::kUneven, fullest, emptiest, gap / 2 / loads[fullest]};
  }
  if (desks >= most_desks) return std::nullopt;
  return Handover{Handover::Reason::kAllAreFull, fullest, desks, 0.5};
}

size_t desks_for_this_host() {
  cpu_set_t allowed;
  const double cores =
      sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
  const double usable = std::min(cores, cgroup::cpu_quota().value_or(cores));
  return std::clamp<size_t>(static_cast<size_t>(usable / 2), 1, kMostDesks);
}

Staff::Staff(Desk& front, Desk::Settings settings, HostGate* gate, size_t most_desks)
    : settings_(settings), gate_(gate), most_desks_(most_desks), open_{{&front}} {
  FARLIST_CHECK(most_desks >= 1 && most_desks <= kMostDesks);
}

// They may be passing callers to each other.
Staff::~Staff() {
  for (const auto& desk : back_desks_) desk->stop();
}

size_t Staff::connections() const {
  size_t all = 0;
  for (const auto& desk : back_desks_) all += desk->connections();
  return all;
}

// A front desk that is alone and asleep is not full, and need not wake to learn that.
Nanos Staff::tick(Nanos now) {
  if (now >= reviewed_at_ + kReviewPeriod) review(now);
  return open_.size() > 1 || connections() != 0 ? reviewed_at_ + kReviewPeriod : INT64_MAX;
}

void Staff::review(Nanos now) {
  const auto period = static_cast<double>(now - std::exchange(reviewed_at_, now));
  std::vector<double> loads;
  for (Post& post : open_) {
    const Nanos before = std::exchange(post.busy_time, post.desk->busy_time());
    loads.push_back(static_cast<double>(post.busy_time - before) / period);
  }
  if (now >= tidied_at_ + kSilenceAtABackDesk) {
    tidied_at_ = now;
    for (size_t i = 0; i < back_desks_.size(); ++i) {
      if (back_desks_[i]->connections() == 0) continue;
      const bool is_open = i + 1 < open_.size();  // Some may have arrived as it closed.
      back_desks_[i]->pass_on_the_silent(is_open ? now - kSilenceAtABackDesk : INT64_MAX,
                                         *open_.front().desk);
    }
  }
  const std::optional<Handover> plan = plan_handover(loads, most_desks_);
  if (!plan || (plan->reason == Handover::Reason::kAllAreFull && !open_desk())) return;
  open_[plan->from].desk->pass_on(plan->share, *open_[plan->to].desk);
  if (plan->reason == Handover::Reason::kTooMany) open_.pop_back();
}

bool Staff::open_desk() {
  if (back_desks_.size() < open_.size()) {
    Desk::Settings settings = settings_;
    if (gate_ != nullptr) settings.gates_bell = &gate_->servers_bell().of_desk(open_.size());
    Answer<std::unique_ptr<Desk>> desk = Desk::create(settings);
    if (!desk || !(*desk)->start()) return false;
    back_desks_.push_back(std::move(*desk));
  }
  Desk& desk = *back_desks_[open_.size() - 1];
  open_.push_back({&desk, desk.busy_time()});
  return true;
}

}  // namespace farlist::fabric::tcp
