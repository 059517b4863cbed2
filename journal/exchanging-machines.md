# Machines exchanged in random orders

The planner's tests work on layouts. This asked the same of running clusters, on TCP and etcd, with two to six machines of 4 to 24 MiB.

A step added a machine, removed one, serviced one, replaced a dead one, or exchanged one. The successor came before, during or after the drain. After each step every list took an insert.
After about seven steps in ten, all mirrors had to come back, and so had all standbys if three regions for each home fitted beside the nodes' margins.

Nine clusters took 324 steps, and standbys were demanded after 185 of them. Nothing was missing, no home was added, and at the end all walks and `check` were right. The clusters were nearly empty.

## The one order that costs standbys

Three machines of 24, 24 and 8 MiB had 14 homes. The small one was drained and stopped, and a like one started 15 s later.

| slots in use | `retire --for-good` came | homes | without a standby |
| --- | --- | --- | --- |
| 80% | before the successor | 14 | 0 |
| 92% | after it | 14 | 0 |
| 92% | before it | 18 | 3, and 0 once a fourth machine had come |

From seven eighths on janitors make homes, and `--for-good` tells them to keep no room for a third machine. Every home kept its mirror.

The program is unchanged, since it cannot tell that a successor will come. A wait would be [the guess that failed before](bugs/long-absence.md), and without that growth two machines would answer `full` beside free memory.
The manual had allowed this order. It and `retire --help` now put `--for-good` last.
