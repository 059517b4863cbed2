# Polling is not why a starved host collapses

**The problem.** On a host that withheld 12 to 28 of 32 cores, `faults.toml` at 50,000 updates a second [collapsed in four runs of five](waits-at-a-freeze.md#on-a-starved-host), while over 20 cores polled. We blamed the polling.

**That was a wrong guess, as far as we can reproduce it, and the bug is still open.** Starved clusters collapse alike whether they poll or sleep.

## The cure that was tried

In [the patch](patches/rest-from-polling.patch) a thread that loses its core for over 0.5 ms between two polls rests from polling for 128 times as long. That holds for all threads on TCP, and not only for those that vote.

Its first trial was on eight crowded cores, at 10,000 updates a second. The old program failed 4,860 calls and the new one none. **But the machine's load had halved between the two runs.**
So five clusters then ran at the same time on the same eight cores, each in a session of its own, which Linux gives an equal share. Each cell has the median wait in ms, and the failed calls of 200,000.

| who rests | 16 busy loops in each session | none, beside other work | 16 again |
| --- | --- | --- | --- |
| as it is: the threads for votes, for 20 ms | 226; 51,153 | 44; 4,279 | 101; 25,027 |
| nobody | 182; 45,588 | 33; 201 | 161; 42,768 |
| the nodes | 224; 51,730 | 42; 5,908 | 168; 40,448 |
| the clients | 214; 51,251 | 51; 4,290 | 199; 48,538 |
| both | 256; 53,739 | 56; 5,725 | 120; 32,264 |

In four milder pairs, side by side on four cores each, the patch had two to three times the p99. Only in calm trading beside busy loops of the same session did resting halve the waits, and that was against nobody resting at all.

**Under a real host's theft, resting did harm.** With seven cores stolen, calm trading had a median of 24 ms with it and 7 without, in alternating trials that also differed in four other switches. A virtual core that halts must queue at its host for each wake-up.
So the patch counts only gaps in which the guest's own kernel switched threads, and would not have touched the case that we began with.

## What we know of the cause

- In the one collapsed run whose seconds we have, the waits of 2 s began at the death and at the long freeze, and lasted for three or four seconds each. So it is the repair that tips a starved cluster over.
- A call in a filling home takes up to three round trips for each one. At 40 ms and more that is most of its deadline.
- **The lead that we would follow next.** `tuning::words_filled_at_once` grows eightfold as the round trip goes from 1 to 8 ms, to suit a distant link. On a starved host the round trip is a queue, so the janitors then add most where there is least room.
  It could go by `RttEstimator::distance`, which [does not cure it in the tunnel](#in-the-wind-tunnel).
- When cores were stolen, fewer threads in a hold's chain helped. A lone call took 1.3 ms and not 2.7 with [both errands](errands.md) on the front desk, in four or five trials each. Calm trading showed no such gain.

## In the wind tunnel

The tunnel has no cores, but it can limit what a node serves. Five nodes of 32 MiB then collapse alike when one machine stands still for 2 s, at 4,000 updates a second and a round trip of 5 ms. Four such nodes without a fault fail no call.
That this has the same cause as on a real host is a guess. `StarvedCluster.DISABLED_*` has the scene. These are the updates that failed in 16 s, with one seed:

| a node serves | as it is | pieces go by the distance | pieces are always the smallest |
| --- | --- | --- | --- |
| 4 MB/s | 15,822 | 14,887 | 11,859 |
| 6 MB/s | 3,190 | 2,266 | 639 |
| 10 MB/s | 293 | 204 | 3 |
| no limit | 0 | | |

So the size of a piece matters only where there is some room, and neither change was kept. With nodes of 8 MiB the first column is 6,101, 59 and 0, so the trouble grows with what must be copied.
Even the smallest pieces take their share, whatever the calls need. Filling would have to give way to calls, and homes would then be without a second copy for longer.
