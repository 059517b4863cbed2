#include "status/census.h"

#include <algorithm>
#include <array>

#include "slots/block_scan.h"

namespace farlist {
namespace {

// Half a second of a link of 1 Gbit/s.
constexpr int64_t kCensusAllowance = 64'000'000;
constexpr size_t kCensusWindowBytes = 2'000'000;
// What is read, in requests and replies together.
constexpr size_t kBytesOfAClaim = 12;
constexpr size_t kBytesOfAState = 20;
constexpr uint32_t kReadsInChain = 512;

constexpr uint64_t blocks_in_sample(StatusDepth depth) {
  return depth == StatusDepth::kSampled ? 16'384 : 262'144;
}

}  // namespace

size_t Census::Selection::size() const {
  size_t blocks = 0;
  for (const BlockRange& run : runs) blocks += count_in(run);
  return blocks;
}

Census::Census(Observer& observer, StatusDepth depth)
    : observer_(observer),
      depth_(depth),
      allowance_(depth == StatusDepth::kBounded ? kCensusAllowance : 0),
      live_by_node_(fabric::kMaxNodes) {}

Task<bool> Census::visit(HomeId home) {
  const std::optional<Plan> planned = co_await plan(home);
  if (!planned) co_return false;
  const Copies copies = observer_.copies(home);
  const Copy copy = copies.primary ? *copies.primary : *copies.mirror;
  const size_t bytes = planned->size() * kBytesOfAClaim;
  co_await enter_window(bytes);
  const bool counted = co_await read_and_count(copy, *planned);
  leave_window(bytes);
  co_return counted;
}

Task<std::optional<Census::Plan>> Census::plan(HomeId home) {
  const Geometry& geometry = observer_.geometry();
  Plan exact;
  exact.slots.runs.push_back(geometry.slots());
  exact.pages.runs.push_back(geometry.pages());
  exact.fans.runs.push_back(geometry.fans());
  if (depth_ == StatusDepth::kFull) co_return exact;

  // Notes get no more than half of the allowance, or none might be left for what they point to.
  // Without them it would pay for a fiftieth of the homes at most, which betters no estimate.
  const size_t bytes_of_notes = size_t{geometry.stripes()} * kWordBytes;
  if (bytes_of_notes * observer_.homes().count() > kCensusAllowance / 2) allowance_ = 0;
  if (allowance_ > 0) {
    allowance_ -= static_cast<int64_t>(bytes_of_notes);
    std::vector<Era> notes(geometry.stripes());
    Task<bool> reading =
        has_all_notes(home) ? read_notes(home, notes) : infer_notes(home, exact, notes);
    const bool served = co_await std::move(reading);
    if (!served) co_return std::nullopt;
    exact.slots.runs.clear();
    for (uint32_t stripe = 0; stripe < geometry.stripe_of_fans(); ++stripe) {
      if (notes[stripe] != 0) exact.slots.runs.push_back(geometry.slots_of_stripe(stripe));
    }
    if (notes[geometry.stripe_of_pages()] == 0) exact.pages.runs.clear();
    if (notes[geometry.stripe_of_fans()] == 0) exact.fans.runs.clear();
  }

  // It is not known yet how many slots are held, so half of them are paid for.
  const auto cost =
      static_cast<int64_t>(exact.size() * kBytesOfAClaim + exact.slots.size() * kBytesOfAState / 2);
  if (cost > std::max<int64_t>(allowance_, 0)) {
    // Of the fans only the share in use matters, which a small sample gives.
    co_return Plan{sample_of(geometry.slots(), depth_), sample_of(geometry.pages(), depth_),
                   sample_of(geometry.fans(), StatusDepth::kSampled)};
  }
  allowance_ -= cost;
  co_return exact;
}

Task<bool> Census::read_notes(HomeId home, std::vector<Era>& notes) {
  const Geometry& geometry = observer_.geometry();
  const size_t bytes = notes.size() * kWordBytes;
  co_await enter_window(bytes);
  Batch batch(observer_.batcher());
  for (uint32_t done = 0; done < geometry.stripes(); done += kReadsInChain) {
    batch.add(*observer_.copies(home).mirror, kTimeless, &notes[done])
        .read(geometry.note_of_stripe(done), std::min(kReadsInChain, geometry.stripes() - done));
  }
  const bool served = co_await batch.run();
  leave_window(bytes);
  co_return served;
}

Task<bool> Census::infer_notes(HomeId home, const Plan& whole, std::vector<Era>& notes) {
  const Copies copies = observer_.copies(home);
  const Copy copy = copies.primary ? *copies.primary : *copies.mirror;
  const size_t bytes = whole.size() * kBytesOfAClaim;
  co_await enter_window(bytes);
  if (slots_.estimated) {  // Other homes have spent the allowance meanwhile.
    std::ranges::fill(notes, 1);
    leave_window(bytes);
    co_return true;
  }
  bool served = true;
  const std::array kinds{&whole.slots, &whole.pages, &whole.fans};
  for (const Selection* blocks : kinds) {
    const std::optional<Claims> claims = co_await read_claims(copy, *blocks);
    served = claims.has_value();
    if (!claims) break;
    for (const uint32_t stripe : claims->stripes) notes[stripe] = 1;
  }
  leave_window(bytes);
  co_return served;
}

// Claims are noted on the mirror alone, so that must be the one that the home was made with (E9).
bool Census::has_all_notes(HomeId home) const {
  const Placement at = observer_.homes().record(home).at;
  const Copies copies = observer_.copies(home);
  return at.epoch == 1 && copies.primary && copies.primary->site == at.primary && copies.mirror &&
         copies.mirror->site == at.mirror;
}

Census::Selection Census::sample_of(const BlockRange& blocks, StatusDepth depth) const {
  if (blocks.size() == 0) return {};
  const uint64_t in_cluster = observer_.homes().count() * blocks.size();
  const auto step = static_cast<uint32_t>(
      std::clamp<uint64_t>(in_cluster / blocks_in_sample(depth), 1, blocks.size()));
  const auto first = static_cast<uint32_t>(blocks.first + observer_.random().below(step));
  return {{{blocks.stride, first, blocks.end}}, step};
}

Task<bool> Census::read_and_count(Copy copy, const Plan& plan) {
  const std::optional<Claims> slots = co_await read_claims(copy, plan.slots);
  if (!slots) co_return false;
  const std::optional<std::vector<State>> states = co_await read_states(copy, slots->held);
  if (!states) co_return false;
  const std::optional<Claims> pages = co_await read_claims(copy, plan.pages);
  if (!pages) co_return false;
  const std::optional<Claims> fans = co_await read_claims(copy, plan.fans);
  if (!fans) co_return false;

  fans_.total += observer_.geometry().fans().size();
  fans_.in_use += (fans->held.size() + fans->retired) * plan.fans.step;
  pages_.total += observer_.geometry().pages().size();
  pages_.in_use += pages->held.size() * plan.pages.step;
  // A spare counts only while it is in use, since no insert can have it.
  const uint64_t all =
      observer_.geometry().open_slots().size() + uint64_t{slots->spares} * plan.slots.step;
  slots_visited_ += all;
  slots_.estimated |= plan.slots.step > 1;
  slots_.awaiting_reuse += uint64_t{slots->retired} * plan.slots.step;
  if (observer_.homes().read_only(copy.key.home())) {
    slots_.read_only += all - std::min<uint64_t>(all, slots->held.size() * plan.slots.step);
  }
  for (size_t i = 0; i < states->size(); ++i) {
    count(slots->held[i], (*states)[i], copy.site.node, plan.slots.step);
  }
  co_return true;
}

Task<std::optional<Census::Claims>> Census::read_claims(Copy copy, const Selection& blocks) {
  std::vector<Claim> claims(blocks.size());
  Batch batch(observer_.batcher());
  Claim* next = claims.data();
  for (const BlockRange& run : blocks.runs) {
    const uint32_t stride = blocks.step * run.stride;
    const uint32_t start = run.first * run.stride + Slot::kClaimWord * kWordBytes;
    for (uint32_t done = 0; done < blocks.count_in(run); done += kReadsInChain) {
      const uint32_t count = std::min(kReadsInChain, blocks.count_in(run) - done);
      batch.add(copy, kTimeless, next).read_each(start + done * stride, count, stride);
      next += count;
    }
  }
  Era safe_era = kTimeless;
  if (!blocks.runs.empty() && observer_.geometry().are_fans(blocks.runs.front())) {
    batch.add(copy, kTimeless, &safe_era).read(header::kSafeEra);
  }
  const bool served = co_await batch.run();
  if (!served) co_return std::nullopt;

  Claims found;
  next = claims.data();
  for (const BlockRange& run : blocks.runs) {
    for (uint32_t index = run.first; index < run.end; index += blocks.step) {
      const Claim claim = *next++;
      if (claim.held()) {
        found.held.push_back({Pointer(copy.key.home(), index, claim.generation()), claim});
      } else if (!claim.released().free(era_for_reuse(batch.min_era(), safe_era))) {
        ++found.retired;
      } else {
        continue;
      }
      const bool is_slot = run.stride == Geometry::kSlotBytes;
      found.spares += is_slot && observer_.geometry().spare_slots().has(index) ? 1 : 0;
      const uint32_t stripe = observer_.geometry().stripe_at(index * run.stride);
      if (found.stripes.empty() || found.stripes.back() != stripe) found.stripes.push_back(stripe);
    }
  }
  co_return found;
}

Task<std::optional<std::vector<Census::State>>> Census::read_states(Copy copy,
                                                                    std::span<const Held> slots) {
  std::vector<State> states(slots.size());
  Batch batch(observer_.batcher());
  for (size_t done = 0; done < slots.size(); done += kReadsInChain) {
    Chain chain = batch.add(copy, kTimeless, &states[done]);
    for (size_t i = done; i < std::min(slots.size(), done + kReadsInChain); ++i) {
      chain.read(slot_word(slots[i].pointer, 0).offset, sizeof(State) / kWordBytes);
    }
  }
  const bool served = co_await batch.run();
  if (!served) co_return std::nullopt;
  co_return states;
}

void Census::count(const Held& slot, State state, NodeId node, uint32_t weight) {
  const auto [owner, link] = state;
  const bool is_entry = owner.kind() == Owner::kEntry && !is_catalogue(owner.list());
  const bool stands = owner.written_under(slot.claim) && !link.marked();
  if (!stands || !owner.linked()) {
    slots_.awaiting_reuse += weight;
    if (stands && is_entry && weight == 1)
      candidates_[slot.pointer.block()] = {link.target(), node};
    return;
  }
  targets_.push_back(link.target().block());
  if (is_entry) {
    count_live(node, weight);
  } else {
    slots_.heads_and_names += weight;
  }
}

void Census::count_live(NodeId node, uint32_t weight) {
  slots_.live += weight;
  live_by_node_[node] += weight;
}

void Census::finish() {
  for (const uint32_t target : targets_) {
    for (auto one = candidates_.extract(target); one;
         one = candidates_.extract(one.mapped().next.block())) {
      --slots_.awaiting_reuse;
      count_live(one.mapped().node, 1);
    }
  }
  // A sample of a full cluster may come out at more than there is.
  const uint64_t in_use = slots_.live + slots_.awaiting_reuse + slots_.heads_and_names;
  slots_.free = slots_visited_ - std::min(slots_visited_, in_use);
  slots_.total = slots_.live + slots_.awaiting_reuse + slots_.free;
  pages_.in_use = std::min(pages_.in_use, pages_.total);
  fans_.in_use = std::min(fans_.in_use, fans_.total);
}

// More bytes at once would queue on a narrow link until some nodes seemed silent.
Task<> Census::enter_window(size_t bytes) {
  while (bytes_in_window_ >= kCensusWindowBytes) co_await window_has_room_.wait();
  bytes_in_window_ += bytes;
}

void Census::leave_window(size_t bytes) {
  bytes_in_window_ -= bytes;
  if (bytes_in_window_ < kCensusWindowBytes / 2) {
    window_has_room_.notify_all(observer_.batcher().scheduler());
  }
}

}  // namespace farlist
