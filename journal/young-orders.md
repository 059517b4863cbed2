# Cancelling by what the insert saw

**Problem.** An insert and its cancel made about 13 round trips between them, of which callers waited for 7.5.
The largest part that nobody waited for was the unlink: read the leaf, read the predecessor, two CASes. Yet most
orders are cancelled within 20 ms by the gateway that entered them, which knew all of that a moment ago.

**What was built.** A client notes where each insert went: the entry, its predecessor's link, and the cell of its hint
(`src/list/recent.h`). A cancel of that key swaps the noted links without reading them. It is safe only under the
insert's era (H3), so a note is good for 150 ms. To the nodes it is the insert, going on.

The notes could have gone into the `Handle`. Then a damaged handle could damage a list, where today every handle
is checked against memory, and a cancel by key would gain nothing.

## Guessing costs something when it is wrong

A swap that loses takes two round trips, where a read takes one. So we first guessed only in places that looked
quiet. `packed.toml` on a quiet Intel machine, one run each:

| when to go by the note | round trips of a cancel | of an update, background included |
| --- | --- | --- |
| never | 3.36 | 6.4, estimated |
| both neighbours older than 6 eras | 3.01 | 5.77 |
| both older than 2 | 2.98 | 5.65 |
| the predecessor older than 1 | 2.99 | 5.54 |
| whenever the insert met no rival | 3.11 | 5.37 |
| **always, with a loss made cheap** | **2.84** | 5.46 |

We expected most places to be quiet, and only about a quarter were: a fifth of the orders live long, so the end of
nearly every level in use is young. It was better to drop the prediction and cut the price of being wrong (`OnLoss`):

- The mark's first round trip also reads the primary. That message was the probe of the read that it replaces,
  so a wrong guess costs nothing.
- The unlink does not help when it loses. It has another way, and leaves.
- The hint is erased in the unlink's second round trip. If the cell held something else, as after a split, the
  ordinary search follows. Erasing blindly would be cheaper, and would let dead hints pile up.

With the other changes of `crowded-cores.md`, packed's p99 on a quiet AMD machine went from 606, 754 and 819 µs
to 328, 406 and 459, alternately. The rate flat out did not move.

A wrong guess is not counted among the failed CASes of a report, for the mark or for the unlink. It shows
only in the round trips.

## Not built: leaving out probes

Two of an insert's eight or nine messages are probes (R1). The predecessor's is implied by a CAS in the same epoch. But if that
CAS goes unanswered, it is repeated in the next epoch with a value that a deposed primary may have supplied, so
every failover would need another path through the swap. The successor's probe can go only if generations are taken
never to wrap between a failover and its discovery, which nothing else assumes. Together they are a tenth of the messages.
