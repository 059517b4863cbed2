# Who is at the other end: identities, TLS and versions

## The problem

A review of commit 7bea43d found four faults in connections.

- **A reused address lost data.** A connection proved that both ends knew the secret, and not who they were.
  A new node at a dead node's address answered for both ids, and 6 of 56 homes were lost within a second.
- **The handshake could be borrowed.** A stranger listened at a dead node's port, handed each caller a live
  node's challenge, and passed the response on. Nothing after the handshake was signed, so he rewrote an order.
- **A flood of silent connections** left a client 5% of its rate. The serving thread accepted them, and
  searched all connections for one to evict.
- **Nothing had a version**, though every client writes the layout of the nodes' memory.

## What we built

**An identity** is a wire version, a cluster id, a node id, a machine's name and an *incarnation*: a random
number that each node process draws and puts in its record. A message runs in the process whose identity its
sender was given, or nowhere (rule F4).

| way | what checks the identity |
| --- | --- |
| direct TCP | The pre-shared key is HKDF(secret, identity), so a handshake with any other process fails. |
| relays | Each link is such a connection. Each envelope also carries a fingerprint of the identity, which the *target* checks, since a link may lead to a later incarnation than the client knows. |
| shm | The server shows its fingerprint in the segment, and the client posts to no other. |

So nobody can reach a process before its record exists, and a node now serves first and registers second. A
start that fails supersedes nobody. Whether the last holder of an id still runs is asked over the network, and
no longer of `/proc`.

**TLS 1.3** comes from OpenSSL, with X25519 and without certificates, tickets or early data. OpenSSL reads and
writes only our memory, so a flush is still one `send`, and an event one `recv`.

**Refusals** are an enumeration. The ClientHello names whom it wants in the clear, and a node that refuses answers
with a notice in place of a TLS alert. Both can be forged, so they only word errors, and stop a start. We
considered opening every connection with a banner, which is simpler, but then no tool would recognise the traffic as
TLS. A client of 7bea43d waits for the node to speak, so a caller that is silent for 250 ms gets a notice in the
form of the old challenge. Its answer shows what it is.

**Versions** are in the cluster's settings. The program of 7bea43d ignores fields that it does not know, so the
record begins with six fields that make it fail. Its clients say that they cannot open "/dev/shm/(this cluster
needs a newer version of farlist)". Its `node`, `drain`, `restart`, `floor` and `init` fail too before writing
anything, though in less helpful words. A record that it could not parse at all would have left its nodes
waiting for ever.

**Handshakes have their own thread.** Strangers wait in a queue of 4,096, and the oldest makes way. One who cannot
name the incarnation costs no cryptography, and a ClientHello that was seen before costs none either.

## What it costs

All figures are from a 32-core machine that was busy with other work, at a load of 25 to 100. Old and new ran
alternately, and every run is shown.

| | 7bea43d | with TLS |
| --- | --- | --- |
| `fabric_bench`: a lone read, µs | 17.7, 17.6, 15.5 | 21.4, 23.0, 22.6 |
| `fabric_bench`: bulk reads, M words/s | 251, 241, 246 | 95, 106, 91 |
| packed.toml flat out over tcp, k updates/s | 516, 929, 524, 406, 791, 810 | 311, 275, 528, 489, 550, 516 |
| the same with 3 nodes, 3 gateways and 1 checker, old and new at the same time | 523, 601, 467 | 318, 364, 343 |
| its walks, M entries/s | 3.0, 4.4, 3.7 | 2.3, 2.2, 2.2 |

**Encryption takes about a third of the flat-out rate over loopback.** OpenSSL has 17% of that run's samples, in
which polling counts too, and most of it is the cipher itself: an update has about 150 verbs. Shared memory is
unchanged, at 3.1 µs a read. A relayed envelope is encrypted once for each hop, which we have not measured.

The cipher and the buffers were chosen with two ends in one thread, by the CPU time to encrypt and decrypt a record:

| µs for a record of | 64 B | 512 B | 2 KB | 16 KB | memory of one end |
| --- | --- | --- | --- | --- | --- |
| AES-128-GCM, buffers kept | 2.1 | 2.6 | 3.9 | 15.8 | 47 KB |
| **AES-128-GCM, buffers released when idle** | 2.2 | 2.7 | 2.9 | 10.3 | 14 to 18 KB |
| ChaCha20-Poly1305, buffers kept | 3.0 | 3.5 | 4.1 | 13.3 | 47 KB |
| ChaCha20-Poly1305, buffers released | 3.2 | 3.7 | 4.4 | 13.8 | 14 KB |

AES wins on small records, and the large ones are within the noise. In `floor` the two could not be told apart by
rate, and libcrypto had 8.9% of the samples with AES and 10.6% with ChaCha20. Taking turns over 1,000
connections adds 4 to 5 µs a record to either, in cache misses. A handshake costs each end 0.25 ms with X25519, and 0.32 ms
with P-256.

The review's flood now leaves a client its whole rate (110% in one run). So did a faster one, of 15,000 to 25,000
connections a second, within the noise (83% at worst), whether they sent nothing, half a ClientHello, garbage, a foreign
ClientHello, an overheard one, or an overheard one with a fresh random number. Of 60 new clients during those floods all
got in. The last kind is the dearest, as each costs a key derivation, and one `status` then took 0.38 s.

## What went wrong on the way

- **Handshake storms.** 200 clients with 200 nodes need 20 s of CPU for their handshakes, and an operation waits 120 ms
  for a node at first. So a client pings every node while it connects, and the messenger counts silence from the end of a
  handshake. The first version gave up on the rest 100 ms after the first answer. On the crowded machine that left a p99 of
  0.3 to 0.7 s, and a ping that broke later crashed a client whose messenger knew no node yet. A client now waits longer
  while most nodes are outstanding. In three such starts there was no false suspicion, and the p99 was 15 to 20 ms,
  against 11 for 7bea43d.
- We did not give a handshake extra time once a client is running. A paused node's kernel still accepts connections,
  so that would have delayed every failover behind relays. Many hundreds of direct clients that all meet one new node at
  once may therefore suspect it for a moment. We have not measured that.
- By default OpenSSL lets a server ignore the key and show any certificate. Turning verification on for both ends
  made the server refuse every key, so it is on for clients alone, and a test plays the impostor.
- OpenSSL 3.0 never renews a key, though a busy connection passes AES-GCM's limit within minutes. We count records.
- OpenSSL cleans up at exit before an application's global client is destroyed, and even `SHA256` crashes afterwards.
  Switching the clean-up off would affect the whole process, so we ask whether OpenSSL still runs.

libsodium stays, for the checksum of a dump.

## Why our checks missed these faults, and what catches them now

The simulator enters at `Transport`, where a node is a number. It had no addresses to confuse and no handshake, so it
*assumed* F4, and nothing tested that the real transports kept it. The outside check restarted a node only under its own id,
and never put another node at a dead one's address. The handshake's tests
asked whether a proof could be replayed or reflected, which were the attacks that its author had thought of. The test
with strangers opened 300 connections and asked only whether a client was still served. And there was only ever one version.

| fault | caught by |
| --- | --- |
| Reused and swapped addresses, other clusters, earlier incarnations | `transport_test.cc`, `tcp_test.cc`, `relay_test.cc`, `test_identity.py`, and the outside check's `reuse_addresses` and `swap_addresses` |
| A man in the middle who borrows, reads, alters or repeats | `tcp_test.cc` and `relay_test.cc` with a `Wiretap`, `handshake_test.cc`, the fuzzer |
| Strangers who evict a client or keep one out | `tcp_test.cc`. No test is timed, so a flood that only slows a node would not fail one. |
| Other versions | `handshake_test.cc`, `directory_test.cc`, `test_identity.py` |
