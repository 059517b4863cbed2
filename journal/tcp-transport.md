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
- **The client proves itself first.** The other order saves half a round trip, but gives anyone who
  connects a MAC to guess the secret against. A cluster without a secret takes the same steps with an
  empty one, so there is one protocol to test and fuzz. Messages are not encrypted or signed.
- **A node reads nothing from a client whose replies are waiting.** That bounds its buffers without any
  accounting, and lets TCP push back on the client.
- **When descriptors run out, someone makes way.** Refusing newcomers would let idle connections lock
  everybody out. Strangers go first, oldest first.
- **Names are looked up on another thread**, because `getaddrinfo` blocks and `send` must not.

The protocol (`tcp/session.h`) knows nothing of sockets, so the fuzzer drives both of its ends directly.
Its first 1.7 million inputs found nothing.
