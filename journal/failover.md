# Failover without a stampede

This is now the slow path. [standby.md](standby.md) has what came after it.

**Problem.** When a machine dies, a quarter of all homes in `faults.toml` lose a copy, and within a
millisecond every operation in flight is waiting for one of them. They must all be back within 100 ms.
A thousand clients notice at once, and must not all run to etcd.

The safe sequence was known from the start: seal, copy, advance the directory, open. This file is about
who does it, and how the others find out.

## The key is the placement

| how clients learn of a new epoch | directory calls for one failover |
| --- | --- |
| each asks when it is refused | clients × homes |
| each watches etcd | one stream a client, and an event a home for each |
| **an open key names the home, the epoch and the other copy** | two or three a home |

A refusal reports the key that the region has, so the refusal *is* the new placement. Only placements
that the directory has accepted are ever opened, so it can be believed. In a run of `thousand.toml`,
1,000 clients made 65 directory calls for 21 repairs.

## One repairer a home, without a lock

The repairer announces itself by a CAS on an *intent* word in the surviving copy, and changes the word
with each round trip of its copy. The others watch, and whoever sees it stand still for twice its
patience replaces it. Safety does not depend on this word. A client takes on two homes at a time, which
spreads a dead node's homes over all who noticed.

The longest wait in the first run of `faults.toml` was 49 ms, at the full million updates a second, so
we did not build the alternative of opening the home at once and copying in the background. The wait
grows with the memory of the dead machine; see [second-design-figures.md](second-design-figures.md) for later figures.

## Suspicion

Patience is four times the slowest recent reply, at least 15 ms or 40 round trips, and at most 600 ms.
A suspected node that answers after all doubles it, and it halves in half a second. Two details came from
thinking about a client that is itself paused: a message is dated only after it has left, and deadlines
run on a clock that leaves out the client's own pauses.

On a crowded machine it still errs. `harlow.toml` in overload, with processes left where the kernel put
them, saw 23 to 35 needless repairs in 4 s among some 1,500 homes. With the nodes on cores of their own
(`crowded-cores.md`) the same runs had none.

## What we got wrong

The simulator found these; `simulator.md` has the seeds' stories.

- We let any client go on with one copy after a second of silence, if it saw no spare region. A client
  that could reach just one machine did so, that machine crashed, and the home was lost although its
  other copy was fine.
- We used one nonce for all of a repairer's tries. With a restart in between, an empty region passed
  for a finished copy.
- A janitor trying to move a copy of a broken home renewed the intent at each try, and so kept the real
  repairers waiting for ever.
- A repairer that sealed a lone copy and then found no spare left it sealed, so it did not even serve
  reads.
- A client timed each reply when it reached the front of one queue. Behind a message to a silent node,
  that was a whole patience later, and patience grows with the round trip. In the simulator a client
  with a round trip of 4 ms came to believe in 47.

Two things keep a repairer that cannot finish from holding the turn: it defers longer after each
failure, and it asks the directory first if that was what failed. We tried to do with one. Without the
first, a client that sees no machine but the survivor's starves a slower one. Without the second, so
does a client that has no directory and a fast clock. Each has its story in `tests/sim/repair_test.cc`.

## Room to repair

Homes are made only while they would fit twice without the largest machine, less an eighth for racing
repairers. So three machines hold 29% of their raw memory and eight hold 38%. Janitors make homes
whenever there is room, which is all that adding a node takes.

That sum must hold both for the machines that answer and for all that are registered. We first used
only those that answer, and two machines need keep no room, so a short absence of a third let the other
two fill up. The price is that a dead machine limits growth until it is drained.

That the copies would fit does not mean that a repairer finds a place: all the spares may be on the
survivor's machine. The home then goes on alone, and a janitor moves a copy of some other home there,
however uneven that leaves the nodes. It evens nothing out while any home is alone.

One gap is known. A janitor that is short of a spare takes back one of the two regions that were
claimed for a home not yet made. If its maker was only slow, and the other region's machine stays away,
that home never opens. It holds nothing, but the sweep waits for its floor until the machine returns.
Both that and the limit on growth have been [closed since](standby.md#dead-ends).
