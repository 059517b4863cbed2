// The list shows only the winners of a race, and the tree is slowest just when a crowd fills it. So
// a busy price level has a *notice*: a few words of a hash table, which anybody may overwrite.
//
// - Each insert *signs* it with its key. From the keys of those *guests* the next one counts the
//   crowd, before anybody has lost a race (list/crowd/crowd.h).
// - Its *posts* name the level's latest fans (slots/fan.h), and tell a key's stone in them.
//
//   A guest, high to low: | check bits 16 | low bits of the time 48 |    | id 64 |
//   A post: | check bits 11 | spine 1 | scale - 1, 8 | shift 7 | first stone 7 | fan 30 |
//           | low bits of its base, in units of 2^shift, 64 |
//
// It is kept on one copy, and may hold anything. A fan still has to validate itself (H1, S2).
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "slots/fan.h"

namespace farlist {

// One price of one list.
struct PriceLevel {
  List list;
  int64_t price = 0;

  uint64_t hash() const { return mix(mix(list.id) ^ static_cast<uint64_t>(price)); }
};

// A copy of a level's notice.
class Notice {
 public:
  // An insert signs one place. Each is chosen `kFalloff` times as often as the one before it, so
  // the number of places with recent keys grows with the logarithm of the crowd.
  static constexpr uint32_t kGuests = 16;
  static constexpr double kFalloff = 0.62;
  static constexpr uint32_t kPosts = 4;

  using Pair = std::array<uint64_t, 2>;
  using Posts = std::array<Pair, kPosts>;
  // Another insert's key, as seen from one's own.
  struct Guest {
    int64_t time = 0;  // Both are negative if the guest's is less.
    double id = 0;

    double distance() const { return static_cast<double>(time) * 0x1p64 + id; }  // In offsets.
  };
  using Guests = std::array<std::optional<Guest>, kGuests>;
  // Where a post says that a search can start.
  struct Start {
    Pointer stone;
    Key key;  // About that of the stone.
    bool is_in_a_spine = false;
    uint64_t slices_beyond = 0;  // By so many the key has run off the fan.

    // Whether few entries can lie between, so that the tree has no better start.
    bool is_near() const {
      return slices_beyond <= (is_in_a_spine ? Slices::kCount : Slices::kCount / 16);
    }
  };

  static uint32_t draw_place(Random& random);
  static Pair guest_of(PriceLevel level, const Key& key);
  static Pair post_of(PriceLevel level, Pointer first, const Slices& slices);
  // The nearest stone, of a fan that has the key in a slice or ends before it.
  static std::optional<Start> start_for(PriceLevel level, const Posts& posts, const Key& key);

  Guests guests_around(PriceLevel level, const Key& key) const;
  bool has_post_of(Pointer fan) const;
  // For the post of that fan: that of one which ends before the key, or else ends first. Others may
  // be choosing from the same copy, so it depends on the fan.
  uint32_t place_for(PriceLevel level, const Key& key, Pointer fan) const;

  std::array<Pair, kGuests> guests{};
  Posts posts{};
};

class Board {
 public:
  explicit Board(Memory& memory) : memory_(memory) {}

  // Adds the reading of the notice to a round, unless its home is out of service. Only one who
  // signs it gets its guests.
  void add_visit(Round& round, PriceLevel level, Notice& notice, const Key* signature);
  // The same for one who has signed, and wants the guests again.
  void add_recount(Round& round, PriceLevel level, Notice& notice);
  // For a fan that was linked from the stone `first` on, and has `key`. The copy gets the post too.
  void put_up(PriceLevel level, Notice& notice, const Key& key, Pointer first,
              const Slices& slices);
  // Erases the posts of a fan that has turned out to be gone.
  void take_down(PriceLevel level, Pointer fan, Notice* notice);

  // A client visits only the notices that it *watches*: those of the levels, or of whole lists, in
  // which it has lately met rivals or fans.
  void watch(PriceLevel level, const Notice* notice, Nanos until);
  void watch(List list, Nanos until);
  bool watches(PriceLevel level) const {
    return memory_.scheduler().now() < watches_until_ && look_up(level);
  }
  // It also watches a list that it uses twice within `time`.
  void note_use(List list, Nanos time);
  bool knows(PriceLevel level) const;  // Whether it watches that very level.
  // By the posts that this client saw there last.
  std::optional<Notice::Start> remembered_start(PriceLevel level, const Key& key) const;

 private:
  struct Watch {
    uint64_t subject = 0;  // The hash of a level, or the id of a list.
    Nanos until = 0;
  };
  struct ListWatch : Watch {
    Nanos used_at = 0;
  };
  struct LevelWatch : Watch {
    Notice::Posts posts{};
  };

  std::optional<Address> address_of(PriceLevel level) const;
  bool look_up(PriceLevel level) const;
  bool is_on(const Watch& watch, uint64_t subject) const {
    return watch.subject == subject && memory_.scheduler().now() < watch.until;
  }

  Memory& memory_;
  Nanos watches_until_ = 0;
  // Two caches, which are made for the first watch.
  std::vector<LevelWatch> levels_;
  std::vector<ListWatch> lists_;
};

}  // namespace farlist
