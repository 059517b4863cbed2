# What was true only on one host

A review of commit 7bea43d found that `up` and `down` trusted another user's folder, that ten silent
connections blocked the metrics endpoint, and that Python's `key in a_list` was false for a key that was
present. This file records how those were mended. It also records the search for their siblings: what
else the code assumed of a folder, a pid, a clock or an address, because every test had run as one user
in one set of namespaces. A *namespace* is the kernel's means of giving a container its own pids, clocks,
mounts or network.

## Folders

A cluster's folder says which files to write, which shared memory to map and which processes to kill.
Whoever can change it can do those things with the caller's rights.

| option | verdict |
| --- | --- |
| Check the folder's owner and mode. | It passes the review's script and little else. The owner of a parent can swap the folder after the check, and a stranger's link in `/tmp` can point `down` at another of our clusters. |
| Open the folder once, and use only `openat`. | It closes the race for this process. But nodes, janitors and etcd are given the folder as a path, and would each race again. |
| Check every folder on the way, from `/` down, as OpenSSH does for a user's keys. | **Chosen.** Once a folder has passed, no stranger can change what the next name means, so there is no race to close, and the resolved path is safe to hand on. |

The price is that some folders which used to work are refused, with the remedy: one below a parent that
is open to all and not sticky, and, for root, one in a user's home. Three details keep ordinary use
working. A sticky parent such as `/tmp` is allowed. Write permission for the group is allowed if the
group is the owner's private one, which is what a umask of 002 assumes, and there is no access control
list. And in a user namespace, where the host's root has another id, the owner of `/` counts as root for
parents and links. That last rule is weaker than the rest, since all unmapped users share that id.

A folder that is private now may have been open before. So files in it are opened without following
links, and must be regular, ours, and of one name. The same check guards the files in `/dev/shm`.
Their names are random, but anybody can list them, and after a reboot the folder is still there while
the names are free to take.

`--report`, `--html`, `--out` and `dump` cannot demand a trusted folder: root writing a report into a
user's checkout is ordinary. They hold each folder on the way open, follow no stranger's link, and
examine a file after opening it and before emptying it. Against 7bea43d, a test that swaps a link in and
out overwrote its victim within twenty runs.

## Pids

The folder named each process by pid and start time, and `/proc` said whether it lived. Where `/proc` could
not tell, the process counted as dead. Now each process holds a POSIX lock on its file. The kernel says
whether a lock is held, and names the holder by the pid that it has in the asker's namespace, or by 0 if
it has none there. No text can make it name an unrelated process. We considered comparing the process's
command line with the folder instead, but that needs `/proc` again, and says nothing about a hidden process.

| assumption | what it broke | now |
| --- | --- | --- |
| A process that cannot be seen has ended. | From another pid namespace, `down` exited with 0 and removed the cluster's files while all five processes ran on. `up` made the same test before clearing a folder, and `status` before showing a janitor as up. | `down`, `up` and `restart` refuse, and `status` shows it as up. |
| A node's pid means the same to everybody. | `status` showed 1 for a node with pids of its own, and `down` left that node running. | Both use the lock's holder. The new field `local` says whether a pid may be signalled. |
| A signal that was sent has struck. | `floor` could report a fault that it had not injected. It also took pids from the directory, and any user can write the etcd that `up` starts. | It takes them from the locks, and fails if one is hidden. |
| A file in `processes/` names one of ours. | `down` killed whatever was named exactly, and so `down` on a copy of the folder stopped the original. | It refuses. So it also refuses a cluster that 7bea43d started, which holds no locks. |
| `/proc` shows our own pid namespace. | After `unshare --pid` without `--mount-proc`, pids were looked up among other processes. | Nothing is concluded from such a `/proc`, and `up` refuses to start. |
| Equal boot ids mean one kernel. | Virtual machines that are cloned while running share one, so `status` could take a node elsewhere for dead without asking it. We reasoned this, and did not try it. | Unless the cluster is in a folder, every node is asked. |
| Pids differ, so they spread clients over etcd's members. | Where each client is pid 1 of a container, all chose one member. | The choice is random. |
| The thread id in a shm node's life word is unique. | Nothing. The kernel compares it with the dying thread's id in that thread's own namespace, and readers only test it for zero. A client's place is held by a lock. | The fault tests run shm nodes with pids of their own. |
| Python detects a fork by a change of pid. | Nothing, unless pid 1 forks a child that is pid 1 of a new namespace. | Left. |

## Clocks

| assumption | what it broke | now |
| --- | --- | --- |
| A process's start time is the same for every reader. | `/proc` shifts it by the reader's time namespace, so a living process looked like a reused pid. `status` showed three healthy nodes as down, and in 7bea43d the same test told a repair that a node's memory was gone. | A process's identity includes its time namespace. |
| A shm node and its clients share a monotonic clock. | The node stamps each reply with the time at which it is due. A client whose clock was 100 s behind got only `unavailable`, and one ahead would skip the injected latency. | The stamp is on the host's clock. Each side reads its own offset once. |
| The parts of a floor share a clock. | Nothing: they measure their offsets through the directory. Two parts 100,000 s apart merged without a violation, with a bound of 5 µs. | |

## Addresses and names

| assumption | what it broke | now |
| --- | --- | --- |
| The default address, 127.0.0.1, reaches the node. | In an etcd that machines share, it sends each of them to itself. On Debian a host's own name resolves to 127.0.1.1, so `--listen $HOSTNAME:7400` is no better. | The node refuses if etcd is beyond loopback, unless `--advertise` is given. An etcd behind a local proxy escapes this check. |
| A host name is a machine. | Each container has its own, so both copies of a home could be on one host. | A node without `--machine` warns if another machine's node has its boot id. It does not refuse, because of cloned virtual machines. |
| An address that can be bound is this machine's (`is_on_this_machine`). | With `ip_nonlocal_bind` every address can be, and behind address translation the node's own cannot. That changes only where a client's relaying begins, so it costs time and no answer. | Left. |
| One cluster's keys in etcd are not another's. | Nothing: the prefix ends with a slash, and a name cannot contain one. | A test keeps it so. |
| Everybody sees the same `/dev/shm`. | A client with another one fails, and names the missing file. `down` from there ends the processes and leaves the files. | Left. |

## The metrics endpoint

prometheus-cpp's server gives each connection a thread from a fixed pool, and ours had one thread. More
threads would only raise the number of silent connections needed, and cpp-httplib has the same design. So
the endpoint now uses Boost.Beast: one thread for all connections, and one that collects. It keeps at most
64 connections, and a new one displaces the oldest that is idle.

Two processes flooded the endpoint for nine seconds on a busy machine, while a third scraped it again and
again. The slow scraper waited 50 ms between connecting and asking, and the quick one 3 ms.

| | quick scraper, full flood | slow scraper, 4,000 silent connections a second |
| --- | --- | --- |
| 7bea43d | 1 of 7 answered within 3 s | not run |
| Displace the oldest at once | 187 of 187 answered | 0 of 158 |
| Give each connection 250 ms, and let newcomers wait in the kernel's backlog until that is half full (**chosen**) | 189 of 189 | 34 of 34, the slowest in 0.25 s |

The full flood made 17,000 to 20,000 connections a second, silent or with whole requests. Under it the
slowest scrape took 1.3 s in both new variants, which is what a full backlog and a repeated handshake cost.
A flood that outruns one thread for good needs a firewall.

One wrong guess: we first displaced a connection by closing it. When all the others were awaiting a
collection, the oldest idle one was the newest, whose request had arrived and was not yet handled. The
flood test lost a scrape that way. Displacing now shuts down only the reading side, so a request that has
arrived is still answered.

## Python

`List` had `__iter__` and no `__contains__`, so Python compared the key with each entry of four fields.
Two more of Python's defaults were wrong in the same way: an empty list was true, and a list was unequal
to itself when opened twice. A value of 0, `first` and the walks were right. There is still no `__len__`,
because `list(a_list)` would call it and walk twice.

## Why the checks missed these

The simulator replaces the transport, the directory and the clock, and has no files, users, pids or HTTP.
All of this lies outside it, and should. The outside check tests the promises that the documents made,
which spoke of crashes, pauses and partitions. It ran as one user, in one pid and one time namespace. It
never scraped, and its clients are not in Python. The system tests did cover these parts, but only with
the calls that their author meant to offer: nobody tests an operator that they never defined, or plays a
stranger whom the documents do not mention.

Now [deploy.md](../docs/deploy.md) says who is trusted and [promises.md](../docs/promises.md) lists it, so a
check written from the documents will meet it. `test_trust.py` plays another user, `test_containers.py` runs
commands with other pids and clocks, `test_metrics.py` floods both endpoints, and `test_python.py` tries the
operators. The tests that need another user or a namespace are skipped unless they run as root.
