# Event loops, and other languages than C++

## The problem

farlist was tried as a new user would, by building a gateway on it. Two gaps were twentyfold.

- There was nothing to give to epoll. With a timeout of 1 ms each round trip waited for the next tick, and an order over TCP took 4.7 ms instead of 0.24.
- Only C++ could overlap calls. With round trips of 0.5 ms it made 11,700 inserts a second, and Python and the shell about 500. There was no C to bind to.

All figures here are from `bench/interfaces.py`, or its C++ half, with three nodes and the client on six cores of a host whose other cores were overloaded. Runs vary up to
twofold, so trust only large ratios. [The last section](#interfaces) has the result.

## The descriptor

It is an epoll instance over the transport's own, a timerfd and an eventfd (`client/alarm.h`). Every poll sets it, and a call that begins between polls rings it.

| option | verdict |
| --- | --- |
| A descriptor and a `timeout()` that the loop asks before it sleeps, as in libcurl | Not built. asyncio and Tokio have no hook before their sleep, epoll counts in milliseconds, and a forgotten timeout shows only as slowness. |
| Ringing in `spawn` | Not built. It misses a call that a coroutine of another library starts. So each call rings as it begins. |
| A node wakes its client over shared memory | Not built. A futex cannot be given to epoll, so the node would need a descriptor of each client, across containers, and a system call for each reply. |
| A thread in the client that turns a futex into an eventfd | Not built. Two wakings for each reply, and a thread that a fork loses. |
| **A timer for when the reply is due** | Chosen. Nodes and the segment are unchanged, so a paused or dead client still holds up nobody. |

A client that never asks for the descriptor pays a test of a null pointer in each call and each poll: 10,374 instructions an update against 10,371 (`bench/cost.py`).

### A reply that is late, over shared memory

The descriptor can stay readable, so that the loop spins, or the loop can nap. An order each millisecond, three runs, median wait in µs:

| spins while the reply is late by less than | six cores | nodes and client on one core |
| --- | --- | --- |
| nothing: it always naps | 94, 144, 181 | 143, 145, 157 |
| **10 µs** | 23, 28, 166 | 175, 179, 180 |
| a second: it never naps | 20, 24, 5,694 | 8,761, 9,533, 9,841 |

A loop that spins through epoll never yields, so it keeps the core from the very node that it waits for. A nap is 20 µs, or an eighth of the lateness.

### Two traps

- The client takes 15 ms between polls for a caller that polls rarely, and then spins to catch up (`poll_pace.h`). A loop that rightly sleeps through a round trip of 20 ms would look like that.
  So while calls are open the alarm is never set beyond 7.5 ms. A loop that really is slow is still measured as before.
- An edge-triggered watch hears nothing of a descriptor that merely stays readable. So each poll that leaves work writes the eventfd again.

### Under faults

Eight asyncio tasks inserted into five nodes while one was stopped and then killed, and then another. No call failed, and the list was right. The longest wait was 19 ms over shared memory, 55 ms over TCP and
101 ms through relays, in one run each. An idle client took 0.5% of a core.

## One form of a call

C, Python and the shell each needed a blocking form, an overlapping form, and soon a dozen more calls. A function for each would be that product. Instead a call is a flat request and reply
(`farlist/c.h`), and one `switch` carries it out (`client/perform.cc`). The C layer and Python's native module know no call by name.

- Replies are polled, not called back. A callback into Go or Java is dear, and Go may not leave a pointer with C.
- A handle is left out. In a flat request that is used again, a stale one could go with another key.
- A scan from the list's beginning is a call of its own. A key of zeros, which a forgotten field gives, would have skipped every bid.
- Python's calls are generators that yield requests, so the blocking client and asyncio share them. That costs a blocking insert 1.7 µs: 13.9 against 12.2, alternating three runs. Walks are as fast as they were.
- A batch that fails in part raises. A list of errors as its result would be ignored.
- A batch keeps 64 calls open. Of 50,000 made at once, up to a third had spent their deadline in the queue.

## The shell

Wrong guess: that 64 open commands would do as well as 64 open calls. The answers are printed in order, so those that waited behind a slow command took up places. With round trips of 0.5 ms that gave 20,100 inserts a second, against
30,600 from C++. Now 64 may run and four times as many be open, which gave 31,900 against 34,300.

## What is still slow

Where the processor is the limit, Python is. Over shared memory with no added latency, asyncio makes about 100,000 inserts a second and a batch 200,000, against 440,000 from C++. A batch is packed in Python before it begins, which also holds up an asyncio loop for
that long. A hundred inserts into an empty list take as long as 70 round trips from any language, probably because they race for the same links.

## Interfaces

`PYTHONPATH=build/release/python bench/interfaces.py build/release/bin [OPTIONS OF up]` measures these, after `./run test`. They are medians of three runs, with three nodes and the client on six cores of a
busy host, where runs vary up to twofold. The orders go to 1,000 prices of a new list. One at a time, at most 2,000 are made.

| inserts a second, of 100; of 50,000 | `--latency-us 500` | `--transport tcp` | shared memory |
| --- | --- | --- | --- |
| C++, 64 open, `wait` | 2,400; 27,600 | 28,000; 126,000 | 75,000; 439,000 |
| C++, 64 open, the descriptor | 2,800; 29,500 | 25,000; 116,000 | 59,000; 210,000 |
| C, `farlist_call_many` | 2,800; 32,400 | 32,000; 112,000 | 76,000; 410,000 |
| Python, `insert_many` | 2,900; 29,400 | 33,000; 76,000 | 76,000; 195,000 |
| Python, 64 asyncio tasks | 2,800; 26,800 | 14,000; 76,000 | 26,000; 98,000 |
| shell, `--in-flight 64` | 2,800; 30,100 | 27,000; 98,000 | 52,000; 269,000 |
| C++, one at a time | 500; 590 | 11,000; 11,000 | 66,000; 83,000 |
| Python, one at a time | 440; 520 | 9,800; 9,400 | 43,000; 63,000 |
| shell, one at a time | 410; 530 | 8,000; 9,300 | 35,000; 49,000 |

| an order each millisecond: median wait in µs; share of a core | `--latency-us 500` | `--transport tcp` | shared memory |
| --- | --- | --- | --- |
| `wait` | 1,519; 0.66 | 109; 0.60 | 17; 0.34 |
| the descriptor | 1,605; 0.04 | 162; 0.18 | 16; 0.09 |
| epoll with a timeout of 1 ms | 3,266; 0.02 | 3,457; 0.06 | 3,237; 0.02 |
