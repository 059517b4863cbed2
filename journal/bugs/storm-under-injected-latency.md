# After one stall, inserts at one price kept failing under injected latency

**Found by.** A tester of the core.

**How it showed.** On shared memory with `--latency-us 10000`, four gateways each made 500 orders a second at one price, and cancelled each at once. After one stop of a second, 17 to 66% of the inserts failed for as long as the run lasted.

**Cause.** A client laid fans by the rules of a slow link only on TCP, since on shared memory a long round trip was taken for a lack of cycles. With the sparing rules of a fast link, and a stock of four blocks, a late insert took over 25 round trips.
The intake's least window of 128 then let fewer through than came, so every insert waited, and was late in its turn.

**Fix.** An injected latency of 3 ms or more counts as a slow link for fans. The tester's scene then had no failure from 10 s after the stop on, in 3 runs of 3. On TCP it had none before the fix either, in one run.

**Cost.** Such clusters use more fans: about 900 in that scene, where they used 100 to 450. Nothing changes on TCP, or at a lower latency.

**Test.** `FansOfASlowLink.AreLaidIfItsLatencyIsInjected`.

## Still open

On either transport, 2,000 to 5,000 inserts of that scene fail in the first seconds after the stop, though they are only a second behind. `Storm.DISABLED_BacklogOfAStallIsServed` shows it. These were tried in the simulator, with six seeds each:

| change | with the rules of a fast link | with those of a slow one |
| --- | --- | --- |
| none | 3 seeds still lose hundreds a second after 10 s | 1,700 to 3,500 fail, for 3 s |
| a loss to a cancel or an unlink counts as a sign of a crowd, as the tester had guessed | not tried | 1,200 to 2,800 fail |
| a fan reaches at most 12 round trips further for its carrier's age | worse, even from a cold start | not tried |
| no intake | all recover, after up to 8 s | 1,500 to 1,800 fail |
| hops in a crowd do not narrow the intake | 5 seeds recover, and one collapses | 900 to 1,900 fail |

None serves the backlog, so none was kept. A lasting storm may be possible below 3 ms too, at a higher rate. A simulation of 8,000 orders a second at 2.5 ms did not end in the time that it had.
