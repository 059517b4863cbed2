# What each change of 0.3.0 gained by itself

Collected from the entries, which have the methods. Nothing here was measured again. Many are single runs, or counts from the tunnel, and the gains do not multiply: [the releases' comparison](release-figures.md) is the sum.
*On top* means that the change was added to the rows before it, and was not tried without them.

## Updates

| change | gain or cost | measured alone? |
| --- | --- | --- |
| [Rights and reservations, in place of receipts](signatures.md) | 11,757 to 10,141 instructions, and 2,418 to 1,957 bytes an update | counts, yes; the rate, no |
| [`first` peeks, and its cancel needs no search](least-update.md#what-each-change-gained) | to 9,425 and 1,869, of which 43 bytes are from sampling less | on top |
| Two rooms for a young insert, in the same entry | to 9,316 and 1,836 | on top |
| A CAS without a result, and one verb for a hint | to 1,784 bytes | on top |
| The first three together | 1.28 times the rate flat out, and 1.42 with many fills | against 0.2.0. **Later builds had 1.13, and the release has 1.04.** Nobody traced that. |
| [`first` follows stones; a loser glances](fills.md) | a fill at the busiest front: 7.2 to 6.9 round trips | on top, one seed |
| A reservation shows in the link, in the same entry | to 4.7 | on top, one seed |
| [Runs are read in bulk](runs.md) | nothing on real flow (6.34 to 6.18 round trips). Rough and cold: the worst of 24 seeds had 77 errors for 787. Costs 300 instructions. | yes, but its six rules only together |
| [Counted crowds](counted-crowds.md#what-each-step-gained) | a calm insert: 5.4 to 4.75 round trips. Tied clocks: 28,157 errors to none. **Costs 350 instructions and 45 bytes on a fast link, and the shallow scene became worse.** | yes, and [each part taken out](counted-crowds.md#what-each-part-still-gains) in single runs |
| [Ladders](real-flow.md#what-was-tried) | real flow in the tunnel: 16.6 to 6.0 round trips an insert. No higher rate on real processes. | yes, in the tunnel |

## As deployed

| change | gain or cost | measured alone? |
| --- | --- | --- |
| [A keeper that polls](cheap-votes.md#the-options-on-loopback) | a lone call's median: 621 to 340 µs | yes |
| The vote desk, in the same entry | calm median: 1,444 to 868 µs with five nodes. On 31 machines a hold: 19.6 to 16.8 ms. | yes |
| A second batch once the first is late | on 31 machines a hold: 19.6 to 18.2 ms | yes |
| Batches spaced apart | calm median: 881 µs, where the nearest options have 977 to 1,349 | not cleanly, and with 120 µs for the 100 that was kept |
| Replies between two clients' turns | calm median: 1,324 to 1,116 µs | yes |
| Reno on loopback | lone median: 391 to 345 µs | yes |
| Waves wait for a node that owes replies | flat out: 0.82M to 0.94M | yes |
| [Votes in bulk](desks.md#the-options) | about 15% flat out, and a quarter off the p99 | yes |
| Several desks, in the same entry | about 5% flat out | on top; with one hot node, no |
| [Batches 0.6 ms apart, and errands](errands.md#the-options) | together 1.11M to 1.25M flat out | only by a noisy regression: 19% and 11% |
| [Parcels](parcels.md#on-16-machines) | on 16 machines an eighth off the median, for up to a tenth more bytes | yes |
| [Shunning a slow node](slow-nodes.md#in-the-tunnel) | the others' p99 in the tunnel: about 720 to 470 ms | yes, of a prototype |
| Moving its copies, in the same entry | 720 to 310 ms after 24 s | yes |
| Moving its votes, relays and duty | | **no** |
| [Shorter waits at a freeze](waits-at-a-freeze.md) | the longest: 160 ms to about 40 | on top, in two or three runs that vary as much as the steps gain |
| [Waymarks late in a deadline](filling-at-scale.md#options) | an order's most tries: over 15 to 8 | yes, in the tunnel |
| [Moves as failovers, and a repairer's pulse](paused-repairers.md#figures) | a paused mover costs 38 to 65 ms, not 400 to 700 | each by its own story |

## New features

| change | gain or cost | measured alone? |
| --- | --- | --- |
| [Lists on disk](lists-on-disk.md#figures) | 74% of the rate, and nearly four times the calm median | yes, in [the release](release-figures.md) |
| [Votes on disk](votes-on-disk.md#what-it-costs) | 4 to 13 ms of a core in each second, at rest | under load, no |
| [Batches](batches.md) | 256 moves at 500 µs: 18 ms, not 886 | yes; their cost to plain updates, no |
| [Sweeps](sweeps.md#what-it-costs) | at 1 ms, 3,200 to 4,000 fills a second, not 326 | yes |
| [Footprints for `changed`](changed.md#two-designs) | cost 0.5% more instructions and 1.4% more bytes | yes |
| [`look`](looks.md), [`post`](post.md), [spares](spares.md) | | their cost to plain updates, **no** |
