# A queue behind an unproven home used up the memory of all lists

**How it showed.** A tester of the operator's tools crashed two of eight machines, and restarted them. While the homes waited for `accept`, a gateway went on trading in a queue
whose old entries were in one of them. Each cancel answered `ok` and stranded a slot, until inserts into sound lists were `unavailable` too.

**Cause.** That of [a list that has lost a part](lost-list-eats-memory.md): an unlink needs an unmarked predecessor. But these unlinks end `unavailable` and not `lost`, so nobody closed the list.
Nor may it be closed, since it is whole again once the last copy is accepted.

**Fix.** Whoever fails to unlink, and whose fresh search then meets an unproven home, *blocks* the list (H9). It notes that home and its epoch in the list's head. A client that has seen the note
reads a word of that home before it takes a slot, so its insert is `unavailable` for just as long as the home is. Either verdict begins a new epoch, so nobody has to take the note away.

**Cost.** The layout version is 12. A blocked list refuses inserts and replaces even where it could hold them. A client that has once heard of an unproven home looks at heads as one does that
has heard of a loss: a round trip more for its first update in a list, and for every 65th.

**What remains.** A client takes up to 64 slots before it looks again, or about a thousand if it has not heard of any unproven home. If the head itself is in an unproven home, nothing can be noted there.
New clients cannot use such a list, but one that knows a tall index of it goes on inserting unless it also cancels there. A list in which no cancel succeeds strands nothing, and grows like any other.
Machines that are only silent block no list. They [stop reuse everywhere](unproven-home-stops-reuse.md) anyway, which is a known issue.

**Tests.** `BlockedList.H9_*`.
