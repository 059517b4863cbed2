# The TCP transport

Plain non-blocking sockets and epoll, with one `send` to each node for each flush. Early probes found
libfabric and UCX slower over TCP, and slow to report a death. On loopback on a shared machine a lone read
takes 8.2 µs, and one connection reads 247M words a second (`bench/fabric_bench`). Twelve clients and
eight nodes exchange 0.9M messages a second (`bench/fabric_crowd --tcp`).

The choices below were reasoned, and not measured against their alternatives.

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
