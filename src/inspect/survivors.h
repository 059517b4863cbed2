#pragma once

#include <map>
#include <string>

#include "base/answer.h"
#include "farlist/types.h"

namespace farlist {

class Observer;

struct Survivors {
  std::map<std::string, List> lists;
  bool all_read = false;  // Of the homes that are not lost. Otherwise there may be more.
};

// Finds the lists of a cluster whose catalogue cannot be walked, by reading every slot of every
// home that answers. A list's name is both in its head and in the catalogue, so either will do.
Answer<Survivors> find_surviving_lists(Observer& observer);

}  // namespace farlist
