# A stalled `retire` gave up a node that had woken

**Who found it.** A tester of the machines' life cycle.

**How it showed.** `retire` of a paused node was itself paused after its checks. The node woke and served, and the other machine lost power. `retire` went on, exited with 0, and every list was gone.

**Cause.** Nothing tied the fence to the silence that had been judged. A node beats in its witnesses' ledgers, so it can wake and serve while its record in etcd stays the same.

**Options.**

| option | outcome |
| --- | --- |
| Check again just before the fence | Not enough. The stall can come after any check. |
| Guard the fence by the node's answer to the roll call | Not enough. A node that wakes without etcd serves, and does not answer. |
| Swap the fence in for the very beat that was judged | Unsafe. One witness that the node does not reach would take it, and would stop the node later. |
| **A summons in the ledgers** (L10) | Kept. |

**Fix.** A fence reads the lease's record, sets a bit in a quorum of ledgers, judges the node, and then writes the record if its version is the same. A node that finds the bit must rewrite its record before that witness counts again.
So either the fence fails, or the node learns of it and serves nothing. That holds for a `retire` that stalls or is killed after its write too.
An heir that retires its last process, and `recover --give-up-data`, use the same fence. The way out for a node that cannot be fenced, and that no home needs, now checks its silence after announcing an heir, which a node that wakes takes back.
An heir's taking of an id had no such flaw, by reading: its write depends on that announcement.

A partner that dies during the stall, while the node stays silent, is still a loss. It is the same as one that dies just after the retirement.

**Cost.** A fence takes about a second more. A node that wakes after a summons serves only once it has reached etcd, even if the `retire` was killed or refused. A notch has 19 random bits instead of 20.

**Test.** `test_a_stalled_retire_*`, and `Lease.L10_*`.
