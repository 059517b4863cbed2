# The slots of a dead gateway's mass cancel came back late

**How it showed.** A tester killed a gateway halfway through a mass cancel. Its slots took 9 to 16 s to come back, where P66 says 5. We saw up to 26 s, with real processes and in the simulator.

**Cause.** The sweep was in the midst of a pass, and had visited some homes before their entries were marked. So it [handed over](long-marked-run.md) a run with holes, which came apart into about 2,000 pieces.
The search for each had to pass the entries that were missed. After one deadline the unlinker kept its searches short, but still tried every piece, eight at a time and in vain. Until that was over, the sweep left the list alone.
Its passes also took four times as long, since its own unlinks made the cluster look busy.

**Fix.**

- The sweep hands its entries to the clearer, which first follows their links, and so finds most of those that were missed. It reads and judges them as it does in a clearing.
- An unlinker that is getting on stops after one deadline, and the next pass brings the rest. While all its runs succeed, it takes up to 64 at once.
- A pass that has left 256 marked entries of clogged lists makes no extra pauses, and nor does the next.

| 60,000 entries, on 32 cores | the host's load | until `awaiting_reuse` was 0 |
| --- | --- | --- |
| before, 6 runs | 73 to 83 | 2.6 to 25.9 s |
| after, 8 runs | 125 to 143 | 1.5 to 4.8 s |

In the simulator, with 30,000, it was 7 to 26 s in 18 runs, and is 1.0 to 3.8 s.

**Cost.** The sweep reads the node behind each run of a clogged list. For two passes it reads a busy cluster's memory as fast as a quiet one's.

**Test.** `PriceLevel.SlotsComeBackSoon*`.
