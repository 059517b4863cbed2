# The least that an update needs, and how near it is

**The problem.** On real machines bytes lengthen the step, and on one machine instructions limit the rate. At 5597d8c1 an update took 2,400 bytes and 11,800 instructions.

**It now takes about 1,780 bytes. That is 2.5 times the least with an ideal index. Most of the rest is the leaf, which only another format of the index can shrink.**

`first` *peeks*: it follows a few links from the head before it walks, and a cancel of what it has shown needs no search. "The patch" below is that change, with three smaller ones.

## The roofline

This is for the floor's mix: half inserts, and half cancels of which a fifth are old. A chain costs 28 bytes, a CAS 28, and a written word 12. Every link is read and changed on two copies.

| | round trips | messages | bytes |
| --- | --- | --- | --- |
| An insert that knows its predecessor: claim; read that and write the entry; CAS | 2 | 4 | 80 + 440 + 110 |
| The same if it must ask a shared index, whose answer is one line | 3 | 5 | 100 more |
| Its hint and linked bit, and erasing the hint | none awaited | shared | 140 + 140 |
| A cancel whose link is as remembered | 1 | 2 | 160 |
| Any other of its writer's | 2 | 4 | 130 more |
| An unlink from a known predecessor, and a retirement among many | none awaited | shared | 110 + 50 |

So the least is **1.5 round trips, 3 messages and 480 bytes** an update with no index and no rivals. With an ideal index and the floor's half of changed or old links it is **2.25, 4 and 700.**
At about 100 instructions for a chain and 600 for a call, that is some 2,000 instructions. This client sends about that many chains, and spends four times as much around them.

- **Messages** cannot fall below five for an insert of three round trips, since only the index may be read on one copy. A client's copy of a leaf would save one, but with 16 gateways somebody else has nearly always changed the level.
- **The leaf** is 1,050 bytes where a line would do, which is 470 for an update. Old cancels and lost unlinks read it too, for another 190. Leaves of half the size were tried: 300 bytes less, but 0.2 more round trips for an insert and 0.7 for a fill.
  Cells of one word, with a prefix relative to the leaf's range, would halve it without that. They are not built.
- **Claims dated ahead** gained much in [the inbox](rejected-crowd-cures.md), but here the claim rides on messages that go anyway. They would save 50 bytes, and cost H6. They are not built.

## What each change gained

By `bench/cost.py`, each on top of the one before. The third and later rows are the patch. Each is one seed, and seeds differ by about 1%.

| | instructions | bytes | round trips of a call other than an insert |
| --- | --- | --- | --- |
| 5597d8c1 | 11,757 | 2,418 | 2.04 |
| [No receipts, and no search for an old order](signatures.md) | 10,141 | 1,957 | 1.79 |
| `first` peeks, its cancel needs no search, and an insert samples only when it runs low. Alone the last saves 43 bytes. | 9,425 | 1,869 | 1.73 |
| A young insert has two rooms in the table, and a sighting is one cache miss | 9,316 | 1,836 | 1.69 |
| A CAS whose result nobody reads has none, and a hint is stored by one verb | | 1,784 | 1.68 |

Erasing a hint only after its unlink, which came in meanwhile, adds about 300 instructions and 0.3 round trips in the background. With that the patch has 9,607 instructions and 1,780 bytes over three seeds.
Lifting fans lazily saved 0.4 messages in a crowd in an earlier trial, for perhaps 100 bytes. It was not taken, since it was not measured again.

A profile of real gateways is flat. The cached branches have 5%, the clock 4%, and the sightings had 2 to 4%, all in cache misses but the clock.

## The rates

32 cores of an EPYC, with three alternating runs of 4 s on `packed.toml`. The new program had all but the last row above, and neither batches nor bulk reads of runs. The product without the patch was not timed. No run had an error or a wrong answer.

| | 5597d8c1 | with the patch | ratio of the medians |
| --- | --- | --- | --- |
| flat out, M updates/s | 3.59, 3.63, 3.83 | 4.21, 4.64, 4.94 | 1.28 |
| with `gateways.fills=0.3` | 2.45, 2.48, 2.75 | 3.46, 3.53, 3.77 | 1.42 |
| with `gateways.cancel_young=0` | 2.57, 2.76, 2.93 | 3.39, 3.81, 3.54 | 1.28 |
| at 2M a second: p99, µs | 291, 231, 248 | 158, 162, 215 | 0.65 |
| there, round trips of a cancel; of a fill | 1.94; 5.64 | 1.65; 4.02 | |

In [the wind tunnel](wind-tunnel.md), on the busiest list at 20 ms, one seed of 2 s: with the patch an update fell from 4,013 bytes to 3,431, a cancel from 2.30 round trips to 1.54, and a fill from 8.6 to 7.2. The p99 stayed at 11.

### Again at afd36bda

That has the peek, [the fills' changes](fills.md), batches, bulk reads and [footprints](changed.md), but not the crowds' board. These are three alternating runs on 32 cores of an EPYC, each with a fresh seed. No run had an error or a wrong answer.

| | 5597d8c1 | afd36bda | ratio of the medians | wanted |
| --- | --- | --- | --- | --- |
| flat out, M updates/s | 3.26, 3.35, 3.32 | 3.74, 4.09, 3.72 | **1.13** | 1.3 |
| there, bytes an update | 2,378, 2,381, 2,376 | 1,882, 1,896, 1,880 | 0.79 | 1,900 |
| over TCP with 1,024 in flight, M updates/s | 1.32, 1.35, 1.32 | 1.34, 1.33, 1.28 | **1.00** | 1.3 |
| at 2M a second: p99, µs | 1,376, 3,572, 414 | 344, 180, 217 | 0.16 | 1 |
| there, round trips of a cancel | 1.93, 1.93, 1.93 | **1.64, 1.64, 1.64** | | 1.6 |
| there, of a fill | 5.69, 5.69, 5.71 | 3.91, 3.91, 3.91 | 0.69 | 0.75 |

The bold figures are misses. Flat out the patch alone had 1.28, on another machine, and the meter's count has since risen by only 2%. We do not know whether the rest is the machine or a later change. Timing 618c9cfd against 5597d8c1 and afd36bda would tell.
Over TCP a fifth fewer bytes and a sixth fewer instructions gained nothing, so something else sets that rate. The cases with many fills, with no young orders and of walks were not timed again.

### Again at ee58f4f8

That has counted crowds and [ladders](real-flow.md). The method is the same, and again no run had an error or a wrong answer.

| | 5597d8c1 | ee58f4f8 | ratio of the medians | wanted |
| --- | --- | --- | --- | --- |
| flat out, M updates/s | 3.24, 3.50, 3.67 | 3.81, 4.29, 3.98 | **1.14** | 1.3 |
| there, bytes an update | 2,376, 2,390, 2,396 | **1,927, 1,927, 1,927** | 0.81 | 1,900 |
| with many fills, M updates/s | 2.23, 2.53, 2.55 | 3.43, 3.43, 3.22 | 1.35 | 1.3 |
| with no young orders | 2.50, 2.71, 2.69 | 3.16, 3.34, 3.52 | 1.24 | 1.2 |
| over TCP | 1.35, 1.43, 1.44 | 1.18, 1.43, 1.43 | **1.00** | 1.3 |
| at 2M a second: p99, µs | 246, 373, 262 | 311, 260, 229 | 0.99 | 1 |
| there, round trips of a cancel | 1.93, 1.93, 1.94 | **1.63, 1.64, 1.64** | | 1.6 |
| there, of a fill | 5.67, 5.68, 5.67 | 3.91, 3.91, 3.91 | 0.69 | 0.75 |
| `storm.toml`, M updates/s | 0.89, 0.81, 0.86 | 0.77, 0.85, 0.85 | **0.99** | 1 |

Counted crowds added the 45 bytes: 587fdc56 had them before there were ladders. The largest item that could still go is the unlink by a search, which one update in six makes, at about 1.3 KB.

## Why a cancel takes 1.6 round trips

Of a gateway's cancels 48% take one. 30% are young, but somebody has inserted behind them, so the first CAS loses. 20% are old, and must read the slot first, since its next user could have the same link (H3).
That makes 1.5, and the report counts fills among the cancels, which adds 0.1. We had suspected split copies and misses, which are each under 1%. Another 3% are young replacements, which the patch now remembers. Only a mark outside the link would remove the 30%.

## What a peek does not do

The first peek gave up at a stone, and at a third marked entry. [That is mended](fills.md).

## The leaf, looked at again

None of these was built. An update reads about 0.85 leaves: 0.5 for inserts, 0.17 for unlinks that search, and the rest for misses, hints and merges. That is half of its bytes.

- **Cells of one word** would save about 390 bytes. [A trial of the opposite](update-cost.md#what-failed) bounds the gain in rate at 2%, and 5% over TCP. With times in nanoseconds since 1970, 64 bits of a prefix resolve only a quarter of a second.
  So 24 bits must be relative to the leaf's range, and a split would have to read every entry to code its cell anew.
- **Reading only up to the last used cell** needs low cells to be preferred. But a split leaves its survivors where they are, and moving them breaks the remembered erases. So it serves half of the leaves, for perhaps 120 bytes, which TCP packs away already.
- **Remembering a second predecessor** would spare at most 0.09 searches an update their leaf, and no round trip.

The instructions are as flat as before. No line has more than 210 of the 9,600, and the largest files are the batcher with 1,440 and the scan of a leaf with 450.

`Index::propose_by_links` stays. Newest first, 8,000 cancels among missing hints take 1.2 to 1.3 s and 250 to 260 MB with it, and 1.6 to 1.8 s and 510 to 810 MB without (`PriceLevel.IsCancelled*`, two seeds).
