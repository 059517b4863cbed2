# Why the floor collapsed on separate machines

These studies were made on 45e9a01. Every row is one run unless it says more, and no run had a wrong answer. Their code is in [patches/spines.patch](patches/spines.patch), where the environment's
`CURES` turns each part on. Two loads recur. *The share* is 64/200 of `harlow.toml`. *The ten* are its ten busiest instruments at their true heat, with all 400 gateways, which is as many updates: 644,000 a second.

## The problem

On 64 virtual machines of 4 cores, with nodes of 256 MiB and 2,048 calls in flight, the share had errors without any fault, and the ten collapsed. [The rehearsal](rehearsal.md) had shown neither.
Only rows with the same letter ran on the same machines. Each had its own seed, and in b and d admission made no cuts.

| | program | load | errors | p99 | entries/s, of 3.2M | walks failed |
| --- | --- | --- | --- | --- | --- | --- |
| a | 45e9a01 | the share, 20 s, beside `status` | 2,393 | 671 ms | 0.75M | 8 |
| a | 45e9a01 | the share, 55 s, two faults | 1,122 | 453 ms | 0.35M | 56 |
| a | 45e9a01 | the ten, 20 s | 1,466,441 | 2.1 s | 0.025M | 75 |
| b | [the cures](#the-cures) | the share, 30 s | 23,216 | 839 ms | 1.25M | 28 |
| b | the cures | the ten, 20 s | 2,050,346 | 2.3 s | 0.033M | 199 |
| c | the cures | the share, 20 s | 28,100 | 487 ms | 0.21M | 31 |
| c | with packed messages | the share, 20 s | 12 | 503 ms | 2.61M | 0 |
| c | and a gentler sweep | the share, 20 s | 6 | 398 ms | 2.60M | 3 |
| c | those three | the ten, 20 s | 132,291 | 2.0 s | 0.054M | 65 |
| d | and a walker in patches | the ten, 20 s | 242,985 | 2.0 s | 2.23M | 4 |
| d | and [spines](#spines) | the ten, 20 s | 679,000 | 2.1 s | 1.37M | 27 |
| d | the same | the share, 20 s | 72 | 289 ms | 3.16M | 0 |

Our wrong guess was that what cures a list in [the wind tunnel](wind-tunnel.md) cures it on machines. The cures made the machines *worse* until bytes were cut. Three causes feed each other.

1. **Bytes.** A link fills at about 110 MB/s, and a relayed byte crosses two. A full link lengthens the round trip, that brings more rivals, and they cost more bytes. A janitor's machine took in twice as much as the others.
2. **The busiest lists.** With bytes to spare the ten still slumped: for 10 s without spines, after which the p99 settled at 0.7 s, and for 16 s with them. Inserts then took 50 round trips at the p99, and half as many fans were laid as on the share.
   We guessed, without a test, that a late call's slice has been lifted or was never paved, so that late calls form a crowd of their own.
3. **The round trip.** On 32 loaded machines a bare echo took 2 to 3 ms (p90: 6 to 8), a light client's round trip 9 to 13, and a step of the floor 16. Clients waited under 0.1 ms for a core, so the gap lies in the relays.
   Priorities, binding to cores and keeping cores awake did nothing or harm. Waking clients less often gained perhaps 15%.

## What slowed the busiest list

In the tunnel, at 20 ms and true heat:

- A new best price gets 400 orders in a round trip, and stays best for about 8. Fine stones came after 20 or more, and inserts meanwhile took 15 to 25. That set the tail.
- About 35 prices are contended, and each move multiplies some price's rate by five. With a price that never moved, the p99 was still 17.
- Paving was contagious: fine slices made a quiet price count as busy. Pavers at quiet prices laid 94% of the fans of all extensions.
- A client got at most four blocks for its carriers in three round trips.
- `first` escalated to 4,096 hints among fans without any. Runs with slow fills cost 7 to 52 KB an update.
- Admission took a slow network for overload. At 34 ms it refused 163,000 calls in 4 s, while the nodes were idle. Of the machines' 1.47M errors, 891,000 were refusals.

## The cures

These ran with `--busiest 1 --ramp-s 2 warmup_seconds=4 seconds=4 checkers.count=150 checkers.rate=0`. With seed 3 the price keeps reaching new bests, and with seed 5 it retreats. Inserts are round trips, as mean / p99.
Switches that touch only walks moved the p99 between 25 and 35, so that is the noise, and **no cure by itself helped inserts beyond it.**

| by itself, seed 3 | errors | p99 | inserts | KB an update | entries a round trip |
| --- | --- | --- | --- | --- | --- |
| 45e9a01 | 1 | 27 | 8.0 / 28 | 13.7 | 125 |
| `calm`: only a client's own orders make a price busy | 0 | 30 | 8.0 / 32 | 6.9 | 363 |
| `stock=16`: more blocks for carriers | 0 | 25 | 8.3 / 27 | 9.6 | 132 |
| `rows`: one hint for 16 adjacent fans | 0 | 29 | 8.0 / 32 | 11.1 | 70 |
| `fine=0.15` inserts a slice, for 0.6 | 2 | 32 | 7.8 / 40 | 12.0 | 129 |
| `away`: slots are claimed away from hot leaves | 40 | 35 | 8.9 / 38 | 28.7 | 149 |
| `short=8`: a shorter first fan | 70 | 39 | 10.7 / 41 | 20.6 | 120 |
| `thorough`: lifters hint deeper, and twice | 0 | 27 | 8.3 / 29 | 7.8 | 66 |
| `long`: a deadline does not shrink a walk's batches | 1 | 27 | 8.2 / 27 | 9.2 | 187 |
| `long,whole`: a list in one batch | 27 | 35 | 8.8 / 33 | 52.2 | 156 |
| `long,once`: the index is asked only once | 0 | 27 | 8.0 / 28 | 15.1 | 126 |
| `long,firstlinks,patient=12`: `first` escalates later | 1 | 25 | 8.0 / 26 | 7.5 | 166 |

*Small* is `calm,stock=16,long,whole,patient=12,thorough`, about 50 lines. *All* adds `rows,fine=0.15,away,short=8,marked`, and is what the machines ran.

| together | seed | errors | p99 | inserts | KB an update | entries a round trip | bytes an entry |
| --- | --- | --- | --- | --- | --- | --- | --- |
| small | 3 | 1 | 26 | 8.5 / 29 | 6.1 | 848 | 891 |
| all | 3 | 0 | 29 | 6.7 / 34 | 5.4 | 751 | 1,202 |
| 45e9a01 | 5 | 0 | 21 | 7.0 / 23 | 5.6 | 159 | 3,908 |
| all | 5 | 0 | 19 | 5.0 / 22 | 3.5 | 1,774 | 776 |
| all, for 16 s | 4 | 0 | 19 | 5.1 / 21 | 4.2 | 1,492 | 1,000 |
| all, and four prices on each side of the best paved by hand (`band=4`) | 5 | 0 | 11 | 4.0 / 13 | 3.5 | 1,312 | 1,419 |
| the same | 3 | 0 | 27 | 5.6 / 31 | 5.5 | 783 | 1,839 |
| that, paved before the first entry too (`front`), without `patient`, 2 s | 3 | 644 | 39 | 3.9 / 12 | 527 | 1,613 | 1,438 |
| 45e9a01, nodes of 100 MB/s | 3 | 19,484 | 27 | 8.0 / 27 | 17.4 | 65 | 10,530 |
| all, nodes of 100 MB/s | 3 | 0 | 26 | 6.0 / 28 | 5.7 | 1,046 | 1,185 |
| all, 34 ms | 3 | 163,555 | mostly refused | | | 736 | 777 |
| all, 34 ms, no cuts by admission (`open`) | 3 | 2,272 | 31 | 7.3 / 40 | 7.7 | 208 | 6,317 |

On the share *all* had no errors, a p99 of 14 round trips and 3.0M entries a second with nodes of 256 MiB. With 128 MiB its inserts decayed from 4.5 / 16 to 9.2 / 45 within ten seconds, probably for want of blocks. 45e9a01's did not.

We took this for the layout's limit. Each concurrent insert needs a link of its own that was laid beforehand, and a reader must read every such link. So a new best price is either unpaved, and its crowd sets the tail,
or paved, and each fill reads megabytes of empty stones. Spines showed that there is a way between.

## Spines

A hot price gets a coarse fan, a *spine*, with about 32 orders to a slice. An insert that finds its slice empty at once offers a fine fan, a *rib*. All rivals cut a slice alike, so a loser computes its stone from its failed CAS.
An empty spine is cheap to read, so the two prices ahead of the best get one too. Both kinds are ordinary fans in the one chain. The prototype has about 1,100 lines, and takes a page in each home.

| the busiest list | runs | errors | p99 | KB an update | entries a round trip |
| --- | --- | --- | --- | --- | --- |
| the cures, ten seeds | 10 | 0 | 15 to 24 | 3.1 to 5.0 | 1,190 to 1,810 |
| spines, seeds 3 and 5 | 6 | 0 | 9 to 10 | 3.3 to 3.9 | 1,680 to 1,930 |
| spines, fresh seeds | 12 | 0 | 9 to 10 | 3.0 to 4.0 | 1,320 to 2,230 |
| spines, fresh seeds, 16 s | 4 | 0 | 10 to 11 | 3.0 to 3.5 | 1,890 to 2,090 |

Each part was left out in turn, with seeds 3 and 16. An update is *slow* if it takes over ten round trips.

| left out | slow, % | p99 | KB |
| --- | --- | --- | --- |
| nothing | 0.6, 0.8 | 9, 10 | 3.9 |
| spines and ribs (`spine`) | 5.8, 11.1 | 17, 21 | 5.2, 6.4 |
| the next two prices are paved (`ahead=2`) | 1.3, 2.4 | 11, 13 | 3.5, 3.7 |
| spines' hints are cached, and hashed by price outside the tree (`known,board,all_known`) | 1.2, 2.2 | 11, 12 | 4.3, 4.5 |
| `first` keeps its path, hands it to the cancel, and unlinks (`finger,way=32,tidy,two`) | 1.3, 1.4 | 11, 11 | 5.2 |
| quiet prices stay paved (`ebb=3,rivals=3`) | 1.0, 1.1 | 10, 11 | 3.8 |
| unlinks in fans wait four round trips (`linger=4`) | 0.8, 1.2 | 10, 11 | 3.8 |
| ribs are lifted with their spine, without which walks halve (`joint`) | 0.7, 1.1 | 10, 11 | 4.3, 4.4 |
| ribs are written early, and once (`early,memo`) | 0.9, 0.7 | 10, 10 | 4.5 |
| spines are sized and laid sooner (`sample,scout=24,at_once`) | 0.7, 0.9 | 10, 10 | 3.9 |
| repairs to splits (`spare,bulk,again`) | 0.6, 0.8 | 9, 10 | 4.0 |
| unused stock is claimed anew (`renew`) | 0.6, 0.7 | 9, 9 | 3.9 |

The runs also had `stock=10,singles=2,rests`. The last three rows are within the noise, but without `again` lifters made leaves faster than a search could move left, which cost up to 101 errors a run.

What failed:

- Guessing the winner's side while reading it gained nothing clear.
- Fewer fans at quiet prices gave a p99 of 18 to 30.
- Widening quiet fans before they were measured saved 0.3 KB, but three seeds in ten then had a p99 of 19 to 22.
- Paving quiet prices without a limit used up the share's blocks.

On the share spines lowered the p99 from 14 to 12, and raised the fills' from 15 to 18. With three times the drift they had a p99 of 11, against 60. In the first two seconds an insert's p99 was still 30 to 40.

**The tunnel and the machines disagreed.** In the tunnel's slumps, which need `--round-trip-ms 24 --jitter 0.8 --stale-routes` and a cold start, spines helped. In their one run on machines they did harm.

| errors | without | with spines |
| --- | --- | --- |
| the ten, in the tunnel | 82,272 | 3,537 |
| the busiest list, one machine slow by 40 ms | 41,418 | 65 |
| the same, by 100 ms | 60,723 | 5,799 |
| the ten, on machines | 242,985 | 679,000 |
