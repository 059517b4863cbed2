# Below the list: cache misses, waiting and long waits

**Problem.** The second data path was slower than 7bea43d over TCP and in overload, seemed to have longer waits in `stalls.toml`
and `packed.toml`, and did under half of `harlow.toml`. This file says how much of that lies in the fabric, the batcher and the
scheduler. **Little does, and the targets for TCP and for `harlow.toml` are still missed.**

All figures are from 32-core AMD virtual machines on which 7bea43d does 3.3 to 3.8 million updates a second flat out. They are
of short runs, 1.5 to 3 s unless said, and every run is listed. **These machines drift:** one program did 0.90, 1.05 and 1.28 million in three
runs of `harlow.toml`, minutes apart. So only runs taken alternately are compared, and a difference of a tenth means little.

## The machine

A chase of pointers takes 6 ns a step in 400 KB, 16 ns in 800 KB, and **185 ns in 4 MB**, even on the idle machine. So the shared
cache is of no use, and whatever has left a core's own megabyte costs a trip to memory.

The cost study's probe, which held `harlow.toml` on the study's machine, **does not hold it here**. It does 1.78 million updates a
second bare, and 1.33 million with the study's allowance for a real list, both beside 10 million entries (one run each). farlist does
0.9 to 1.3 million, beside 3 to 6 million entries.

## Where `harlow.toml`'s cores go

| | cores | of which |
| --- | --- | --- |
| gateways | 16 | 92% farlist's own code and 3% the kernel. By function: transport 12%, batcher 10%, the cache of branches 13%, `floor`'s own records 3%. Nothing has over 6.4%. |
| nodes | 10 | Over half is yielding, 1.6 to 2.2 million times a second. Polling and serving are 40%. |
| checkers | 5 | 82% farlist's own code: about 1 µs an entry, against 0.15 with a core each. |

A gateway spends 15 to 20 µs on an update, which is the time of about a hundred misses. The hottest source line has 3%.

At 700,000 updates a second the floor has two states. In one the median wait is 1 ms, and in the other 10 to 35 ms, with twice as many lost CASes. Our explanation
is that in the first the few open updates of a core's 25 gateways fit its cache together, and in the second they do not, which
keeps them many. Most runs were in the second state, and no change below reliably ended it.

## What was tried on `harlow.toml`

Millions of updates a second with 1.4 offered, and the median wait in ms with 0.7 offered. In the first column the rows from the third on
include the second row's prefetching, and in the second column only the third row does.

| | overloaded | held | |
| --- | --- | --- | --- |
| as it was | 0.90, 1.05, 1.28 | 30, 6, 14 | |
| Prefetch messages, batches and tasks' frames as replies arrive | 0.87, 1.03, 1.17 | 10, 9, 3 | See below. |
| **Huge pages for all gateways** | 0.93, 1.08, 1.21 | 18, 1.0, 1.5 | Kept, up to 512 gateways. It gained 3 to 8% in four pairs of four. |
| Prefetch a reply when it is seen, and not after a yield | 0.98, 1.03, 1.17 | | No gain. |
| 8 cores for the nodes in place of 10 | 1.02, 1.09, 1.09 | | No gain. With 6, one run on another machine lost a fifth. |
| **Without skipping polls early in a turn** (`too_soon`) | 1.09, 1.18, 1.14 | 7, 23, 16 | No loss, so it is deleted. |
| Also without `owes_yield` | 1.12, 1.19, 1.16 | 18, 19, 13 | Not shown to be needed here. It stays, as only it makes a client that always has replies give up its core. |
| Without `keeps_core` | 1.12, 1.18, 1.13 | 25, 1.3, 5.5 | Unclear. |
| Without all three | | 20, 21, 19 | Checkers read 3.5 million entries a second in place of 5.5, so `keeps_core` stays. |

## TCP with 1,024 in flight

To see the fabric alone we used *cool* lists: 4,000 equally busy ones of 200 entries, with scattered prices. A gateway then
still spends 82% of its time in farlist's own code, 7% in the kernel and 7% in OpenSSL, and the nodes are often idle. The
hottest instructions are the first touches of a task's frames, since 1,024 calls do not fit the cache. Over shared memory the rate
falls in the same way: 3.3 million with 64 in flight, 2.4 with 256 and 1.15 with 1,024.

Single runs on cool lists, in millions a second:

| | 1,024 in flight | 256 |
| --- | --- | --- |
| as it was | 1.02 | 1.85 |
| the batcher prefetches all of a message's batches and results | 1.32 | |
| and the scheduler prefetches 512 bytes of each frame; or 1,024 | 1.61; 2.04 | 1.74 |
| the first of those without waves | 1.62 | 1.76 |
| the same with waves held for up to 1 ms, in place of 200 µs | 1.89 | 2.26 |
| the same, starting few new calls while 64 tasks are ready | 1.80 | |

A hold of 200 µs was worth nothing, because it ended while the client was still reading the wave's replies. Holding back new calls
was not kept: calls that wait for a silent node must not keep others from starting, and a sound rule needs more than this gain pays for.

Then alternately, with the batcher's prefetches, the longer hold and the changes in bold above:

| | before | after | before | after, and the frames too |
| --- | --- | --- | --- | --- |
| cool lists over TCP | 1.65, 1.77, 1.89 | 2.06, 1.83, 2.11 | 1.46, 1.68, 1.37 | 1.71, 1.61, 1.60 |
| `packed.toml` over TCP | 0.86, 1.13, 1.18 | 1.15, 1.21, 1.08 | 0.95, 0.88, 1.18 | 1.11, 1.13, 0.72 |
| flat out over shared memory | 3.21, 3.30, 3.77 | 3.79, 3.63, 3.75 | 3.21, 3.59, 3.41 | 3.35, 3.90, 3.15 |
| `harlow.toml` | 1.13, 1.02, 1.05 | 1.01, 1.02, 1.16 | 0.93, 0.95, 0.94 | 1.04, 0.93, 1.01 |

The right half is on a later list, and on another machine. Cool lists gain about an eighth either way, so **prefetching frames was committed and taken out**.
The single runs had promised a doubling, and were probably drift. Busy lists lose a further third to 40% against cool ones, and that is in the list.

## Against 7bea43d

Alternately, at a commit that still prefetched frames. The last four rows are of runs of 15 s.

| | 7bea43d | now |
| --- | --- | --- |
| flat out, M/s | 3.26, 3.68, 3.57 | 3.40, 3.71, 3.29 |
| over TCP, unencrypted and encrypted | 1.40, 1.43, 1.48 | 1.06, 1.08, 1.12 |
| overload | 2.46, 2.75, 2.67 | 2.39, 2.46, 2.32 |
| the same without replaces, which 7bea43d's floor does not make | | 2.50, 2.49, 2.47 |
| `packed.toml`'s p99, µs | 508, 207, 315 | 260, 270, 307 |
| the same in the median tenth of a second with a burst; and without | 918, 328, 655; 262, 197, 262 | 393, 786, 655; 229, 229, 262 |
| `stalls.toml`'s p99, µs | 123, 117, 139 | 117, 123, 120 |
| its longest wait, ms | 4.4, 1.5, 4.3 | 6.8, 7.1, 2.5 |

- **`packed.toml`'s p99** is erratic in both programs. Its bursts offer 3 million a second for 2% of the time, which is
  nearly all that this machine can do, so the p99 falls among them. Only a cheaper update can steady it.
- **Overload** is a tenth slower, and replaces account for about a third of that.
- **The longest wait in `stalls.toml`** is not explained. It was 0.9, 1.1 and 3.2 ms in three runs of 5 s in which we logged every gap of over 1 ms in
  a gateway's or a node's loop. All but one of the gaps, sleeps aside, were nodes that the kernel had preempted, for up to 3.9 ms, which is one tick. None
  was a page fault. But the log also covered the set-up, so it does not tie a gap to a wait. Preemption would strike both programs alike, and
  three runs cannot tell whether it does.

## g++ drops prefetches

A function that only reads memory and prefetches has no effect in the compiler's eyes, and a call of it is removed unless it
was inlined early. That silently removed our first prefetching of frames, which is how the table above has a column without it. It had also removed
`TreeCache::prefetch` from every insert and cancel. `prefetch_line` now has an empty `asm` that counts as an effect. **Look at the
disassembly before believing that a prefetch does not help.**
