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

Six layers of the data path stay file by file in g++'s release build. So the shipped code is inlined as it was when it was measured, and each of the 331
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
- **clang-tidy on units.** The 13 files of `mirror/` took 15 s as one, and a file takes 13 s on average. It would save over a minute of a run, and is the next thing to take.
  But some checks look only at the main file, and this stage is the one that still finds a missing `#include`.
- **The checks from outside beside the system tests.** Not tried: their nodes come back at ports that the kernel gave them, which [others may take](bugs/ports-of-dead-nodes-in-tests.md).
