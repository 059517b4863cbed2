# What is open

What is wrong, missed or not known, as of the latest commit. [docs/performance.md](../docs/performance.md) has the figures, and
[docs/promises.md](../docs/promises.md) the limits that users must know.

## Where data can be lost

No single failure is known to lose data or to give a wrong answer. [docs/known-issues.md](../docs/known-issues.md) lists the open bugs with their tests.

- **[Four cases](../docs/promises.md#what-no-witness-can-tell) of a restore or a wrong `retire` cannot be told.** The first is wider than it must be: [why](witnesses.md#what-is-left).
  A tester staged it: 22 of 40 answers were wrong after a restore to 50 ms earlier, and about 80 of 120 after one of a node that had been cut off from its witnesses.
- **`recover`** has [one argued case](recover.md#what-is-left) in which half-done changes that a read has shown are undone.

One overloaded run of the prototypes ended with a violation whose report was lost. [4,097 more runs](overload.md) did not repeat it, and it
is not explained. Nor did 300 runs of the present code with random pauses.

## Where progress can stall

- [The witnesses](witnesses.md#what-is-left) stop a cluster in some cases in which it went on before.
- Random schedules still find a stall or a leak now and then, lately two in 6.3 million, and each of another kind. Both are mended. CI runs 550,000 from fresh seeds, so it may find another.
  One that CI found at 5c2d5a7 was never identified, since its seed was not kept.
- On the last machines a `dump` waits for an etcd that takes 250 ms for a request. At 500 ms it still fails, which is not explained.
- `connect` fails if the council has not answered within 1.5 s, which [happened](signposts.md#machines) on machines that lost most of their cores. It does not try again.
- Among three machines that share pids, a crash and then the loss of etcd now stop calls, as a silence always did. That rule was only read, and not tried, with a witness or with several nodes on a machine.
- A flood of connections more than halves the rate of a client that shares a crowded core with the node.
- A replacement machine without a lasting machine-id of its own [stays drained](bugs/retired-node-stays-drained.md) until `drain --undo`.
- A repairer that pauses on the slow path costs the others [two timeouts](bugs/repairer-holds-others-up.md), which can be over 50 ms.
- **A home without a standby waits for etcd.** It has none from a failover, even a needless one, until a janitor has filled it and made another. If it loses a
  machine in that time which also holds an etcd member, its calls wait for one to three seconds ([standby](standby.md#calls-that-waited-for-etcd)).
  A silent member is waited for a whole second before the next is asked.
- A search gets past a long stretch by [waymarks](deadlines.md#searches-that-began-again-for-ever), and most of those are hints. In a cluster without a single page for the list's index,
  unmarked entries that take more than a deadline to pass still stop each client's first searches.
  On the last machine a reader [trawls](bugs/marked-runs.md) instead, which does not help with marked fans, or with a run that has only an entry or two in each home.
- If etcd falls silent during a renewal, up to 64 homes cannot fail over until it is back ([bulk](bulk.md)). Nor can the one home that is in the midst of a move
  ([why](bugs/moves-without-a-standby.md#what-remains)).
- A gateway that is cut off from one machine gets `unavailable` on that machine's homes for nearly all of the cut (R9).
- If nodes are so slow that one message takes a whole timeout, they are suspected. A search of full memory then begins again,
  and inserts say `unavailable` meanwhile.
- If every janitor is cut off from some machine, and no healthy client is being polled, they take turns at the upkeep, and each may undo the moves of the last.
- Storing the blank word in a home that is filling waits, and may end in an error.
- A walk passes chains without hints at one or two nodes a round trip, and a slow machine's walk of the busiest list can take seconds, or fail ([more](crawling-walks.md#what-is-left)). No test reproduces it.
- A walk that spends over eight seconds and four deadlines among newer entries ends `unavailable`, even if it would have finished ([more](bugs/outrun-walks.md)).
- In one simulated overload of 16 gateways the round trip grew, eras then lasted 2 s, and fans ran out. That was seen once, and is not mended.
- The embedded directory keeps every transcript, since readers without locks rely on records never being reused. A million entries use up its room for them in about 45 long pauses of one of two machines.
- Calls in or behind a [very long marked run](bugs/marked-run-blocks-inserts.md) fail for some seconds, and on the last machine for good.
- A few calls of a [mass cancel](trains.md#mass-cancels) straight after a rush can fail, and more if its client lacks a core. No test reproduces that.
- A new home whose machines both die before it has served is [still declared lost](bugs/born-lost.md) if there is no room to make it anew, or the era cannot be read.
- A client that stops in a [rush](trains.md#the-rush) leaves a stretch without hints, in which others' searches are slow.
- `resolve` cannot tell the outcome of a `clear` or a `drop`, nor of a removal that found no slot for its receipt and whose mark is there ([outcomes](outcomes.md)).
- A take pays a round trip for each fan before the first entry, beyond four. Only a client that takes avoids laying them.
- `names` bypasses admission. The longest `poll` of 300 such calls took under 40 ms with 2,000 lists, and 0.3 to 0.7 s with 20,000. Admitting them would probably refuse some that now succeed, since those 300 took 5 s.
- A closed list that becomes whole again [stays closed](bugs/lost-list-never-closed.md).
- A slot that was being linked when its list lost a part [never comes back](bugs/lost-inserts-leak-slots.md#what-remains).
- Suspected only: in a shortage of slots, a slow client on a link with much jitter could stay throttled. And etcd keeps old transcripts until it compacts, so many long pauses in one hour could fill it.

## Speed

- **Harlow's full load is not held without errors.** On 200 steady machines two to eight updates in a million failed. On a set that lost cores to its hosts, [72 and 430](crawling-walks.md#on-machines) did, at a p99 of 0.6 s.
  Walks get their rate only with two in flight, and their larger windows may lengthen the updates' round trip. On 64 machines, one run of the share in two and one of the ten instruments in three missed their limits.
- **With too little memory for fans, busy lists still [slump](crowds.md#why-a-slump-feeds-itself).** `status --health` warns of it.
- Over TCP the admission no longer sees an overload of a few nodes among many, which may cost errors ([more](slow-machines.md#the-causes)). No test covers it.
- At a round trip of 150 ms and the default deadline, creates and long walks often fail if the delay varies widely. On a steady link none did ([more](eager-walks.md#a-round-trip-of-150-ms)).
- **From a cold start on a slow network, one to three updates in 100,000 usually fail** on the busiest lists, and in one run of sixteen about a hundred ([why](signposts.md#what-is-left)). A warm p99 is 12 or 13 round trips. No test holds those figures.
- Signposts cost the busiest list 5% more messages, and their gain has been seen only in the tunnel. On 64 machines with a loaded round trip of 47 to 77 ms, 0.3 to 6% of the updates failed, with or without them.
- **One machine is [slower than at 45e9a01](published-figures.md).** The walks of `harlow.toml` have lost a sixth, and now and then one fails, which is not explained. Its updates have lost up to an eighth, and so have walks flat out.
  `storm`'s longest wait has risen from about 20 ms to 50 or more, for which there is [a likely cause](update-cost-again.md#the-storms-longest-wait). One paced run of three failed 350,949 updates, while the host was busy.
- Flat out, one machine did 0.91 times what 45e9a01 did in three runs, 1.02 in ten later ones, and 0.98 in [ten of a slightly earlier build](update-cost-again.md#the-rates). The figures of one machine below are older.
- On 200 machines the floor's count of slots takes minutes.
- During one more run on 32 machines three of the 33 virtual machines vanished at once. We do not know whether they were taken away or ran out of memory.
- **One machine holds 35% of `harlow.toml` for 20 s,** and 45% with some errors, at a p99 of 27 to 268 ms. An update costs a crowded gateway about 15 µs there, and 8 would do.
  [update-cost](update-cost.md) says where its round trips go. Near the limit gateways fall into turns of 3 ms, and so wait 75 ms for the next. Turns of at most 1 ms gave a p99 of 6 ms and not 45
  in one pair of runs at 35%, and cost rate in overload. That trade was not settled. Nor was giving the nodes 8 cores and not 10, which gave 3 ms at 35% and 1 s at 50%.
- Flat out is 1.11 times 3f60caa, where two earlier commits had 1.17 and 1.25. Whether that is the admission's cost or the machine is not known.
- **Overload costs more than 15% of the rate in three cases** ([admission](admission.md)). 400 simulated gateways whose nodes are the limit deliver 0.7 to 0.8 of their best rate. Crowded gateways with
  thousands of calls open on one busy list deliver two thirds, and beside busy loops a quarter. And the loose window that TCP has is not covered by the story, in which it delivers 0.5 to 0.8 and recovers slowly.
  `FourHundredGatewaysAndBusyNodes` therefore demands only 0.65. No story runs the loose window, and only unit tests check the window of a crowded core.
- On TCP, or across pid namespaces, one or two nodes that suddenly lack a core for a timeout are still failed over, the first time (B14, [wrong suspicions](wrong-suspicions.md)).
  On shm such a node is waited for up to 600 ms, and a second node that fails meanwhile is noticed sooner only if it is seen to be stopped or dead. The simulator has no sightings.
- If memory is truly full, every client that inserts reads all of it, again and again. In the simulator 400 of them stretched the round trip
  from 2 to 130 ms, and five walks failed. If slots only await reuse, it may take more than 2 s to work off an overload's backlog:
  most rows of [that table](slots.md#a-shortage-must-cost-nothing) were not measured again after [the hoarding](bugs/hoarded-slots.md) was mended.
- Slots that come free go to whoever is quickest. While near clients use them all up, every insert of a distant one is `unavailable`, and never `full`.
- If a link slows down under load to just about the window's target, jitter can keep the window too small until the client has rested ([admission](admission.md#one-rule-for-a-slower-link)).
- One of six runs of `storm` had a wait of 1.7 s, which is not explained.
- 120 walkers get about half as much from a core as 8 do, and a walker may give way too much to other work on its core. The 26 GB that starved checkers once seemed to take
  were not seen again, and are not explained ([walks](walks.md#walkers-that-starve-each-other)).
- These aims are missed: all of `harlow.toml`; a p99 of 5 ms at half of it; flat out at 1.5 times 3f60caa, TCP at 2 (1.4), walks at 1.2 (1.07) and `storm` at 1.3 (1.05); the whole flat-out rate
  in overload; `slow` at 10 round trips (11); `stalls` at 2 ms (2.8); and a freeze of large nodes at 10 ms (16).
- The two long waits that the prototypes' study of [an update's cost](update-cost.md) saw are not explained.
- The longest inserts pass fans one by one while their hints are on the way ([carried-fans](carried-fans.md)). A coarse clock still costs
  21 round trips an insert.
- Three inserts that meet by chance on a quiet list cost up to 7 fans. [The mend](carried-fans.md#a-quiet-list-that-was-never-rid-of-fans) that ends it there
  came after the published figures. On fast links a client now forgets sooner that a list is busy, and what that costs a moving price is not measured.
- `Paver.RivalsPart*` exceeds its limit with one seed of the first 200. With about six in a hundred its rush uses up all fans, and the story then lets them come free once.
- With a coarse clock at a busy price inserts can starve, and `Small/HotSpot*CoarseClock` fails with about one seed in 120.
- `KeyShapes*PriceOf1e8` exceeds its limits with about one seed in 200 or 300. Any change of timing moves those seeds, so one may come among CI's sixteen.
- A dead fan's hint can stay until a walk or a split meets it. An insert whose fan block is in an unreachable home waits for that home.
- What the floor's spot checks cost has not been measured. `checkers.spot_checks=0` turns them off.

## Tests

- With its earlier memory, `Paver.HotPriceGetsASpine*` had no trader that lifted three fans with seed 43. That is not explained, and a change of timing may bring such a seed among CI's sixteen.
- `EventLoopTest.EveryCallEndsAndThenTheLoopSleeps` failed once, under the thread sanitizer on a crowded machine. An insert gave an error, which the test did not yet print. A missed deadline is only a guess.
- Limits that were set or changed from measurements: `Harlow/HotSpot` allows its busiest list a mean of 7.5 round trips and a p99 of 40,
  where the other lists have 6 and 30. It never met those. `Bulk.RenewalsShareTheirVisitsToTheDirectory` allows two visits for three homes, and not one for two.
  Its directory is as quick as a node, and the story beside it, with a slow one, allows one for four. `Paver.QuietListGetsNoFan*` has two traders, and not
  eight, since three that meet do carry a fan. The story beside it has eight, and bounds the fans. None of the three injects a fault.
- The simulator's monitors see only changes to memory. So they do not assert H1 to H3, or the reader's half of S2, which say what a client may believe. Stories and
  the check of answers cover those. E3, S1 and S2 are asserted at a link's CAS only while the homes that it concerns are sound.
- The floor waits for leaked slots for as long as they keep coming back. On one slow machine all 5,506 did. That was not repeated on 32 machines,
  nor checked in 21 overloaded runs that counted leaks while their processes were being paused.
- The floor reports `lost` if a list is only `unavailable` three times during its final reading.
- With no janitor and only idle clients, homes stay on one copy until somebody trades. `test_one_sided_cuts.py` had relied on its last trades to mend them, and now trades until they are mended.
- `Paver.RivalsPart*` exceeds its limit with about one seed in 200, and was [loosened](changed-tests.md). A change of timing may bring such a seed among CI's sixteen.
- `test_when_both_copies_are_gone_*` failed once, at a load of 170, with one slot that stayed `awaiting_reuse`. Its logs were not kept. The guess is an entry of a lost list
  whose linked bit had not been written, which the sweep cannot judge. A story shows that such a slot stays, and the test now lets the sweep finish before its kills.

## Leads that testers had no time for

- One run beside the spines ended with a leaked fan, which is not explained.
- Three batches of 8,000 inserts in ascending order ended with 2,791 `unavailable`, at their tails, with a round trip of 2 ms on a crowded host. That is probably the admission, and was not repeated on a quiet one.
- Five of 6,000 open calls ended `unknown` without a fault, through relays and at a load of 200.
- A forked child keeps its parent's port for metrics, and its area of shared memory.
- A node's host name is resolved for each connection, so a client whose connection is reset while DNS is away would be cut off.
- A process that has seen one etcd cannot connect to a rebuilt one at the same address.
- `restore` may stop midway if a name belongs in a home that takes no writes. That was only read.
- `check`, `dump` and `restore` keep about 600 bytes for each list, so a million lists take 600 MB. While a home is lost, `status` reads every entry.
- The runs of `restore` are not in the simulator.
- A dump that is killed by SIGKILL leaves its draft behind.
- `fabric/tcp/tls.cc` also checks that OpenSSL is running before it uses it, which is not enough if a thread of the application is in a call during the exit.
- A janitor that has just started counts every node as old, and so skips B16's wait.
- Some releases of etcd may refuse even transactions that only read once their quota is reached, and every read is now one. 3.4.23 does not.

## Left alone

- `check` calls a slot or a fan leaked if the sweep has not taken it back within its patience. With no janitor, and shells that were killed, had deadlines of 1 to 10 ms or had their connections reset,
  it reported hundreds or thousands of flaws in each of four runs. In each, it passed once a janitor had run for 8 or 9 s, with no slot awaiting reuse and all standbys back.
  Beside an overloaded storm it reported leaks in two runs of twelve, and passed at rest in all. In one they were two slots that were written and had no linked bit. The 230 of the other were not examined.
- If the first 63 homes are all lost, no word is left for the era ([counters](counters.md#every-counter)). The slots of new homes then never come free, and `status` shows them as awaiting reuse.
  We saw that with 75 lost homes, and not with 14. The whole catalogue is lost by then, so no list could use them.
- `dump --partial` saves nothing of a list that needs a lost home.
- If somebody gives a cluster's `.owner` file in /dev/shm a second name, `down` takes its folder for a copy, and leaves the files there.
- Once every home is lost, machines that are added get none. Such a cluster must be founded anew.
- Root is only warned of another user's secret file.
- A library client whose entry relay is a retired node dials it about 20 times a second.
