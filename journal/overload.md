# A violation whose report was lost

## The problem

The prototypes of the cheaper update, the carried fans, the new walker and the upkeep in bulk were once run together, on
3f60caa. We call that program *the series*. One of its 30 runs on a slow host ended with a violation. The run was
`packed.toml` for 5 s, overloaded, and the host kept its processors waiting. The report was not kept, so it may have been
a wrong answer or a crash. On another machine 128 overloaded runs did not repeat it.

**We have not explained it.** 4,097 more runs found no wrong answer and no crash, in the series or in the code that came
of it. They did find one way in which a stalling host makes the floor report a violation although every answer was right.

## What we ran

[`bench/overload.py`](../bench/overload.py) draws each run's seed, rate, calls in flight, and numbers of lists and processes.
It pauses one process, one thread, all that share a core, or all, for 1 ms to 2 s, and the pauses overlap. A run fails if
the floor does, if a sanitizer speaks, or if a node or janitor dies. We saw it convict a checker and a janitor that we killed.

The machines were 40 virtual ones of 4 or 8 cores, with AMD EPYC processors, and at times a machine had two floors at once.
The first 750 runs or so all had the lists and processes of `packed.toml`, though with smaller books under the sanitizers.

| program | runs | with pauses | under the address and undefined-behaviour sanitizers | failed |
| --- | --- | --- | --- | --- |
| the series | 1,555 | 1,330 | 148 | 2 |
| ae59e13 | 790 | 623 | 97 | 0 |
| e472117 | 413 | 338 | 0 | 0 |
| 2207d7b | 777 | 670 | 185 | 0 |
| 0bcfd10, with the walker that sizes its batches | 562 | 469 | 120 | 2 |

They checked 4.5 billion calls and 9 million walks. Of the runs, 362 were over TCP, and 874 had nodes of 4 or 8 MiB, so
that memory was reused quickly. Three machines vanished near the end. Their runs, none of which had failed when we last
looked, are mostly not counted.

## The four that failed

All four said that some lists "could not be read at the end", which the floor counts as the violation `lost`. At first we
paused only while the floor traded, and none of 3,376 runs, paused or not, failed. But a slow host does not stop when trading does, so we
went on pausing during the final reading. The failures were among the 127 such runs in which all the processes of a core
stopped together for up to 2 s. That takes several nodes away at once, again and again. The other 594 passed.

The final reading gives a list up after three errors. Both runs of 0bcfd10 say that the errors were `unavailable`, which
is what promise 4 asks for. The series does not print the reason, but no janitor of its runs logged a lost home. So these
are alarms about a cluster that was out of reach, and not about its answers. We left the floor as strict as it is, since
its own faults end before it reads, and it now prints why it could not.

The lost run may have been of this kind. But that takes three deadlines, or 6 s, without the memory that one list needs,
and nothing says that its host stalled so badly. Pauses of up to 0.2 s never caused it.

Leaked slots were counted in 83 runs of the series, which [looked too early](deadlines.md), and in 18 of 0bcfd10. In all
of the latter the pauses went on while the floor waited for the sweep. We did not check that those slots came back.

## 300 runs on the present code

They ran at d446c16, after which only the use of OpenSSL for etcd has changed, and these runs do not use that. Five floors ran at once on six cores each, beside other work at a load of about 170.
Every run had random pauses. **None failed.** They checked 320 million calls and 161,593 walks.

Three counted leaked slots: 9, 231 and 394. All had three nodes, and their pauses went on while the floor waited for the sweep. Their folders were not kept, so we do not know that those slots came back.
In 95 more runs with three nodes and the longest pauses, on a less crowded host, none leaked. In 35 of those the pauses went on to the end.

Before that, 50 runs passed at 964f24b, and 238 of 239 at 996659a. In the other, a `create` was `unavailable` while the floor was being set up, before any pause and at a load of over 130. Its cause is not proven.

## Wrong guesses

We read the series for these, and found none of them.

- A frame that is prefetched after it has ended, or a chain that outlives its message. The prefetching follows only the
  waiters of tasks that are ready, and the scout of a cold turn keeps indexes and not pointers.
- A carried fan that is written again while an earlier write is on its way. Its block is used again only after a round
  that was served.
- A walker that follows the link of a marked node to which only a hint led.
- A coroutine of a form that g++ 12 miscompiles. `tools/check_coroutines.py` finds none in the series' `src/list`.
- A false alarm from a checker with several walks open. Each has a history of its own.
- A worker that is "still at work". The series' `settle` could [take 84 s](deadlines.md), but no run came to that.

## What the runs could not show

The lost run had 32 cores and ours at most 8, so fewer gateways raced at one instant. We made up for that with fewer
lists. Our processors all had AVX-512, and that host's may not have, in which case it scanned leaves with other code.
If it happens again, the floor now keeps a crashed worker's last words, and the script keeps all else.
