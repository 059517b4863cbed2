# Three things that a stranger could still draw out

Whatever comes from somebody without the secret must be bounded in bytes and in time as a whole, since limits on its pieces have been got round before.

| where | bytes | time | tests |
| --- | --- | --- | --- |
| a caller at a node | 2 KiB of hello | 3.25 s | `fabric/tcp_test.cc` |
| at a node's address, for a client or a relay | 4 KiB of handshake, and one prompt | 3 s for a client, 1 s for a relay | `fabric/handshake_test.cc`, of the bytes |
| on the path of a connection that is established | one record of 16 KiB | 3 s for a client that awaits a reply, or a relay | `*OnWhichAStrangerDrips*` |
| the port for metrics | 8 KiB | 10 s to ask, and 10 s to read | `system/test_metrics.py`, of the bytes |
| in an etcd member's place | 128 KiB of handshake; 1 MiB of answer, or 8 for a listing | 1 to 8 s for each | `directory/hostile_test.cc` |

Going through these found three gaps.

**A handshake with etcd had a limit in time only.** A stranger who poured empty TLS messages kept a thread reading until the timeout. It is now
cut after 128 KiB. `TlsStrangerTest.AHandshakeThatPoursIsCutShort` failed without that. Certificates that are longer, all told, are refused too.

**Silent callers could take all of a node's descriptors,** which A2 in `tcp/acceptor.h` forbids, since the node needs some for etcd and for its
relays. A caller displaced another only if its own descriptor was among the last 16, and the next caller got the low one that this had freed. Now a
caller moves down into the descriptor that it has freed. That costs two system calls for each caller while descriptors are short.
`TcpTest.UnauthenticatedPeersLeaveTheLastDescriptors*` found all of 100 in use without the fix.

**Whoever was on the path to a node could keep a dead connection open for hours,** by letting the handshake pass and then dripping one record, since any byte
counted as a sign of life. A client or a relay now makes a new connection after 3 s without a record that it could decrypt. So a link that is slower than
6 KB a second no longer carries the longest messages. The two tests `*OnWhichAStrangerDrips*` failed without that. A node keeps such a connection as it keeps an
idle client's, until it needs the room.
