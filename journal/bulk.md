# Commands that go through a whole cluster

`status`, `check`, `dump` and `restore` were written for small clusters. With 12 million entries `check` took 2.4 GB and `dump` 1.1 GB,
`restore` took ten times as long as `dump`, and on 64 machines `status` took 10 to 22 s.

The figures are single runs on four cores of a busy machine, over shared memory, by `/usr/bin/time`. Trust the memory more than the times.
The cluster has three nodes of 1.5 GiB, with one list of 5 million entries and 5,000 of 1,400.

| | before | after |
| --- | --- | --- |
| `restore` | 93 s, 833 MiB | 6.0 s, 47 MiB |
| `dump` | 9.0 s, 1,083 MiB | 2.3 s, 33 MiB |
| `check` | 18 s, 2,360 MiB | 2.5 s, 142 MiB |

In each column `dump` and `check` ran on what that `restore` had left. The old one leaves the entries all over, which is most of the difference in their times.
On that, the new `check` takes 190 MiB and 8 to 13 s for each image, and the new `dump` 49 MiB and 7.6 s.

## status

It read every claim and all eight words of every held slot, four homes at a time. So it paid for bytes, and on a slow link far more for round trips.

| option | verdict |
| --- | --- |
| Clients keep counts | A CAS for each update, and a crash makes them wrong. Not built. |
| The sweep publishes a count for each quiet home | Exact at rest at any size. It needs a word in the layout and a running janitor. Not built, and the next step if estimates will not do. |
| Always sample | Scripts that compare counts on a small cluster would break. |
| Skip the stripes that were never noted, count exactly as far as 64 MB go, and sample the rest | Chosen. |

Notes prove that a stripe is unused only while a home has its first mirror, so a home that has moved counts as used throughout.
With 200 nodes of 32 MiB and 20,000 entries it went from 0.14 to 0.04 s, and stayed exact. `--exact`, which does not skip, takes 0.11 s.
With 200 nodes of 8 MiB and 10 ms of latency it went from 2.9 to 0.25 s, and `--exact` takes 1.4.
With 200 nodes on TCP it takes 0.15 s. With etcd too, the idle cluster alone fills the four cores: then it takes 1.0 to 1.4 s if the nodes are called 20 machines, and 8 to 13 s, as before, if 200.
It was not measured again on many machines.
The 12 million entries were estimated as 12,002,414, in 0.10 s against 0.61.

## check

Keys are needed only to compare neighbours. So that is done while a home is read, with one more read for a successor in another home, and then only the link is kept (`sound_runs.h`).
Passes over some lists at a time would not help with one long list. Joining runs within a home gains nothing if neighbours lie apart. A file would only move the gigabytes.
Heads, names and the first entry of each list stay whole, which is about 500 bytes a list. A flat hash map of those took 229 MiB for 200,000 lists, and one of nodes 123.

Its patience now begins anew whenever the flaws have become fewer.

## dump

The format wants lists in order, each behind its length, and the walks run side by side. So entries go to a spool without a name, and are copied from there. The format is unchanged.

`--partial` waited a deadline for each list that needed a home out of reach. Now it looks which homes those are, and writes them off once one list of a pass has waited in vain.
More lists at once would have hidden it at 10,000 lists, and not at a million. With two of six machines dead, 10,000 lists took 111 s, and now take 14.

## restore

It made shuffled inserts. Now it writes up to 624 entries with links to each other, and links them by one CAS (`run_loader.h`). What does not go so, such as short lists and the last eighth of the memory, is still inserted.
A million entries in one list took 2.3 s and now take 0.45, where `dump` takes 0.25. In 5,000 lists it is 2.8 and 0.51 s. Lists of two entries gain nothing: 200,000 take 3.3 s, and their dump 1.7.

The first version filled each leaf to one hint short of its split. That looked fine until the inserts after it were counted, with their background work:

| after | round trips for an insert | bytes | pages of the index |
| --- | --- | --- | --- |
| the old restore | 4.3 | 3,230 | 38,100 |
| runs, with 45 hints to a leaf | 12.3 | 13,700 | 23,800 |
| runs, with 39 | 3.6 | 2,510 | 27,200 |

The runs are tested by killing real processes, and are not in the simulator.

## Python's walk

Each `Entry` was made by a Python function, and was then tracked by the garbage collector. Now C++ makes them, untracked, 256 at a time.
For a million entries, as medians of five: a loop over `walk` went from 0.28 to 0.162 s, and `list(walk())` from 1.056 to 0.285. `to_numpy` takes 0.098.
