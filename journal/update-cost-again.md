# What an update costs, a second time

**The problem.** Flat out, one machine did [0.88 times what 45e9a01 had](one-machine-again.md#five-alternating-runs), and an update took 9.9% more instructions than the record.
The aim was a quarter fewer instructions and cycles.

**An update now takes 13% fewer instructions: 9,526 in place of 10,979. The whole machine does 0.98 times what 45e9a01 does. So the loss is nearly made up for, and the aim is missed.**

No verb and no timing in virtual time has changed. Each step replayed a tape that was recorded before it, and the replay fails if the gateway sends anything else.
Rates are from virtual machines of 32 cores, EPYCs of family 25.

## Where the time goes

In `packed.toml` flat out the 16 gateways are always busy, the 8 nodes are idle for about half of their time, and all else takes less than a core.
A gateway runs about one instruction in a cycle, and no function has over 7%. The floor's own tables take about a tenth, and the transport as much.

**We did not find one cause of the 12%.** The profiles of 45e9a01 and b05a3c8 are alike, function by function. Instructions had risen by 4%, and small floors were 3% slower.
Equal runs of the whole machine differ by a fifth, so five of them could not have fixed the ratio to better than several percent.

## The steps

These are instructions for an update on one gateway's tape, where it began at 10,831. A step's figure is the change in the functions that it touches.

| step | saves |
| --- | --- |
| A chain opens with three comparisons of its message, and keeps the place of its header itself | 220 |
| g++ may let a file of the data path grow by 150% through inlining, and not 40% | 190 |
| The checks of a hinted slot compare whole words, and are made once | 150 |
| A branch has a line of pivots, so a lookup reads two lines and has no loop | 85 |
| The first loop over a leaf is unrolled | 85 |
| A message to a busy node begins in a large buffer | 65 |
| A search among copies that have been read needs no coroutine | 65 |
| A slot's words are written by an unrolled loop | 55 |
| A CAS is sent without a further call, and its rare paths are out of line | 75 |
| A position is not filled with zeros, and a call is built in its frame | about 90 |
| Retirements are encoded in plain functions. g++ keeps all variables of a coroutine in its frame, even a `Chain` | 50 |
| Spawned tasks reuse their roots, where each had a coroutine of its own | 50 |
| The timeout is kept until a reply changes it | 40 |

With 100 nodes and two calls in flight, an update sends 7.2 messages. Inlining their sending and delivery, and a cheaper look at the oldest one, took it from 19,247 to 18,663.
We had first worked out the timeout at every reply, which there cost more than it saved.

Replayed without callgrind, 18 times each, the first two thirds of these steps took the processor time from 1.36 to 1.23 s. The limit on inlining alone made that 2% worse,
and the small floors below 4% better. Both are within the noise.

## The rates

Ten alternating runs of `packed.toml`, flat out for 4 s without checkers, with fresh seeds. None had an error or a wrong answer. The first five alone give the same ratio.

| | M updates/s | median |
| --- | --- | --- |
| 45e9a01 | 4.01, 4.02, 3.77, 3.84, 4.16, 3.95, 4.52, 4.29, 4.14, 3.83 | 4.02 |
| 6167396 | 3.84, 3.82, 3.93, 4.22, 4.09, 3.89, 4.16, 4.24, 3.92, 3.78 | 3.93, **0.98 times** |

Three more pairs, under a profiler on another machine, gave 3.98, 3.62 and 3.93 against 3.71, 3.72 and 3.63. An insert there took 3.29 round trips against 3.26.

Small floors, of 3 nodes and 4 gateways, gained more. Four ran at once, each on eight random cores, twelve times. This was before the work on messages.

| | mean M updates/s | range |
| --- | --- | --- |
| 45e9a01 | 1.07 | 0.97 to 1.18 |
| b05a3c8 | 1.04 | 0.90 to 1.16 |
| the steps, but for the limit on inlining | 1.11 | 0.98 to 1.28 |
| the steps | 1.15 | 0.93 to 1.42 |

We do not know why the whole machine gains less.

## What failed

[A switch](patches/prefetch-switch.patch), for fac51f5, changed the variant every 10 ms in all gateways of the whole floor. Two equal variants differed by at most 0.2%.
**The cached branches take 4% of a gateway's time in misses, yet no prefetching gained over 1.2%.**

| variant | rate in three runs, % |
| --- | --- |
| The branches of all new calls are fetched in stages, between the parts of a turn | +0.5, +0.6, +0.5 |
| Each new call fetches the root branch of the one before it | +0.1, +0.4, −0.1 |
| New calls yield between their misses, as in a cold turn | −2.5, −2.3, −1.4 |
| Every turn counts as cold | −15, −15, −14 |
| All frames of the ready tasks are fetched | −9.5, −9.5, −8.3 |
| Only the next task's innermost frame; its two innermost | +0.4, +0.1, +1.2; −1.2, −0.6, −0.1 |
| Replies are fetched for writing, or earlier, or only once, or by their true length | −1.4 to +0.3 |
| The floor always fetches its next order to cancel | 0.0, −0.2, +0.6 |

- [Freeing a finished frame without resuming it to destroy it](patches/plain-frames.patch) saved about 30 instructions. That is too little for a trick in a public header.
- A destructor in `Interruption` spared each `Step` a copy. But g++ 12 mishandles such a default argument in a statement that awaits, so it was taken out after the runs above. Without it, and with later work on fans, an update takes 9,613.
- One check for room in place of one for each slot that is read cost 10 more, since g++ then made vectors of a loop of two.
- `-O2`, link-time optimisation, AVX2 throughout, `-mtune=skylake` and no vectors of loops were each replayed 72 times. None stood out of a noise of 5%.
  Nor did clearing slots without `rep stos`, which we kept. In those replays 45e9a01 was no slower than any.

## The storm's longest wait

It is **not mended**, and its cause is likely and not proved. We logged every wait of over 20 ms.

| guess | finding |
| --- | --- |
| A yield takes that long | In two quiet runs with 433 such waits, no yield took over 20 ms. |
| Cancels are held back for their unlinks | None of them was. |
| Background messages are held too long | Without the hold the longest waits were 57 and 66 ms, against 160 and 57. |
| Page faults | Nearly none had one. |
| The gateway is preempted | On a busy host, waits of 170 to 180 ms had one involuntary switch and no sleep. |

We think that a gateway is charged for a stall of its virtual core, is preempted at once, and then waits until its 17 neighbours have been charged as much.
Each is charged one time slice for a yield. Since they spin they yield more rarely, so that takes longer, and bound to its core the gateway cannot move.
That fits one more trial: with a slice of 100 µs in place of 300, the longest waits were 186 and 184 ms.

A longer slice is the next thing to try. It would lengthen every wait beside a thread that never yields. Spinning for only 25 µs of a turn gave 97 and 35 ms, but a median wait of 0.4 ms and not 0.02.

## How far the US options market is

That is 3 million lists, 30 million resting quotes and 10M updates a second. The floor has at most 2 million lists. We ran that once, with 30.8 million orders, 8 nodes and 16 gateways, flat out for 3 s.
Its time ran out while the lists were being read back, so **its answers were not checked.**

| | measured | for the target, by proportion |
| --- | --- | --- |
| creating the lists | 30 s | 45 s |
| filling them | 16 s | the same |
| the nodes' memory, as the floor sizes it | 33 GiB | about the same |
| updates | 3.4M a second, without an error | 47 cores of gateways, and 12 to 24 of nodes |

**The gateways' processors give out first,** at a third of the rate on 32 cores. The size costs only a sixth, though the floor's traffic still favours few lists, and an even spread was not tried.
Between machines the bytes come next: 10M updates of 2 KB are 160 Gbit/s in all.

`harlow.toml` is no nearer. One run did 0.83M updates and 3.9M entries a second, with 1.2M errors, which is below the earlier runs on other machines.
