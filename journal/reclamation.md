# Reusing memory behind a paused reader

**Problem.** A cancelled order's slot may be reused only when no traversal can still reach it. Harlow
frees a million slots a second, and any of its 1,000 processes may stop for as long as it likes, or
die. Nobody can tell which of the two has happened.

## Options

| scheme | what a reader does | what a paused reader costs |
| --- | --- | --- |
| plain epochs | announces the epoch once for each walk | all reuse stops, for everybody |
| hazard pointers | announces each entry, and then reads the link to it again | two slots, for ever if it has died |
| expiring eras (kept) | sends its era with each chain; a node refuses one below its floor | nothing: it is refused, and goes on from its last key |

`bench/reclamation.cc` runs farlist, and a small model of each of the other two, on the simulated
cluster with the same mirrored words. The list has 1,000 entries. A writer replaces the first entry
1,000 times a second, and one reader is stopped three round trips into a walk. Garbage is the most
slots at any time that have left the list and cannot be used yet. These are counts in virtual time,
the same on any machine.

| scheme | round trips a hop | garbage, no reader | reader paused 1 s | 10 s |
| --- | --- | --- | --- | --- |
| expiring eras, by links alone | 1.048 | 388 | 389 | 390 |
| expiring eras, with hints | 0.013 | 387 | 385 | 390 |
| plain epochs | 1.004 | 79 | 1004 | 10005 |
| hazard pointers | 2.001 | 39 | 40 | 41 |

The models are flattered. They have one writer, who owns every free slot and frees them in batches
of 40, and one reader. With 1,000 processes each scan would read 1,000 or 2,000 announcements, and
somebody would have to decide when a silent one's may be ignored, which is a clock.

## What we chose, and what it costs

Plain epochs walk as fast as we do, and their garbage grows by one slot for each cancel for as long
as the pause lasts: at Harlow's rate, 64 MB a second. A reader that has died stops reuse for good.
That breaks the fourth promise.

Hazard pointers keep the least garbage, and double the wait for every hop: the announcement must be
on both machines before the link is read again. They could announce a whole batch of hinted slots at
once, but that turns each read of a walk into two writes besides, and we did not model it.

Expiring eras cost no round trip and no announcement. They lose in two ways.

- **More garbage when nobody is paused**: ten times that of hazard pointers. It is the floor's lag,
  six eras of 50 ms, plus the era in progress and the 40 ms that a stamp waits for its batch. So it
  is about 0.39 s of cancels at any rate, whoever is paused. A client that runs short of slots
  shortens the eras to 5 ms.
- **A slow operation is refused, and must be able to go on.** We got this wrong for walks: one that
  had no index to start from searched from the head in every attempt, and never ended once that took
  longer than the lag. This benchmark showed the same fault as 8.9 round trips a hop. A walk now
  remembers its last slot as a hint.

The node does one comparison for it, beside the one that it does for the key.

## What the scheme asks of its users

A pointer, and all that was read through it, is good for one attempt. All three bugs in which
reclamation damaged a list broke just this rule, by using what an old attempt had
read under a fresh era (`simulator.md`). The floor cannot refuse that.
