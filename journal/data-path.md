# The second data path

**Problem.** At 7bea43d `harlow.toml` gets half its rate or less. A study's probe, which sends a list's messages without
being a list, held the full rate. It blamed the gateways' cache misses first and their messages second, and proposed four
steps: compact operations, runs of reads with waves over TCP, a CAS in one round trip, and entries beside their leaf.

**Where this stands.** All four are built. They save the round trips that they were meant to save, but little processor
time. The rates are far from their targets, and two of them are worse than before.
[second-design-figures.md](second-design-figures.md) has the figures. This file records what is known about the reasons.

## Compact operations: coroutines were kept

| option | why |
| --- | --- |
| A record and a `switch` for each common operation, which hands anything unusual to the coroutines (the study's design) | That is two implementations of Harris/Michael, of which the simulator would mostly run the slow one. Not built. |
| **One implementation, in coroutines, with the handling of faults taken out of them** | Kept. |

Most of the old frames' size was the handling of errors: every step returned a `Step<T>`, and every caller checked it. An
attempt is now *interrupted*, much as by an exception (`src/mirror/attempt.h`), so `src/list/harris.cc` is written as if nothing
could fail. A leaf is scanned where it lies in the reply, and slots are read straight into the search's read set.

Steps 1, 3 and 4 were made in one commit, f88400f, because each changes the layout. **So there are no figures for each step
by itself.** That was a mistake: when the rate did not rise, nothing told which step had failed to pay.

## Where the round trips go

Counted at each place that waits, for each acknowledged update, in the last two seconds of one run each. The first figure
of a pair is for round trips that leave at once, and the second for background work that waits to share a message.

| | flat out, 8 nodes | overload, 8 nodes | `harlow.toml` at 600,000 a second, on a busy machine |
| --- | --- | --- | --- |
| CAS of a link | 1.22 + 0.54 | 1.10 + 0.62 | 1.32 + 0.56 |
| the leaf, and then the neighbours | 1.19 + 0.52 | 0.91 + 1.41 | 1.27 + 0.50 |
| other pages: a stale or empty cache, or a hint that needs a place | 0.10 + 0.14 | 0.18 + 0.29 | 0.54 + 0.32 |
| a hop past the hints | 0.25 + 0.02 | 0.13 | 0.60 + 0.13 |
| storing a hint, with an answer | 0.08 + 0.24 | 0.02 + 0.09 | 0.13 + 0.19 |
| claiming or writing an entry in a round trip of its own | 0.11 | 0.03 | 0.31 |
| the read of a cancel by handle | 0.15 | 0.65 | 0.07 |
| all, with the rest | 4.7 | 5.6 | 6.3 |

The probe makes 3.7. It draws its branches by odds, so it has no stale caches and a kind race. At Harlow's size the
difference is in three rows:

- **Stale branches.** A leaf splits or merges once in 200 updates, and each of 400 gateways pays for that separately.
- **The race for the end of a price level,** which costs hops, lost CASes and a second writing of the entry. It grows with
  the length of a round trip, so it feeds on any backlog. With 1,024 calls in flight it seems to limit the rate, over shared
  memory as over TCP.
- **First visits to a home,** which have no candidate slot. The run was short, and this share should fall in a longer one.

## Where a gateway's time goes

Flat out, a gateway spends 4.6 µs on an update, and is hardly ever idle. No function dominates: `TreeCache::guess` has 9%,
`LeafScan::scan` 6.5%, `Index::propose` and `Batcher::deliver` 4.5% each, and nothing else over 3%. Three quarters of the samples in
`guess` are on two loads, of a branch's header and of its steps.

| attempt | flat out, M/s | overload, M/s | |
| --- | --- | --- | --- |
| none | 3.30, 3.72, 3.84 | 2.29, 2.32, 2.45 | |
| Prefetch those two, and let other searches run meanwhile | 3.58, 3.78, 3.93 | 2.28, 2.43, 2.52 | Within the spread. Committed and taken out. |
| The same with link-time optimisation | 3.35, 3.52, 3.89 | 2.42, 2.54, 2.55 | No gain flat out. Not adopted. |

The study found it decisive to give the gateways 20 of the 32 cores. At 800,000 updates and 4 million entries a second we
tried 19 for the gateways, 8 for the nodes and 4 for the checkers, against today's 16, 10 and 5. The median wait went from
23–45 ms to 20–39 ms, the p99 stayed near 150 ms, and the checkers delivered 2.1 to 2.8 million entries a second, which is
short of their rate. The shares were left as they were.

## Wrong guesses

- That fewer round trips would mean less time. An update flat out lost about a quarter of its round trips and a fifth of
  its messages, and the rate did not move.
- That the function at the top of the profile was time that could be won. Hiding its misses gained nothing that we could
  measure. We have not found out why.

## What to try next

- Find why overload is slower than at 7bea43d. There nearly every cancel comes late, so it goes by handle and its unlink
  needs a search. `floor` has also changed since: 2% of its updates are replaces, and it records more lists' histories.
  Comparing with `gateways.replaces=0` would tell the two apart.
- The race comes before any more tuning, since at 200 nodes it multiplies everything else.
- A leaf is still a kilobyte, and is most of an update's bytes. The study's one-word cells would halve it.
- `Contention`, the yield at the start of a call and `IdleStrategy::owes_yield` have not been measured with and without.
