// Finds a list's first entry, and the next if a rival was quicker.
//
// It follows links from the head, as a walk does. But it reads with the head the slots and the fans
// through which the client's last call came, so without rivals one round trip is enough. Among
// stones it reads ahead, since a fan tells many entries at once. A long way is left to the walker,
// which has the index, and so is a front that recedes faster than links can be followed (ambush.h).
//
// I1: Every link followed was that of a node in the list at some time during this attempt. So no
//     entry that was present all along lies before the one that is found.
// I2: A link is finished only with the round that has read it, and only once a link has led to its
//     node (M2, H16).
// I3: It tells its vigil of every link that it follows. It vouches for them if they are only the
//     head's and those of entries that can hide no move, or are just as an earlier search found
//     them (Z15).
#pragma once

#include <array>
#include <forward_list>

#include "list/core/ambush.h"
#include "list/members/vigil.h"

namespace farlist {

class Front {
 public:
  // All the links that a search has followed. A link never has the same value twice within a lap.
  struct Trail {
    uint64_t digest = 0;
    Era era = 0;

    void add(Link link) { digest = mix(digest ^ link.word()) + 1; }
  };
  // What has been at the list's front. Any may be null.
  struct Hints {
    std::array<Held, 2> slots;       // Each with its claim, if that is known.
    std::array<Pointer, 16> stones;  // By which fans were entered.
    // False after an interruption: what lies behind the first entry may be out of reach.
    bool may_read_ahead = true;
    // These two are facts.
    Held gone{};    // An entry that has been marked.
    Trail trail{};  // Of a search that has ended.
  };
  enum class Reach : uint8_t {
    kEntry,  // An unmarked one, which may be a batch's member.
    kEnd,    // Of the list, or of the prices that are wanted.
    kUnread,
  };

  Front(Attempt attempt, Search& search, Vigil& vigil, List of,
        int64_t limit_price = Key::max().price)
      : attempt_(attempt),
        search_(search),
        vigil_(vigil),
        of_(of),
        limit_price_(limit_price),
        round_(attempt) {}

  // Begins a pass: reads the head and what is hinted. The claim of `entry`, if any, shares the
  // round trip.
  Task<> begin(const Hints& hints, NewEntry* entry);
  // Goes on towards the first entry that is not known to be marked, as far as nodes have been read.
  Task<Reach> follow();
  // After kUnread: reads that node, and some that may come next.
  Task<> read_on();
  // Does both for one who wants to change that entry, however far it is. It is plain, and valid
  // until the next call. Null at the end.
  Task<Slot*> find(HarrisList& list, Walker& walker);

  // Tries in the background to unlink the marked entries between `pred` and where it has stopped,
  // unless their remover is probably about to. Afterwards there may be no `pred`.
  void unlink_leftovers(HarrisList& list);

  // The node at which it has stopped, if it has read one.
  Slot* last() { return at_ ? copy_of(seen_, at_) : nullptr; }
  // Whether that is the post of an ambush.
  bool is_at_a_post() const { return at_ && at_ == post_; }
  // The last unmarked node before it, unless its link has probably changed.
  const std::optional<Slot>& pred() const { return pred_; }
  // The first stones to which links have led.
  const auto& stones() const { return entered_; }
  const Trail& trail() const { return trail_; }

 private:
  // It was linked from its `first` on.
  struct FanCopy {
    Fan fan;
    bool is_fresh = true;               // The last round has read it.
    std::optional<uint32_t> left_at{};  // The last stone that the search has passed.
  };

  void check_hinted(size_t first_slot, std::span<const Held> known);
  Task<> fetch();
  void note_passed(const Slot& node, bool is_fresh);
  Reach stop(Reach reach);
  FanCopy* fan_of(Pointer stone);
  Slot pass_stones(FanCopy& copy);
  void add_what_follows();
  bool is_outrun() const;
  bool notes_lag();
  Task<> catch_up(HarrisList& list, Walker& walker);
  size_t entries_to_watch() const;
  void unlink_passed(HarrisList& list);

  Attempt attempt_;
  Search& search_;
  Vigil& vigil_;
  const List of_;
  const int64_t limit_price_;
  Round round_;
  ReadSet seen_;  // Those of the last round may be undecided.
  std::forward_list<FanCopy> fans_;
  decltype(Hints::stones) entered_;
  std::optional<Slot> pred_;
  Pointer at_;
  uint32_t marked_passed_ = 0;  // Entries, between those two.
  Key reached_ = Key::min();
  bool may_read_ahead_ = false;
  Held was_gone_;
  Trail earlier_trail_;
  Trail trail_;
  bool is_straight_ = true;  // It has passed nothing that could hide a move.
  bool has_leapt_ = false;   // By an ambush, so that the trail tells nothing.
  // Whether the last round has read the stamp, and nothing has been read since. That round has read
  // the copies in `seen_` from `first_fresh_` on.
  bool follows_a_stamp_ = false;
  size_t first_fresh_ = 0;
  // For an ambush.
  std::unique_ptr<Ambush> ambush_;
  Pointer post_;
  uint32_t races_ = 0;          // Entries that `find` has given.
  uint32_t lag_ = 0;            // Round trips after which one more key had gone.
  std::optional<Key> gone_;     // The last such key that it has met,
  std::optional<Key> counted_;  // and the last that it has counted.
  size_t watched_ = 0;          // Entries, by its last ambush.
};

}  // namespace farlist
