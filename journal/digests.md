# Cheap connects, and a quick `status`

**Problem.** On [200 machines](slow-machines.md) a thousand connecting clients overloaded etcd, since each listed every home's record.

The scene here is one member of etcd 3.4.23, 20 real nodes with 7,467 homes, and 180 more nodes as mere records. All share four cores of a busy host, on which 200 real nodes of this kind could not be founded.

## What is dear

While these were taken, the nodes were cut off from etcd. Each is the mean of 10 or 20.

| request | etcd's processor time, in ms |
| --- | --- |
| an empty range | 0.7 |
| the homes | 144 |
| their keys alone | 87 |
| the homes, all filtered out by `min_mod_revision` | 15 |
| the homes as one value | 5.6 |
| the 200 nodes, which each client reads every 20 s | 5.7 |
| the nodes as one value | 1.1 |

So nine tenths go into sending each key through gRPC and the JSON gateway, and bytes are cheap.

| option | what decided |
| --- | --- |
| gRPC, or a summary and the keys that have changed since its revision | The scan alone leaves a tenth. Members may also disagree on revisions (J4). Not built. |
| A summary that is only a hint, or routes from the nodes | Operators' commands need the exact records, and each stale route costs every new client a timeout or a visit. Not built. |
| **A digest, and an amendment that each put writes in the same step** ([N1 to N5](../src/directory/etcd_digest.h)) | It is exact, so nothing above the store changes. |

| | before | with digests |
| --- | --- | --- |
| etcd's time for a lone connect, with what it uses when idle | 157 ms | 18 ms |
| 100 shells at once: etcd's time | 14.9 s | 1.07 s |
| all ended after | 33 s | 3.4 s |
| failed | 86 | 0 |

A listing is also waited for now while its member answers a probe, and a call that comes back to a member after a timeout first pauses for a random while. Neither was measured by itself.

**The costs.** Each renewal adds the digest, here 280 KB, to etcd's history, so it waits until a 64th of the records have changed. Only janitors renew: a herd of clients would each send one through etcd's log.
Without a janitor, or if the digest would exceed 1,400 KiB, listings are about as dear as before.

**What a test found.** The 82 system tests of etcd, its old disks, founding, shutdown, retirement and `recover` were run on etcd 3.5.30 with digests for clusters of any size.
One failed, which changes a record with `etcdctl`, and so leaves no amendment. Janitors therefore compare the digest with the records once a minute.

**What is left.** An idle local cluster of 200 nodes kept its three members at one core in all, before the digests. Each node reads its own record twice a second.

## `status`

It took 5 s on 200 machines. Here etcd was behind a proxy that delays, and the nodes' replies had an injected latency. Handshakes and ledgers were not delayed, and would add about 20 round trips by the code.
A cluster with too many slots for the census's notes needs 36 GB, so the program was made to behave as if it had one.

| ms, at a round trip of | 3 ms | 25 ms |
| --- | --- | --- |
| with notes, before | 537 | 1,066 |
| with notes, now | 231 | 597 |
| without notes, spending the allowance first, but with the other changes | 434 | 2,093 |
| without notes, now | 260 | 747 |

- Without notes, the census spent its 64 MB on counting a few homes exactly, 2 MB at a time, and then sampled the rest anyway. It now samples from the start.
- Janitors and the phase are read while the nodes are being greeted.
- Homes that are being renewed were looked at again one by one, in three round trips each. They are now looked at together. This scene has none.
