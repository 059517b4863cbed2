# A list that had lost a part used up the memory of all others

**How it showed.** A queue had some entries in a lost home, and its head and tail in sound ones. Its inserts and cancels went on answering `ok`, but once the cancels had
passed the lost stretch no slot came back. In the end every list answered `full`, for good. A tester of the core found it.

**Cause.** A cancel finds its entry by a hint, but the unlink needs an unmarked predecessor. For the first entry behind the stretch that is lost, and each later one has only
marked entries between it and the loss. Inserts at the tail have a predecessor, and kept taking slots.

**Fix.** The unlinker or the sweep, when it meets the loss, *closes* the list by a bit in its head (H8, `list/closer.h`). Inserts and replaces then answer `lost`. Cancels, finds and walks go on.
The bit is shared, since the client that inserts need not be one that cancels. The stranded slots are not retired: an entry without a hint may still lead to them.

**Cost.** The layout version is 11. A closed list refuses entries even where it could hold them, and never opens again. The slots that it has stranded stay under `awaiting_reuse`.
While a cluster has a lost home, or a node that has ended and has no successor, a client's first update in a list and every 65th take a round trip more. If the head's home is silent they wait a timeout, which can use up a deadline of 20 ms. Elsewhere nothing changes.

**What remains.** A client takes up to 64 slots before it looks again. Lists that were never closed, and clients that never looked, were [mended later](lost-list-never-closed.md).

**A tester of the fix** found that a gateway from before the loss stranded up to 24,000 slots in a closed list. It looked only once it had heard of the loss, and it kept away
from the homes of the retired nodes, so it never did. It now also looks while it knows of a node that has ended. To learn of that, clients now
reread the nodes' records from the embedded directory too, as they did from etcd.

**Test.** `LostList.H8_*`.

The tester's case was repeated three times with that, and left at most 31 slots stranded.
