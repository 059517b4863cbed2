# The shared-memory transport

It has to suit both 8 nodes with 20 clients and 1,000 nodes with 1,000 clients, and no process may be
able to hold up another by stopping or dying at any instruction. `src/fabric/shm/layout.h` has the
picture and the invariants. Figures are from `bench/fabric_bench` and `bench/fabric_crowd`, on a shared
32-core virtual machine; `waiting.md` has more.

## Blocks belong to the client, and a pair shares only one line

The usual design is a byte ring each way for each pair. We did not build it: a ring must hold the
largest message, so a million pairs need 96 GiB, and each message lands on lines that no cache holds.

Here a client has one huge page of blocks, reused last in, first out. A pair has one cache line of
eight ring entries. The node copies the message out, which it must do anyway to be safe from a client that
scribbles, and writes the reply over it. A lone read takes 2.56 µs with 2 µs injected, and a page of
128 reads 3.08 µs.

- **No doorbell for replies.** A client knows which blocks it is waiting for, so it polls those. It does not
  look before the injected latency has passed, which would only take the line from the node. Nodes
  never wake clients, so a client cannot cost a node a system call.
- **Doorbells stay rung for 100 µs**, so a busy client only reads the doorbell, from its own cache.
- **The latency is a time stamp** that the node puts on the reply after running the message. The reply's
  trip between the cores overlaps with it. At first a ring entry stayed taken until its reply was due, which
  would have limited a pair to 4,000 messages a second with 2 ms injected. It is now free once it has run.
  That cost 4 to 9% with 3 nodes and 4 clients (9.4M, 8.7M, 8.7M a second before; 8.5M, 8.4M, 8.3M after).
  A block still stayed taken, which limited a client to 564 messages in a round trip. When blocks run short, such
  replies are now copied out ([unlinking.md](unlinking.md)).

## Several messages in a turn

At first a node served one message of each client in a round. A profile showed it mostly waiting for the
line of ring entries. A turn now takes all of a client's small messages, and ends with the one that passes
2 KiB. With 8 nodes, 16 clients and 16 messages a round, run alternately:

| a turn | messages/s | p99 of a round |
| --- | --- | --- |
| one message | 21.0M, 15.8M, 17.0M | 33, 41, 38 µs |
| up to 2 KiB | 35.5M, 25.8M, 28.9M | 15, 19, 18 µs |

With 4 messages a round there is seldom a second one, and there was no difference beyond the noise.

## Huge pages

Each node touches each client's area. `MADV_COLLAPSE` makes an area one huge page; where the kernel
cannot, all still works.

| | small pages | huge pages |
| --- | --- | --- |
| page tables, 200 nodes and 1,000 clients | 870 MiB | 75 MiB |
| page tables, 1,000 nodes and 1,000 clients | 4,059 MiB | 170 MiB |
| messages/s flat out, 200 and 1,000, alternately | 2.8M, 12.0M, 7.6M | 8.6M, 20.1M, 28.2M |

Compilers took a varying part of the machine during the last row, so it shows only the direction.
A thousand nodes and a thousand clients start in 2.3 s.

## Death

A node's serving thread holds a robust futex, which the kernel clears when the thread ends. So a client
learns of a crash from one cached load, with no timeout and no system call. The same word counts the
node's generations, and each ring entry names one, so a restarted node ignores all that was meant for the old one.

A client's transport may move between threads, so its area is held by a file lock instead. A dead
client's area cannot simply be reused: a frozen node may wake and write a reply into it. A newcomer
checks that no living node has a ring entry of that area left, and otherwise takes another. The first check
had a hole, found by reading: a node that freezes between writing a reply and counting it points at a
ring entry that its client may have replaced, and the area then looked drained.

## The verb loop

One pass checks the whole message and prefetches what it addresses; a second runs it. On 256 MiB:

| message | time |
| --- | --- |
| a probe | 12 ns |
| a CAS | 32 ns |
| 7 reads of a random slot | 64 ns, or 20 ns each for 100 in one message |
| 128 reads of a page | 273 ns |
| 8,185 reads | 19 µs |

Through the transport one node reads 403M words a second and writes 291M. At those rates each of 7 nodes
would spend 6.3 ms on its share of copying 60 MB, so single-word verbs do not limit repair.

## How large a message may grow

A node serves one message at a time, so an update can queue behind a walk's. With a limit of 2,000 bytes in place of 8,000,
packed's p99 was 71 and 72 µs against 97 and 97 on an Intel machine. On a noisy AMD one it was 360 and 463 against 934
and 1,524, and a third pair was lost to the host. A limit of 1,000 was no better. Where a round trip takes a millisecond,
the limit is 8,000 again ([unlinking.md](unlinking.md)).
