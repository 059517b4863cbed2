# Lists on disk

**The problem.** Two machines that crashed together lost lists, and a power cut undid everything since the last dump.

**The design.** A node logs the words that its verbs change, and resumes from that log as the same incarnation. To all others it has only paused, so mirroring and the list
needed no change. `src/disk/log.h` has the rules W, and `gate.h` and `lease.h` have G10 to G12, L13 and L14.

## What a prototype had shown

- **The sync must not overlap the witnesses' round.** A witness that is ahead could then mean a harmless crash, or a disk that lost an acknowledged write. Overlapping saved 13%.
- **Syncing in the background damages lists.** Nodes stop at different moments, so a link outlives its entry. Seven of eight power cuts lost updates. So there is no such mode.
- **Syncing every vote** took 2.4 times as long. So votes lag by up to 10 ms (W7), which is the fifth case that no witness can tell.

## Where this differs from it

| choice | why |
| --- | --- |
| A reply needs every earlier change of a region (W5). | The prototype kept a table of dirty lines, so that a read of clean ones need not wait. But 86% of its messages waited anyway, and replies on a connection leave in order. |
| Changes are logged from a verb's operands, and not from memory. | A write of 256 equal words takes 12 bytes in a message. If a later verb changed one of them, the prototype logged 2 KiB for it, and one message could overrun its buffer. |
| The tour is written as ordinary records. | There is one decoder, and the order and the share of the tour are no part of the format. |
| Each group names the latest that had been synced (W2). | A later writer may have two syncs in flight without a new format. |
| A mark or a fence waits for one group more (W6). | No witness has a stamp for it, so a flipped bit in the last group would have undone it unnoticed. |
| Checksums are seeded with a random salt. | The incarnation is public, so a stored value could have passed for a group. |
| The old log stays in place until its successor is whole (W8). | The prototype renamed it at once. A wrong `--memory-mib` after a power cut, or an old etcd, then put good logs aside. |
| A resumed process enrols with a new beat (L14). | The prototype first carried the old beat, and left the record at that. A paused original could then still finish a change of witnesses beside a process on a copy of its disk. Argued, not seen. |
| A stalled disk holds back votes after a second (W7). | Otherwise they would lag without limit. |

## Other decisions

- **Durability is taken from the nodes.** `init` has no option for it, since the nodes' units start before it. The founder refuses a mixture and writes the answer into the settings.
- **`up --durable` implies TCP and etcd.** Only such clusters have witnesses. On shared memory nothing could tell an old disk, and the directory is in `/dev/shm`.
- **The unit gives the folder by `FARLIST_DATA_DIR`,** and not on its command line. So one empty line in the environment's file opts out.
- **A durable node leaves no memento.** Its heir would then testify that the ledger is lost, while the log may only be on a drive that is not mounted yet.

## What the folder keeps for later

The label has the node's record, its ledger's id, and the versions of the layout and of the wire. A log may have no regions, and so keep votes alone.
Readers ignore other files and an anchor's unused bytes. So the chronicle, which [`recover` needs](recover-from-disks.md), is a file beside the log.

## Figures

All are from a virtual machine with 32 cores and one virtual drive, which all nodes and etcd share. A synced write of 4 KiB takes 0.11 to 0.19 ms there, and the drive reads 1.6 to 2.9 GB/s.

**Trading,** at 853a636e: `packed.toml` for 4 s on eight nodes of 256 MiB, over TCP with etcd. Three runs each, with and without disks in turn, on a quiet host. No call failed.

| | in memory | on disk |
| --- | --- | --- |
| flat out, thousands of updates/s | 988, 900, 1,062 | 811, 879, 916 |
| p50 at 50,000 updates/s, ms | 1.0, 1.0, 1.1 | 3.2, 4.0, 3.2 |
| p99 there, ms | 5.4, 4.8, 5.6 | 16, 18, 14 |

So disks keep 82 to 98% of the rate, and triple the wait. The aim of a p99 of 3 ms is missed, even without disks.

At d6e5066a the same three cases ran on a host for which the machine's cores waited 190 to 390 s in each run. No call failed, but the p99 misses the limit of 25 ms in all three.

| | in memory | on disk |
| --- | --- | --- |
| flat out, thousands of updates/s | 1,036, 553, 608 | 639, 646, 481 |
| p50 at 50,000 updates/s, ms | not run | 7.0, 8.5, 6.0 |
| p99 there, ms | not run | 34, 44, 29 |

There one node of 1 GiB restarted in 1.5 s, and all three with etcd, on one drive, in 5.2 s.

**On a starved host it was far worse.** While the machine's cores waited 240 to 1,500 s in all for the host's, 20,000 to 43,000 updates failed at that same 50,000 a second, in three runs of three at c639d60a.
With several batches open at once (L7), such runs had 21,000 failures once and none once, at a p99 of 155 ms.

The cause is the floor's limit of 64 open calls for each gateway. At 3,125 updates a second that allows a mean wait of 20 ms, and beyond it a queue grows until calls miss their deadlines.
A round trip to a durable node needs the drive and two more wake-ups, each of which waits for the host, so it gets there first. We staged that with four nodes and three gateways at that rate, by delaying every sync:

| syncs | open calls | failed, of 47,000 | p99, ms | repairs by clients |
| --- | --- | --- | --- | --- |
| not delayed | 64 | 0 | 45 | 0 |
| complete only once in 4 ms | 64 | 0 | 40 | 0 |
| only once in 15 ms | 64 | 13,603 | the deadline | 0 |
| only once in 15 ms | 1,024 | 0 | 264 | 0 |

Each is one run on a crowded host, and the failed runs themselves were not repeated. Our first guess was that stalls cause failovers, whose copying stalls the drive further.
With all syncs stalled for 150 ms in each second, at 5,000 updates a second, the janitor did fail a home over and renew standbys needlessly, but no call failed.

**The roofline of a wait.** An insert has 3.4 round trips. Each waits for the rest of one sync and the whole of the next, which would add about 0.8 ms on a drive of its own. It adds 2.2.
Eight nodes share the drive's flushes, and each sync also wakes two threads on cores that are all busy. Two syncs in flight could save at most a third.

A preloaded library took that apart at 86aa5e53, at the same 50,000 updates a second. The cores waited 107, 22 and 1 s for the host in the three rounds, and no call failed.

| | p50, ms | p99, ms |
| --- | --- | --- |
| in memory | 1.7, 1.0, 0.9 | 38, 4.9, 4.0 |
| a write and then `fdatasync`, as shipped | 5.2, 4.2, 3.3 | 23, 20, 16 |
| one write with `RWF_DSYNC` | 3.8, 3.3, 3.2 | 18, 16, 13 |
| a write and no flush, which is unsafe | 2.8, 2.1, 2.0 | 14, 9.6, 8.7 |

So the flush is over half of what disks add. `RWF_DSYNC` saved a sixth of the p99 in each round, though the rounds had one order and the ranges overlap. 
**On an idle host,** b4d0935b and [the same with `RWF_DSYNC`](patches/write-through.patch) ran those three cases in turn, three times. No call failed.

| | as shipped | `RWF_DSYNC` |
| --- | --- | --- |
| flat out in memory, thousands of updates/s | 830, 1,230, 1,314 | 1,278, 1,267, 1,456 |
| flat out on disk | 813, 906, 955 | 976, 1,021, 1,108 |
| p50 on disk at 50,000 updates/s, ms | 3.0, 3.0, 2.6 | 2.6, 2.5, 2.8 |
| p99 there, ms | 12.3, 12.8, 9.8 | 9.6, 10.7, 11.9 |

As shipped, disks keep 74% of the rate by the medians, and the p99 is half its limit of 25 ms. The aims of 90% and 3 ms are missed.
`RWF_DSYNC` keeps 80%, but its p99 lies within the other's range, and the runs in memory, which it cannot affect, differ by as much as those on disk. So it is not in the product. Its tests have not run.

**A restart,** by `bench/restart.py` at c639d60a, with three nodes of 1 GiB whose rings were full. Each read 2.05 GiB.

| | seconds, in three runs |
| --- | --- |
| reading one node's log | 1.40, 1.20, 0.77 |
| the same bytes by `dd` | 1.34, 1.36, 0.74 |
| from `restart` until that node has registered | 1.9, 1.6, 1.0 |
| from `up` until all three serve, with etcd | 5.0, 4.1, 4.0 |
| the first start, which writes the three rings | 7.9, 8.2, 5.5 |

So reading is at the drive's limit. Only a shorter ring would help: a tour that fills two thirds of each group would save a quarter, and write half as much again while trading.
A node that returns alone still gets whole copies afterwards, since its homes have failed over meanwhile.

## What was tested

- A script that gives each machine ext4 on a simulated drive cut the power 36 times, in four runs: on five nodes twice, on three, and through relays. It lost no acknowledged update, and needed no operator.
  It needs root and FUSE, so CI has `test_disks.py`, whose drive is a preloaded write cache.
- The witnesses' simulator runs the shipped log on drives that lose unsynced sectors. It found that an old etcd could give a node's record, and the true one the proof of it, so that a good log was given up.
- Three planted faults went unnoticed by the first stories. A node in doubt, for one, could not take a mark anyway, since its writer has not started, so only its votes show G12.
- No physical machine's power was cut. [Valkey under `appendfsync always`](rivals.md) is compared elsewhere.

**On separate machines.** The question, which one host cannot answer: do nodes and etcd, each with its own kernel, disk and connections, come back by themselves and with every acknowledged update, when their power goes together?
Four virtual machines of two cores served, three of them with etcd, and a fifth traded through 16 shells and kept the record. A cut ended all processes without closing their connections, and dropped the page cache's unsynced writes.
It struck all four, then two, then one and half a second later the rest, and then all four twice within 4 s. All 38,696 acknowledged updates were there, `check` was clean, and no operator was needed.
Trading went on 1.1 to 2.7 s after the machines had been started again. Direct writes survive that kind of cut, and the log uses those, so this says nothing of its syncs. The simulated drives above do.
