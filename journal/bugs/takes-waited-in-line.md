# Takes waited in line without need

**Found by.** A tester of the fix for [the retry storm](takes-raced-each-other.md).

**How it showed.** At a round trip of 20 ms, a gateway that made 100 takes a second got `unavailable`, though none found a price within its limit. In full memory, whole takes failed behind partial ones that waited for a slot.

**Cause.** That fix began each of a client's takes of a list only once the last had ended.

**Fix.** Takes begin side by side. Only one that has lost a race, and sees another entry to take, joins the line (O3). It leaves before it waits for memory. If the first finds nothing to take, it sends away those that would find nothing either. Takes that wait use up no room in the window of calls.

Finds of one key have no such cap, since all that wait share one search.

**Cost.** Takes that are open together have no order, as in 0.1.0. Each may lose a CAS before it joins the line.

**Test.** `TakeLine.*`. The story of a thousand takes demanded that none loses a CAS, which only a line for all can give. It now allows two for each take.
