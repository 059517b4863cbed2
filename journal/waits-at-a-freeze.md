# The longest wait while a machine dies or freezes, on TCP with etcd

**The aim** is 50 ms. **It is narrowly missed:** in two runs on a quiet host, five of six faults cost 32 to 44 ms, and the other 53. One of those runs also had a wait of 55 before any fault.

The scene is `faults.toml` at 50,000 updates a second, on eight nodes of 256 MiB and 32 cores. A machine is killed at 3 s and comes back at 6. Another is stopped for 50 ms at 10 s, and one for 2 s at 14 s.
Each figure is the longest wait of one run, in ms. Hosts that withhold cores are [below](#on-a-starved-host).

| | no fault | the death, and the filling | the stop of 50 ms | the stop of 2 s | suspicions |
| --- | --- | --- | --- | --- | --- |
| before | 16, 17, 14; 19 | 94, 43, 949; 39 | 91, 137, 118; 42 | 57, 121, 100; 160 | 44, 50, 41; 44 |
| a first stall earns no allowance (B14) | 17, 14 | 26, 20 | 121, 184 | 102, 264 | 45, 33 |
| that, and a timeout of two slow replies or 16 round trips, not 4 and 40 | 18, 15 | 38, 24 | 104, 109 | 48, 117 | 47, 67 |
| clients connect to a new process at once | 18, 29 | 25, 56 | 69, 75 | 69, 184 | 43, 33 |
| that, no wait for etcd, and a timeout of 18 ms while all is calm | 24, 24, 15 | 37, 40, 46 | 66, 39, 37 | 51, 99, 58 | 40, 46, 46 |
| e7b8c39d, which has none of these | 93, 28 | 54, 37 | 49, 70 | 95, 78 | 46, 44 |
| **f5272b3a, which has all of the account below** | 55, 32 | 43, 32 | 44, 37 | 36, 53 | 44, 48 |

The fifth row took turns with the figures behind the semicolons, and both had [a trace](patches/failover-trace.patch).
The last two took turns as well, and also differ in how nodes poll and vote. The host withheld 34 and 13 core-seconds from the former's runs, and under one from the latter's, so **part of that gain may be the host's.** A third pair lacked 132 and 204, and had 256 and 190 ms.

## The account

1. **Without any fault the longest wait is 14 to 29 ms.** That is half of the aim.
2. **The timeout** was four of the slowest recent replies, or 40 round trips. The median client had 17 to 93 ms. It now has 30 ms less, and at least 18, if it times 1,600 replies a second. Without that condition, up to three of the 400 small gateways of `Harlow/Overload` suspected a node that was only busy.
   Janitors, and every step that stops a home, keep the old margins.
   A client now also learns only from silences that it has *seen*. A reply that lay waiting while the client lacked a core says nothing of the node.
3. **The last client to suspect sets the longest wait.** At first the short timeout was all or nothing, and a client that had just seen a hiccup waited 74 or 82 ms while the others waited 18. It now grows by degrees from hiccups of 12 ms on.
4. **And a client need not find out for itself.** If a home fails over from a node while that owes it a reply, it takes that for a second opinion, as it does a relay's word. A node that lags is excepted, since its homes leave by moves.
5. **Each failover asked etcd first,** whether the silent node had a new process, if the home had moved since the client connected. That was 164 to 195 homes in a fault, for 4 ms at the median and 10 at most. A node that has answered within 200 ms is now taken to have none.
6. **A standby on the node that had come back** had no connections. A dozen handshakes and the node's look at etcd then outlasted the timeout in four runs of seven. Clients now greet each new process as they hear of it.
7. **The failovers** then take 2 ms from the first to the median one. Calls that waited are done 12 to 22 ms after the suspicion.
8. **A call in a filling home** takes up to three round trips for each one, beside the janitors' copying. On the busiest list that comes to 35 to 45 ms, for a second.
9. **Up to 13 homes have no standby** at a fault, since the last one's moves are still going on. Their slow path takes 4 ms at the median, but once took 64, in the fault that cost 58.

What is left is 8 and 9, and the floor of 1. A gentler filling was not tried, since it leaves homes with one copy for longer.

Our guess was that the allowance for a stalled node doubles the wait at the second stop. But that seldom strikes the same machine.

**The price is needless failovers.** To end a freeze within 50 ms is to fail over whatever stalls for 20. The three quiet runs had 11 to 24 suspicions over 0.4 s away from any fault, mostly as the lists were filled, where the old code had 4.

## On a starved host

An earlier form of the timeout took turns with ccb1f1c4 on a host that withheld 44 to 100 core-seconds from each pair of scenes. No call failed.

| | no fault | the longest wait | suspicions | on shared memory: `faults`, `big` after the first fault, `stalls` |
| --- | --- | --- | --- | --- |
| before | 76, 20, 77 | 197, 73, 176 | 32, 50, 41 | 27, 15, 6 |
| after | 56, 27, 86 | 105, 62, **453** | 81, 45, 73 | 11, 20, 3 |

The 453 came at the death, and was not traced. It may be a machine that died while the homes of a needless failover were filling. Two earlier runs on shared memory had 33 in `faults`, and 121 in `big`, where one gateway alone was late, long after the failovers.

With 250 to 560 core-seconds withheld, **the floor once collapsed** in four runs of five, with 34,000 to 106,000 errors. A run keeps over 20 cores busy at this small rate, mostly by polling.
