// What every client asked and was told, and the check of that against the promises.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "farlist/types.h"
#include "sim/linearizability.h"
#include "sim/network.h"

namespace farlist::sim {

class History {
 public:
  // A key of a list. A list's name counts as a key of its part of the catalogue.
  using Subject = std::pair<uint32_t, Key>;
  struct Call {
    ProcessId process;
    Subject subject;
    Step step;
    bool counts = true;
    bool is_update = false;
    // A take has no key until it ends. If it never does, it may have changed any key that its
    // process has marked meanwhile.
    bool has_key = true;
    // Of a cancel or a remove: the earliest moment at which it may find its key absent. That can be
    // before the end of an earlier call which has left the key absent. Its place in the order is
    // then right behind that call, where the key is absent too (O1).
    std::optional<Moment> absent_from{};
  };
  // One batch of a walk, which claims to be all there was from `from` to just before `until`.
  struct Walk {
    ProcessId process;
    List list;
    Moment began;
    Key from;
    std::optional<Key> until;
    std::vector<Entry> entries;
    Moment ended = 0;
  };

  explicit History(Timeline& timeline) : timeline_(timeline) {}

  // An update is in doubt until it ends in one of the ways below.
  Call& begin(ProcessId process, Subject subject, uint64_t before, std::optional<uint64_t> after);
  // Says that the call, which has just begun, is to come after its process's earlier ones for the
  // key, even those that are open or in doubt (O1, O2). Gives whether any is open.
  bool keep_in_order(Call& call);
  void took_effect(Call& call);
  void only_saw(Call& call, uint64_t value);
  void failed(Call& call, Error error);
  // Says what became of a call that had failed with kUnknown.
  void resolved(Call& call, bool took_effect);
  void walked(Walk walk);
  // A call that ends now has found one of these keys present.
  void saw_one_of(ProcessId process, Moment began, std::vector<Subject> subjects) {
    sights_.push_back({process, began, timeline_.moment(), std::move(subjects)});
  }

  // The process's open calls will never end.
  void abandon(ProcessId process);
  // A change of a link that was sent at `sent` has now won on a mirror.
  void landed(ProcessId process, Moment sent);
  // The same for an entry's mark, on either copy. The entry is not known if its home is out of
  // sight.
  void marked(ProcessId process, Moment sent, std::optional<Entry> entry) {
    marks_.push_back({process, sent, entry});
  }

  // Fails the timeline if some answer was wrong.
  void check();

 private:
  struct Mark {
    ProcessId process;
    Moment sent;
    std::optional<Entry> entry;
  };

  struct Sight {
    ProcessId process;
    Moment began;
    Moment ended;
    std::vector<Subject> subjects;
  };

  void check_sights(const std::map<Subject, std::vector<Step>>& steps);
  void check_batches(const std::map<Subject, std::vector<Step>>& steps);
  void leave_convoy(Call& call);
  void add_walk(const Walk& walk, std::map<Subject, std::vector<Step>>& steps);

  Timeline& timeline_;
  std::deque<Call> calls_;
  std::vector<Call*> doubts_;
  // The open calls that are kept in order, oldest first.
  std::map<std::pair<ProcessId, Subject>, std::vector<Call*>> convoys_;
  std::vector<Walk> walks_;
  std::vector<Mark> marks_;
  std::vector<Sight> sights_;
};

std::string show(const Key& key);
std::string show(List list);

}  // namespace farlist::sim
