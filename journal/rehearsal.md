# Rehearsing a slow network

[The wind tunnel](wind-tunnel.md) has replaced the rehearsal, whose code is in 45e9a01.

## The problem

The hot spot's faults showed only on separate machines, where a run takes minutes to set up and says only that some calls were
slow. `up --latency-us` did not show them. A fixed delay keeps rivals in the same order on both copies, and one machine has too few
cores for 400 gateways at their full rate. We wanted a run of half a minute that also says where a slow call's round trips went.

A prototype did that by patching the program: environment variables in `base/time.h` and in the client, and a letter for each
round trip, which `Round::run` chose from the name of its caller. The data path must have no such switches, since the code that is
measured and simulated has to be the code that ships.

## What we chose

`farlist_rehearsal` is the `farlist` program's own object files, with `bench/rehearsal/` linked in. The nodes and
janitors that it starts are the same program, so they get all three parts too.

| part | how it gets in | what else we considered, and did not build |
| --- | --- | --- |
| A slow clock | The linker's `--wrap=clock_gettime` | A preloaded library would also slow the clock inside the C++ library, whose timed waits give the kernel absolute times. `Transport::now` reaches neither the floor nor the nodes. |
| Delay and jitter | A `Transport` around the real one, through `set_engine_factory` in `client/connect.h` | As options of the nodes, they would cost each reply something. Clients would also go on spinning, and 400 of them must sleep. |
| The trace | Unwinding the tasks that a reply has woken | Counts by step in `Cost` would need a label at every `Round::run`, which each change to the list must keep true, and would lose the steps' order. |

The trace costs the data path nothing, and needs no upkeep when a step is added or renamed. A coroutine's frame begins with the address
of its code, and names the frame that waits for it. The tracer looks which tasks the scheduler has gained during a poll of the transport,
and goes up each one's frames to that of the public call. The script names the addresses with `nm`. It rests on the layout of frames, which
the standard does not promise, so a smoke test checks that the names still come out.

The prototype slept for two seconds after loading, as separate machines do while they agree on a start. That became the workload's key
`rest_seconds`.

## Is it the same load?

The prototype and the script ran alternately at one commit, on the four busiest lists, with the same three seeds. Other work kept the machine
busy, most of all during the script's second run.

| | the prototype | `rehearse.py` |
| --- | --- | --- |
| an insert's wait over its round trips, ms | 11.6, 11.9, 11.9 | 12.0, 15.1, 12.7 |
| an insert's round trips, mean | 6.31, 6.31, 6.20 | 6.31, 6.76, 5.83 |
| the same, p99 | 22, 26, 26 | 23, 27, 21 |
| entries walked in a round trip, in batches of 4,096 | 194, 171, 187 | 210, 167, 185 |
| errors | 1, 0, 0 | 2, 0, 0 |

## What the trace found

**A wider search could not see fans.** Both errors above were cancels by key that spent 170 round trips, 70 of them entering one fan after
another. When a key's nearest hints give no start, `Index::propose_widely` tries those further back. It read only the hints of entries, so it
passed over leaves that held only the hints of fans, and started from an entry before them all. It now reads each hinted fan's last stone.
The error was rare, and the change makes no difference to an insert's p99 that we could measure: alternating runs gave 23, 21, 25 and 28
without it, and 23, 23, 29 and 23 with it.

**The longest waits come in one or two episodes a run**, of about half a second. Searches then enter 20 to 30 fans one by one, and ask the
index again between them, which each time gives a start far behind. That fits a stretch of fans whose hints are still on their way. Runs of
marked fans that wait for their unlink have the same effect. In one run on overloaded cores, before the change above, 12,536 inserts failed
among such fans. These episodes are not mended, and they move an insert's p99 between 21 and 29 from run to run.

## Figures for 200 machines

These are all the runs after the walker began to size its own batches, on 8 cores of a machine that was busy with other work. The targets are
no errors, a p99 of at most 30 round trips for an insert, and at least 300 entries a round trip.

| seed | slowdown | round trip, ms | errors | an insert's p99, in round trips | entries a round trip |
| --- | --- | --- | --- | --- | --- |
| 90417 | 3 | 11.8 | 0 | 22 | 588 |
| 33863 | 3 | 11.9 | 0 | 24 | 575 |
| 61873 | 3 | 11.9 | 0 | 25 | 594 |
| 52711 | 3 | 43.7 | 348 | 30 | 234 |
| 20459 | 3 | 43.7 | 2,367 | 38 | 297 |
| 77102 | 3 | 40.2 | 2,114 | 38 | 285 |
| 20459 | 3 | 19.3 | 195 | 23 | 452 |
| 20459 | 6 | 11.6 | 0 | 21 | 552 |
| 77102 | 6 | 11.6 | 0 | 23 | 542 |

Every run that kept its round trip met the targets, and every run whose cores were overloaded had errors. At 40 ms a deadline is only 50
round trips. With a slowdown of 3 the load needs most of 8 cores, so a busy machine needs `--slowdown 6`, which leaves the load the same
on the slow clock. We have not shown that other work was the only cause of the overload.

## What it leaves out

- **The network's limits.** No packet is lost, no link fills, and there is no TLS and no relay. Only the relay's tick is imitated.
  The whole delay lies on the way to the node, so a reply is fresher than it would be.
- **Many nodes.** Four stand in for 32 or 200. More of a client's chains share a message, fewer steps wait for the slowest of several nodes,
  and memory is cut into fewer, larger pieces. The nodes have 1 GiB each, so blocks for fans do not run short.
- **Processor time.** On the slow clock every process is three times as fast. Clients nap for a millisecond and never have a cold turn.
- **Loading and draining** run at the speed of shared memory, as do the calls that are still open 0.3 s after the measured seconds.
- **Failures**, unless a workload has them. A sleep in real time, such as a node's, ends three times too early by the slow clock.
- **Part of the trace.** It has only round trips that a call awaits itself and that a reply ends. The rest of a call's count shows as "no reply of
  its own". Work in the background, such as a paver's, is not traced, and neither is a wait that is not a round trip.

## Latency over TCP

`up --latency-us` was silently ignored over TCP. Now the client holds each reply back, as it does on shared memory, in a `Transport` around
the direct or the relayed one. Doing that in the node would have needed timers in both the server and the relay. The first 2 µs count as
the kernel's own, so by default there is no wrapper at all. A lone client measured round trips of 15, 116 and 5,186 µs for latencies of 2,
100 and 5,000.
