# Fitting in with Linux, etcd, OpenSSL and the packagers

**Problem.** The code was read against the documents of what it runs on, and each doubt was tried. The worst mismatch had [its own mend](bugs/rolling-restart.md). These are the others.

## A CPU quota

At 1,000 inserts a second a node polled away a whole core. Under a quota of half a core the kernel then stopped it for 50 ms in every 100, which is the stall that farlist exists to avoid.

Each cell is one run of 2 s of `lone.toml` with three nodes and 2,000 entries, all in one group, on three cores of a busy host. The first four columns are the p99 in ms.

| under a quota, a thread polls | shm, 1 core, 2,000/s | shm, 1.5 cores, 10,000/s | tcp, 1 core, 2,000/s | tcp, 1.5 cores, 10,000/s | a lone call's median, quota never reached: shm; tcp |
| --- | --- | --- | --- | --- | --- |
| as without one: 20 ms if it has been busy | 58 | 49 | 62 | 51 | 12; 85 µs |
| for 50 µs | 2.0 | 28 | 13 | 45 | 12; 78 µs |
| for four yields | 0.22 | 28 | 28 | 42 | 13; 71 µs |
| **only for a reply on shared memory** | 0.28 | 0.19 | 1.2 | 14 | 70; 193 µs |
| never | 0.58 | 0.36 | 5.4 | 12 | 231; 223 µs |

**A wrong guess:** that dropping the long poll would do. At 10,000 updates a second even the short one uses the quota up. A reply on shared memory is still polled for, since it wakes nobody.
Over TCP, 10,000 a second need more than 1.5 cores without any polling. The price is in the last column: a wide quota costs a lone call 60 to 110 µs. A cpuset costs nothing.

A client looks when it connects, and a node twice a second. The polling thread does not look again, since `/proc/self/cgroup` takes a lock that the whole host shares.
So a quota that was put on a running node still stalled it in the first half second, which caused 54 to 74 needless epochs. A node that uses over a quarter of a core therefore looks every 25 ms.
Five runs with half a core then had no new epoch. A much smaller quota still runs out once before the look, and the thread that looks also waits for etcd.

## The rest

| mismatch | now |
| --- | --- |
| A password could not be handed out before `auth enable` | After "authentication is not enabled" a client goes on without a token, and logs in when it is first refused. |
| Three set-ups serve `etcdctl`, but not the JSON gateway | Each error names the setting. That was tried on 3.4.23 and 3.5.16. |
| Old releases of etcd check no permissions in nested transactions | The guide names the releases that do. |
| A host's `openssl.cnf` made healthy nodes look dead | A context shakes hands with itself when it is made. Overriding the host's policy was the other way, and is not ours to do. |
| `RemoveIPC` deletes a local cluster's files at logout | The nodes keep the files open, and a new process opens them through `/proc`, which works within their pid namespace. A subfolder would not help, since systemd descends. In the cluster's folder the files might be on a disk. `KillUserProcesses=yes` still ends the nodes. |
| `up` read only the topmost group's limits | It reads its own group's and all above, in both versions. |
| Children inherited the short time slice | `SCHED_FLAG_RESET_ON_FORK`. An ordinary user cannot clear that flag, so a later plain `sched_setscheduler` fails. It is therefore not set where a real-time policy is allowed. |
| A counter in nanoseconds | `client_queued_seconds_total` |

## Packages

CPack makes the Debian package from the rules of `cmake --install`, and `dpkg-shlibdeps` finds what it depends on. The units name the program without a path, so one file serves both `/usr` and `/usr/local`.
The wheel is made by setuptools, since Debian 12 has no scikit-build-core. It holds the program too, without which a Python user would have no cluster.
It links Debian's libraries, so its tag is `linux`, and not `manylinux`.
