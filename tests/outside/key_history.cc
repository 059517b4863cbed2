#include "key_history.h"

#include <algorithm>
#include <utility>

namespace outside {

std::optional<size_t> KeyHistory::begin(const Claim& claim) {
  const bool looks = !claim.after;
  const auto fits = [&](const Story& story) { return claim.fits(story.value); };
  if (stories_.empty()) return std::nullopt;
  Tickets earlier;
  for (size_t other = 0; claim.client != nullptr && other < open_.size(); ++other) {
    if (!open_[other] || looks_[other] || doubts_[other]) continue;
    earlier.set(other, open_[other]->client == claim.client);
  }
  if (looks && earlier.none() && std::ranges::all_of(stories_, fits)) return std::nullopt;
  if (!looks) ++updates_begun_;

  const size_t ticket =
      std::ranges::find(open_, false, &std::optional<Claim>::has_value) - open_.begin();
  if (ticket == open_.size()) open_.emplace_back();
  open_[ticket] = claim;
  earlier_.resize(open_.size());
  earlier_[ticket] = earlier;
  looks_.set(ticket, looks);
  doubts_.set(ticket, claim.doubtful);
  for (Story& story : stories_) story.placed.set(ticket, looks && may_place(story, ticket));
  return ticket;
}

bool KeyHistory::end(size_t ticket) {
  if (stories_.empty()) return true;
  std::vector<Story> queue = std::exchange(stories_, {});
  std::vector<Story> tried = queue;
  for (size_t next = 0; next < queue.size(); ++next) {
    const Story story = queue[next];
    if (story.placed[ticket] || doubts_[ticket]) {
      Story kept = story;
      kept.placed.reset(ticket);
      add_unless_covered(stories_, kept);
    }
    if (story.placed[ticket]) continue;
    for (size_t update = 0; update < open_.size(); ++update) {
      if (!open_[update] || looks_[update] || story.placed[update]) continue;
      if (!may_place(story, update)) continue;
      const Story longer = after_update(story, update);
      if (add_unless_covered(tried, longer)) queue.push_back(longer);
    }
  }
  open_[ticket].reset();
  for (Tickets& earlier : earlier_) earlier.reset(ticket);
  return !stories_.empty();
}

std::optional<uint64_t> KeyHistory::steady_value() const {
  const auto updates = [](const std::optional<Claim>& claim) { return claim && claim->after; };
  if (stories_.empty() || std::ranges::any_of(open_, updates)) return std::nullopt;
  const uint64_t value = stories_.front().value;
  const auto agrees = [&](const Story& story) { return story.value == value; };
  return std::ranges::all_of(stories_, agrees) ? std::optional(value) : std::nullopt;
}

bool KeyHistory::may_place(const Story& story, size_t ticket) const {
  return open_[ticket]->fits(story.value) && (earlier_[ticket] & ~story.placed).none();
}

// A look changes nothing, so it is never wrong to place it at the first instant that fits.
KeyHistory::Story KeyHistory::after_update(Story story, size_t ticket) const {
  const Claim& claim = *open_[ticket];
  story.value =
      claim.takes != 0 && claim.takes < story.value ? story.value - claim.takes : *claim.after;
  story.placed.set(ticket, !claim.repeats);
  for (size_t look = 0; look < open_.size(); ++look) {
    if (open_[look] && looks_[look] && may_place(story, look)) story.placed.set(look);
  }
  return story;
}

bool KeyHistory::add_unless_covered(std::vector<Story>& stories, const Story& story) const {
  const auto covers_it = [&](const Story& other) { return covers(other, story); };
  if (std::ranges::any_of(stories, covers_it)) return false;
  std::erase_if(stories, [&](const Story& other) { return covers(story, other); });
  stories.push_back(story);
  return true;
}

// Whether `one` can go on in every way that `other` can: it differs only by having satisfied more
// looks, or spent fewer doubtful updates.
bool KeyHistory::covers(const Story& one, const Story& other) const {
  return one.value == other.value && (one.placed & ~other.placed & ~looks_).none() &&
         (other.placed & ~one.placed & ~doubts_).none();
}

}  // namespace outside
