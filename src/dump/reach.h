// Tells a list that is out of reach from one whose walk was only slow.
//
// A failed walk cannot tell which it is, since walks load the link. So a dump first asks each home
// for one word, while nothing else is on the link, and then *writes off* those that do not serve. A
// call that meets such a home fails at once. If it does so again without the index, a link of its
// list leads there.
#pragma once

#include <vector>

#include "client/engine.h"

namespace farlist {

// The homes that are not lost, and do not serve within a deadline, by rising number. This may leave
// repairs running, which load the link until the client ends.
std::vector<HomeId> homes_out_of_reach(Engine& engine);

// The client will not wait for these homes. Nor will it stop any home to repair it: the copying
// would clog its link, and a sound home would stay out of reach if it could not finish.
void write_off(Engine& engine, const std::vector<HomeId>& homes);

// Like the calls of AsyncClient, but these read nothing except the nodes that links lead to.
Task<Result<List>> open_without_index(Engine& engine, Name name);
Task<Result<void>> advance_without_index(Engine& engine, Cursor& cursor, size_t limit,
                                         std::vector<Entry>& out, Vigil& vigil);

}  // namespace farlist
