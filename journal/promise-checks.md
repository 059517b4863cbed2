# Checks against the list of promises

[The list](../docs/promises.md) is checked from outside by somebody who did not write the code. Every node is a process of its own.
About 22 shells trade while machines, janitors, clients and etcd members fail, in 24 scenarios of 90 s. Every call is recorded, each key's
calls must have an order that respects real time, and every walk is held against every key that it passed. That checker is not part of
this repository. It uses only the program's commands, and exercises 61 of the first 87 promises. The seed fixes the faults, but not the timing.

## 5 January 2027, at 0020fc8, with seed 829289

6,100,240 calls, of which 593,906 were walks and 344 ended `unknown`. Four scenarios ran at a time, on 32 cores with a load of 80 to 200
from other work. 22 scenarios passed, 58 promises held and three broke. No answer was wrong, and no complaint was put down to the crowding.

| broken | what happened | known before |
| --- | --- | --- |
| P2 | Of two machines, one paused and was given up, and the other then crashed. All 28 homes were lost. | Yes. |
| P25, P61 | etcd had no majority and one node was killed, ten seconds after another had died and come back. Four calls of two connected clients ended `unavailable`, 5 to 12 s after the kill. | Probably: a client needed etcd to find a home that had moved. That fits the logs, but the homes' routes were not traced. |

The reproductions of a superseded node's memory, of `retire` from a host that is cut off, of a dump with a lost home and of `first` behind a
queue all passed at that commit. A reading of the admission and the allocator found [`full` from an old search](bugs/full-from-an-old-search.md) (P26) and
[calls refused between ticks](bugs/calls-refused-between-ticks.md) (P25), and the disabled story showed [hoarded slots](bugs/hoarded-slots.md) (P80).

## 5 January 2027, at f554c46, with seed 297103

4,180,929 calls, of which 420,965 were walks and 390 ended `unknown`. Six scenarios ran at a time, on 32 cores with a load of 90 to 220.
All 24 passed: 61 promises held, and none broke. Three more fixes had landed by the end. So six scenarios of pauses, crashes and superseded
nodes also ran at e16505a, with seed 294794 and 847,497 calls, and passed. Nothing else was repeated there.

At f554c46 the reproductions of three earlier breaks passed: a pause and then a crash on two machines, a janitor that cannot reach two machines,
and homes that had moved before etcd stopped. The 64 scripts that reproduce the faults from reviews ran once each, beside the check. 63 passed.

**One failed, and was not run again:** the one that compares the clients' waits when a lost machine holds no member of etcd, a follower, or the leader.
It had not finished its six clusters after its limit of 88 s, so those waits were not judged. Its figures up to then were not kept, so a hang is
not ruled out, but the crowding probably explains it:

- Timed step by step at a load of about 210 (the script had 100 to 190), such a cluster took 10 to 15 s, and the limit allows 14.7 s for each. At 0020fc8 it took 9 to 14 s. Each range is of four.
- Up to 7 s of that went to eight new clients. Beside one frozen node of four, 13 of 48 took 2 s to connect, and the others 0.1 to 0.3 s. Before the fixes 12 of 32 did.
  That fits `greet` in `client/connect.cc`, which waits twice 1 s if the node that the client relays through is silent. On loopback that node is drawn from all. It was [traced and mended later](bugs/frozen-entry.md).

Two that passed are worth a note. With 384 walks open on three crowded cores, 58 ended in an error, which that script does not judge. And nobody called
the stranger with slow certificates at a retired node's address, so its certificates were not put to the test.

## 5 January 2027, at ae6bad8, with seed 412248

This is after the last change of the code. 3,154,175 calls, nine scenarios at a time, with a load of about 140. 23 scenarios passed, and no answer was wrong.
**P14, P25 and P61 broke in one.** A node had come back, and a janitor had just moved copies to it, which left several homes without a standby for a moment.
etcd lost its majority in that moment, and the node was killed a second later. Calls on those homes were `unavailable` for 11 s, until etcd was back.

That is the known issue of a home without a standby and without etcd, which `WithoutTheDirectory.DISABLED_*` shows. Moves have since been made to
[keep their homes' standbys](bugs/moves-without-a-standby.md), which leaves only the home that is in the midst of one.

## 6 January 2027, at 7119158, with seed 359428

4,773,414 calls, at a load of 130 to 250. All 24 scenarios passed: 61 promises held, and none broke. The tester then added calls of the `AsyncClient`, with handles,
`first` and `names`, and the faults behind the known bugs. Eight more runs made 14.8 million calls. Two scenarios of one run were set up wrongly, and the judge ran out of time on one of another.
No new bug showed, but **each known issue that was staged broke promises:**

| known issue | broken | what happened |
| --- | --- | --- |
| Two living nodes are retired | P1, P6, P18, P19 | After `accept --last-copy`, 280 entries were skipped, 26 were stale and 404 answers had no order. Clients that were never cut off saw that too. |
| A clone's lock files, simulated | the same | 34, 5 and 66. [Mended since](bugs/twins.md), but for a clone that somebody reaches. |
| No standby, and no etcd | P14, P25, P61 | Lists took no update for 11 s. [Narrowed since](bugs/moves-without-a-standby.md). |
| No janitor, and idle clients | P45, P62, P99 | 14 of 19 homes were on one copy 15 s after a death. |
| Clients cut off from one node | P58 | Up to 4 homes had no mirror. |
| The blank word | P25, P29 | 5 of 10 inserts were `unavailable` while homes filled. |
| Two of six machines are silent | P11, P14 | After about 110 s every insert failed, while 60,696 slots awaited reuse. This ran once, with no control. |

Of the 64 scripts that reproduce earlier faults, 61 passed at once. Two ran out of time on the crowded host, and one missed its rate without having met its stranger. Each of
those three passed when it was repeated, one only at the third try, so the scripts have still not all passed in one run.

Three other testers had the core, the clients and the operator's tools, each with a checker of their own. Under load they judged about 65 million calls, and found nothing wrong.
By reading, and then on the real programs, they found eight bugs. Testers of the fixes found more, several of which the fixes had caused. Each file in `bugs/` says who found its bug.

## 6 January 2027, at 7b87255

2,736,313 calls, of which 309,117 were walks and 267 ended `unknown`, with seed 408808. All 24 scenarios passed: 61 promises held, and none broke.
Three fixes came later: two for lists with a lost part, and one in the choice of a member of etcd.

Five scenarios with the `AsyncClient` passed too, with seed 337008 and 1,460,418 calls. Of the 64 scripts 59 passed, in one run at a load of 85 to 235. One reads the key `home/0` from etcd,
which [has moved](bugs/old-leftover.md), and passes with the new key. One ran out of time, and three missed a rate. 7119158 did likewise in three of those four cases.
The script that times inserts beside empty lists failed 3 of 5 times, against 1 of 5.

## 6 January 2027, at 39f25c8, with seed 403365

3,613,433 calls on a quiet machine. All 24 scenarios passed: 61 promises held, and none broke. The four scripts that had missed a limit then ran once more, and three passed.
**The one with a stranger who pours HelloRequests failed again,** so the load does not explain it: a trader fell from 8,399 updates a second to 1,759, and its longest wait was 36 ms.

Later it passed on a quiet machine at 358967f, twice, with 10,300 and 9,892 updates a second against 9,486 and 10,527. No commit in between bears on it.

A tester then ran the check again at 39f25c8, with seed 930744 and at a load of 58 to 238: 1,609,229 calls, of which 202,633 were walks and 227 ended `unknown`. All 24 scenarios passed, and 61 promises held.
The tester's own checker judged 9,406,719 calls in 54 runs, and found no new bug. The known issues that were staged broke P1, P6, P18 and P19 (`retire`), P27 (an old etcd),
and P11, P14, P25, P29, P45, P58, P61, P62 and P99. The core's tester found nothing in 8.7 million updates. Those of the clients and of the operator's tools found six bugs, none of which lost data.

## 6 January 2027, at 358967f, with seed 118114

Ten of the 24 scenarios, one at a time, at a load of about 100: 2,563,189 calls, of which 325,184 were walks and 106 ended `unknown`. 52 promises held, none broke, and 35 were not exercised.
The tester's own checker judged 34.4 million calls through 186 rounds of faults, and the clients' tester 5.2 million. No answer was wrong.
The known issues that were staged still broke P1, P45, P55 and P62.

By reading, and then on the real programs, three testers found seven new bugs, which broke P8, P14, P25, P32, P45, P46, P57, P59, P60 and P66. Two testers of fixes found four more. None lost data in a cluster,
but one made `dump --partial` leave out sound lists. Each has its file in `bugs/`.

CI at that commit ran beside those testers, and failed. One new test could not set its scene, and has been mended. Under the thread sanitizer three groups of stories ran into ctest's limit of 25 minutes.

Testers of that day's fixes found seven more bugs, five of which the fixes had caused. Two gave a wrong answer, both by an old member of an etcd with a password.

Random schedules found nothing: 2 million plain ones at 358967f, and 1 million plain and 500,000 narrow ones at 19b56b9. The sweep and the index have changed since.

## 6 January 2027, with seed 741253

After all of that day's fixes but the last, which makes `retire` call longer if etcd wants a password. All 24 scenarios passed, at a load of up to 200: 61 promises held, and none broke.
4,566,442 calls, of which 484,017 were walks and 231 ended `unknown`. The check uses no password. The same tester found the bug behind that last fix.

## 6 January 2027, at bab5a5c, with seed 452407

All 24 scenarios passed, at a load of 110 to 175: 61 promises held, none broke, and 26 were not exercised. It judged 3,634,809 calls.

The same tester extended the check with gateways that die in a mass cancel, repairers that pause, and an etcd that goes back: 22 runs and 6,073,580 calls. 19 passed. Seed 64244 broke P45, by
[standbys that were moved in an old etcd](bugs/old-etcd-believed.md). Seeds 160146 and 325143 staged known issues, which still broke P14, P25 and P45, and with the `retire` of living nodes P1, P2, P6, P16, P18, P20 and P23.
The clients' tester judged 23 million calls, and that of the operator's tools 458,000 updates and 500 dumps. No answer was wrong.

By reading and staging, those three and a tester of the earlier fixes found eleven new bugs. Two lost data: [a paused repairer in an old etcd](bugs/two-placements-of-an-epoch.md), and
[a partial dump](bugs/partial-dump-passes-over-unread-homes.md). Testers of their fixes found three more ways round the first. One of them ran nine scenarios of the extended check at f576c94, with 1.44 million calls, and no promise broke.

Of the scripts for the earlier faults, 63 of 64 passed in one run at bab5a5c. The other reads the directory's key `home/0`, which is now `homes/0`. A copy with that name passed at 358967f.

CI at bab5a5c, which had passed twice, failed beside those testers. [One assertion was wrong](bugs/status-and-homes-on-their-way.md), and two tests under the thread sanitizer ran out of time while nodes
went without a core for up to 0.4 s. At 9191be3 it failed since a new test had a form of coroutine that is not allowed. At b6ba5b3 it had failed since a story passed without its safeguard.

## 6 January 2027, with seed 112280

Before the copies that a placement leaves were [set aside](bugs/openers-free-each-others-copies.md). All 24 scenarios passed, with 40 s of faults each and at a load of 53 to 201: 61 promises held, none broke, and 26 were not exercised. It judged 6,489,366 calls.

Of the 15 added scenarios 13 passed, with 2,911,713 calls in all. The other two stage known issues. Those still broke P14, P25 and P45, and with the `retire` of living nodes P1, P6, P16, P18, P19, P20 and P23.
The core's tester judged 28.6 million more calls through 179 faults, the clients' tester 16 million, and that of the operator's tools 273,000 updates and 118 dumps. No answer was wrong.

They found two new bugs: [a forked child that hung](bugs/forked-child-hangs.md), and [a copied folder](bugs/copied-folder-takes-the-memory.md) that destroyed its cluster. Testers of the fixes got round two attempts at the two openers,
and found [a gap in the homes' numbers](bugs/gap-in-home-numbers.md) and two more locks that a child could inherit. The random schedules found [one stall](bugs/late-copy-spoils-the-note.md) that a fix had brought.

## 6 January 2027, at ae48bb3 and 996659a

These were run by testers of that day's fixes. No promise broke in any.

| commit | check | seed | size |
| --- | --- | --- | --- |
| ae48bb3 | all 24 scenarios | 588403 | 1,044 s and 10,236,696 calls; 61 promises held |
| ae48bb3 | 6 scenarios | 997015 | 294 s and 2,858,019 calls |
| ae48bb3 | 8 scenarios of the extended check | 853264 | 2,148,713 calls |
| ae48bb3 | `tests/outside`, on shm | 2807549048 | 618 s and 91 faults |
| ae48bb3 | `tests/outside`, with namespaces | 1058151673 | 626 s and 66 faults |
| 996659a | 18 scenarios | 463856 | 60 s of faults each, and 5,773,953 calls; 60 promises held |

Of the scripts for the earlier faults, 63 of 64 passed in one run at 964f24b. The other still reads the key `home/0`, and a copy with the present name passed at 996659a.
`./run demo` and `./run test` passed on two cores in a minimal Debian root at ae48bb3. That root still had the packages of an earlier run.

At ae48bb3, one of 1.3 million plain schedules [stalled](bugs/interrupted-merge-gets-no-room.md), and none of 500,000 narrow ones.

## 7 January 2027, at 996659a, with seed 144498

All 24 scenarios passed, at a load of 70 to 290: 61 promises held, none broke, and 26 were not exercised. It judged 4,924,516 calls.

The same tester's extended check made 46 runs with 12,004,545 calls, and 36 passed.

| seed | broke | why |
| --- | --- | --- |
| 449381, 293694 | P56 | [A second process took a living node's id](bugs/heir-of-an-unneeded-node.md), which is mended. |
| 420135 | P1, P6, P16, P18, P19, P20, P23 | The `retire` of living nodes, a known issue. |
| 420135 | P45 | [Homes that moved in an old etcd](bugs/moved-in-an-old-etcd.md), which is now a known issue. |
| 507317, in five runs | P25, P45, P57 | Four known issues, and a rush of inserts on a crowded host. A sixth run did not set its scene. |

The clients' tester judged 24.8 million calls, and that of the operator's tools 1.56 million updates and 1,207 dumps. No answer was wrong. They found six more bugs, of which
[one was mended later](bugs/retired-node-stays-drained.md). The worst [wrote into a program's memory](bugs/trawl-outlives-its-client.md). One of the first 200,000 schedules [leaked a slot](bugs/stand-in-misses-a-new-era-home.md).

CI at that commit ran beside those testers, and failed. Under the thread sanitizer two of the six groups of stories ran into ctest's limit of 25 minutes. No story had failed.
They need only the processor, and the load was three to nine times the cores. The other four groups took 21 to 25 minutes. The limit was left as it is.

## 7 January 2027, at d446c16, with seed 975209759

After all fixes but [one for a crash at exit](bugs/exit-during-a-handshake.md), which this tester found. The load was about 170 to 205. Over 24 scenarios 61 promises held, and none broke, in 8,423,058 calls.

It took three parts. With 220 s of faults each, 15 scenarios passed in 23 minutes, and seven were ended for lack of time. `tcp-machines` and `three-machines` came to rest, but **ran out of time while they were being judged**,
and their records are lost. The judge was seen to get a sixth of a core. Those nine then passed with 70 s of faults each.

`tests/outside` found no violation: with namespaces in 1,231 s, 134 faults and 9.0 million calls (seed 906224460), and on shm in 1,220 s, 507 faults and 43.9 million calls (seed 550165341).

## 8 January 2027, at 446717e, with seed 323295

This is the first check of the witnesses as a whole. It had six cores of a host with a load of 120 to 255, and ran up to eight scenes on them at once.
That was too many, and caused most of the failures below. Each repeat was made once, with the same limits.

### The promises

20 of 24 scenarios passed, with 1,242,577 calls in all. 55 promises held, and **six broke.** No answer was wrong.

| scenario | broke | cause | repeated at normal priority |
| --- | --- | --- | --- |
| `superseded-of-2` | P33, P47 | It wants one of two machines to go on alone, and [has been replaced](changed-tests.md). | No. |
| `shm-slow` | P31, P46, P74, P78 | It had begun at idle priority, and later scenes starved it. The check itself stalled 29 times. | Passed. |
| `tcp-chaos` | P74 | The same, with 69 stalls. A walk of the restored dump was `unavailable`. | Passed. |
| `tcp-machines` | P74 | The same, with 67 stalls. | **P47 broke.** |

**That break of P47 is open.** At rest `status` counted 2,935 entries, and walks and `check` 2,936. A janitor made 18 moves in those two seconds, so `status` probably read a home in the midst of one.
That was not proved. The code that counts is as at 45e9a01.

### The scripts

The rolling restart of three nodes of 1 GiB kept all 100 lists. Of the other 78 scripts 60 passed at once, among them all those for a lost or old etcd and for retired, restored or cloned nodes.

| did not pass | why |
| --- | --- |
| `pause_under_load`, `cut_under_many_gateways`, `superseded_region`, `superseded_accept` | They presume that half may go on alone, and have been replaced. |
| `superseded_pair`, `superseded_same_address` | They presume that too. See below. |
| `sweep_floods_link`, `partial_dump_slow`, `drain_too_slow` | They failed at 45e9a01 too. |
| `name_reused`, `passing_clients`, `paused_repairer`, `python_exit`, `stale_accept` | Each ran out of its 88 s. With fewer scenes beside them they passed, in 35 to 75 s. |
| `overheard`, `slow_drain` | They missed 1 s and 20 s with 1.04 s and 25 s. With fewer scenes they passed, with 0.12 s and 17 s. |
| `connection_flood` | Its rate fell from 9,458 to 2,043, as other scenes began on its cores. Alone it passed, with 106%. |
| `etcd_member` | It ran out of its 88 s. Alone it passed, with a longest wait of 79 ms. |

### Two more scripts cannot pass safely

`superseded_pair` and `superseded_same_address` cut two of four machines off from the rest and from etcd. They judge nothing unless, eight seconds later, a gateway there gets an insert acknowledged, or homes are lost.
So node 0 would have to keep its lease by node 1's vote alone. It must also keep it without node 1, since any one machine may die. Those two quorums do not meet, so a twin could take the second, and `retire` could not fence the first.

Variants kept every assertion, and added two witnesses before nodes 2 and 3 joined, so that the island had its quorums. Each ran once, and lost nothing:

| variant | the newcomers | inserts acknowledged on the island |
| --- | --- | --- |
| pair, with the witnesses on the island | waited | 22 |
| pair, with witnesses that both sides reach | exited, since they saw the beats | 27 |
| same address, with the witnesses on the island | waited | 26 |

### The floor through a rolling restart

Five machines with pids of their own, TCP and an etcd of three. The floor offered 20,000 updates a second for 70 s. Every node was restarted twice by SIGTERM, the second time with no wait for the mirrors.
No run had a wrong answer. A first try did not start, since its workload lacked a key.

| beside it on the six cores | `unavailable` | median and longest wait |
| --- | --- | --- |
| seven other scenes | 124,100, also long after the last restart | 17 ms and 2 s |
| three, with floods among them | 13,359, of which all but 762 came after the last restart | 5.8 ms and 2 s |
| none | **0** | 0.54 ms and 109 ms |

### By reading, and then on the real programs

- [A paused node served on after its twin's end had been recorded](bugs/paused-original.md). That is mended. The runs above are from before the fix.
  After it 72 system tests of the witnesses passed, as did their 48 stories and 5,000 schedules.
- An unneeded node that `retire` gave up without a fence was woken beside its old gateways, without etcd. All 120 calls were `unavailable`.
- Clones of all three machines deposed the originals when those were cut off from etcd for six seconds, since they then miss the roll call. That is the third stated limit.

## After the spines, the walker in patches and `drop`

The check ran on the code of 56ed774, with seed 686172 on a quiet machine. 23 of its 24 scenarios passed, with 3.4M calls. 59 promises held and 26 were not exercised.
P33 and P47 broke in `superseded-of-2` alone, which wants one of two machines to go on by itself and [has been replaced](changed-tests.md). The check does not know the new calls.

## 8 January 2027, from b05a3c8 to fd1e5ee

The tester had six cores of a host with a load of 60 to 260, and ran up to four scenes on them. No entry was lost, and no answer was wrong but for one `no_such_list` below.

### After the last change, at fd1e5ee

These three ran side by side on four cores. Each is `tests/outside/check.py --seconds 1230 --calls-per-s 9000` with the options shown, and each passed.

| options | cluster | seed | seconds | faults | calls |
| --- | --- | --- | --- | --- | --- |
| `--fill --lose` | shm, embedded | 2514515454 | 1,271 | 192 | 12.4M |
| `--namespaces` | TCP, etcd | 3561414393 | 1,254 | 76 | 6.9M |
| `--transport tcp --latency-us 4000 --lose` | TCP, embedded | 3247567069 | 1,262 | 100 | 5.3M |

The judge holds the record against P1, P2, P4 to P7, P12, P13, P16, P18 to P24, P27, P29, P31, P53, P89, P112, P113, P115 and P116.
The faults demand P8 to P11, P14, P32, P33, P44, P45, P49, P54, P55, P60, P62, P64, P66, P70, P117 and P123, but bound no wait below two minutes, and a leak's below one. They stage P120 only for a retired node,
and P124 with no machine down. The other promises, such as those about dumps and strangers, rest on the checks below and on the tests.

### The 24 scenarios of shells

| commit | seed | faults for | calls | result |
| --- | --- | --- | --- | --- |
| b05a3c8 | 726594 | 90 s each | 3,891,202 | 23 passed. 60 promises held, and **P47 broke.** |
| 8270722 | 94776 | 35 s each | 1,396,601 | 23 passed. 59 promises held, and **P33 and P47 broke.** |

Both times that was `superseded-of-2`, which wants one of two machines to go on alone and [has been replaced](changed-tests.md). This check did not run at fd1e5ee.

### The scripts, at b05a3c8

The rolling restart, the five cases of a matching floor and the three earlier breaks passed. So did 69 of the 78 fault scripts, among them all those about lost data, and the three about size.

| did not pass | why |
| --- | --- |
| `pause_under_load`, `cut_under_many_gateways`, `superseded_region`, `superseded_accept` | They presume that half may go on alone, and have been replaced. |
| `superseded_pair`, `superseded_same_address` | They [cannot set their scenes](#two-more-scripts-cannot-pass-safely), as before. |
| `certificate_stall`, `connection_flood`, `empty_lists` | They compare rates, and were 2.2, 4.1 and 3.8 times slower in their second halves, beside up to three other scenes. Each ran once more, at 68d11a4 and alone on its cores, and passed with 1.1, 0.9 and 1.1. |

Nobody called the stranger of `certificate_stall` in either run. At 8270722, 16 scripts about etcd, restored nodes and shared memory ran again, and passed.

### Shorter runs of tests/outside

The first three were on b05a3c8's library, while the [day books](outside-check.md#day-books) were being written.

| commit | run | seed | faults | result |
| --- | --- | --- | --- | --- |
| | shm | 3010976911 | 9 | **Failed.** The new trader had recorded every count as 0. |
| | `--fill --lose` | not kept | 16 | **Failed** on P23. A `clear` had done a part, and was then told `no_such_list`. That is now a stated limit, and the same record passes. |
| | `--namespaces`, with the new faults | 2169803367 | 5 | passed |
| a727e24 | two machines | 132327819 | 11 | passed |
| a727e24 | the last of three machines | 3355677266 | 1 | passed |
| a727e24 | `--namespaces` | 586134241 | 27 | passed |
| a727e24 | TCP and etcd | 1267856585 | 21 | passed |
| a727e24 | `--shared-pids` | 2865624338 | 15 | passed |
| a727e24 | `--fill --lose` | 2744346837 | 16 | passed |
| 68d11a4 | shm at 5 ms, for the eager walks | 2407335789 | 74 | passed |
| 68d11a4 | 32 nodes, for their digest, with `recover` | 2923268817 | 16 | passed |
| b05a3c8 and 68d11a4 | TCP and etcd, to compare their lengths | 918273 | 21 each | passed |
| 8270722 | shm and etcd at 5 ms | 2470125286 | 42 | passed |
| 8270722 | TCP, embedded | 3202657116 | 27 | passed |
| 8270722 | `--namespaces` | 1012408526 | 30 | passed |
| 4946410 | TCP at 4 ms | 3887819136 | 44 | passed |

None had the 512 homes that get a digest.

For the fans in a crowd, `floor` ran at 4946410 over TCP at 4 ms, with 256 calls open on two lists and 12 kills and pauses in 40 s.
With the seeds 23685, 11247 and 939 it judged 1.7M updates, and had no wrong answer, error or leak. Three tries before did not start, since their workload had a wrong key.

### The calls for matching, at 68d11a4

Each is one run on the crowded host, except that the rates are medians of three.

| | seen |
| --- | --- |
| `clear` of a million orders | 0.72 s |
| a million lists created and dropped, on three nodes of 4 MiB | 18 s, and every slot was free afterwards |
| 1, 4 and 8 matchers on one book | 49,000, 63,000 and 61,000 orders a second, and no share lost; 3.2 round trips a fill for one |
| an order over TCP | 146 µs with the descriptor, and 3.4 ms with a timeout of 1 ms |
| inserts at 0.5 ms, against 36,751 a second from C++ | C 98%, Python's batches 92%, asyncio 78%, the shell 98% |

## 9 January 2027

But for the long runs, the tester had four cores of a host with a load of 50 to 85. No answer was wrong. One change of that day [lost lists](#a-loss-that-was-committed-for-some-minutes), and was mended.

### Three long runs at 12c1d15

These three ran side by side, on ten cores each. Each is `tests/outside/check.py --seconds 1230 --calls-per-s 9000` with the options shown, and each passed at its first try.

| options | cluster | seed | seconds | faults | calls |
| --- | --- | --- | --- | --- | --- |
| `--fill --lose` | shm, embedded | 1598575074 | 1,262 | 262 | 14.0M |
| `--namespaces` | TCP, etcd | 483460324 | 1,259 | 94 | 15.6M |
| `--transport tcp --latency-us 4000 --lose` | TCP, embedded | 39512213 | 1,275 | 110 | 8.9M |

The scripts and the shells' scenarios below ran before the last changes to the planner and to walks.

### Two failures at 5c2d5a7

| check | seed | what failed | cause |
| --- | --- | --- | --- |
| `tests/outside/check.py --namespaces`, in CI and in five runs of five afterwards | 804287327 | All 27 faults passed, and then a trader did not end. | [A timer under a faked clock](bugs/timer-under-faketime.md), which is mended. |
| the shells' scenario `three-machines` | 737520 | The cluster stalled. | [A recorded end cost three machines a vote](witnesses.md#three-machines-that-die-in-turn), which is mended. |

### The third vote

These scenes had nodes that share their pids, so that each sees the others' ends. Each ran once on each program that has an entry.

| scene | 56376d4 | the first mend | 25a3441 |
| --- | --- | --- | --- |
| Of three, one crashes, and is started again as another freezes | **stops** | goes on | goes on |
| The same, with a fourth that has long been silent | | | keeps its majority |
| Two of four, or three of five, crash at once | the rest go on | **the rest stop** | the rest go on |
| Two of four crash from 0.03 to 2.3 s apart, in 15 steps | | | the rest keep their quorums |
| Of three, one crashes and another gets SIGTERM | whole | whole | whole |
| Of three, one crashes, and then etcd | goes on | **stops** | not run |

The last row is the price of the vote, and what [the guide](../docs/deploy.md#how-many-machines-must-answer) says of a silent machine.
Three more scenes failed on both of the first two programs, and were wrong themselves. Two waited for mirrors for which two of four machines have no room, and one expected finds after two of three had crashed at once.

### The scripts

They ran on 56376d4 with the first mend, mostly three at a time. The six that [presume that half may go on alone](#two-more-scripts-cannot-pass-safely) were left out.
Of the other 81, 76 passed at once: the rolling restart, all about lost data and about size, the five cases of a matching floor and the three earlier breaks.
The other five ran again alone, on 25a3441, with the same limits.

| did not pass | why | alone |
| --- | --- | --- |
| `closed_streams` | The tester's copy of the tree lacked the example that it compiles. | Passed. |
| `stale_accept`, `threads_leak` | They ran out of their 88 s, beside up to six other scenes on four cores. | Passed, in 42 s and 11 s. |
| `notice_stream` | Its rate fell to 37%, beside two other scenes. | Passed, with 106%. |
| `connection_flood` | Its rate fell to 42%, and it was alone already. | **Failed four times,** with 39% to 48% for the 50% that it wants. Its control kept 103%. |

`connection_flood` left three cores to four threads that spin. The node's acceptor took 30% of the client's core, and the client's wait for that core rose from 14% to 41% of the time.
The script is meant for eight cores. It ran once on eight, at 12c1d15, and **passed with 91%.** So a flood does cost a client that shares a crowded core with the node.
Nobody called the stranger of `certificate_stall`, as before.

### A loss that was committed for some minutes

7508c8d ended the drain of a node that had been retired for good, if it was started again in the same boot. By reading, systemd does that to a node which was only cut off.
The scene drained two of five machines, froze and retired them, woke and restarted them, and then switched both off.

| program | the two | outcome |
| --- | --- | --- |
| 25a3441 | stayed drained | Nothing was lost. |
| with 7508c8d, twice | took homes again | **Four homes were lost, and then three.** The first run was ended by a time limit while it read the lists. |
| 4db0cb7, [the mend](bugs/retired-node-stays-drained.md) | stayed drained | Nothing was lost. |

At 4db0cb7 twelve scripts about drains, retirements and nodes' records ran again, and passed. A first try did not start, since it had a wrong path to the program.

### The scenarios of shells

They ran one at a time, with 35 s of faults each. `superseded-of-2` [has been replaced](changed-tests.md), and was left out.

| commit | seed | scenarios | calls | result |
| --- | --- | --- | --- | --- |
| 5ef1caf | 313839 | 16, with those of failing machines | 909,283 | All passed. 58 promises held, and none broke. |
| 4db0cb7 | 679991 | the other 7: relays, storms, overload and clients | 477,940 | All passed. 43 promises held, and none broke. |

All 24 then ran at once on 973f1aa, with seed 221033 and 735,580 calls. Another test ran beside them, and the load reached 170. No answer was wrong, and 22 passed. `superseded-of-2` failed, as it must.

**`two-machines` failed too,** because the last machine's `dump` could not read the names. That machine needs etcd's vote for every idle connection, and etcd's log has six requests of over 100 ms in those seconds.
So this is probably [the known cost of a slow etcd](witnesses.md#what-is-left), which a dump [now waits out](bugs/dump-beside-a-slow-etcd.md). Its walks and finds had succeeded just before. Alone on the host, with seed 221034, the scenario passed.

### What the check from outside covers

No promise has been added or reworded since fd1e5ee, and the judge and the faults are the same, so [that list](#after-the-last-change-at-fd1e5ee) still holds.
The five promises of the brief are P1 to P13. Of those only P3, the mirror before the link, cannot be seen from outside except as P2.

## 9 January 2027, at eb7e63d

This is after [signposts](signposts.md), the dump that waits for etcd, and `restore`'s new count of room. The runs shared 10 to 16 cores of a host with a load of 50 to 120.
Each ran once, and passed. No answer was wrong.

| options of `tests/outside/check.py` | cluster | seed | seconds | faults | calls |
| --- | --- | --- | --- | --- | --- |
| `--namespaces --seconds 1230 --calls-per-s 5000` | TCP, etcd | 2596720996 | 1,260 | 86 | 8.0M |
| `--transport tcp --latency-us 4000 --lose --seconds 480 --calls-per-s 9000` | TCP, embedded | 2080587375 | 511 | 49 | 3.0M |
| `--transport tcp --latency-us 10000 --seconds 480 --calls-per-s 9000` | TCP, embedded | 1725395378 | 516 | 32 | 1.4M |

Calls on the catalogue and on day books were judged too, but are not counted here.

23 scenarios of shells ran with seed 717721 and 90 s of faults each: 1,518,187 calls, of which 186,995 were walks and 102 ended `unknown`. 61 promises held, and none broke.
`two-machines` was among them. `superseded-of-2` [has been replaced](changed-tests.md), and was left out.

Signposts need a crowd, TCP and a round trip of 3 ms, so `shm-slow` has none. For them `floor` offered 12,000 updates a second to two lists on five nodes, with 80% of the inserts at the best price.
Each of 8 gateways had up to 256 calls open, and the busiest machine was killed or paused six times in 40 s. At 4 ms (seed 28299) and at 10 ms (seed 364) it judged 547,000 operations each,
and had no wrong answer, failed update or leak. The longest waits were 0.5 and 1.4 s. At 10 ms the walks gave only 24,300 of the 50,000 entries a second that were asked for.
Each run laid about 35,000 fans, but how often a search followed a signpost was not counted.

The list of promises is as at 12c1d15. The documents' new statements on `dump` and `restore` fall under P57 and P76, and signposts bear only on speed.
[The guide](../docs/deploy.md#how-many-machines-must-answer) also states a limit that the list does not spell out: among three machines, a death while another is stopped halts all calls until the dead one returns or is retired.
That was not staged. Nor were a delayed etcd beside a dump, or a restore into homes that take no writes, which rest on `test_slow_etcd.py` and `test_dump.py`. The fault scripts did not run again.

## 9 January 2027, after the first fixes of 2bcad9a

The host's load was between 40 and 300 on 32 cores, so no wait was judged.

| commit | check | result |
| --- | --- | --- |
| 2bcad9a | A tester's 12 recorded runs: 1.76M calls and 97 faults | No wrong answer |
| 9fb13f1 | Another's nine: 440,000 calls | No wrong answer |
| 3d9244d | The 78 fault scripts | `name_reused` could not set its scene, since [nobody could record a loss](forgetting.md#options). That is mended. |
| 9da068a | CI's system tests | Five of 737 failed: two for [the floor's stderr](bugs/broken-streams.md), two for [a drain](bugs/drain-forks-an-old-etcd.md), and one for [a founding](bugs/remade-in-its-own-region.md). All are mended. |
| 9da068a | The same under the thread sanitizer | Four of 58 failed. One was a race in the test. |
| b39ee2d | The 78 fault scripts, twelve at a time | `superseded_same_address` could not set its scene, which needs an insert within the leases' 5 s. It passed twice on quieter cores. |
| b39ee2d | 24 scenarios of shells, seed 602872: 3.2M calls | 62 promises held, none broke, and the rest were not exercised. |
| b39ee2d | The 81 scripts of the reported losses, wrong answers and stuck clusters, and of four blockages | Only the four of restored or frozen machines fail. |

The other three under the sanitizer ran out of their two minutes while 17 more clusters shared their cores: `test_every_machine_is_killed_*[apart-tcp-etcd]`, `test_a_dozen_shells_*[shm]` and `test_eight_matchers_*[tcp]`.
The same program passed them once it had the cores. Starvation is the likely cause, but their logs were not kept.

## 9 January 2027, with held replies

The host's load was between 50 and 210, so no wait was judged.

| commit | check | result |
| --- | --- | --- |
| 166c345 | A tester's 48 recorded runs: 5.58M calls and 331 faults | The judge found no violation. Directed scenes found four bugs. |
| 166c345 | 89 random sequences of stops, crashes and reboots | No list was read wrongly. Seven stayed stuck, and two failed in the driver. |
| e151515 | CI | One system test, ten under the thread sanitizer for a data race, eight mutations and one story's seed failed. |
| c862647 | 24 scenarios of shells, seed 482128: 1.68M calls | 61 promises held, and none broke. |
| c862647 | The 78 fault scripts | `blank_price` showed [a true regression](held-replies.md#what-it-costs). `hello_requests`, `janitor_stops_sweep`, `stall_and_dead_etcd` and `sweep_floods_link` missed their times. On quiet cores, with the regression mended, the first four passed. |
| e568d04 | The system tests under the thread sanitizer | Three of 58 ran out of time. They passed on quiet cores. |

`superseded_pair` and `superseded_same_address` can no longer set their scenes, in which a cut-off minority must acknowledge inserts. Nor can `undo_opens_nothing`, in which a limit on files must kill a save.

## 9 January 2027, further testers

The host was shared with builds, so no wait was judged unless a row says so.

| commit | check | result |
| --- | --- | --- |
| 989b50a | A tester's 49 recorded runs: 5.7M calls and 316 faults | No loss or wrong answer. 42 promises held, 76 held in part, 6 were not judged and 116 not exercised. In two runs most takes of three clients failed. |
| 989b50a | The main job, and the upgrade from 2bcad9a in four forms | All passed, once each. Directed scenes found three bugs beside a restored etcd. |
| 989b50a | The scripts of the reported bugs | Five ran out of time on crowded cores, and passed one by one. |
| 1200a3d | A tester of the clients: 332,000 commands of the shell against a model, 235,000 orders of the tutorial under 91 faults, and 68 forms of a CSV | All were right. Directed scenes found six bugs in Python, the tutorial and the shell. |
| 1200a3d | A tester of the operator's tools, who followed the guides | No loss or wrong answer. One stuck cluster, one slow `recover`, one bad advice, and six untrue statements. |
| 1200a3d | A tester of the core: 24 recorded storms with 1.35M calls, 2.1M calls against an exact model, and 11 scenarios of shells | No loss or wrong answer. 88 promises held, 62 held in part, 86 were not exercised, and four broke: P25, P201, P231 and P284. Directed scenes found five bugs, of which the lasting storm is mended. |
| a3e0f3d | Two testers of the fixes | Six regressions, two fixes that fell short, and an older `lost` for whole lists. All have had a further fix. |
| e018dff | A tester of the partial dump's fix, with 28 dumps under load | No silent gap. Two regressions left out sound lists, and are mended. |
| 4cab146 | CI, stopped early, at a load of 250 | `GateTest` failed, since it did not yet vet its connections. All system tests passed. |
| 254fcea | A tester of the later fixes | No loss. A nearly full disk let a restored etcd count, the shell failed commands for a healthy key, and one advice fell short. 1ea8852 mends those, and was only read by another. |

## 9 January 2027, the last check

All but the reruns were of 965f703, beside CI, at a load of 110 to 440. So no wait was judged. The only later change to the product is 1ea8852: one line for the ledger's file, one message, and the shell's held commands.

| check | result |
| --- | --- |
| A record by a tester who wrote none of the code: 21 minutes, 36 runs, 4.1M calls and 359 faults, on shared memory and on TCP with and without etcd | No loss or wrong answer. 34 promises held, 64 held in part, 141 were not exercised, and [P295 broke](bugs/save-killed-while-stopping.md) with seed 940569. 29% of the calls were `unavailable`, mostly for short deadlines or full memory. In six runs, five of them in full memory, some kinds of call still failed after the last fault. The records of two of those were deleted unexamined. |
| 24 scenarios of shells, seed 786539: 1.9M calls | 61 promises held, none broke, and 179 were not exercised. |
| The 78 fault scripts | 73 passed. `stale_accept`, `stalled_walks` and `sweep_floods_link` missed their limits, and passed once each at 1ea8852 on quieter cores. `superseded_pair` and `superseded_same_address` cannot set their scenes, and [have successors](changed-tests.md). |
| The 88 scripts of the reported bugs | 81 passed. `dead_mass_canceller`, `dead_mass_replacer` and `paused_mover` fail, and are known issues. `undo_opens_nothing` cannot set its scene. `rush_without_hints` could not either, and two upgrades lacked the old program. Those three passed at 1ea8852. |
| CI, stopped early | One mutation went unnoticed, and one test's scene [was outdated](changed-tests.md#two-that-later-fixes-outdated). In two tests of narrow links, the first `restore` stopped at `unavailable`, probably for the load. |

The testers at 1200a3d exercised many of the promises that these runs leave out. Nobody tried a running systemd, another release of etcd or a real restored machine, since this host has none, nor TLS to etcd. Waits (P8 to P11, P25) were not judged on quiet cores, beyond [the measured costs](cost-of-the-fixes.md).

## 10 January 2027, the known losses, disks, votes and batches

By somebody who wrote none of the code, on 4 to 12 cores of a host with a load of 50 to 280. So no wait was judged. A *storm* is a recorded load beside random faults, whose every call is judged.
Commits that were tried before they were merged are named by their subject. There were 46 storms, with 6.5M calls and 276 faults.

**The main job:** the floor over TCP and etcd on five machines as processes, at 6,000 updates a second, through a kill, a freeze of 4 s and a rolling restart.

| commit | seed | failed updates | p99; longest | calls checked | violations |
| --- | --- | --- | --- | --- | --- |
| 790a2445 | 350890 | 0 | 20; 595 ms | 174,925 | 0 |
| the same with disks, and then all five killed at once | 908709 | 3,729 | 1.5; 3.1 s | 173,249 | 0 |
| **34c48a70** | 244578 | 0 | 19; 546 ms | 203,425 | 0 |

| commit | check | result |
| --- | --- | --- |
| d34435a7 | 4 storms of harmless reloads, SIGQUIT and repeated SIGTERM | No wrong answer. **Seed 315010 stayed stopped:** `vouch` could not read a directory that `recover` had rebuilt. 37e2b7b5 mends that. |
| d34435a7, 957ee43d | All three machines put back with vmclocks, and two then restarted, in 4 forms | No wrong answer. The restart that `vouch` advised only left them waiting, and the advice has changed. |
| 957ee43d | The same with disks: 3 runs that restart two nodes, and 4 that restart all | **2 of the last 4 answered stale, 8 times of 8.** 853a636e mends that, and 3 runs then passed. Only one of those was young enough to need the fix. |
| lists on disk | 6 storms of power cuts, bad disks and stalled or failing syncs, and 7 directed scenes | No wrong answer. Four scenes passed: a machine that never returns, and disks that are unmounted, swapped or old. Two could not fill their lists, and one beside an old etcd ran out of time. **A plain `down` deleted a durable cluster,** and a copied folder reached the original. 131e1a1c mends both. |
| cheap votes | 4 storms with resets, relays, disks and a witness; 7 scripts of restores and twins | All passed. |
| votes on disk | 5 storms of reboots, with stalled, failing, old and missing folders | Four passed. One never began, since the driver demanded that two machines survive a failure. |
| `accept` | 11 runs against an exact model, some with killed tries | No wrong answer. In five, homes were lost and no list that could be read was stale. In the other six, 23 lists had lost updates, all were named, and `check` was sound before and after further trading. |
| batches | 13 storms, with [a judge of their own](outside-check.md#games), which convicts 23 of 25 doctored records | Seed 819270 seemed to lose 25 entries, but another client of the storm had cleared their account. A lone batch of 64 neighbouring moves took 575 round trips, and one of 256 never ended. That has had a fix, which was not tried here. |
| 957ee43d | 3 storms of plain calls, by that judge | All three failed through the driver. Two sent a batch to a program without them, and the third's record was deleted by mistake while it ran. The first two lost the other clients' records with it. |
| 4733138a | 7 storms of clears and takes, and 2 of earlier commits for comparison | No wrong answer. In three, some clients still had more errors than answers after the last fault; one of those was repeated, and did not. In seed 450330 a shell with a deadline of five round trips never finished `resolve`. 0.2.0 does the same. |
| 9bfbec69 | 21 scripts of reported bugs | All passed. The series was then stopped. |
| 34c48a70 | The 8 scripts of the known losses | Six passed. `restored_as_the_cut_moves` gave 4 wrong answers, which is [the limit](bugs/reloaded-machines.md#no-protocol-can-tell) without a vmclock. `shell_cost_grows_with_flight` failed, and passes at f273310e. |
| 34c48a70 | 8 of the 24 scenarios of shells, for 45 s each, seed 259754: 296,000 calls | 56 promises held, none broke, and 184 were not exercised. |
| 34c48a70 | 83 scripts of reported bugs, and 75 of faults, seven at a time | 151 passed. `paused_mover` is a known issue. `rush_without_hints` could not load its list, for `unavailable`. `sweep_floods_link` carried 4,169 of 6,000 calls a second. `etcd_member`, `janitor_stops_sweep`, `hello_requests` and `notice_stream` missed their times. |
| f273310e | Those last four, once each, beside 0.2.0 | All passed. 0.2.0 passed three, and failed `notice_stream`. |
| 7a250b48 | `restored_as_the_cut_moves` with a file for a vmclock; 2 storms of batches through power cuts, reloads and `recover` | All passed. |

**Not run:** the two upgrades from 45e9a01 and one more of old programs, `witnesses_restarted`, `recover_full_homes` after 9bfbec69, three outdated fault scripts, and anything after f273310e, such as `node --trust-disk`. `replay` had one script.
No real hypervisor, power cut or full file system was tried.

## 10 January 2027, fills, crowds, posts, changes and slow nodes

By somebody who wrote none of the code, on five cores of a host with a load of 20 to 270. So no wait was judged. Each change was read against its rules, and then put through storms.
Those that were tried before they were merged are named by their subject. The load now also cancels what `first` has shown, and what it has just replaced.

| change | check | result |
| --- | --- | --- |
| c2f48c20: H14 to H16, and the cancels' signatures | A second reading; 4 storms of clears and takes, 2.2M calls | No flaw. |
| c2f48c20: `node --trust-disk` | 7 scenes with a disk that was old by milliseconds or seconds, or whose homes had gone on without it | No wrong answer. The witnesses gave each old disk away on their return, and `retire` refused the last copies. An eighth scene, of two machines, failed in its driver. |
| c2f48c20: the upgrade from 0.2.0 | The changelog's steps in six forms, one of them 89% full. The package was unpacked, and its units' commands were run by hand. | Nothing was lost. The old examples and the wheel ran. **Step 7 failed beside a witness,** which the unit could not run at all. a0b1a244 mends that. |
| the peek, `first` among fans, the ambush, and their follow-up | 21 storms, 4.5M calls | No wrong answer. Nothing shows how often an ambush was laid. In the storm with only twelve keys, the judge cut its search short for all. In some overloaded storms most takes still failed after the last fault. |
| `post` | 2 records with 14,800 definite answers, by [a judge](outside-check.md#games) that convicts 10 of 16 records with one answer turned round | No wrong answer. The other six were not examined, and may have been legal. Reading found a stone's link that the sentry did not read again. That is mended. |
| `changed`, as first written | 5 records, and 3 directed scenes | **One kill hid 11 of 60 lists,** since a filling home keeps its epoch. Dropped lists went unnamed too. The driver failed after these loads and those of `post`, so the judge was run on their records afterwards. |
| `changed`, mended | 6 storms with power cuts, `recover` and growth, and 2 of the scenes | No list that exists was missed in 3,066 calls. P141 now leaves out dropped lists, of which 153 were missed. |
| `recover` from disks, as first written | 20 storms in which all machines lose power, and etcd is empty or old | 32 recoveries, all right. **Ten were refused:** six beside one silent machine of four or five, two beside one of three, one for a missing chronicle, and one for too few witnesses. In four more storms, janitors exited at their start. |
| the same, mended | 8 storms beside a silent machine of five | 19 recoveries, all right. |
| a secret of two lines | A file with a comment | **The comment alone let a client in.** That was mended before it was merged. |
| fences, heirs and reloads | 3 storms of reboots, and 43 scripts | No wrong answer, but for the limit of `accept`. `stale_accept` ran out of time, at a load of 102. |
| spare slots, and wide batches | 7 storms | Six passed. In the seventh the driver could not create its lists in full memory. |
| moves off slow nodes | 12 storms, in which a kill, a power cut, a drain or a pause of etcd falls among the moves | All passed. |
| parcels, and a node with several threads | 7 storms with relays and disks | All passed, with two such threads at most. |
| counted crowds | 13 storms at one hot price, with round trips of up to 6 ms: 3.4M calls | No wrong answer or leak. With seed 911112, creates of two dropped lists still failed 3 s after the last fault. A second run did not show that, and the first's record was not kept, since it had passed. |

**The scripts, at a2392448.** They shared 13 cores, and then 8, with each other and with CI, at a load of 110 to 350. They were ended early for CI's sake.

| check | result |
| --- | --- |
| 20 of the 24 scenarios of shells, seed 206044: 1.53M calls | All passed. `tcp-overload`, `shm-clients`, `tcp-clients` and `pause-then-crash` did not finish or begin. |
| 167 of the 172 scripts of bugs and faults | 142 passed. `superseded_region`, `sweep_floods_link`, `thread_refused`, `threads_leak` and `two_newcomers` were cut short. |
| the known ones among the other 25 | `accepted_copy_undoes_updates` and `restored_as_the_cut_moves` are limits, and `paused_mover` is a known issue. `name_reused` cannot set its scene. |
| 17 ran out of time, and so show nothing | `recover_full_homes`, `drained_again`, `drained_by_plan`, `empty_lists`, `etcd_member`, `etcd_recovered`, `hello_requests`, `janitor_cut_from_machine`, `janitor_stops_sweep`, `janitor_without_etcd`, `last_machine`, `lost_home_dump`, `overheard`, `passing_clients`, `python_exit`, `stale_accept` and `stall_and_etcd`. |
| three failed | **In `take_storm`, most takes failed for good after the stall.** It asks for idle cores, and had passed at 9f601a92 at a load of 145. A comparison with c2f48c20 could set neither scene. `rush_without_hints` could not load its list, for `unavailable`. In `stall_and_dead_etcd`, a call outlasted its stall by 235 ms. |
| one had been given no git tree | `old_program_new_library` passed once it had one. |

Earlier, 33 of those scripts ran at 9f601a92. 27 passed, five lacked the Python module, and `restored_as_the_cut_moves` failed. The main job was not run through faults.

## 10 January 2027, the waits, sweeps, looks and moves

By somebody who wrote none of the code, and for the first time on eight cores that nobody else used. Commits that were tried before they were merged are named by their subject.

### The scripts, at f50922fe

Each ran once. Four that measure waits had the quiet cores, and the others shared the host at a load of 80 to 420.

| check | result |
| --- | --- |
| 24 scenarios of shells, seed 833848: 4.0M calls | All passed. |
| 97 scripts of reported bugs and 75 of faults | 168 passed, among them `recover_full_homes` in 315 s, `take_storm`, `rush_without_hints`, `stall_and_dead_etcd` and `sweep_floods_link`. |
| the other four | `paused_mover` was a known issue, and `restored_as_the_cut_moves` is a limit. `name_reused` cannot set its scene. `old_program_new_library` had again been given no git tree, and passed with one. |

### The waits

Five machines, two janitors and four clients make 8,000 calls a second on seven lists. One fault strikes at a time, mostly for 3 s, and every call of the clients that it spares is timed. A sleeper on each core shows that the host was never over 16 ms late.
The limits were set beforehand. Beside a struck client or janitor no call may fail, or take over 50 ms, which is the brief's lock holder. Beside a struck node the limit is 1 s. All answers were judged too, and were right.

| commit | cluster | seed | faults | longest wait beside a client or janitor; a node | verdict |
| --- | --- | --- | --- | --- | --- |
| f50922fe | shm | 597037 | 11 | 20; 139 ms | passed |
| f50922fe | TCP, etcd | 15346 | 17 | 93; 1,275 ms | **Failed** in three faults, by one call each. |
| f50922fe | the same, only cut or paused nodes | 827958 | 8 | 162 ms | passed |
| f50922fe | the same, only cuts | 969987 | 4 | 1,344 ms | **Failed** in two. |
| f50922fe | with disks | 200533 | 16 | 2 s, at rest too | **Failed.** |
| f50922fe | with disks, and a load that suits them | 392219 | 13 | 435; 2,159 ms | **Failed** in two, with two errors. |
| quicker failovers | TCP, etcd | 397847 | 15 | 117; 65 ms | **Failed** in one, by nine calls. |

- The long waits beside nodes were all in one list, 2% of whose keys had the bits of a blank word. Those [cannot be stored while a home is being copied](../docs/known-issues.md#faults-that-cost-others-more-than-they-should), which lasts for as long as etcd has no leader. The 93 ms were in that list too. Later runs leave such keys out.
- The first load with disks was wrong. It asked for 300 takes a second of one list, at a round trip of 8 ms, and so overloaded it. The second has a fifth of the takes and no busiest list, and allows 250 ms in place of 50, since an insert then takes 25 ms.
- The 435 ms were the failover that a half cut-off client causes, which is a known issue too.
- The 117 ms came 1.5 s after the kill of two clients, from an insert that lost 30 races to living ones.

### New code

| change | check | result |
| --- | --- | --- |
| a node that waits for etcd during its start; the line for long calls | 7 storms, with and without disks, beside 20 clears and 5 drops a second | All passed. Only the last two are known to have hit the start, seven times. |
| batches, posts and `changed`, at f50922fe | 1 storm of [the games](outside-check.md#games) | Passed. |
| `sweep`, `take into` and `look` | 10 storms of the games, with 286,000 calls, of which 53,000 were looks. In three, C++ clients made up to 60 takes at once. | Every fill had its record, and every look the right total. |
| the same | `tests/outside/check.py --games`: 5 runs on shm, 1 with partitions and 1 with power cuts | Five passed. Seeds 4180114095 and 3382684416 failed on the games' own names, which is mended. An eighth run never began, since its files were being rebased. |
| ccb1f1c4, outrun nodes and clones | 17 scripts of restores, clones and twins | All passed. |
| moves within a machine, and a repairer's pulse, as first written | 11 storms of drains on two machines, whose janitors and clients were stopped and killed again and again | No wrong answer. Two failed in the driver, and their records were not kept. **With seed 237709, 24 homes stayed without a mirror:** a machine had restarted while one of its two nodes was drained, and the other had no room. `status` does not advise `drain --undo`. |
| the same, finished | 25 storms with 2.2M calls. 182 times the movers were frozen within a move, before a kill, a pause, a cut, a power cut or `recover`. `check.py --durable` with all faults, on two machines of two nodes. | All passed, and so did `paused_mover` and `paused_repairer`. |
| votes that leave slow machines | 4 storms on seven machines, with 72 changes of seats | All passed. |
| `check.py --games` over TCP, at abf97ef4 | seed 388557934 | **Failed** in `take_id_of_paused_node`: the node woke 0.2 s before the check woke it. The tester's shell had ended within 60 ms of that, and the kernel wakes the stopped members of a process group that it orphans. |
| counted crowds, second form | 14 storms at one hot price, on two commits, with 4.0M calls | All passed. |
| ladders | 10 storms of outbidding, wide spreads and the ends of the prices, with 4.8M calls | All passed. |
| sweeps at a busy front | 6 storms, in which the first orders are amended and cancelled | All passed. |
| crowds, ladders and quicker failovers together | The longest 46 scripts, six at a time beside those storms on the same eight cores | 43 passed. `etcd_member` and `stale_accept` ran out of time, and `rush_without_hints` could not load its list. |
| c8053e19, which has all of these | 4 runs of `check.py --games`, with power cuts and on two machines, and 24 storms with 4.2M calls, on four cores | No wrong answer or leak. Two storms failed in the driver, and one was ended early. |

### The last check, at 26bd6e2d

Most of it shared 12 cores, and then 32, with itself and the end of CI, at a load of 160 to 650.

| check | result |
| --- | --- |
| 24 scenarios of shells, seeds 348810 and 751932: 2.2M calls | 24 passed. |
| 172 of the 172 scripts of bugs and faults | 162 passed at their first try, `paused_mover` among them. |
| the known ones | `accepted_copy_undoes_updates` and `restored_as_the_cut_moves` are limits, and `name_reused` cannot set its scene. |
| `tutorial_loses_fills` | It cannot run, since it calls `book_of`, which the tutorial no longer has. |
| four that ran a second time, on quieter cores, and then passed | `etcd_recovered` and `threads_leak` had run out of time. In `new_list_born_lost` a clear of 57,600 entries had ended `unknown`. **In `restored_together_without_etcd` one of five restored nodes had died of SIGSEGV,** which was [traced later](bugs/event-of-a-later-connection.md). |
| `notice_stream` | **Failed,** with 32% of its rate, while a comparison began on its cores. It did not run again. |
| the waits, over TCP with etcd, seed 704125: 13 faults, 590,000 calls | The answers were right. **The waits failed in nine faults, and at rest too:** up to 2 s, with 304 errors. The list that had half of the load got about 200 takes a second, and they queued. The cores were not the tester's alone, since CI had not ended. |
| that load without faults, on four busy cores each, once | f50922fe had 1,216 errors, and 26bd6e2d 766. So nothing shows a regression, but the waits of this commit have not been shown to hold. |

**Not run on this commit:** the waits on shm or with disks, the games, and any storm at a rate at which nodes vote on their polling threads.

## 10 January 2027, the final record of 0.3.0

By somebody who wrote none of the code, with the product of 68f80a5f. Six runs of `check.py` went side by side for 21 minutes, each once: 58 minutes in all, with 16.2M calls of traders, 158,000 of shells, and 244 faults.
**No update was lost, no answer was wrong, and nothing leaked. The waits missed their limits in all three timed runs.**

### The answers

Each had four machines, six traders, all four [games](outside-check.md#games) and every kind of fault that its cluster allows. They shared four cores, and all passed.

| cluster | seed | seconds | faults | calls of traders; shells | `unavailable`; `unknown` of traders |
| --- | --- | --- | --- | --- | --- |
| TCP, etcd, disks, with 10 power cuts of several or all machines | 1208167995 | 1,245 | 77 | 2.59M; 48,300 | 2,768; 77 |
| TCP, etcd | 1361796690 | 717 | 35 | 1.29M; 23,400 | 452; 17 |
| shared memory, filled once, and losing two machines at its end | 4026986326 | 377 | 17 | 6.37M; 86,200 | 488; 13 |

Of the shells' calls, 11,200 batches, 3,800 moves, 6,700 posts, 5,300 sweeps, 3,600 takes, 8,400 looks and 5,500 of `changed` succeeded. `check` ended every run but the one that lost machines.

### The waits of 0.3.0

These are [timed spells](outside-check.md#waits), on eight cores. Their answers were judged too, and were right. A cell has the spells that failed, and the longest wait in ms.

| cluster | calls a second | seed | seconds | at rest | beside a client or janitor | beside a machine | errors of spared traders |
| --- | --- | --- | --- | --- | --- | --- | --- |
| shared memory | 8,000 | 3592267489 | 311 | 0 of 6; 34 | **1 of 27; 56** | 0 of 17; 206 | 0 |
| TCP, etcd | 3,000 | 2990226920 | 453 | **2 of 3; 653** | **18 of 23; 1,010** | **3 of 19; 1,782** | 1 |
| the same with disks | 1,500 | 4120764812 | 366 | **1 of 2; 761** | **7 of 14; 819** | **3 of 15; 1,219** | 1 |

**The cores were not quiet.** Other tests had them for the first two minutes of the run on TCP. The machine's load was 60 to 250, and its host withheld 11% of these cores' time, and 61% in the worst five seconds.
The sleepers were 43 ms late in the failed spell on shared memory, and 38 to 118 in those with disks.

In some spells no sleeper was over 10 ms late. This choice was made afterwards, and none of the run with disks is among them.

| cluster | at rest | beside a client or janitor | beside a machine |
| --- | --- | --- | --- |
| shared memory | 0 of 1; 4 | 0 of 8; 16 | 0 of 4; 16 |
| TCP, etcd | 0 of 1; 37 | **7 of 12; 76,** by 42 calls of 341,000 | 0 of 9; 187 |

So nobody waited out a fault of 3 s, or even a deadline, and no call failed beside a struck client or janitor. Both errors were `unknown`, beside a machine that was cut off one way, which P25 allows and the check does not.
But **on TCP the 50 ms are not shown to hold,** even in the calm spells, and this record cannot tell a fault's cost from the host's.

### Promise by promise

The brief's five promises are P1 to P13. The README's are those, P131 and P134.

| verdict | promises |
| --- | --- |
| Held in every judged call | P1, P2, P4 to P7, P12, P18 to P24, P27, P31, P89, P112, P131, P134 to P136, P140, P146, P147 |
| Held as far as the faults and answers show them | P13, P14, P16, P26, P29, P32, P33, P44 to P46, P49, P50, P53 to P55, P60 to P62, P64 to P66, P70, P113, P115, P116, P123, P124. P120 for retired nodes, P132 for old disks and torn tails, and P141 for lists that are not dropped. |
| No lasting block, but the limits above were missed | P8 to P11, P25 |
| Tried apart, [by a second reader](changed-tests.md#a-second-reader-on-what-030-changed-last) | P141 for dropped lists, and P143 for copies |
| Not exercised, or not judged | P3, P15, P17, P28, P30, P34 to P43, P47, P48, P51, P52, P56 to P59, P63, P67 to P69, P71 to P88, P90 to P111, P114, P117 to P119, P121, P122, P125, P127 to P130, P133, P137 to P139, P142, P144, P145 |

So nothing here tried dumps, strangers, relays, Python, overload, two machines, snapshots, clones, or a real loss of power.

### The trials before it

They ran on earlier commits of that day, mostly on cores that other work used. No answer was wrong. The records of the failed ones were not kept, but their verdicts were.
The load of the timed runs was chosen from these: four machines in place of five, 32 MiB a node in place of 4, and on TCP 3,000 calls a second in place of 8,000. No limit was changed.

| run | cores | seeds | result |
| --- | --- | --- | --- |
| timed, TCP, five machines, 8,000 calls a second | 4 | 3236987265, 879092519 | The first failed in the driver, before its answers were judged. The second **failed** 9 spells of 13, with 243 ms at rest. |
| the same only at rest, at 2,000 to 4,000 | 4, 6 | 3341998305, 3785478079, 776246068, 1829690162 | **All failed,** with 131 to 363 ms. |
| four machines: at rest at 3,000; with faults at 1,500 | 6 | 3201400452; 185938499 | **Both failed:** 117 ms; 5 spells of 13, with 183 ms. |
| timed, with disks: at rest; with faults | 4; 6 | 3771549605; 3631877752 | Passed; **failed** by one call of 284 ms. |
| timed, shared memory: at rest; with faults | 4 | 3115610653; 3762831317 | Both passed. |
| the games and all faults: with disks, on TCP, on shared memory | 2 to 4 | 1442834019, 886963801, 2006091876 | All passed, with 7.3M calls and 82 faults. |
