# Accepting a copy that may be stale

## The problem

`accept --last-copy` let an old copy of some homes serve beside the current copies of all others. A list crosses homes, so its old and new links did not fit: they led to free slots, skipped entries, or left
unmarked entries outside the list, behind which a hint could then lose later inserts too. The operator was told to run `check`, which could only report that.

## Options

| option | why not, or why |
| --- | --- |
| Only name the lists, and have the operator restore them | A damaged list can be neither walked nor dropped, so that needs a new cluster. |
| Copy each suspect list into a new one | The catalogue is a list too, and needs mending anyway. Every `List` that a gateway holds would end. |
| Mend while clients trade | Each stretch of sound nodes keeps its first node and its last pointer, so writing only to the doubtful homes is almost enough. But a scan can miss a pointer that moves, and a pointer to a stone would need a forged fan. Argued, not built. |
| **Close the cluster, plan in a pure function, apply by CAS** | Chosen. `down --save` already closes homes. The price is a stop of all calls, in a cluster that has just lost two machines. |

The rules are AC1 to AC6 of [the repair](../docs/rules/repair.md#accepting-last-copies-srcmending). If all copies are current, the plan only unlinks marked nodes, finishes changes that were half done, and renews claims.

## What the simulator found

`Accepting.*` runs twelve tasks of three traders, a registrar that creates and drops lists, and a janitor. Any set of homes then keeps one copy, each of its own age of up to some seconds. One in five runs also loses a home.
Clients pause across the acceptance, and one command in three stalls at a random step while another does it all. The first plan passed 24 seeds, and then failed about one in twenty of the next few thousand:

| what went wrong | the mend |
| --- | --- |
| A client that had dropped a list in the lost copies retired its head, which was in use again. Renewing the claims of entries had been foreseen, but a head's birth is made of its claim. Checking the mark in the quarantine left a window, and the stories met it. | The head's salt makes up for the new claim (AC6). |
| A head or a name that the plan made got the very claim of a use that the copy had missed, and was retired by that one's owner. | Its generation leaps. |
| A head without its linked bit and its name was freed while its creator traded in it. | It is ended, so its holder is told. |
| A second run did not name a list that the first had already mended. | Names are printed before any change. |
| A second run took the first one's marks for the sign that a fan had been linked. | A mark alone is no such sign. |
| A client unlinked a whole run that it remembered, of which the last entries were present again. | No marked node stays in a suspect list, which also deleted code. |
| A name in a lost home was passed over, and its list was then unknown and not `lost`. | The head gets a new name unless the link at that place still leads into the loss. |
| A run that was killed while it reopened the cluster blocked the next. | The next finishes the reopening. |

After those, 19,200 runs with stale copies and as many with current ones passed. On the real program, three runs of four machines named 15 to 22 of 60 lists, of which 1 to 3 had lost updates, and `check` found only the lost homes.

Not simulated: the narrow engine, a home with a fallback (the command refuses to change one), and doubtful homes without a free slot for a name (it says so, and leaves the list unnamed).

## What cannot come back

Let a home have copies on A and B and its standby on C. A client is cut off from A and fails the home over to B and C, which [writes nowhere else](bugs/accepted-copy-admits-old-attempts.md#why-accept---last-copy-can-still-undo-updates).
It makes an update U whose words all lie in that home, and dies with B and C. Compare that with the run in which it makes no update, or another such one. A, every other home, the directory and every living process are the same in all these runs.
So whatever `accept` does is the same too, and it is wrong in all but one. To tell them apart, each batch of updates would have to be written somewhere beyond B and C before its acknowledgement, and with three machines that is etcd.

Each part of the remainder is such a U:

- **An insert, cancel or replace.** A new entry takes a slot in its leaf's home, and a small list lives in the home of its head.
- **A create or a drop.** The head, the name and the name before it can share a home. A drop also raises a count, which does not say which list it was. So a list that was created meanwhile cannot even be named.
- **Whose an entry is.** Dropping a list, creating another in its slot and inserting there leaves in other homes what clearing the first and inserting into it would leave. So such entries go to the old list, which is named.
- **Whether an entry without its linked bit was linked.** Only the link before it tells an acknowledged insert from one that lost its race and gave up. If that link was in the lost pair, both look alike.
  The bit follows within milliseconds unless its client stops, so this reaches inserts from just before the copy fell behind. The other way round, a CAS that reached only A shows an insert that B and C then made fail.

Naming cannot be narrower either: a list with any node in the home, or any link into it, has some U that leaves no trace.
