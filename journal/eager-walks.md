# Eager walks

**The problem.** On 200 machines, checkers with one walk in flight got 5M to 7M of their 10M entries a second ([slow machines](slow-machines.md)). Harlow's mean walk has 4,600 entries, and so may take 275 ms.
The aim was to halve a walk's time. **It fell by three to four tenths on busy lists, and by a tenth on quiet ones.**

All figures are from the wind tunnel, with `--round-trip-ms 24 --jitter 0.8 --slow-machines 1 --slow-ms 40`, and with a temporary log of every step. A list of rank r is `--busiest 1` with its depth and rates divided by r.
A run has 33 to 99 walks, and equal scenes differ by a fifth.

## Where the time went

We had guessed at small first windows. But the floor asks for the whole list, and even the longest is one window. A step of the walker [in patches](walks-in-patches.md) took 60 ms, at a round trip of 24.

| rank | share of the walks | listing the leaves, ms | steps | in all, ms |
| --- | --- | --- | --- | --- |
| 1 | 6% | 157 | 16.8 | 1,176 |
| 10, for 2 to 70 | 21% | 128 | 9.2 | 663 |
| 200, for up to 500 | 11% | 24 | 7.2 | 477 |
| quiet, and never seen before | over 50% | 59 | 2.2 | 132 |

We traced each walk's last read back to its causes. The usual path is leaf, spine, rib, entry, and that entry again, since it lacked its linked bit or its link was not decided.
The others are chains of entries or fans without hints, and the confirming of marked fans (H11). A quiet list takes head, branch, leaves and entries. Each read needs the one before.

## What we chose

From a round trip of about 3 ms on, a batch of more than 64 entries is *eager*. No rule changes, and `walk_patches.cc`, which decides every answer, is untouched.

| each added to those above | its gain |
| --- | --- |
| **A step begins when some flights have landed,** at most four times in a round trip while many are out. A path then takes the sum of its own delays, and not of the slowest's. | 12% to 18% if the list's head is on the slow machine, and 23% to 31% with no such machine |
| **Stones that are read again land apart.** Their fan used to stop all other patches meanwhile. It takes new links only for the stones that were asked for, and reads no long stretch between two. This is so on every link. | No time; 0 to 2% of the bytes |
| **Glimpses.** Both copies send an entry's link, so the first answer is a hint of the next node. | 12% to 15% if the head is on the slow machine |
| **A young entry in a gap is read again at once,** and not when a patch comes to it. | 1% to 3% |
| **Leaves have flights of their own,** since they need one copy. | 8% on quiet lists, along with the first row |
| **Branches are read as flights,** if all below them is wanted. | 3% to 11%; one run of three was slower |
| **A list that has outgrown its only leaf** is usually walked in one window, and not two. | 15% at rank 1,500 |

On fresh seeds, before and after:

| rank | mean ms | bytes an entry |
| --- | --- | --- |
| 1 | 999 → 613 | 403 → 392 |
| 20 | 527, 595 → 356, 398 | 726, 664 → 605, 692 |
| 200 | 318, 403 → 213, 252 | 716, 746 → 686, 839 |
| 1,500 | 234, 244 → 206, 209 | 281, 249 → 456, 232 |
| quiet, on earlier seeds | 133 → 122 | 163 → 164 |

Weighted by Harlow's shares, we estimate that the mean walk fell from about 320 ms to 230. That is no measurement of the whole floor.

**The cost** is messages and cycles. A long walk takes five times as many steps, each of which goes through its patches, and sends about 1,000 to 2,000 messages to 64 nodes. Its cycles were not measured.
`Cost::round_trips` counts an eager walk's *laps*, which are its time in the client's usual round trips.

## What failed

- **A failed flight that ended a step.** One to a suspected node fails at once, and the walk then spun and grew without ever waiting. The narrow simulator found it, whose long walks are nearly all eager.
- Thirty steps in a round trip gained at most a tenth over three, for three times the steps.
- Never being frugal cost up to 10% more bytes for 1% of the time. Asking for the era at once (H6) gained 0 to 3%.
- Our first scenes all had the list's head on the slow machine, by the chance of its name. That doubles the time of a short busy list, and is in the first table. The last has another machine slow.

**Not built:** remembering a list's pages or its last walk. A checker returns to the busiest list every ten seconds, and to rank 10 every hundred, by when the fans are gone.
Hints for ribs would save one read in five, at the gateways' cost.

## A round trip of 150 ms

On loopback, with that delay in every reply and the default deadline, 24 creates took 0.8 to 1.5 s, and six walks of 5,000 entries succeeded. So did all calls of one distant client in the simulator, on a steady link.
In the tunnel, with all clients that far, lists of rank 10 and 100 had 3 failed walks before, and none now.

With the simulator's jitter, whose round trips are anything up to 1.2 s, four creates of six failed, and two long walks of six. A client [asks for eras](bugs/distant-client.md) by its quickest recent reply,
which was then often 11 to 45 ms, so its attempts expired. We did not make it ask by the mean: one slow machine among 200 would then lengthen everybody's eras, which [used up the fans](slow-machines.md).

## On a crowded host

A round trip there also lasts over 3 ms, so walks become eager, although it is cycles that are short. In three alternating runs of `harlow.toml` for 4 s, on 32 quiet cores, checkers got 4.23M, 4.72M and 3.99M entries a second,
and 6, 0 and 1 walks failed. With no walk eager they got 4.84M, 5.05M and 4.80M, and none failed.

So a client whose nodes are all on its own machine now makes no eager walks, unless the cluster simulates a latency of a millisecond or the client finds its link slow as it connects.
The transport would not tell: a crowded host may use TCP, and a simulated latency may use shared memory.
