# Packing the frames between machines

**Problem.** On 64 machines a link filled at about 110 MB/s. A full link lengthened the round trip, that brought more rivals, and those cost more
bytes. An update took 2.5 to 3.5 KB, and each of its messages and replies 40 bytes of headers besides, on each of two hops.

## The sample

All envelopes of two gateways and three checkers on the relays' links, 290 MB, from a floor like `harlow.toml` with 1,000 instruments on 16 nodes and a round trip of 12 ms.
Requests are 38% of it, and about 260 bytes each. Replies are mostly leaves, whose hints have some 7 bytes of real information in 16, and entries, whose values are random.
The sweep was left out, since it would flatter any method: a node's links with it packed 9.7 times.

Each link was packed in pieces of 4 KB, which is a usual packet, with its history kept. The times are for one byte before packing, on a core of 2.6 GHz whose machine was busy.

| option | times smaller | ns to pack | ns to unpack |
| --- | --- | --- | --- |
| LZ4, as a stream | 2.18 | 1.3 | 0.4 |
| zstd at level -5 | 2.23 | 2.6 | 1.0 |
| zstd at level -1 | 2.65 | 3.1 | 1.1 |
| zstd at level 1 | 2.86 | 4.9 | 1.8 |
| **predicted words (kept)** | **2.78** | 1.0 | 0.6 |

LZ4 would have met the target of a half, narrowly, in a quarter of the lines. For the same cycles it sends 28% more. zstd matches the bytes for four times the cycles, which
are those of the node's one thread. Both would keep a window of 64 KB each way for every connection, where a direct one now keeps 64 bytes and its buffers.

An earlier prototype packed only an envelope's contents, from one end to the other. On other traffic it made requests 1.8 times smaller and replies 2.9. It left the headers, which grow
with the cluster, and direct connections, and it needed BMI2.

## What each part gains

The rules were chosen greedily from twenty. Each row adds one, and the figures are a model's count of the bytes.

| rule | replies | requests | both | what it finds |
| --- | --- | --- | --- | --- |
| the word 8 before | 1.72 | 1.66 | 1.69 | the entry before, and the route's last headers |
| zero | 2.15 | 2.03 | 2.10 | vacant cells, small numbers |
| the last pair's step, again | 2.49 | 2.27 | 2.40 | a fan's stones, reads at a stride |
| the last three words' exclusive or | 2.70 | 2.37 | 2.56 | a hint's second word, which is mixed with its first |
| 2 before | 2.78 | 2.48 | 2.66 | a hint's first word, fence keys |
| 1, 6 and 5 before | 2.89 | 2.65 | 2.80 | a CAS's two operands, an entry's two links |

Two more rules would give 2.85, and need another bit for each word. In requests, columns with plain verbs and three words for a chain gave 2.56, verbs as differences 2.61, and two words
for a chain 2.65.

## Where it lies

Under the cipher of a connection, and not in the batcher or the relay. Then one piece of code serves relayed and direct traffic and the headers too, shared memory and loopback pay
nothing, and the simulators need not know. The price is that a relay in between unpacks and packs again. The caller asks for it in its PSK identity, so the ends cannot disagree,
and nobody on the path can change it.

A leaner encoding of verbs was not built. It would shorten only requests, and cost instructions on every transport.

## On 31 machines

With its share of `harlow.toml`, over two hops, a machine sent 23 MB/s, with TCP's and TLS's headers, and 67 without packing. The waits were about the same, since no link was full. Over [one hop](relay-round-trip.md) it is 14.5,
which is 1.45 KB for each update with its five walked entries and all upkeep. Packing and unpacking took about an eighth of the node's thread, or 0.09 of a core.

## The decoder

It refuses a frame above 64 KB and a block above 90 KB, and nothing expands more than 20 times. `fabric_fuzz` has two more readers: any frames must come out as they went in, and any bytes must stay
within those bounds. 2.9 million inputs to those two alone, begun from real frames and under the address and undefined-behaviour sanitizers, found nothing.

## What it costs besides

The size of a record now depends on the values in it. Whoever can both place orders and watch the network may learn how like the neighbouring words his own are. An order's fields
are predicted only from the eight words before them, or from the beginning of the same client's last message to that node.
