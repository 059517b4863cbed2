# Hundreds of calls in a dead gateway's run kept each other from getting past it

**How it showed.** A tester of [the clearer](marked-run-blocks-inserts.md) killed a gateway halfway through a mass cancel. Another client then cancelled all 30,000 keys in random order, with 512 calls open.
In 12 of 15 runs, 67 to 1,415 calls ended `unavailable`. The simulator had 158 to 516, with each of six seeds.

**Causes.** Soon all 512 calls were for keys in the run, and had to wait until it was unlinked.

1. Each read the run for itself meanwhile, which left the clearing little of the client's processor. They also unlinked its first entries as they passed, and the unlinker [ran after them](mass-cancel-fails-calls.md).
2. A clearing ends at its search's key. Searches for greater keys that were following links, and not looking for a start, began no other.
3. A search that was in the run when it was unlinked followed it to the end of its attempt, one entry in a round trip. A waymark's CAS would have told it. But a retired claim has a new era, so the entries
   looked young, and those get no waymark.
4. After three expired attempts the index was blamed, and the next began at the list's head.

**Fix.** While a list is being cleared, eight searches in a round trip go on. Any more wait for the clearing, in the first half of their deadlines only, and then begin again. A search that reads ahead in a run starts
a clearing too. A retired entry is due for a waymark. A search that is held up by marked entries forgets all but one of its expiries.

| the tester's case, on 32 cores | the host's load | runs with errors | errors in those |
| --- | --- | --- | --- |
| before | 62 to 72 | 4 of 6 | 382 to 1,096 |
| without the last two changes | 62 to 105 | 0 of 15 | |
| after | about 140 | 1 of 8 | 32 |

**Cost.** A search in such a crowd may wait up to half of its deadline for a clearing that does not help it. It waits only for its own client.

## What remains

The clearing must still end within the deadline, and that of 15,000 entries takes about a second in the simulator. Entries without hints slow it. With the hints that 1,024 racing inserts had left,
two seeds of 96 still had errors, 14 and 590. Without a quarter of the hints hundreds failed, which was [mended later](../trains.md#mass-cancels).

**Test.** `PriceLevel.IsCancelledAtRandom*`. It fails without this fix and the last together. It does not tell the four causes apart.
