# The directory

**Problem.** Failover needs one thing that memory on two machines cannot give: agreement on a home's
next epoch. On one machine that must work without a server and without a lock, since a process that
is stopped while it holds one would stop every repair. Across machines it is etcd. And a thousand
clients each read all of it as they start.

All figures are from a shared 32-core machine under other load.

## One directory over two small stores

The directory is written once, over `get`, `list` and `put`-if-version. Nothing is ever removed, so a
key's version is the number of its puts, which is also what etcd calls the version. A home's epoch
*is* that number, and `advance` is a single conditional put.

`put` returns what the store then holds, and not whether it won. So a put whose answer was lost can
simply be sent to the next member, where "did I win?" would have been answered wrongly.

`bench/directory_bench`, with 16,000 homes and 1,000 nodes, three runs each:

| | connect and load | look up and advance |
| --- | --- | --- |
| embedded | 4.6, 4.6, 4.6 ms | 0.74, 0.73, 0.73 µs |
| etcd 3.4, three members on loopback | 218, 203, 231 ms, of which the client's 35-40 | 3.1, 2.8, 2.8 ms |

`farlist up` with 1,000 nodes and 3,483 homes, one run each: 1.5 s on shm, 1.6 s on TCP, 10.4 s with
etcd. Homes are numbered without gaps, so they are made one at a time. A transaction for many homes
is the obvious next step, and was not built.

## The embedded store

| option | what decided |
| --- | --- |
| a file lock, SQLite or LMDB | A stopped writer blocks the others. Rejected on paper. |
| a sequence lock on each record | The same. |
| a placement in one word | Epoch 23, two sites 48 and nonce 24 are 95 bits, and nodes have names. |
| immutable records, and a CAS on a cell that points at the latest (kept) | A put takes effect in one instruction. |

Records are not reused, as that would need the very reclamation that the directory exists to serve.
The file is a sparse GiB, room for about twenty million changes, after which puts fail with a clear
error. It lies in `/dev/shm`, so that a repair never waits for a disk.

**A wrong guess.** `list` first returned a true snapshot, by scanning the cells until two passes
agreed. That is lock-free and still starves: against one writer in a tight loop, the test of 100
stopped and killed writers took 6.3 s. Nothing needs a snapshot, because every placement may be stale
anyway. It is one pass now, and the reworked test takes 0.4 s. The one anomaly, seeing home 5 and not
home 4, is mended by a `get`.

## etcd

We speak to its JSON gateway through cpp-httplib, which spares the build gRPC. The calls block, so a
client makes them on a second thread, and trading never waits for etcd.

**Slow is not dead.** Each member first had a fixed second to answer. Then 500 shells connected at once
to a cluster of 2,772 homes, with each member confined to one core:

| patience | shells that failed, of 500 | all done after |
| --- | --- | --- |
| 1 s, and 5 s for a listing | 1, 1, 6, 2 | 8.9, 6.2, 7.8, 8.1 s |
| a listing's in proportion to its size, counted first | 8 | 8.2 s |
| doubled at each next member, up to 8 s (kept) | 0, 0, 0 | 9.1, 9.3, 7.7 s |

We had blamed the big listings, and the second row was the cure for that. It only added small calls
with short patience. The price of the third is that a client needs 15 s to give up on an etcd that is
wholly frozen. Members that refuse the connection cost nothing.

## Knowing that a node has ended

Timeouts may start a repair, but `lost` is for ever, so it needs proof. A node registers its boot id,
pid namespace, pid and start time. From the same host, another start time or no such process is proof.
A zombie counts only once its last thread has gone, as the serving thread can outlive the first. From
any other host the only proof is the node itself, back and empty. A successor registers its identity
before it serves, or it could be given a copy while its node still counts as ended.

`down` goes by the same identity, so it never signals a stranger who has inherited a pid.

## Two things that measuring `up` found

- With 1,000 nodes it returned with 2,484, 1,253 or 431 homes instead of 3,483. Founding took longer
  than a client waits for a janitor, so the founder's own upkeep stood in and raced it, and each took
  the other for a rival. A founder now does no upkeep.
- Eight idle nodes used 4-7 cores for the first second, since a new janitor swept every home, even
  those that nothing had touched. It skips them now. A few seconds after the last update, the nodes
  and two janitors together use 1.3% of a core on shm, and 1.6% on TCP.
