# Paused repairers and movers

**The problem.** A home without a standby was repaired, and moved within a machine, by sealing it and copying. Whoever paused meanwhile held up all others for two of their timeouts:
30 ms on a fast link, 0.4 to 0.7 s at a round trip of 4 ms, and at worst 3.3 s. The fourth promise allows no such wait. A mover that did not pause still stopped the home for the whole copy.

## What was built

1. **Every move is a failover (B17).** Within a machine the standby is beside the copy that leaves. `Repair::move` is gone, and nothing seals a sound home on purpose.
2. **A repairer has a pulse (R26).** The intent's timeout had to cover the slowest step of a living repairer, so it could not be short. A word that changes every 2 ms, whatever its writer waits for, can be missed after 10.
   The old timeout stays for a repairer that runs and gets nowhere. One that has failed leaves a zero, or a crowd would try a hopeless repair every 10 ms.
3. **Rivals share the last spare region (R27).** Before, only ending the epoch freed it, which can take a roll call.

## Options

| option | verdict |
| --- | --- |
| Install a blank standby for every repair, and delete the seal ([patch](patches/one-repair-path.patch), never run) | Rejected by reading: see below. |
| Anybody continues the sealed copy ([patch](patches/shared-copies.patch)) | Calls still waited 0.1 to 0.7 s for the rest of a move. Its sharing of the last region was kept. |
| A short timeout on the intent alone | Not built. A living repairer is silent for six round trips and two visits to the directory, so each would be joined by rivals. |
| Keep the sealed move, and undo it when its pulse stops | Not built. By count that is about ten round trips and two visits, and a living mover still stops the home. |

**Why the seal stays.** The aim was one way to repair a home. But installing a standby would have been a third way, and not the only one:

- A filling home whose standby dies, and a home that is alone, have no pair to renew. Both need the sealed copy, and so the pulse, anyway.
- A silent copy that was never opened would be two epochs behind, and be collected while the standby is still blank. A pause and then one death would lose the home.
  To take any earlier epoch for a copy breaks R8. A note that both copies had been opened would do, with the seal for when it is missing.
- If the new standby died before the failover, a home whose other copy is dead would be unproven. B17's restriction would mend that.

It would still gain something: after a failure, a home without a standby would serve before it is copied.

## What B17 took

The prototype inferred from the machines who may join. An id can pass to another machine, so the record says it. The prototype also missed these:

- **A merge would put both copies on one machine.** To pair the merged region with the silent copy is sound only if that was the mirror: otherwise a plain word can be ahead on the primary.
  So the standby is filled and becomes a survivor. Its neighbour is never written, so a client that reaches the other machine can always take that back (R24).
- **`recover`** would have failed over to the wrong copy, made a pair on one machine, or freed the blank standby and then, in a second run, taken it for one that may have served.
- **Transcripts** were told apart by the order of two node ids, which is ambiguous among three regions. A recalled fallback could then have undone an answer. A second reader found that, and the simulator had not.
- A mover that did not know a node's machine took it for a third one. One schedule in 30,000 showed that.

**The price.** While a copy moves within a machine, the home is filling, and cannot go on alone (R15). If that whole machine falls silent just then, and no other has room, the home serves no reads until it is back or retired.
That is a known issue. A fallback made of two regions would mend it. And if etcd is lost after such a standby was recorded as the survivor, and before it was opened, `recover` finds the home unproven.

## Figures

In the simulator, with the other client paused before each of its messages in turn, over 61 seeds:

| who pauses | what a walk takes longer, at worst | before |
| --- | --- | --- |
| a mover, at a round trip of 4 ms | 7 round trips, to learn the route and to copy the lines that it reads | over 80 |
| a repairer that has the last spare region, beside a client that has just connected | 11 ms more than its own repair | up to 240 ms, by that client's timeouts |

On real processes, two machines of two nodes each were drained and undrained at a round trip of 4 ms, and the janitor was stopped as each of seven moves began.
The longest waits were 38 to 65 ms, and 44 to 57 at rest, on a crowded host. Before, they were 0.4 to 0.7 s.

**A wrong guess.** We took it that sharing the last region ends the livelock of R16. A rival that cannot reach the target still undoes the copy, so the forbearance stays for that.
Our first condition for it left out nodes that the rival believed dead, and a new story showed the livelock at once.
