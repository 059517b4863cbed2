// The shell's commands in flight, filed so that those which bear on another command are found
// without a look at the rest.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

#include "cli/request.h"

namespace farlist::cli {

// A Command has a `request`. Most are *plain*: their call is for one key, and has been made. Two
// plain ones never hold each other up.
template <typename Command>
class InFlight {
 public:
  // It may be filed already.
  void file(const Command& command, bool has_called) {
    remove(command);
    const Request& request = command.request;
    if (bears_on_all_lists(request)) {
      on_all_.insert(&command);
    } else if (has_called && has_one_key(request)) {
      OfList& list = lists_[request.list];
      list.plain.insert(&command);
      ++list.plain_by_key[key_of(request)];
    } else {
      lists_[request.list].others.insert(&command);
    }
  }

  void remove(const Command& command) {
    on_all_.erase(&command);
    const auto found = lists_.find(command.request.list);
    if (found == lists_.end()) return;
    OfList& list = found->second;
    list.others.erase(&command);
    if (list.plain.erase(&command) != 0 && --list.plain_by_key[key_of(command.request)] == 0) {
      list.plain_by_key.erase(key_of(command.request));
    }
    if (list.plain.empty() && list.others.empty()) lists_.erase(found);
  }

  // Whether `test` holds for any that may bear on `next`. If that has one key, the plain ones are
  // left out.
  template <typename Test>
  bool any_beside(const Request& next, const Test& test) const {
    const auto any = [&](const Commands& commands) {
      return std::ranges::any_of(commands, [&](const Command* one) { return test(*one); });
    };
    const auto any_in = [&](const auto& list) {
      return any(list.second.others) || (!has_one_key(next) && any(list.second.plain));
    };
    if (any(on_all_)) return true;
    if (bears_on_all_lists(next)) return std::ranges::any_of(lists_, any_in);
    const auto found = lists_.find(next.list);
    return found != lists_.end() && any_in(*found);
  }

  // Those of the ones left out that have the key of `next`.
  size_t plain_with_key_of(const Request& next) const {
    const auto list = lists_.find(next.list);
    if (!has_one_key(next) || list == lists_.end()) return 0;
    const auto found = list->second.plain_by_key.find(key_of(next));
    return found != list->second.plain_by_key.end() ? found->second : 0;
  }

 private:
  using Commands = absl::flat_hash_set<const Command*>;
  using Words = std::tuple<int64_t, uint64_t, uint64_t>;
  struct OfList {
    Commands plain;
    absl::flat_hash_map<Words, size_t> plain_by_key;
    Commands others;
  };

  static Words key_of(const Request& request) {
    return {request.call.key.price, request.call.key.time, request.call.key.id};
  }
  static bool has_one_key(const Request& request) {
    return request.reach() == Reach::kKey && request.form->call != FARLIST_MOVE &&
           request.other.empty();
  }

  Commands on_all_;
  absl::flat_hash_map<std::string, OfList> lists_;
};

}  // namespace farlist::cli
