#include "mending/plan.h"

#include <algorithm>

#include "index/sightings.h"
#include "list/members/slip.h"
#include "list/names/name.h"
#include "mending/batches.h"

namespace farlist {
namespace {

// More than a copy of the count can have missed.
constexpr uint64_t kLeapOfTheDrops = uint64_t{1} << 32;

// The claim that gives a head the birth of `list`: the inverse of Slot::headed_list. Of the eras
// that would do, it has the one that is nearest to `about`.
Claim claim_of_head(List list, uint64_t salt, Era about) {
  constexpr Era kCycle = UINT16_MAX;
  const uint64_t generation = (list.birth >> 16) - (salt >> 13);
  const Era earliest = about - std::min(about, kCycle / 2);
  const Era wanted = (list.birth & UINT16_MAX) - 1;
  const Era era = earliest + (wanted + kCycle - (earliest + salt) % kCycle) % kCycle;
  return Claim(Claim::Generation::put(generation - 1)).taken_in(era);
}

// AC6. The claim for a new use of a block, which is none of the uses that its copy has missed.
Claim far_ahead_of(Claim claim, Era era) {
  return Claim(Claim::Generation::put(claim.generation() + (1 << 14))).taken_in(era);
}

// AC6. The salt makes up for the change of the claim's era, so the list keeps its birth.
void renew_claim_of_head(Slot& head) {
  const List list = head.headed_list();
  const uint64_t salt = Slot::Salt::of(head.value);
  const bool may_fall = salt % (1 << 13) != 0;
  const Era era = may_fall ? head.claim.era() + 1 : head.claim.era() - kLag;
  head.value ^= Slot::Salt::put(salt) ^ Slot::Salt::put(may_fall ? salt - 1 : salt + kLag);
  head.claim = head.claim.held_since(era);
  FARLIST_CHECK(head.headed_list() == list);
}

class Planner {
 public:
  explicit Planner(Still still) : still_(std::move(still)), pieces_(still_.homes) {
    for (const Slot& slot : std::exchange(still_.nodes, {})) {
      if (!slot.self.is_stone() && is_slip(slot)) {
        batches_.add(slot);
      } else {
        add(slot);
      }
    }
    for (const Piece& piece : pieces_.all()) {  // AC7
      if (is_member(piece) && batches_.is_in_doubt(piece.slot)) suspects_.insert(list_of(piece).id);
    }
  }

  Mending run() {
    for (Name name; name.part < Name::kParts; ++name.part) {
      const List part = name.catalogue();
      catalogue_.emplace_back(pieces_, part, pieces_.in(head_of(part)), members_[part.id]);
    }
    for_each_name([this](Piece& name) { bring_back_head(name); });
    adopt_orphans();  // A new head may take the slot of a name.
    for_each_name([this](Piece& name) { check_name(name); });
    name_heads();
    adopt_orphans();  // Of the heads that have just been ended.
    name_heads();
    for (const uint32_t id : suspects_) mend({id});
    write_out();
    return std::move(mending_);
  }

 private:
  static List list_of(const Piece& piece) {
    return piece.is_head() ? List{piece.slot.self.block()} : piece.slot.owner.list();
  }
  static bool is_in_use(const Piece& head) {
    return !head.slot.link.marked() && (head.slot.owner.linked() || head.slot.link.target());
  }

  static bool is_member(const Piece& piece) {
    return piece.is_entry() && piece.slot.is_conditional() && !piece.slot.link.marked();
  }

  // AC1
  Piece& add(const Slot& slot) {
    Piece& piece = pieces_.add(slot);
    if (!piece.is_head()) members_[list_of(piece).id].push_back(&piece);
    const auto is_doubtful = [this](Pointer place) {
      return place && pieces_.standing(place) == Standing::kDoubtful;
    };
    if (piece.is_doubtful || is_doubtful(slot.link.target()) ||
        is_doubtful(Link(slot.witness.word).target())) {
      suspects_.insert(list_of(piece).id);
    }
    return piece;
  }

  Piece* head_at(List list) const {
    Piece* const head = pieces_.in(head_of(list));
    return head != nullptr && head->is_head() ? head : nullptr;
  }
  // Null unless that is a slot of a doubtful home.
  Claim* doubtful_claim(Pointer slot) {
    const auto claims = still_.claims.find(slot.home());
    if (claims == still_.claims.end() || !still_.geometry.slots().has(slot.index())) return nullptr;
    return &claims->second[slot.index()];
  }

  template <typename Visit>
  void for_each_name(const Visit& visit) {
    for (const ListChain& part : catalogue_) {
      for (Piece* name : part.present()) {
        if (name->is_present && name->is_entry()) visit(*name);
      }
    }
  }

  Piece& make(Slot slot, Pointer place, Claim claim) {
    *doubtful_claim(place) = slot.claim = claim;
    slot.self = Pointer::to_block(place.block(), claim.generation());
    slot.owner =
        Owner(slot.owner.list(), slot.owner.kind(), claim, slot.owner.detail()).as_linked();
    Piece& piece = add(slot);
    piece.is_new = true;
    return piece;
  }
  Piece& make_head(List list, const Name& name, Claim claim) {
    ids_have_changed_ = true;
    return make(name.head(list, claim, still_.salt), head_of(list), claim);
  }

  // AC5. A head has nothing that its name does not tell, but for its link.
  void bring_back_head(const Piece& name) {
    const List list = List::of(name.slot.value);
    const Claim* const now = doubtful_claim(head_of(list));
    if (now == nullptr) return;
    const Claim wanted = claim_of_head(list, still_.salt, name.slot.claim.era());
    const auto missed = static_cast<int16_t>(wanted.generation() - now->generation());
    if (missed > 0 || (*now == wanted && head_at(list) == nullptr)) {
      Slot& head = make_head(list, Name::of_entry(name.slot), wanted).slot;
      FARLIST_CHECK(head.headed_list() == list);
      renew_claim_of_head(head);
    }
  }

  void check_name(Piece& name) {
    const List list = List::of(name.slot.value);
    const Piece* const head = head_at(list);
    const bool has_list = head != nullptr
                              ? head->slot.headed_list() == list && !head->slot.link.marked()
                              : pieces_.standing(head_of(list)) == Standing::kLost;
    if (has_list) {
      names_[Name::of_entry(name.slot).text()] = &name;
      named_[list.id] = &name;
      if (head == nullptr && name.is_doubtful) suspects_.insert(list.id);
    } else {
      name.is_present = false;
    }
  }

  // The newest come first, since they have the best right to their names.
  void name_heads() {
    std::vector<Piece*> heads;
    for (Piece& piece : pieces_.all()) {
      const List list = list_of(piece);
      if (!piece.is_head() || piece.is_overwritten || is_catalogue(list)) continue;
      const List part = Name::of_head(piece.slot).catalogue();
      const bool is_in_doubt = piece.is_doubtful || suspects_.contains(part.id);
      if (is_in_doubt && !named_.contains(list.id)) heads.push_back(&piece);
    }
    std::ranges::stable_sort(heads, std::greater(),
                             [](const Piece* head) { return head->slot.claim.era(); });
    for (Piece* head : heads) {
      if (head->slot.owner.doomed() || head->slot.link.marked()) continue;  // The sweep goes on.
      if (is_in_use(*head)) {
        name_or_end(*head);
        continue;
      }
      // Its `create` may have succeeded or failed. If it did succeed, its holder must be told.
      const Name name = Name::of_head(head->slot);
      mending_.suspects.insert(name.text());
      if (!catalogue_[name.part].is_cut_at({name.key, true})) end(*head);
    }
  }

  // AC5
  void name_or_end(Piece& head) {
    const Name name = Name::of_head(head.slot);
    ListChain& part = catalogue_[name.part];
    if (const auto taken = names_.find(name.text()); taken != names_.end()) {
      Piece& rival = *taken->second;
      const bool is_newer = rival.is_doubtful && !rival.is_new &&
                            (!head.is_doubtful || head.slot.claim.era() > rival.slot.claim.era());
      if (!is_newer) return end(head);
      rival.is_present = false;
      const List older = List::of(rival.slot.value);
      named_.erase(older.id);
      if (Piece* const older_head = head_at(older)) end(*older_head);
    } else if (mending_.found.contains(name.text())) {
      return give_name(head);
    } else if (head.is_doubtful && part.proves_absence({name.key, true})) {
      return end(head);
    } else if (part.is_cut_at({name.key, true})) {
      return;  // Its name may be there.
    }
    give_name(head);
  }

  void end(Piece& head) {
    ids_have_changed_ = true;
    suspects_.insert(list_of(head).id);
    head.point_to(Pointer(), Link::kAnonymous);
  }

  void give_name(const Piece& head) {
    const Name name = Name::of_head(head.slot);
    const std::optional<Pointer> place = find_free_slot();
    if (!place) {
      mending_.nameless.insert(name.text());
      return;
    }
    const Slot slot = Slot::of(name.catalogue(), name.entry_for(head.slot.headed_list()));
    Piece& entry = make(slot, *place, far_ahead_of(*doubtful_claim(*place), still_.era));
    catalogue_[name.part].add(entry);
    names_[name.text()] = named_[list_of(head).id] = &entry;
  }

  // It is no place that some list's head may need.
  std::optional<Pointer> find_free_slot() {
    const BlockRange& slots = still_.geometry.slots();
    for (const auto& [home, claims] : still_.claims) {
      for (uint32_t& index = first_free_[home]; index < slots.end; ++index) {
        const Pointer place(home, index, 0);
        if (!slots.has(index) || members_.contains(place.block())) continue;
        if (!claims[index].held() && !claims[index].parked()) return place;
      }
    }
    return std::nullopt;
  }

  // AC5. These entries have outlived both the head and the name of their list.
  void adopt_orphans() {
    std::map<uint32_t, Era> born;
    for (const Piece& entry : pieces_.all()) {
      const Slot& slot = entry.slot;
      if (!entry.is_entry() || entry.is_overwritten || !slot.owner.linked() || slot.link.marked()) {
        continue;
      }
      const List list = list_of(entry);
      const Claim* const claim = doubtful_claim(head_of(list));
      const Piece* const head = head_at(list);
      if (claim == nullptr || (head != nullptr && !head->slot.link.marked())) continue;
      if (entry.is_doubtful && (head != nullptr || slot.claim.era() <= claim->era())) continue;
      Era& era = born.try_emplace(list.id, slot.claim.era()).first->second;
      era = std::min(era, slot.claim.era());
    }
    for (const auto& [id, era] : born) {
      const Claim claim = far_ahead_of(*doubtful_claim(head_of({id})), era);
      const std::string name = fmt::format("found-{}-{}", id, claim.generation());
      make_head({id}, Name::parse(name).value(), claim);
      mending_.found.insert(name);
    }
  }

  void mend(List list) {
    if (is_catalogue(list)) {
      mending_.may_lack_lists = true;
      return catalogue_[head_of(list).home()].relink();
    }
    Piece* const head = head_at(list);
    const bool lives = head != nullptr ? !head->slot.link.marked()
                                       : pieces_.standing(head_of(list)) == Standing::kLost;
    ListChain chain(pieces_, list, lives ? head : nullptr, members_[list.id]);
    if (!lives) {
      for (Piece* node : chain.present()) node->is_present = false;
    } else if (head != nullptr) {
      if (named_.contains(list.id) || is_in_use(*head)) {
        mending_.suspects.insert(Name::of_head(head->slot).text());
      }
    } else if (named_.contains(list.id)) {
      mending_.suspects.insert(Name::of_entry(named_[list.id]->slot).text());
    }
    for (Piece* node : chain.present()) {
      if (node->is_present && is_member(*node)) batches_.finish(*node, mending_.edits);
    }
    chain.relink();
  }

  void write_out() {
    Pointer last_fan;
    for (const Piece& piece : pieces_.all()) {
      if (piece.is_overwritten || !suspects_.contains(list_of(piece).id)) continue;
      if (piece.is_new) {
        mending_.new_slots.push_back(piece.slot);
        continue;
      }
      const Slot& slot = piece.slot;
      if (piece.is_doubtful && piece.is_head() && !is_catalogue(list_of(piece)) &&
          !slot.link.marked()) {
        Slot& head = mending_.new_slots.emplace_back(slot);
        head.link = piece.as_read;
        renew_claim_of_head(head);
      }
      const std::array before{piece.as_read.word(), slot.witness.word};
      const bool is_split = before[0] != before[1] && (piece.was_linked || piece.is_head());
      if (slot.link != piece.as_read || is_split) {
        mending_.edits.push_back({link_of(slot.self), before, slot.link.word()});
      }
      if (!piece.is_present) continue;
      if (!slot.self.is_stone()) {
        keep(piece, slot.address());
      } else if (std::exchange(last_fan, slot.self.fan()) != slot.self.fan()) {
        keep(piece, slot.self.fan().address(still_.geometry.fans()));
      }
    }
    const Standing of_the_count = still_.homes[kCountOfDrops.home];
    if (of_the_count == Standing::kDoubtful ||
        (ids_have_changed_ && of_the_count != Standing::kLost)) {  // X2
      const auto& count = still_.count_of_drops;
      mending_.edits.push_back({kCountOfDrops, count, count[0] + kLeapOfTheDrops});
    }
  }

  // For a present entry, or for a fan's first present stone.
  void keep(const Piece& piece, Address block) {
    const Slot& slot = piece.slot;
    if (const uint64_t owner = slot.owner.word(); !slot.owner.linked()) {
      const uint32_t first = slot.self.is_stone() ? slot.self.stone() : 0;
      mending_.linked_bits.push_back({block, {owner, owner}, slot.owner.as_linked(first).word()});
    }
    if (const uint64_t claim = slot.claim.word(); piece.is_doubtful) {  // AC6
      mending_.edits.push_back({block.word(Slot::kClaimWord),
                                {claim, claim},
                                slot.claim.held_since(slot.claim.era() + 1).word()});
    }
  }

  Still still_;
  Pieces pieces_;
  StillBatches batches_{pieces_};
  absl::flat_hash_map<uint32_t, std::vector<Piece*>> members_;  // By the id of their list.
  std::set<uint32_t> suspects_;                                 // Ids, the catalogue's too.
  std::deque<ListChain> catalogue_;                             // By part.
  std::map<std::string, Piece*> names_;
  absl::flat_hash_map<uint32_t, Piece*> named_;  // The same, by the id that they lead to.
  std::map<HomeId, uint32_t> first_free_;
  bool ids_have_changed_ = false;
  Mending mending_;
};

}  // namespace

Mending plan_mending(Still still) { return Planner(std::move(still)).run(); }

}  // namespace farlist
