# The simulator, and the bugs that it found

**Problem.** The promises are about pauses and crashes at the worst instant. A real cluster meets a
given instant once in millions of operations, and never again for whoever wants to look at it.

    build/release/bin/farlist_sim_narrow --schedules 100000     # on all cores, from a fresh seed
    build/release/bin/farlist_sim_narrow --replay SEED          # every call, fault and changed word
    FARLIST_TRACE=1 build/release/bin/story_test --gtest_filter='*M3*'
    tests/sim/safeguards.py

## What it is

`tests/sim` runs the shipped client, from `AsyncClient` down, over the shipped `fabric::NodeMemory`. It
replaces only the transport and the directory. Time is virtual, and all chance comes from one seed.
A schedule has eight or more homes of a few slots each, and goes through four phases.

1. **Storm.** Two to four traders fight over a few keys. Processes pause and crash between any two
   messages. Messages are lost, stalled, or land seconds after their sender gave up. Nodes turn to
   other clients between any two verbs. Machines die, return empty, freeze, are cut off one way or
   both, join and drain. The directory stalls and errs, also after or long before an `advance` takes
   effect. Clocks run at 25% to 400%. Turns are cold, which reorders a client's tasks.
   Some janitors advance eras as fast as they can. Index pages are
   overwritten with garbage, zeros, stale copies and forged hints. Each schedule draws only some of
   these, since a third fault often masks a bug that needs two.
2. **Progress.** The network heals. The paused stay paused, and a machine may stay dead. One client
   must open, walk, cancel and insert in every list.
3. **Tidiness.** Every home must get two copies again, and every slot left behind must come back.
4. **Waking.** The paused go on with what they held, and everything is read once more.

Each key's history must be linearizable. `unavailable`, `full` and `lost` count as no effect. An
`unknown` update may take effect at any later time, but once its messages have landed, not after a
call has settled the key (M6). A batch of a walk counts as a read of every key in its range. Besides
that, a monitor sees every changed word, and an audit reads both copies of all memory every 100 ms.

## Narrow tags, and their bounds

A second build has versions of 4 bits, generations of 1 bit and leaves of 8 hints. The tags rest on
two bounds:

| | must happen fewer than 2^bits times | while one attempt is admitted to | shipped |
| --- | --- | --- | --- |
| version | a change of one link | that link's home | 8 million |
| generation | a reuse of one slot | any home | 1,024 |

No width makes these hold by construction, since one home's floor can stand still while the others
rise. We thought of throttling the workload to fit, and of excusing failures after the fact. The
first is a second implementation of the floors, and the second would hide real bugs. So the monitor
ends a schedule just before it breaks a bound, and what it has done so far is judged. That happens
to 12% of the narrow schedules. A generation wraps in half of them, and a version in 9%.

## Bugs

How often is in schedules, at the time; each fix uncovered rarer bugs. Those marked † were found by
reading, and then shown by a story. All but 1, 13 and 14 have a story in `tests/sim/*_test.cc` that fails
without the fix.

Wrong answers and lost data:

| | what happened | how often | fix |
| --- | --- | --- | --- |
| 1 | Nothing ran. g++ 12 misplaces the frame of a coroutine that has no variable and awaits in an `if`. | all | Name the result. `Task` now aborts on such a frame. |
| 2 | A repairer sent the same claim twice. The first landed after the node's restart, the empty region was opened as the copy, and a list became `no_such_list`. | 1 in 20,000 | A nonce for each try. |
| 3 | An unlink slept until its slot's generation had wrapped, took the slot's new user for its victim, and cut an acknowledged entry out. | 1 in 10,000, narrow | It keeps its era, and forgets the victim when that expires. An insert in doubt compares the whole claim. |
| 4† | An interrupted search flagged the entries that it had passed under its *next* era, and so wrote over reused slots. | | Flag under the era of the reading. |
| 5 | The sweep did the same to a list's head, whose slot had become another head of the same name. | 1 in 125,000 | The same. |
| 6† | A client that could see only one machine left homes with that one copy. Its crash then lost them. | | Silence counts only if every other machine answers. |
| 7 | `full`, from a client that had not heard of a new node's homes. | 1 in 10,000 | Ask the era word first. |
| 8 | `full` or `unavailable`, and not `lost`, when every home was gone. | 1 in 250 | Say so. |

Hangs and leaks:

| | what happened | how often | fix |
| --- | --- | --- | --- |
| 9 | No spare region: deposed ones waited for the janitor on duty, duty went with the era, and the era's home was the one in need. Claims of dead repairers were never freed either. | 1 in 300 | A repairer that finds none collects, and lets a lone copy's epoch pass. |
| 10 | The same circle, when the only spares were beside the survivor and a move had to make room. | 1 in 10,000 | Tend even while the era stands. |
| 11 | The sweep completed a mark, then called the home tidy, and the slot leaked. | 1 in 5,000 | Count it as loose. |
| 12 | A janitor's failing attempts to move a sealed home kept renewing its intent, so nobody repaired it for a minute. A repairer without a directory could do the same†. | 1 in 60,000 | Move only sound homes. Defer longer after each failure. |
| 13 | A client whose homes were all lost never learned of new ones. | 1 in 125,000 | Ask the directory. |
| 14 | A search resumed from a slot that now held a greater key, and aborted. | 1 in 2,000, narrow | Gone with the index, where it is one hint among others. |
| 15 | Without an index, a walk searched from the head in every attempt, and never got as far as its key. | 1 in 100,000 | Go on from the last slot. |

None was in the mirrored CAS or in the rules of failover, which had been modelled beforehand. Bugs
3, 4 and 5 are one mistake: what an attempt has read was used under a later era. The monitor now
checks every write of an owner word against the block's claim, to catch the next one sooner.

Our own wrong guesses: most of the first "hangs" were deadlines of 10 ms on a network with round trips
of 10 ms, and the first "stale stamps" had landed on deposed copies, where they do nothing. The
history check took minutes on a key with dozens of calls in doubt, until it learned that a state
with fewer of them done covers one with more.

## Ten million at a time

We ran 10 million schedules, half of each build, four times on 33 machines, mending between the runs.
The first two found faults that a few hundred thousand never had:

| what happened | fix |
| --- | --- |
| **The sweep flagged a list's head under an earlier use of its slot**, which could have lost the list. The slot was retired on the mirror alone, so the era did not protect it, and the catalogue names no generation. | Read the claim again after the catalogue. |
| The same for an index page, at the cost of hints only. | Flag it by CAS. |
| A client without a directory kept the turn to repair, or kept the era and so was the only one to notice. | It asks the directory first, and steps aside. |
| Regions claimed for a home that was never made used up the spares. | A node with no spare takes one back. |
| A home whose maker never heard the directory's answer was known to nobody. | The janitor asks for the next home. |
| A marked entry just before a lost one was never unlinked. | Do not read past it. |
| A tangled index took longer than an era to search, or was not given up. | Every other attempt follows links. |
| A pause inflated an idle client's round trip, and it did not take over the era for a minute. | Bound the wait. |

The third run found our own mistake: the first fix for unborn homes freed every stale claim, and 16
slow makers' homes were born `lost`. A seed stops reproducing a fault as soon as the code changes, so
each of these fixes has a story, and `safeguards.py` sees that the story fails without it.

The fourth run, at b7c9d2d, had 10,245,856 schedules and one failure, of progress. A repairer sealed a
home's only copy, lost the last spare region to another home, and left it sealed. That home held the
era, so nobody came on duty to make room. Now a lone copy that is found sealed gets a new epoch.

The fifth, at 466f475, came after the faults below were mended. It had 10,800,000 schedules from fresh seeds, half of each
build, and 115 billion events. **None failed.**

## Aiming the storm

One failure in ten million is too rare to mend by. So for a while we bent the plan, in six ways,
towards what the rare failures had in common: freezes and partitions in every schedule, nodes that
join, tiny homes, long lists, and a machine that freezes for good just as the storm ends. That last
one failed 14 times in 240,000 schedules, and the others once in 1,000,000. None gave a wrong answer.

| what happened | fix |
| --- | --- |
| With one of three machines silent, the other two were filled as if they were all. When it was back and a larger one failed, homes stayed on one copy. | Count the absent machine too. |
| All spares were beside a lone copy, and the move that would free one elsewhere was refused as uneven. | Mending comes before balancing. |
| Replies that stood behind a message to a silent node were timed when that one was given up. A round trip of 8 ms passed for 300, an era took seconds, and pages came back too late. | Do not time those. |
| The sweep began its search anew in each era, so it never reached a slot far down a list without an index. | Go on from where it was. |
| A slow maker lost one region that nobody needed, and the other was on a machine that stayed away. The home never opened. | Take one back only while a copy waits for a place. |
| † A node beside the survivor that had once been silent was not asked again, so its client never dared go on alone. | Ask it. |

Each has a story. The bent plans were not kept: most of what they reach takes two faults at once, which
the checks do not always know to excuse. After the fixes they failed once in 2,820,000 schedules, in
just that way: a home went on alone because a machine was silent, and its survivor's machine froze for
good before the directory had the news. The ordinary plan can draw this too, though it never has.

Running it all the while paid once more. A change for slow networks spread a pass of the sweep over
200 round trips, and within minutes four ordinary schedules showed leaks. In each a pause had inflated
the round trip just as a pass began, and that pass was to last from 61 to 358 s. It is now bounded.

## What it missed about failover

Hostile reading of 3f60caa found these after 10,800,000 schedules had passed. None was too rare. Each lay outside the world
that we had built, so no number of schedules could have reached it.

| what happened | why no schedule had it | now |
| --- | --- | --- |
| A client opened the memory of a superseded node as a home's new copy, and entries were lost. | A node had one process at a time, and a restart wiped the one memory. We had modelled a death, though an operator can only ever replace what *looks* dead. | The old process lives on, and serves those who have not heard of the new one. Rule R8. |
| In epoch 2^22, both copies of a home were freed. | Every schedule began in epoch 1 and ended within a hundred. The narrow build narrowed only the tags that we had thought of as wrapping. | A third of all schedules begin just before a wrap. Rule R7, and the table of counters in the rules. |
| Inserts at one ordinary bid failed while a home was filling. | Keys were small or extreme, and values counted up. One story stored a blank value, and we took its waiting for success. | One schedule in six has prices, times, ids and values that look blank. |
| `status` allowed the next machine to go too early. | The next death waited for `World::safe`, which knows more than `status` does. And any loss after two deaths was excused, however far apart they were. | Deaths wait for the code that `status` runs, and no longer. A loss is excused only if a machine died while that showed a home without a mirror. |
| A janitor without etcd kept the upkeep, and two gateways moved a home for ever. | Every cut was healed before progress and tidiness were demanded. | A third of the partitions last to the end, and one healthy janitor must be enough. |
| Nothing, but it could have. | Fans, standbys and partitions met in one schedule out of a hundred. | A third of the rushes have all three. |

The new troubles then found more:

| what happened | how often | fix |
| --- | --- | --- |
| A janitor that was cut off from one machine stayed on duty. Homes there kept their minimum eras and got no mirrors, while a healthy janitor looked on. Once a healthy client's inserts starved. | 1 in 450 | It makes way after 5 s in vain. |
| Two janitors were on duty, one of them cut off. One gave each home a standby, and the other took it away, three times a second. | 1 in 20,000 | Giving up a standby backs off too (R9). |
| Seven clients that were cut off from the only node with room took a repair over in turn, and the one that could finish it never got its turn. Their backoff had ended whenever somebody else mended any home. | 1 in 80,000 | The backoff belongs to one home and epoch, and has jitter. Only the client's own success with another home ends it. Without that, a system test found homes still waiting after their machine was back. |
| **A home that had been declared lost served again.** One copy was in a superseded process, and an old client joined it to the standby. It was the era's home, so that client retired a slot of a sound home in an era long past. | 1 in 150,000 | Seal the standby first (B7). |
| A janitor that knew of neither of two supersessions recorded a standby in one old process, beside a copy in the other. `status` had shown the home as protected, and it was left unproven. | 1 in 40,000 | Read the node's record again (B11). Reading showed the same gap in the slow path, and that a sealed home was shown as protected. |
| A home never got its standby. A janitor had reserved a region for a home that it never made, and that node was then drained. The reservation passed for a copy that waits for a place, so every node kept its last spare region from standbys for good. | seed 8844122000033789 at d91967b | Only copies make a drain wait. |
| A janitor that was cut off never made way. Its advances waited so long for silent nodes that its duty lapsed between them, so each seemed to be its first. Its clock was fast, so the healthy janitor never found the era overdue, and three homes were never filled. | 1 in 160,000 | Duty begins anew only if somebody else has advanced the era meanwhile. |
| A janitor that was cut off, and whose clock ran four times too fast, tried a repair again before anybody else had watched its intent for long enough. A home stayed sealed. | once | A longer backoff would only have moved the limit. At first a client took every intent with the same word, so that its tries looked like none. That left the next bug, whose fix replaced it. |
| Two such clients took the repair of a sealed home from each other, every 0.7 s. A healthy client waited for the intent to stand still for over a second, and its walks ended in `unavailable` for good. The walker was not to blame. | seed 1956948357000040654 at d91967b | Go by a count, and not by clocks. The intent says how many turns its taker has had, and a client that has had fewer goes on counting its wait (R4). The count stops at 1,023. Between clients that have all failed so often, the backoff alone decides again. |
| Two janitors with fast clocks were cut off from one machine, and passed the duty between them for a minute. The faster took it from the other before that one had spent 5 s in vain. When the faster made way, the other found the era overdue before the healthy janitor did. A home got no standby. | seed 3261201191000014671 at 237b7af, narrow | A janitor adds up its spells of vain duty. |
| A janitor that took over because the era's home had failed made way at its first advance. It had gone on duty before it could advance, so all its time off duty counted as vain. | by reading | The count begins when it takes the duty from another. |
| A client without the directory stayed on duty, since its clock ran twice as fast as the healthy client's. It could neither raise the minimum eras on two restarted nodes nor give a home with one copy its mirror, so the free slots ran out. A client that is short of slots takes the duty at once, but a search that meets a home with one copy does not count as a shortage. No write went to that home, so nobody repaired it, and inserts ended in `unavailable`. | seed 1155782509000197235 at 3f8b66b, narrow | A search of all memory starts the repair of one such home. |

One failure in 100,000 we did not mend. A home had one copy and no room for another, every janitor was cut off from that copy for good,
and their clocks ran so fast that an ordinary client never kept the duty for long enough to make room. Promise 4 assumes room, so
such a schedule now gets its healthy janitor before progress is demanded.

## The checks can fail

`safeguards.py` takes out one safeguard at a time in a scratch program, and runs the narrow build from
seed 0.

| taken out | first seed to fail | how it showed |
| --- | --- | --- |
| the version in a link | 166 | a history that no order explains |
| the generation | 1,579 | the copies differ |
| the flag | 599 | a leak |
| the signature in a mark | 409 | a history |
| helping | 4 | a history |
| knowing one's own value after a doubt (M3) | 5 | a history |
| the mirror's word before `absent` (M6) | 61 | a history |
| the floor | 2 | a list leads to a retired slot |
| the fresh stamp (E1) | 26 | a stamp older than its unlink |
| the claim (E3) | 6 | a list leads to a retired slot |
| the claim's era on writes (E3) | 307 | the same |
| the sweep's wait for the floors (E4) | 18 | the core's own check |
| the sweep's mirror read (E4) | 54 | a list leads to a retired slot |
| the seal before the copy | 6 | the copies differ |
| the probe (R1) | 94 | the core's own check |
| the nonce (R3) | 6,312 | a list leads to a retired slot |

The seeds shift with every change to the core. Safeguards that a million schedules might not miss are
taken out in the same way, and there the story that was written for each must fail.

With about a hundred safeguards this took 22 of CI's 35 minutes. It built a second tree, and then went through the safeguards one by one, so most of the time
one core was compiling one file at `-O3`, or the file of the safeguard before it once more. Now it takes the objects of the release build,
compiles at `-O1` only those that an edit reaches, leaves out the other suites' stories, and sends all compiling and running through one queue.
Thirty safeguards, one of them in a header that nearly everything includes, took 53 s on 8 cores of a busy machine. `-O0` was not tried, since without
tail calls a coroutine could overflow the stack, and that would pass for the wanted failure. With an edit that changes nothing, all stories pass when built in this way.

At first any bad exit counted as a notice, and the programs with switches were tried without a removal on one seed of the sixteen. So a removal could pass for noticed for another reason.
Now only a failed story, a failed schedule or a crash counts, any other end stops the run, and the same case must pass with the safeguard. All 416 removals met that.
Those second runs replace the one of all stories. With the release build's programs they take 44 s of processor time, where that took 84.

Two were missed at first, in 20,000 schedules. A stale stamp does harm only if a reader sleeps for
exactly one era, so the monitor now compares each stamp with the era of the unlink. A repeated nonce
needs a restart inside a repair, so some deaths now lie in wait for one.

## Figures

A schedule has about 10,000 events and takes 2.6 ms of one core, on a shared machine, so ten million
should take 18 minutes on 24. The profile is flat, and link-time optimisation gained nothing.
`./run test` runs 2,000 schedules of each build, and CI 250,000 of each from fresh seeds. A run fails
if any of some twenty rare things never happened in it.

At 54d82df, 700,000 narrow schedules from a fresh seed passed. Some of what they reached:

| | times | share of schedules |
| --- | --- | --- |
| a client completed another's change | 1,228,100 | 69% |
| a floor refused an attempt | 6,454,165 | 73% |
| a CAS was in doubt | 1,025,331 | 57% |
| the sweep recovered a slot | 20,113,330 | 95% |
| a home got a new copy | 3,711,677 | 66% |
| a null repair | 432,133 | 34% |
| a repair was taken over | 498,922 | 35% |
| `unknown` | 284,423 | 26% |
| `lost` | 1,488,657 | 7% |
| two pages merged | 219,009 | 10% |

## What it does not show

- The transports, the relays and the real directories. They have tests of their own.
- A crowded core. Its transport never says so, and the prefetching of waiting tasks is not run.
- Waits, in the random schedules, which also never queue enough unlinks to make a mass cancel brake. The stories
  of `slow_link_test.cc` cover both, without faults ([unlinking.md](unlinking.md)).
- Homes of real size, but for one story, and an index of the shipped pages beyond its first splits.
- A home that the directory accepts after both its regions are gone is born lost. It never held an entry, and that is excused.
- A schedule that begins at the end of the first home's eras, and loses all other homes, has nowhere to keep the era. Its answers
  are checked, but no progress is demanded.
- In a superseded process, only the changes of links are followed, and no rule is asserted.
- A page that is held and flagged counts as in use. The pages of an index that was given up come
  back only as the sweep audits them, one for each visit to a busy home.
