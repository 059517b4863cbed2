# Suspecting a node that only waits for a core

**Problem.** Healthy runs of `harlow.toml` had from none to 67 suspicions and up to 59 repairs, and one had 4,788 and 163. A needless
failover copies whole homes on a machine that is already short of cores, and leaves them without a standby meanwhile. A longer
timeout would make every real freeze dearer.

All figures are from 8 cores of a shared machine, and from floors scaled down to fit. Old and new ran in turn.

## What the wrong suspicions were

We logged the state of the node's thread at each suspicion. Our first guess, that overload causes them, was wrong: a quarter of
`harlow.toml` had none at half its rate, beyond its capacity, or with 200 nodes. Nor did a neighbour that was often busy cause many.
Timeouts follow the slowest recent reply, so a cluster that stalls often has long ones.

They come from **a sudden stall after a calm**, when timeouts have shrunk. To provoke that, six busy loops took one of the nodes' cores
for 0.3 s in every 4 s. In all 705 suspicions of one such run the thread was in state R, which means running or waiting for a core.
In 139 of them the reply had even arrived since the client's last poll, though the logging itself will have caused some of those.

## On shm: ask the kernel

Falcon (Leners and others, SOSP 2011) replaces timeouts by *spies* that look at the process itself. Ours, in `shm/spy.h`, reads the
thread's state from `/proc`. A look took 10 to 190 µs, so the first comes only after the shortest timeout, and the next when the
silence has grown by a quarter.

| the node | is suspected after |
| --- | --- |
| runs, waits for a core, or has answered meanwhile | 600 ms, the longest that a timeout could be before |
| is stopped by a signal | 5 ms, or 15 for a client that is not busy, or eight round trips if that is longer |
| is in any other state, in another pid namespace, or hidden | the usual timeout |

The second row pays for the first. A reply that was waited for lengthens the usual timeout, and a freeze soon after would cost that.

Only the oldest message is watched, so at first a node that waited for a core hid another's freeze for up to 600 ms. Now each look at it
is followed by one at another silent node, in turn. To look at them all would take cores from a host that already lacks them.

The thread's id is in the segment already, as a robust futex. The kernel clears that before it reuses the id, so a generation that
still stands after the look proves that the right thread was seen. The node also publishes its pid namespace.

| | before | after |
| --- | --- | --- |
| a quarter of `harlow.toml` at half its rate, with that neighbour: suspicions | 694, 483 | 0, 0, 0 |
| repairs | 90, 50 | 0, 0, 0 |
| p99, ms | 77, 53 | 40, 19, 28 |
| `faults.toml` on 4 nodes: longest wait at a death, ms | 5.6, 3.0 | 3.1, 2.6 |
| at a freeze | 12.2, 11.1 | 7.6, 9.0 |
| `big.toml` on 4 nodes: at a death | 12.8 | 5.4, 9.8 |
| at a freeze | 21.9 | 9.2, 17.1 |
| when the dead machine comes back | 5.7 | 65.9, 2.7 |

The 65.9 ms are not explained. That run had no more suspicions than its faults account for.

**A freeze on shm now says less about a real network,** where nobody can see that a process is stopped. Measure that with `--transport tcp`.

## On TCP: three machines do not fail at once

With the same neighbour, the suspected nodes were those that shared its core, and they fell silent together. So a client now waits at
least 100 ms while two other machines have been silent for half a timeout. One or two failures are noticed as soon as before. A node that
is reached through relays does not count, since one dead relay silences many.

| 16 nodes, 15,000 updates a second | suspicions | repairs |
| --- | --- | --- |
| before | 53, 60, 20, 10 | 49, 46, 26, 10 |
| wait up to 16 timeouts | 6, 6, 0 | 17, 17, 0 |
| **wait up to 100 ms** | 2, 3, 5 | 3, 13, 16 |

Sixteen timeouts stretched those that were long already, and `Bootstrap.OutlastsNodesThatMissTheirFirstMessage` failed by it. Neither is a cure.
We suppose that the rest are stalls in which a client was calling fewer than three of the machines, and those look just like a freeze.

## Not built

- **A spy for TCP on one host.** A node that is cut off runs too, so every partition would cost 600 ms.
- **Excusing a node because the client lacked a core.** A client reads the clock before it polls, so its own absence does not count
  against a node that has answered.
