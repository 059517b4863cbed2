# An orderly rolling restart destroyed the lists

**How it showed.** Three nodes of 1 GiB were restarted one after another, as `systemctl restart` does it: SIGTERM, wait for the exit, start.
Each exited with 0. With pauses of 0.5 to 5 s between machines, at most 1 of 100 lists was left. It took 15 s to keep them all.

**Cause.** On SIGTERM a node gave up its memory at once, even a home's last copy. Its unit counted as started as soon as the process existed.
So nothing held the next restart back until the mirrors were there again. The guide said to drain first, but `needrestart` restarts services unasked.

**Options.**

| option | verdict |
| --- | --- |
| Only `Type=notify` | It does nothing for restarts in parallel, for reboots, or without systemd. It is now the second guard. |
| `ExecStop=farlist drain` | The drain would stay after the restart, and undoing it would undo an operator's too. Two of three machines that drain at once wait for ever. |
| End as soon as every home has another copy | Quick, but each restart is then a failure: a crash meanwhile loses lists, and on three machines the next restart waits just as long. It remains for clusters without room. |
| A lock in the directory for the one who may go | A holder that pauses either blocks the others for good, or loses the lock by a timeout and then ends all the same. So the lock cannot be what makes it safe. |
| Each node drains itself, by a field of its own record | **Chosen.** |

Only the last was built.

**Fix.** Rule R23. The node writes `leaving` into its record, raises the barrier, and only then looks. Clients take that for a drain, so the janitors needed no change.
An empty node may end by R12, whatever others do. One that ends beside partners relies on their records: of two that leave at once, one sees the other's.
Turns are read from the same field, and bear on progress alone. So a holder that is silent or empty can simply be passed over.
The field belongs to one process, since the next writes a new record. If the cluster makes no progress for two seconds, the node runs a client, which does the upkeep if no janitor does.

Four things were not obvious:

- A node that is leaving takes no copies. If another machine dies meanwhile, it may have the only room. So it withdraws while some home lacks a copy.
- The kernel merges two SIGTERMs that are pending, and the node's loop can wait for etcd for many seconds. So a thread does nothing but take signals.
- An empty node still votes, and its next process does not until it is seated. So it stays while a quorum needs it.
- Nodes that got their second signal together each stopped serving, and then asked each other whether they were twins. None could record its end.
  A node now serves its ledger until it has had that answer.

A cluster whose keys were deleted looks like an etcd that has lost its disk, which `recover` rebuilds from the nodes. So its nodes wait too.
So do those of a cluster without lists, since nothing mends a lost home.

**Cost.** A stop takes as long as its moves. Each node has one more thread, which sleeps. Updates and walks are unchanged.
These are the times from SIGTERM to the exit, as three nodes of 1 GiB with 896 homes were restarted without a pause. They ran over TCP and etcd with one janitor, on three cores of a crowded host.

| moves | first node | second | third |
| --- | --- | --- | --- |
| one at a time, as in a drain | 24 s | 28 s | 26 s |
| the same, while other tests ran on those cores | 28 s | 66 s | 70 s |
| eight side by side, in two runs | 5 s, 7 s | 9 s, 11 s | 8 s, 12 s |

So janitors make eight moves at once for a node that is leaving. If their receiver falls silent, eight homes then wait for it and not one.
An operator's drain still makes one at a time.

**Also tried.** Clusters of two, three and five machines got SIGTERMs for 40 s, each time on a random set of nodes, while a client inserted. Each node came back after 0 to 2 s.
In some runs a node was also paused every few seconds, or killed every 15 s. In 99 orderly stops nothing was lost. Without those faults, no call failed on three or five machines.
Of machines that wait together, the one with the least name tends to go first. So under such endless restarts one has waited for 57 s.

**Tests.** `tests/system/test_restart.py`, which includes the floor through a rolling restart of five machines, `Departure.*` and `DirectoryTest.R23_*`.
The simulator does not run the rule. It passed 1,500 schedules in a build that made the moves of every drain side by side.
