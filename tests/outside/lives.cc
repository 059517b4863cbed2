#include "lives.h"

#include <algorithm>

namespace outside {

void Lives::hear(const Call& call) {
  Life& life = lives_[call.life];
  const bool done = call.answer == Answer::kOk;
  if (is_definite(call.answer)) life.served_ns = std::max(life.served_ns, call.began_ns);
  if (done && (call.verb == Verb::kCreate || call.verb == Verb::kOpen)) {
    life.known_ns = std::min(life.known_ns, call.ended_ns);
  }
  if (!done && call.answer != Answer::kUnknown && call.answer != Answer::kNone) return;
  if (call.verb == Verb::kCreate) creates_.push_back(call);
  if (call.verb == Verb::kDrop) drops_.push_back(call);
}

void Lives::conclude() {
  for (auto& [number, life] : lives_) {
    for (const Call& drop : drops_) {
      const uint64_t ended_ns = drop.answer == Answer::kOk ? drop.ended_ns : kNever;
      if (ended_ns >= life.served_ns) life.doomed_ns = std::min(life.doomed_ns, drop.began_ns);
      if (drop.began_ns > life.known_ns) life.gone_ns = std::min(life.gone_ns, ended_ns);
    }
  }
}

std::optional<std::string_view> Lives::objection_to(const Call& call) const {
  const Life& own = lives_.at(call.life);
  const bool denied = call.answer == Answer::kNoSuchList;
  if (is_definite(call.answer) && call.began_ns > own.gone_ns) return "a dropped list answers";
  if (!is_by_name(call)) {
    if (denied && call.ended_ns < own.doomed_ns) return "nobody had dropped this list";
    return std::nullopt;
  }
  if (call.answer == Answer::kExists && !may_be_taken_during(call)) return "no list had this name";
  for (const auto& [number, life] : lives_) {
    const bool stood = life.known_ns < call.began_ns && call.ended_ns < life.doomed_ns;
    const bool gave_another = call.answer == Answer::kOk && call.life != 0 && call.life != number;
    if (stood && (denied || gave_another)) return "the name had a list that nobody had dropped";
  }
  return std::nullopt;
}

bool Lives::may_be_taken_during(const Call& call) const {
  return std::ranges::any_of(creates_, [&](const Call& create) {
    return create.began_ns <= call.ended_ns && lives_.at(create.life).gone_ns >= call.began_ns;
  });
}

}  // namespace outside
