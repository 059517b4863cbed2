#include "list/core/glance.h"

namespace farlist {

void Glance::add_to(Round& round) {
  if (!settled_) round.read_each(link_of(node_), 1, 0, &witness_.word, &link_);
}

void Glance::absorb(const Round& round) {
  if (!settled_ && !round.has_failed() && witness_.settles(link_.word())) settled_ = link_;
}

}  // namespace farlist
