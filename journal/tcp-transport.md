# The TCP transport

Plain non-blocking sockets and epoll, with one `send` to each node for each flush. Early probes found
libfabric and UCX slower over TCP, and slow to report a death. On loopback on a shared machine a lone read
takes 8.2 µs, and one connection reads 247M words a second (`bench/fabric_bench`). Twelve clients and
eight nodes exchange 0.9M messages a second (`bench/fabric_crowd --tcp`).

The choices in this list were reasoned, and not measured against their alternatives.

- **A silent connection is remade after a second.** TCP doubles its wait between retransmissions, so a
  connection can stay silent for about as long again as a partition lasted. The old one is reset, so that
  what it had not sent is discarded. Silence was first measured by the clock, under which a client that
  had itself been paused blamed the node. It is now ten checks in a row, 100 ms apart.
- **The first handshake was our own**, a challenge and a response with nothing encrypted after it. It could be
  borrowed, and [TLS](tls.md) has replaced it. The figures above are from before that.
- **A node reads nothing from a client whose replies are waiting.** That bounds its buffers without any
  accounting, and lets TCP push back on the client.
- **When descriptors run out, someone makes way.** Refusing newcomers would let idle connections lock
  everybody out. Unauthenticated callers displace each other, and clients the client that has been silent longest.
- **Names are looked up on another thread**, because `getaddrinfo` blocks and `send` must not.

The protocol (`tcp/session.h`) knows nothing of sockets, so the fuzzer drives both of its ends directly.
Its first 1.7 million inputs found nothing.

## Sending in waves

**The problem.** A gateway with 64 updates in flight made a `send` for nearly every message: 1.2 messages for
each call. Replies come one node at a time, and each turn of the client sent what those few had led to.

**The rule** (`tcp/wave.h`). A *wave* is all that one flush sends. After a wave of at least 2 KB to at least three
nodes, nothing leaves until those nodes have answered, or 200 µs have passed. A lone call stays below those sizes. A node
that still owes an earlier wave is not waited for, so a dead node delays the others once. The failure detector counts a
node's silence from when a held message really left (`held_back_until`).

**The figures** are millions of updates a second for packed.toml flat out, encrypted, in runs of 2 s taken
alternately. Other work used up to all 32 cores meanwhile, and one program's runs differ by a factor of two or more. Only the
first two rows show a difference that can be trusted. **The rest must be repeated on an idle machine.**

| gateways, in flight | without waves | with waves |
| --- | --- | --- |
| 2, 64 (500 instruments) | 0.15, 0.19, 0.14 | 0.22, 0.24, 0.19 |
| the same, a first version that held for 300 µs after any wave | 0.15, 0.18, 0.17, 0.20, 0.17, 0.16 | 0.20, 0.20, 0.18, 0.24, 0.22, 0.19 |
| 2, 1,024 (500 instruments) | 0.08, 0.05, 0.12 | 0.13, 0.13, 0.06 |
| 16, 64 | 0.26, 0.61, 0.23, 0.26, 0.24 | 0.27, 0.26, 0.34, 0.58, 0.39 |
| 16, 1,024 | 0.32, 0.53 | 0.46, 0.82 |

The first version sent 2.2 messages with each call, in place of 1.2. The quietest runs of 16 gateways with 64 in flight
gave 0.61 without and 0.58 with, so no gain is shown there. A round trip then takes longer than the hold. A lone read
took 22.7, 19.8 and 19.0 µs before, and 23.0, 23.9 and 19.7 µs after. It is never held, and pays one more reading of
the clock. Slow networks were not measured.

**The aim was missed.** It was 0.9 times the first design's rate over shared memory (2.7 and 3.7 here), with 1,024 in
flight. The best run gave 0.82. We had guessed that system calls stood in the way, and they do not:

- With two gateways and four nodes, a `send` carried 22 to 28 messages even without waves. A gateway spent 83% of its time in
  farlist's own code, 8% in encryption and 6% in the kernel.
- Shared memory falls in the same way: from 3.4 with 64 in flight to between 0.4 and 1.2 with 1,024. Inserts then
  compete for the same links. One takes 7 to 9 round trips in place of 4, and loses 0.8 to 1.3 CASes in place of 0.2.
- TCP with 256 in flight gave 1.24 in one quiet run, more than with either 64 or 1,024.

**What did not pay, or was left.**

- A hold of 1 ms: 0.35 and 0.22, against 0.21 and 0.27 (16 gateways, 64 in flight). We kept the smaller bound,
  until [an idle machine showed otherwise](cache-misses.md).
- Reno in place of BBR on loopback: 0.30 against 0.49, and 0.26 against 0.12 with two gateways, which is noise.
- Fewer copies, longer turns at a node and keeping OpenSSL's buffers were not measured. By the profile above, all
  that they touch is under a fifth of a gateway's time.
