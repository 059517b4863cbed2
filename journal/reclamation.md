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

## Two holes that a review found

Both lost data, and both were found by reading, after more than ten million schedules had passed.

### A fan was reused while another home lagged

A pointer to a stone has no generation. Rule S3 argued that none is needed: an attempt that has seen
a stone unmarked keeps the fan from being reused. That is true only of the fan's *own* home, which
refuses the attempt from then on. The attempt need never go there again. If the janitor has not yet
raised another home's minimum era, the attempt reads a link there that leads to the block's next use,
and takes it for a link to the copy that it has. Walks then repeated entries, and a late lifter
unlinked acknowledged ones. Slots had the same problem, and generations and parking (E6) solve it for
them. We had written E6 for this very reason, and did not apply it to fans.

| option | for | against |
| --- | --- | --- |
| Give stones a generation | A lagging home holds up only every 16th reuse. | A pointer has five spare bits at most, and a fan's hint uses them. Parking is still needed. |
| Read the fan again whenever a link leads to it | No new state. | A round trip for each fan, which is what walks cannot afford. |
| **Reuse a fan only after the safe era** | One more word read when a fan is claimed. | One lagging home stops the reuse of all fans. |

We took the third. Janitors write the safe era into every home's header, in the chain that raises its
minimum era, so a fan comes free one era later than before. A shortage of fans makes inserts race, and
does nothing else.

That made a janitor who is cut off from one home everybody's problem, since it stays on duty. Making it
give up the duty would have two janitors take turns for as long as a home is out of reach of both. So
the duty stays, and a janitor who is off duty raises the minimum eras too, whenever the safe era is 18
eras behind.

**Why the simulator missed it.** Three things had to meet: a home that lags, a fan reused within the
lag, and a client paused across both with a copy of that fan, whose next link leads to the new use. The
simulator made the first only by accident and for one era, and it looked for wrong answers alone. Now a
third of the schedules with fans have a janitor that never comes to some homes, and `ReuseMonitor`
asserts each rule when a block is retired or claimed. Without the mend, 4 of 5,000 ordinary schedules
fail, and 15 of 5,000 narrow ones.

### The era could go back

Nothing compared the era word with the minimum eras. If it fell behind them, a retired block was free at
once. It could fall behind in two ways. Its 32 bits of ticks wrapped, after 260 days if memory was short
all the time and not the 6.8 years that the header claimed. And `accept --last-copy` could bring back an
old copy of it, which damaged lists that had no word in the accepted home.

The ticks now have 40 bits. When they are used up the next home's word takes over, just as if the home
were lost, so no case is special and the simulator can start just below that point. An accepted copy's
word leaps 2^28 eras ahead. We considered reading every home's minimum era instead of guessing a leap,
but an era can have been handed out before any minimum era follows it. As a last defence, a client that
reads a word behind an era it has already seen makes it leap (E7).

**Why the simulator missed it.** It narrowed versions and generations so that they wrap all the time,
but not the era, which always began at zero. And its operator knew which copies were current, and so
never accepted a stale one. One schedule in eight now starts with its eras, generations and versions
just below their wraps.
