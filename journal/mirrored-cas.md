# One word on two machines

**Problem.** A link must survive any one machine, change atomically, and never make one client wait
for another. The nodes cannot help: they know three verbs.

## Options

| option | round trips | why not |
| --- | --- | --- |
| CAS the primary, then write the mirror | 2 | Readers see a value that is on one machine. If that dies, an entry that a walk has shown is gone. Writes to the mirror can also overtake each other. |
| CAS both at once | 1 | Two rivals can each win one copy, and someone has to decide and undo. |
| CAS the backups, and losers wait for the winner (FUSEE) | 2-3 | A winner that pauses stalls its losers, which is what we set out to avoid. |
| Consensus on three copies | 2 | Half as much memory again, and reads need a majority. |
| **Mirror first, then primary, and losers help** | 2 | Kept. |

These were weighed on paper and by earlier models; only the last was built.

## What it costs

A lone cancel is one read and the two CASes: 3.11 round trips on average in `lone.toml`, the rest being
the tenth that go by key. Every trusted read also sends an empty chain to the mirror (R1). Those
probes are 4 of the 24 chains that an insert and its cancel take. We looked at dropping the ones that a
CAS follows. It is sound only if the CAS runs in the epoch of the read, and a CAS in doubt is repeated
in a later one. One rule without exceptions seemed worth more than the messages.

Helping is rare, since the winner is nearly always quicker: in one run of `storm.toml`, 508,000 lost
CASes led to 24,000 helps that took effect. The helping round trip is not wasted, though. It also reads
the winner's entry, which the loser needs next.

## Doubt

A CAS without an answer may land later, so looking cannot settle it (M3). `Memory::swap` repeats it in
the current epoch under the original era. That leaves two cases that the starting design calls `unknown`:

- **The word has moved on.** For a mark that is a plain loss, since a mark is final and is signed
  (`pointers.md`). For an insert, the CAS can no longer land, so now looking does settle it: the entry
  was linked if it is in the list or is marked. On a busy link this is the usual case in a failover.
- **The era has expired**, after some 300 ms without the home. This one stays `unknown`.

## A trap

M6 wants the deciding word read on the mirror before `absent` or `exists`. It is tempting to let the
probe do that, for free. But the two reads of one round trip are not ordered. The mirror may be read
first and look *older*, and a hinted slot may even be read in two different uses. Helping from that would
roll the primary back. So `confirm` is a round trip of its own, paid only by those two answers and by
`find`.

We fell into another. `settle` first repeated search and `confirm` until the link stood still between
them. Next to the end of a busy price level it never does. With a round trip of 3 ms, a cancel that was to end in
`absent` could retry until its deadline. But M6 is only about a change that was half done *before* the call, and such a
change holds its link still. So one look is enough, and with 6 gateways flat out the longest cancel
went from 393 round trips to 22. We thought that this also explained the cancels of 3,000 round trips
with 16 gateways flat out. It did not; see [second-design-figures.md](second-design-figures.md).

## The second design: both copies at once

Everything above describes the first design, which plain words such as claims still use. Links now take the option that
the first table dismissed. The CAS goes to both copies in one round trip, and the mirror alone picks the winner. So the
primary's CAS is only the old second step, sent early, and "someone has to decide and undo" comes down to copying the
mirror's value over a loser's. The rules are V1 to V7 in [rules.md](../docs/rules.md). They come from a study that had
model-checked them, and [data-path.md](data-path.md) has what they gain.

The study offered more than we built.

| the study's rule | why not |
| --- | --- |
| A *sure* bit in the link, so that a reader needs only one copy | Our readers already sent an empty chain to the second copy (R1). Letting that chain read two words gives the same knowledge for 16 bytes a slot, and saves a bit, a CAS for each change and a second round for walks. |
| Write the new entry in the same chain as the link | It needs four more rules, one of which bends E3, and it saves a round trip only when the write cannot share one with the search. With claims that share the search's round trips ([slots.md](slots.md)) it nearly always can. |
| A drawn ticket, so that any cancel can recognise its own mark | It needs a word of the slot and a CAS before every cancel by key. The mirror's late reply proves most wins without it (V5). |
| Settle a CAS that only one copy refused for its age | Not built. Such a call ends `unknown`, which is true but unhelpful. A call that has lost races avoids that by starting a new attempt before its last era ends. |

### What a review found

The simulator passed 30,000 schedules, and then a reader who had not written the code found five faults in it.

| fault | mended by |
| --- | --- |
| A mark on the primary alone, in a home that was otherwise idle, was never settled, because only the mirror's chain told the sweep of a change. The entry stayed in walks until some later failover took it away. | Both chains note the change. |
| A call that was refused while its claim was half done left the slot to the sweep: 807 slots after 1,000 `replace` calls that answered `absent`. | It completes the claim and retires the slot. |
| A reader that polls a key made a writer lose every time, if the writer's way to the mirror was the slower one (V4). A cancel starved for 888 ms. | After one such loss the writer goes to the mirror first. |
| Parking a slot only at its last generation left a hole, which a stale hint could lead an attempt through. | It is parked twice in each cycle (E6). |
| A mark could enter a new segment of versions without the guard (E5). | Marks are guarded too. |

A sixth came from running one story with more timings. The age of an attempt was looked at after a lost CAS, but the
search that follows could outlast the era, and an insert then ended `unknown` on a healthy cluster in 3 of 101 timings.
The age is now looked at just before the next CAS, and none of 151 timings fails.

Our first story for the starved writer went on failing after the fault was mended. It held the writer's messages back by a
means that never answers them, so `unknown` was the right answer to it.
