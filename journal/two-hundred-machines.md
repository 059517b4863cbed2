# All of Harlow's floor on 200 machines

**The question, which only separate machines can answer.** Does 0.3.0 hold all of `harlow.toml`, 2M updates and 10M walked entries a second, on 200 machines: once plain, and once while one machine freezes and another dies at full load?
One machine of 32 cores does under half of that rate, and has neither a slow link nor a second hop. [32 and 64 machines](where-the-time-goes.md#32-and-64-machines-with-the-program-as-it-ships) held their share.
But the fill, etcd's load and the heat of the busiest lists grow with the size, and 0.2.0 [never got as far as trading](where-the-time-goes.md#200-machines) on 200. So no smaller cluster answers it.

**It trades there, at 2.0M updates a second and with no wrong answer, and it misses the aim.** That was no error, a p99 under 100 ms and 10M entries a second.
About one update in a hundred fails, the p99 is 1.6 to 2 s, and walks get a quarter to a third of their rate. A freeze and a death change little. **Under that load a tenth to a fifth of the homes have only one full copy.** [More janitors](#do-more-janitors-remove-the-backlog) shorten that from a minute or more to about 15 s.

## Method

    bench/machines.sh INDEX HOSTS RUN WORK
    STRIKES="pause:5:3 kill:12" bench/machines.sh INDEX HOSTS RUN WORK

The floor's traffic and counting were unchanged: 3 s of warm-up from a cold start, and 20 s measured. `machines.sh` gives a gateway 2,048 calls in flight and a node 512 MiB, and counts no slots. So these runs say nothing of leaks.
For the strikes two more machines ran only a node. The first was stopped for 3 s, and the second killed 7 s after that began.
The build is 0.3.0 before its last small fixes, one of which changes how a node is found slow. 0.2.0 ran with its own scripts, so its nodes had no priority.

The machines were virtual, with 4 cores and a tunnel for a network. etcd's had 8 cores, of which up to 5.9 were busy.
**We had 220, and left out 18 or 20 that had lost many cores to their hosts,** at first by a test of 10 s and then also by the runs before. That test took 0.25 of a core from the mean machine, and 0.8 to 2.1 from the worst 20.
The choice helped less than we had hoped, since the theft moves: in every run of 0.3.0, 9 to 17 of the chosen lost over a core.

## Every run

In their order. A run of 0.3.0 has 41M updates. Times are in ms. A failed call counts as 2 s, so a p99 of 2,013 is the deadline. Runs 4 and 5 had the same machines.

| run | | cores stolen: mean, most | updates/s | failed | median | p99 | longest | a step | entries/s, failed walks | suspicions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | plain | 0.33, 2.1 | 1,998,000 | 501,024 | 191 | 2,013 | 9,010 | 83 | 2.66M, 379 | 1,088 |
| 2 | plain, observed | 0.32, 2.2 | 2,019,000 | 407,134 | 178 | 2,013 | 10,794 | 78 | 3.22M, 257 | 581 |
| 3 | a freeze and a death | 0.29, 2.3 | 2,039,000 | 334,463 | 149 | 1,896 | 18,994 | 69 | 2.28M, 464 | 5,900 |
| 4 | **0.2.0,** plain | 0.38, 2.7 | 1,702,000 | 3,210,458 | 344 | 2,181 | 22,176 | 101 | 1.88M, 606 | 4,436 |
| 5 | plain | 0.33, 2.7 | 2,033,000 | 367,100 | 164 | 2,013 | 15,888 | 73 | 2.85M, 358 | 2,105 |
| 6 | plain, nodes of 1.5 GiB | 0.27, 2.3 | 2,035,000 | 253,549 | 176 | 1,695 | 8,142 | 76 | 3.22M, 243 | 1,324 |
| 7 | a freeze and a death | 0.36, 2.2 | 2,044,000 | 229,377 | 157 | 1,627 | 13,849 | 71 | 2.32M, 427 | 2,646 |

**No run had a violation.** Each read all 10,000 lists at the end, and checked the whole history of 113 lists, about 5M calls. No call answered `lost`.

- The fill ended in all seven runs, 0.2.0's too. So [its earlier failure](filling-at-scale.md) needs worse hosts than these, and these runs do not prove the cure.
  Filling and warming up are not measured. With them, 0.3.0 answered `unavailable` 1.4M to 2.3M times in a run.
- 0.2.0 failed nine times as many updates as run 5. That is one pair, and the hosts took a little more from 0.2.0.
- In run 7 the errors rose from 3,800 a second to 25,500 at the freeze, and from 7,600 to 14,300 at the death. Two seconds later they had halved. In run 3 the death raised them from 15,000 to 27,000, and the freeze cannot be seen.
- The first two measured seconds had 11 to 59% of the errors, and the ten worst machines 29 to 78%. But no machine had fewer than 117.

## Where the time went

From run 2. [The file beside this one](two-hundred-machines.csv) has each machine. Times are in ms, and cores are means over the 90% with the shortest steps.

| | |
| --- | --- |
| a bare echo before the floor, median; under load, mean and 99% | 2.3; 7.4, 61 |
| **a step: the limit; idle; loaded** | **7; 11; 78** |
| round trips of an update: mean, p99 | 3.7, 16 |
| **the p99: the limit; measured** | **110; over the deadline** |
| median and round trips of an insert, a cancel and a fill | 390, 6.0; 71, 1.4; 520, 7.6 |
| an update's mean wait for admission | 38 |
| the start ends, s | 70 |
| the fill ends: half of the machines, 90%, the last | 114, 133, 142 |
| trading ends, by the clock | 168 |
| the drain ends | 174, 175, 175 |
| the check ends | 184, 187, 188 |
| a machine's own p99: the best, half, 90%, the last | 1,158, 1,544, 2,013, 3,288 |
| the median machine's four cores: user, kernel, disk, stolen, idle | 1.5, 1.4, 0, 0.2, 0.8 |
| the node's server and relay: running, waiting for a core | 0.58, 0.34 |
| its keeper and other threads | 0.15, 0.22 |
| the gateways | 0.67, 0.77 |
| the checkers | 0.36, 0.44 |
| the tunnel, the machine's agent and the kernel's threads | 1.05, 1.35 |
| the observer | 0.12, 0.12 |
| sent by the median machine: MB/s, packets/s | 44, 5,700 |
| the quarter that lost least: cores stolen, a step, errors | 0.07, 67, 18,497 |
| the tenth that lost most | 1.0, 93, 159,475 |

The limit of a step is three idle echoes here: two links of the grid, and one round of votes. That of the p99 is 16 such steps. **So with these round trips the aim of 100 ms is beyond this network.**

1. **They wait.** No resource is full, but a step takes ten loaded echoes where three would do, and 67 ms even on machines that lose nothing. The node's one thread runs or waits for a core 92% of the time, and a message meets such a thread five times.
   How the step divides among turns, votes and those queues was not measured.
2. **A long step feeds itself.** The busy lists then have more rivals, so an insert takes 6.0 round trips and an update 4.0 KB. On 32 machines those are 4.3 and 2.8. With 16 steps of 78 ms, the slowest calls are near their deadline before anything stalls.
3. **Walks are bound by the step.** A checker has one walk in flight, and gets about 480 entries in a round trip. It would need 1,300.

Before replies were held for votes, [200 machines](crowds.md) had a step of 27 ms and 88 errors. Those were other machines, but the votes are our first suspect.

**Our wrong guess was memory.** By the manual's rule such a step needs over 1 GiB a node for the fans. But only 40 to 49% of them were in use as runs 3, 5 and 7 ended, and run 6, with 2.2 times as many, had the same step and round trips.
Its errors are within what the hosts explain. It also took 113 s to found, and not 49 to 60.

## A tenth of the homes had one full copy

We called `status` half a second after the measured seconds. A node holds 75 copies, or 164 in run 6.

| run | homes that were still filling | nodes left with under half of the usual copies | homes filled a second: under load; in the next 10 s |
| --- | --- | --- | --- |
| 3, with the strikes | 973 of 7,541 | 21 | 14; 41 |
| 5, plain | 871 of 7,467 | 25 | 15; 42 |
| 6, plain | 1,220 of 16,384 | 10 | 11; 39 |
| 7, with the strikes | 686 of 7,541, and 370 after 9 s more | 16 | 14; 34 |

So it is not the strikes. Nodes that stall are suspected, and their homes fail over. The janitors logged at most 182 failovers from ten seconds before the measuring on, so the clients made most, probably at the cold start.
Each of the two janitors fills eight homes at once, and under load a home takes 1.0 to 1.4 s. **At that pace the backlog lasts about a minute, in which one death can lose a home.** A call on a filling home also takes more round trips, which may be part of the second point above.
Runs 1 and 2 had such a backlog too, and so had 0.2.0: their janitors filled about 500 to 700 homes after the trading.

Nothing was lost in the two deaths. We did not look at which last copies the killed nodes held, if any, so that may be luck.

More janitors are [tried below](#do-more-janitors-remove-the-backlog). Not tried: a higher `kHomesFilledAtOnce` on a slow network, and more patience with a silent node while many homes are filling. Each needs this size to be judged.

## Is it the size, or the code?

**The question.** A step took 69 to 83 ms on 200 machines. An earlier build of 0.3.0 took 14 to 19 on 32, on hosts that stole nearly as much. Has the code become slower on a real network since, or is it the size?
One machine has no such network, and 32 is the smallest size with figures to compare.

**Mostly the size, but a smaller loss is not ruled out.** The same build ran the share on 32 fresh machines, none of which was exchanged. A run has 6.5M updates, and neither had a violation or a suspicion.

| run | updates/s | failed | median | p99 | longest | a step | entries/s, failed walks | bytes an update |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 328,000 | 188 | 56 | 415 | 3,017 | 28 | 1.61M, 0 | 2,770 |
| 2 | 326,000 | 6,179 | 60 | 545 | 4,142 | 31 | 1.49M, 1 | 2,760 |

The earlier build had a step of 14 to 19 ms on quiet hosts, and 24 to 53 on starved ones. These runs lie in the second range.
We had allowed 420 s for three runs. That ended the third before it had a result, and before the records were saved. So we know neither how far it had come, nor what the hosts stole in any of them.

## Do more janitors remove the backlog?

**The question.** Janitors that are off duty help to fill. Does one for every eight machines, so 25, remove [the backlog of homes with one full copy](#a-tenth-of-the-homes-had-one-full-copy)? And what does it do to errors, the p99 and etcd's load?
The backlog needs the long step and the stalls of 200 machines. The runs on 32 had no suspicion at all, so no smaller cluster answers it.

**They clear most of it in about 15 s, where two would need one to three minutes. They do not prevent it.** No gain or loss in errors or the p99 is shown, and etcd is busier.

    JANITORS=25 STATUS_AT="0 10 20 30" bench/machines.sh INDEX HOSTS RUN WORK

We had 212 fresh machines, and left out the 12 that lost most in a test of 10 s. Both runs had the same 200, and a build of 0.3.0 that lacks only the last fix to a node's orderly stop.
Their hosts stole more than in the runs above. A rehearsal on three nodes with three janitors had no error and no backlog.

| | run 8 | run 9 |
| --- | --- | --- |
| janitors | 25 | 2 |
| cores stolen: mean, most; machines that lost over one | 0.42, 2.6; 22 | 0.56, 2.4; 30 |
| homes of 7,467 with one full copy, asked as the measuring began | 417 | 1,559 |
| after 10 s | 57 | 1,491 |
| **after 20 s, as the load ended** | **30** | **1,394** |
| after 30 s | 0 | 1,155 |
| seconds that those four calls of `status` took | 13, 7, 1.5, 4 | 6, 2, 2, 3 |
| homes without a standby after 10, 20 and 30 s | 1,261, 1,261, 621 | 1,665, 1,665, 1,690 |
| homes filled in the first and the second ten seconds | 783, 408 | 96, 83 |
| fills of those 20 s that another janitor had made too | 153 | 0 |
| the median fill in each, s | 1.9, 1.8 | 1.4, 2.0 |
| updates/s | 2,010,000 | 1,829,000 |
| failed; of those in the first two seconds | 508,599; 216,996 | 1,826,425; 719,746 |
| median, p99 and longest, ms | 197, 2,013, 17,702 | 264, 2,080, 11,777 |
| a step, ms | 84 | 104 |
| entries/s, failed walks | 3.07M, 195 | 1.63M, 526 |
| suspicions | 2,172 | 965 |
| etcd's cores while the lists were filled: mean, most | 4.0, 6.1 | 3.6, 5.3 |
| in the measured seconds | 5.3, 6.4 | 2.9, 5.2 |

Neither run had a violation, and no call answered `lost`.

- **The backlog is one burst, at the cold start.** The count of homes without a standby, which a failover uses up, did not rise from the first sample to the third. In run 8 the janitors filled about 1,230 homes after the measuring began.
  So a sixth of the homes had one full copy at about that time, even with 25 janitors. The 417 is no peak, since that call took 13 s. It also showed one node as down, which the next did not.
- **25 janitors filled about 75 homes a second, and two filled 9.** That lasted for 15 s. Then the pace fell to a few a second, and the last 30 homes waited for the load to end.
  By reading, that is `kSignsOfWork`: a janitor that is off duty helps only if the node that it samples has four filling regions.
- **Standbys did not come back under load, with either number.** Only the janitor on duty gives them, and we did not find out why it gave none. Those homes have two full copies, but their next failover needs etcd.
- **Run 9 is the worst run of 0.3.0, with 4.7% failed.** It had the largest backlog, but also the most starved hosts. Run 8, with 1.3%, is like runs 1 to 7, which had two janitors. So one pair cannot give the difference to the janitors.
- etcd used 2.4 cores more while the homes were filled, each of which is a write there. Its 8 cores were enough. About 27 s after the measuring began, run 8's janitors warned three times that too few machines vouched for etcd.

**The run with 25 janitors and the strikes was not made.** The machines took four minutes to start and a run took five, which left too little of the time that we had allowed.

So `machines.sh` now starts a janitor for every eight machines, and the manual advises that. Runs 1 to 7 need `JANITORS=2`. No other number was tried.
The cure would be not to fail so many homes over from nodes that only stall.
