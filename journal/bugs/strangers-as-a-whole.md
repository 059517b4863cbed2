# Two things that a stranger could still draw out

Whatever comes from somebody without the secret must be bounded in bytes and in time as a whole, since limits on its pieces have been got round before.

| where | bytes | time | tests |
| --- | --- | --- | --- |
| a caller at a node | 2 KiB of hello | 3.25 s | `fabric/tcp_test.cc` |
| at a node's address, for a client or a relay | 4 KiB of handshake, and one prompt | 3 s for a client, 1 s for a relay | `fabric/handshake_test.cc`, of the bytes |
| the port for metrics | 8 KiB | 10 s to ask, and 10 s to read | `system/test_metrics.py`, of the bytes |
| in an etcd member's place | 128 KiB of handshake; 1 MiB of answer, or 8 for a listing | 1 to 8 s for each | `directory/hostile_test.cc` |

Going through these found two gaps.

**A handshake with etcd had a limit in time only.** A stranger who poured empty TLS messages kept a thread reading until the timeout. It is now
cut after 128 KiB. `TlsStrangerTest.AHandshakeThatPoursIsCutShort` failed without that. Certificates that are longer, all told, are refused too.

**Silent callers could take all of a node's descriptors,** which A2 in `tcp/acceptor.h` forbids, since the node needs some for etcd and for its
relays. A caller displaced another only if its own descriptor was among the last 16, and the next caller got the low one that this had freed. Now a
caller moves down into the descriptor that it has freed. That costs two system calls for each caller while descriptors are short.
`TcpTest.UnauthenticatedPeersLeaveTheLastDescriptors*` found all of 100 in use without the fix.

Whoever sits on the path to a living node can let a handshake pass, and then keep the connection open by dripping one record of up to 16 KiB. From reading, calls on it
time out as on a silent one.
