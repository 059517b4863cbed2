// The copies of entries, fans and leaves that a walk has asked for under one era. Replies are
// stored straight into them, so each stays where it is.
//
// A node is asked for as a *hint*, which may be anything, or as a *hole*, to which a link has led.
//
// I1: A usable copy either validated itself (H1, S2), or was read as a hole, or is of a fan that
// has
//     been confirmed (H11). An entry's is found only under the generation that a link names (H2).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <memory>
#include <vector>

#include "index/page.h"
#include "list/walk/pointer_table.h"
#include "slots/fan.h"

namespace farlist {

// A walk counts its *steps*, to tell which of two reads was made after the other had been answered.
using StepNumber = uint32_t;
// It tells the time in *laps*, which are about a round trip each, and have one step or several.
using LapNumber = uint32_t;
// A *wave* is the time in which nearly all homes answer. Only an eager lap is shorter than that.
constexpr uint32_t kLapsOfAnEagerWave = 2;

// What a walk knows of a copy besides its words.
struct CopyNotes {
  enum State : uint8_t {
    kAsked,        // Its words are on their way, and are at best hints.
    kUsable,       // I1
    kUseless,      // The hint led to nothing that validates itself.
    kUnconfirmed,  // It led to a fan whose stones are all marked.
    kDamaged,      // A link led to what cannot be in the list (H5).
  };
  static constexpr uint32_t kNoLeaf = ~uint32_t{0};

  bool has_hint() const { return leaf != kNoLeaf; }

  StepNumber read_by = 0;   // The end of that step.
  uint32_t leaf = kNoLeaf;  // The copy of the leaf that has its hint, in `cell`.
  uint8_t cell = 0;
  State state = kAsked;
  bool is_hole = false;
};

struct EntryCopy : Slot, CopyNotes {
  // Whether it is a member of a batch, and lacks only that batch's status to be passed.
  bool awaits_its_status() const {
    return is_conditional() && state == kUsable && !link.marked() && decided();
  }

  bool is_led_to = false;     // By the decided link of another copy, which is unmarked.
  EntryCopy* next = nullptr;  // Of its link's target, if that was asked for when this came.
};

struct StonesCopy;

struct FanCopy : Fan, CopyNotes {
  using Fan::Fan;

  uint32_t first_witnessed = 0;
  std::bitset<Slices::kCount> known_decided;
  std::bitset<Slices::kCount> being_read_again;
  StonesCopy* boarding = nullptr;  // Within one plan.
  // H11: its claim was seen to be the same by a read that left in this step.
  StepNumber confirmed_in = 0;
  bool is_being_confirmed = false;
  Claim later_claim;
};

// Some stones of a usable fan, read again to see whether their links are decided. They land apart,
// since other patches pass through that fan meanwhile.
struct StonesCopy : Fan {
  StonesCopy(FanCopy& of, uint32_t stone) : Fan(of.pointer(stone), stone, stone + 1), of(of) {}

  FanCopy& of;
  std::bitset<Slices::kCount> wanted;
};

struct LeafCopy : Page {
  Key expected_high;
  uint32_t number = 0;
  bool has_landed = false;
};

class WalkCopies {
 public:
  void clear() {
    entries_.clear();
    leaves_.clear();
    places_.clear();
    fans_.clear();
  }
  // The memory that they take, as a number of entries.
  size_t size() const {
    const size_t bytes = fans_.size() * sizeof(FanCopy) + leaves_.size() * sizeof(LeafCopy);
    return entries_.size() + bytes / sizeof(EntryCopy);
  }
  // No path through the copies is longer, unless it goes in a circle.
  size_t nodes() const { return entries_.size() + fans_.size() * Slices::kCount; }

  // These give null for a node that has not been asked for.
  EntryCopy* entry(Pointer slot) {
    const std::optional<uint32_t> place = places_.find(slot);
    return place ? &entries_[*place] : nullptr;
  }
  FanCopy* fan(Pointer stone) {
    const auto found = fans_.find(stone.block());
    return found == fans_.end() ? nullptr : found->second.get();
  }
  LeafCopy& leaf(uint32_t number) { return leaves_[number]; }
  const auto& fans() const { return fans_; }

  void expect_entries(size_t more) { places_.expect(more); }
  // These two give the node's copy, and whether it is new. A new one counts as asked for.
  std::pair<EntryCopy&, bool> add_entry(Pointer slot) {
    const size_t place = places_.find_or_add(slot, entries_.size());
    if (place != entries_.size()) return {entries_[place], false};
    EntryCopy& copy = entries_.add();
    static_cast<CopyNotes&>(copy) = {};
    copy.self = slot;
    copy.is_led_to = false;
    return {copy, true};
  }
  std::pair<FanCopy&, bool> add_fan(Pointer stone) {
    const auto [place, is_new] = fans_.try_emplace(stone.block());
    if (is_new) place->second = std::make_unique<FanCopy>(stone);
    return {*place->second, is_new};
  }
  LeafCopy& add_leaf(Pointer page, const Key& expected_high) {
    LeafCopy& copy = leaves_.add();
    copy.self = page;
    copy.expected_high = expected_high;
    copy.number = leaves_.size() - 1;
    copy.has_landed = false;
    return copy;
  }

 private:
  // Like a deque, but it keeps the chunks that a batch on a fast link needs, and does not wipe
  // them.
  template <typename T, size_t kInChunk>
  class Arena {
   public:
    size_t size() const { return size_; }
    T& operator[](size_t place) { return (*chunks_[place / kInChunk])[place % kInChunk]; }
    T& add() {
      if (size_ == chunks_.size() * kInChunk) chunks_.push_back(std::make_unique<Chunk>());
      return (*this)[size_++];
    }
    void clear() {
      constexpr size_t kChunksKept = 64;
      if (chunks_.size() > kChunksKept) chunks_.resize(kChunksKept);
      size_ = 0;
    }

   private:
    using Chunk = std::array<T, kInChunk>;

    std::vector<std::unique_ptr<Chunk>> chunks_;
    size_t size_ = 0;
  };

  Arena<EntryCopy, 128> entries_;
  Arena<LeafCopy, 4> leaves_;
  PointerTable places_;
  absl::flat_hash_map<uint32_t, std::unique_ptr<FanCopy>> fans_;  // By their blocks.
};

}  // namespace farlist
