# Shutting down with the lists saved, and coming back under the same name

## The problem

The documented way was to stop all gateways, `dump`, signal every node twice, delete etcd's keys by hand, `init` and `restore`. One forgotten gateway
lost acknowledged updates without a sign, since a dump under load is no snapshot. After a power cut `init` said "founded already", the nodes waited for ever
for witnesses, and `restore` restored nothing.

## How to stop all updates

Only the last was built. The others were rejected by reading.

| option | why not, or why |
| --- | --- |
| Dump twice, and compare. | It never ends under load, and an update can follow the second dump. |
| Nodes refuse all writes. | A walk writes too: it finishes half-done changes. |
| Nodes admit only the dumper, on the directory's word. | They would read that up to half a second apart, so every client would fail homes over to the slowest. A silent node never confirms. |
| Seal every home. | Any client takes that for a repair that stands still, and finishes it (R4). |
| **A bit in each home's minimum era.** | Chosen. It is a CAS like any other. Failovers copy it, nobody is suspected, and janitors and `status` work on. |

No client takes a refusal for its age as proof that a CAS cannot land later, so a home can be opened again.

Two things were wrong in the first design, and found by reading.

- A janitor took a closed minimum era for a huge one. The safe era would have passed attempts that a reopened home then admits. Janitors now raise the era and keep the bit.
- The dumper's eras have the bit, so in an open home they would never expire. A `down` that was suspended, and woken after `--undo`, could have written to reused slots.
  So the access check refuses those eras in an open home. That and setting the bit are all that the data path pays.

## How to free the name

| option | why not, or why |
| --- | --- |
| New settings over the old records | Epochs are versions of keys, and the old council would have to agree. After a total loss it is gone. |
| A prefix for each cluster under one name | Every process would read one more key first, and the old records would stay. |
| **Delete all, and leave a tombstone.** | Chosen. R13 and J2 already keep old processes from writing. The tombstone tells this from an etcd that lost its data. |

Nodes and janitors then wait for the next `init`, and do not exit. So one command brings the cluster back with or without a service manager.

## Tried

One cluster of four nodes on TCP and etcd was shut down and brought back ten times in a row, by the same processes. Two gateways kept 32 inserts open each.
A node was killed or frozen as the homes were closed, two runs raced, a run was suspended across an `--undo`, and etcd was rebuilt by `recover` beforehand.
None of 77,000 acknowledged inserts was missing. `down` took 0.1 to 0.5 s. It also works for a user of etcd who has only the cluster's prefix.

Under the floor's 20,000 updates a second, `down --save` was killed and undone eight times in each of four runs: on shm and on TCP with etcd, with and without a node's death while the homes were closed.
The history check found no wrong answer.

A million entries in 5,000 lists were saved in 0.9 s on four cores, and the file was the same as that of `dump`.

## Two ways in which a closed home opened

At first `down` only looked at all homes again once the file was on disk. A home that opened after that look could take an update. A second reader staged both ways, and each time a gateway's cancel was acknowledged in a closed cluster.

| way | mended by | rejected by reading |
| --- | --- | --- |
| A fallback sleeps through the closing, and is recalled. | Q7. A recall reads the transcript after it has found the survivor gone, and so after that was closed. | Closing the recalled copy: a paused repairer would do that after an `--undo`. |
| An `--undo` sleeps through another, and through a new `down`. | Q6. Its CAS expects the earlier run's tag. Clients pay one mask for each minimum era that they read. | A lease: it can pause between the clock and the CAS. A count of closures in the settings: an old etcd would set it back. |

## What is left

- A refused gateway tries again at once until its deadline, and so loads the nodes during the dump.
- If etcd is lost too, there is no tombstone. A node that slept through the loss then waits for `recover`, and must be stopped by hand. That is no bug (K40). It finds an empty etcd, or one with another cluster,
  and so does a node beside which `init` was run by mistake. That one may have the only copy of its lists, so neither may give up its memory (Q4).
- A gateway of the old cluster gets errors until it connects again.
