# CI's time

## The problem

At 45e9a01 `.ci/run` took 43 minutes on 32 cores, and the aim was 25 with every test, seed and schedule kept. It had two causes.
The work alone filled 32 cores for over 20 minutes, and much of it was compiling. And the stages ran in four waves, each of which
waited for its slowest stage, such as one shard of the stories under the thread sanitizer.

The figures below are processor time, taken stage by stage on 12 cores of a busy machine. The same build took 430 s at one moment
and 576 s at another, so differences of under a third mean little. Those marked * are a reviewer's, extrapolated from samples.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Units in the release build of everything | 36 min | 16 to 20 min |
| Units in the build with the address sanitizer | 70 min* | 23 to 29 min |
| Units in the build with the thread sanitizer | 27 min* | 11 to 14 min |
| Units in the build of the program alone, for `./run demo` | 749 s* | 430 to 576 s |
| Units for the 24 mutations of headers, in all of `safeguards.py` | 125 min* | 85 min |
| A ctest entry for each `Harlow/*` story: the longest entry under the thread sanitizer | 12 min* | about 6 min |
| The control's 16 seeds at once | five rounds of 45 s | one |
| The check from outside over TCP beside that over shared memory | 285 s of waiting | 153 s |

**Units.** Two thirds of compiling `sweep.cc` at `-O1` is the front end: 4.2 s of 6.1. CMake's own batches did not compile, since eight targets had files
with the same private name, 25 times among the stories alone. Renaming would have lasted until the next new file. So `cmake/units.cmake` reads
the names and keeps such files apart. The commands' `Arguments` is CMake's unique id, a macro that differs in each file. That took `apps/cli` from 230 s to 34.

Until the second pass below, six layers of the data path stayed file by file in g++'s release build. So the shipped code is inlined as it was when it was measured, and each of the 331
mutations of a source compiles one file. Those layers are now nearly three fifths of the demo's build. `cost_meter` stays so too, since g++ inlined its `operator new`.

**Lanes.** A stage starts when its build is there. Nice values put the long chains first, and the 500,000 schedules, which spread over any number of cores, fill the gaps.
The tests of real processes have 12 of 32 cores to themselves, since a thread that yields loses its core to a compiler for a whole slice.
The system tests use about one core for each of their eight clusters, and a check from outside three or four.

| Stages | Processor time |
| --- | --- |
| `safeguards` | 85 min |
| `sim`, from 6,000 schedules | 60 min |
| `tidy` | 58 min |
| `tsan_simulated` and `asan_simulated`, from samples | about 75 and 50 min |
| The three builds | 50 to 63 min |
| `clang` | 15 min |
| `cost`, `fuzz`, `test_simulated` | 5 or 6 min each |

That is 420 minutes. The reserved cores add 12 times 16, so a run should take about 20 minutes. With the stages that came later, a whole run on 32 quiet cores took 24.

## Tried, and not taken

- **Splitting `sim_narrow` into processes.** The guess was that its threads hinder each other under a sanitizer. A schedule took 180 ms under the thread sanitizer on
  six threads, and no less on one. So its eight threads need three minutes, which is less than the longest story.
- **Making the sanitized simulator quicker.** Both profiles are flat, but for the sanitizer's checks of reads and writes. `-static-libtsan` gained nothing: 6.9 and 8.0 s against 7.3 and 7.4.
- **Precompiled headers for the mutations.** Those of the system took `sweep.cc` from 6.1 s to 5.3. All of its own took it to 3.5, but cost 7.7 to make for each of 40 files.
  That is under half a minute of a run. `-O0` gave 5.7 s, and a larger heap for g++'s collector 5.6.
- **The checks from outside beside the system tests.** Not tried: their nodes come back at ports that the kernel gave them, which [others may take](bugs/ports-of-dead-nodes-in-tests.md).

## A second pass

With more code and tests, a run at 79e2920 took 1,775 s, and 49,300 s of processor time. `safeguards`, `tidy` and `sim` ended last, some six minutes after the tests of
real processes. The demo's build had grown to 830 s. One measurement explained most of it: at `-O1`, a file of the data path compiles in 9 s, and a unit of 13 such files
in 15. So what costs is how often a compiler starts. All figures are processor time, with every core of the machine busy.

| Change | Before | After |
| --- | --- | --- |
| One program for all mutations inside functions, in `safeguards.py` | 9,586 s | 1,530 to 2,010 s |
| clang-tidy and the check of coroutines on units | 7,012 s | 1,890 s |
| One unit for each library, the data path too: the demo's build | 830 s | 425 s |
| g++ collects no garbage below 700 MB: the demo's build | 425 s | 340 to 371 s |
| Those two: the release build of everything | 1,522 s | 1,105 s |
| Those two: the build with the thread sanitizer | 1,142 s | 864 s |
| Those two: the build with the address sanitizer | 2,621 s | 1,948 s |
| The check over shared memory beside `tests/outside`, and no longer after it | 327 s of waiting | about 275 s, from the logs |

The demo of 45e9a01, built at the same time as that of 425 s, took 845 s. The machine's load differed between the third and the fourth row. Side by side, the collector's limit gained a tenth on one unit.

**Mutations.** 406 of the 414 change only the bodies of functions. `tests/sim/switches.py` gives such a function a body for each mutation, and the environment chooses one.
408 lines of the log are the same as at 79e2920, with the seed and the complaint. Four had been garbled by threads that printed at once, and two stories fail with the neighbouring seed.
A new control runs the shared program with no mutation chosen.

**clang-tidy.** Three checks see only the main file, and a unit hides a missing `#include`. So each file of `src/` and `apps/` is still parsed alone, with only those checks.
Tests no longer are. A planted fault of each kind was found.

**The data path in units** is no slower: an update takes 10,980.3 instructions, against 10,979.6. Twenty private names had to change. An edit to one file of `list/` now
compiles for 40 s, unless `FARLIST_UNITY` is off, and the largest compiler needs 1.3 GB.

These gained nothing:

- `-O2` for a cold layer: 16.6 s against 16.2. `-g0` gave 15.6, and no warnings 16.4.
- Larger caches and huge pages in glibc's allocator, for the simulator: 10.3 s against 10.0. Its profile is flat, with no function above 6%.
- No stacks of allocations under the address sanitizer: 18.6 s against 17.8.
- The gold linker for mutations: it takes 0.2 s, but the usual one takes only 0.5.

The tests of real processes are now the longest chain, at about 1,350 s. To shorten that, they would have to be more crowded, or get more cores.

## A whole run, and a leak under ASan

e8bab2b took 2,311 s beside other work, and failed in three ways.

- One unit test still expected [a first spine's old width](changed-tests.md#a-first-spines-width).
- The mutation of `BusyWalks.D1_*` had first been noticed with the sixth seed, and after a change of timing with none. A second story now makes the long round trip itself, and notices it with all sixteen.
- The stories under ASan took 16,981 s of processor time, where they had taken 4,548, and one met ctest's limit of 1,500 s. Over two fifths of that time was in `__asan_stack_malloc_3`.
  The code that g++ 12 makes for the `cold` function `Batcher::grow` never frees its fake frame, so all 2,048 of that size were soon taken, and each later call searched them.
  The function is now only `noinline`, which is the one change to `src/` since [the last check of the promises](promise-checks.md). Those stories run in virtual time, and may now take 3,600 s.

## With disks and batches

A run at b1d4f97a shared its machine with other work, and was ended after 43 minutes. It had found one failing story of overload, two system tests that V2 had outdated, eight mutations that the bulk reads and the new cancels hid,
a race that ThreadSanitizer saw in the votes' log, and a story whose key dangled under clang. Its `sim` and the simulated tests under the sanitizers were cut short. `safeguards` took 8,900 s of processor time, with 521 mutations.

## The stories under the thread sanitizer

They took 14,000 of a run's 63,000 s of processor time, and could show nothing: under strace, no program of stories starts a thread. That stage now runs only the two simulators and the tunnel's tests, which do.

## A run at a2392448

It shared its machine, and its `sim` was ended early. It found two errors under clang and one of its linter, a shift by a blank word in a monitor, 14% more instructions an update, four hidden mutations, and a story that failed with seed 1.
The last three came from [counted crowds](counted-crowds.md), but for one mutation. All system tests and checks from outside passed.
