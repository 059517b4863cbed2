# What is open

[The known issues](../docs/known-issues.md) are the open bugs. This page has the rest: leads, what is not explained, promises that are still narrow, missed aims, and weak tests.
[docs/performance.md](../docs/performance.md) has the figures.

## Fixes that are written, but not in the product

Each is in [patches](patches), against 732135e or its parent unless its row says otherwise. None has passed a full run of CI.

| patch | what it mends | what it lacks |
| --- | --- | --- |
| `budgets-and-mending` | Mutations for `src/mending`. Its expected failures over 16 seeds are in the product. | It has not run as it stands. |
| `write-through` | Writes the log with `RWF_DSYNC`. It is against b4d0935b. | [A gain beyond the noise](lists-on-disk.md#figures), and a run of `test_disks.py`. |
| `routine-logins` | A client whose token is refused logs in at once, unless etcd is busy. | A trial on a real etcd. In one, idle shells made no logins. In another, 200 janitors left a member of one core unable to serve, with and without the patch. A second reader found that its stand-in has the assumption built in, that hashes slow refusals down, and that `IsNotMadeByAll*` no longer covers clients without a token. |

## Not explained

- In 2 of 26 changes of the secret by rolling restarts, the cluster was not healthy 20 s after a node's restart. Their logs were not kept, and the 22 runs that would have kept them passed. Nine runs without the last fixes passed too, so [V6](bugs/heirs-of-unrecorded-ends.md) is not ruled out. Other clusters ran on the same loopback, and may have taken the node's port.
- The witnesses' judge still excuses too much where the council has forgotten, so one mutation of W16 is convicted only by assertions.
- One overloaded run of the prototypes failed its check, and its report was lost, so nothing says what a test should do. [4,097 more runs](overload.md) did not repeat that. It has not been tried since.
- Three runs of a tester's load of updates failed before its judge was mended, and their records are gone. One was probably the judge's fault. Nothing is known of the other two.
- Random schedules still find a stall or a leak now and then, lately about one in a million, and each of another kind. All that we saw are mended. CI runs 550,000 from fresh seeds, so it may find another.
  The last search found [one](bugs/head-of-the-catalogue-unsettled.md) in 576,000. The witnesses' simulator found [a wrong answer](bugs/heirs-of-unrecorded-ends.md) in about 5,500 schedules, and none in 9,000 after its fix. CI runs 1,880 of those.
  One that CI found at 5c2d5a7 was never identified, since its seed was not kept.
- One run beside the spines ended with a leaked fan. The 230 leaks that `check` once reported beside an overloaded storm were not examined, and 218 later checks beside a storm passed.
- A rolling restart on crowded cores gave 124,100 `unavailable`, also long after its end, and none when it ran alone. Once the last of two machines could not be dumped, with seed 221033. [Both](promise-checks.md) were put down to load or a slow etcd, without proof.
- Three batches of 8,000 ascending inserts ended with 2,791 `unavailable`, at a round trip of 2 ms on a crowded host. A tester's six batches all succeeded.
- Five of 6,000 open calls ended `unknown` without a fault, through relays and at a load of 200. So did one cancel during an orderly restart of all nodes.
- On overloaded cores, a walk was once `unavailable` for 25 s after one crash in a healthy cluster, and 14 repeats passed. Once no shell could connect for 10 s after a long pause of two of four nodes.
- Twice, on crowded cores, a scene that restores 300,000 entries outlasted 88 s. With 36 starved nodes, `recover` took 148 s.
- Once, at a load of 190, `accept --last-copy` left one of twelve homes unproven, and 36 repeats passed. That home probably waited in vain for the era. The command [tries such homes again](bugs/accept-blames-a-silent-node.md) after the others, which no test shows.

## Known issues, or parts of them, that no test shows

| what the README said | why it has no test |
| --- | --- |
| A flood at the port for metrics delays scrapes by seconds. | Not reproduced. Beside one process that connected as fast as it could, the slowest of 173 scrapes took 40 ms. A flood that fills the kernel's backlog was not tried, and stays a limit of P77. |
| After a stall in nearly full memory, `replay` fails a row whose outcome is forgotten, unless its key is as the row would leave it. | No bug, by reading. That row is not in effect, so the report is true, and [to repeat it](bugs/replay-fails-rows-in-effect.md) could bring a cancelled order back. P113 allows `forgotten` there. |
| An eavesdropper sees the times of messages. | No bug. No promise hides them, and docs/deploy.md says so. |
| `dump` can fail after a mass cancel while only some homes lack a mirror. | The story shows the walk at which it would give up. [39 real dumps](bugs/last-machine-began-each-run-anew.md) did not fail. |
| A few of 50,000 cancels fail straight after a rush. | Not reproduced in 19 simulated runs whose client took 2 to 7 µs for a step. From 10 µs on thousands fail unless they come in rising order, which is the story. |
| Two to eight updates in a million fail at the target load, and a slow machine's walks can fail. | That load takes 200 machines, and on starved ones [about 1% fail](two-hundred-machines.md). The wind tunnel's tests have five, with a slow machine or a cold start. In one of three seeds a walk failed, so its test goes by the time. |

## Leads that testers had no time for

- A durable node whose log is whole, but whose `chronicle` is missing, shows no votes beside an empty etcd. Among three machines the others then need `--trust-disk`. The settings could be in the log's anchor.
- `check.py --durable` has run only with its power cuts, and not with the other faults.
- 200 machines could not fill their lists at 0.2.0, in [two runs](where-the-time-goes.md#200-machines). [The likely cause](filling-at-scale.md) is mended, and [eight runs of 0.3.0](two-hundred-machines.md) filled theirs. But so did one more of 0.2.0, so the cure is not proven.
- With a deadline of five round trips, `resolve` of an insert mostly stays `unavailable` however often it is repeated.
- A batch that changes the account of a key that stays is `invalid`, and `no_such_list` names no step of a batch.

These were staged, and lose nothing that is promised:

| lead | what was seen |
| --- | --- |
| A shortage hastens eras, and so shortens the minute of `resolve`. | Six kinds of update were left undone and in doubt. After 5 s of a shortage five answered `not_done`, and the insert `forgotten`. After 20 s all did. None was wrong (K6), and P113 excepts it. |
| A call does not notice a damaged link that only skips entries. | With a forged link, a walk ended well and a find answered `absent`. `check` reports the entries that were passed by. `accept --last-copy` made such links, and now [mends them](accepting.md). |
| A client that has not heard of a loss can thin the catalogue's index. | A list whose name lay behind the loss then answered `lost`. It takes a shortage of pages. `dump --partial` finds such lists by their heads, and needs no hint (P103). |
| A partial dump retries a home that returns only once, and its later passes need etcd. | Beside two nodes that woke 45 times for a moment, it saved 157 of 200 lists. When etcd froze after 3.5 s it saved 99. Each was exact, and both runs exited with 1 and the advice to keep the cluster. |
| Some releases of etcd refuse even reads at their quota. | 3.4.16 does, and by their source all before 3.4.20 and 3.5.7. It then counts as down: connected clients traded on through a node's death, and nothing was lost. |

These could cost time or memory:

- What a dead client leaves: `Unlinker::try_as_remembered` erases a hint before its CAS has won, and a replace can erase the old hint while the new one is still queued. Tokens for marks would probably make more cancels fail.
- `in_steps` holds one place of the admission for a whole clear, and a drop is admitted twice.
- An idle client whose connections were silently dropped suspects every node, and repairs healthy homes. One whose connection is reset while DNS is away would be cut off.
- The failures of a loop that polls every 10 ms may also strike an asyncio or epoll loop whose handlers take that long. Those beside an amended order may strike a client on a crowded core.
- With `cache_bytes` of 64 KiB, a client's heap grew by 7.3 MiB over 30,000 lists, and another by 6 MB over 32,000 creates and drops. `RecentInserts`, `Sightings` and the takers' hints are outside that limit.
- After a mass cancel, `first` on a nearly empty list kept costing 25 to 35 round trips. With falling times at 8 ms, 96 open inserts waited up to 2 s. With 30,000 calls open on TCP, one took two deadlines.
- Takes of different clients still race without a pause, which no load has tried. In a list without an index, the foothold of `Search::begin_at_head` may [lead out of reach](bugs/take-remembered-a-home.md) as a take's hint did.
- A drop whose check is outrun by inserts does not check what lies beyond them. In nearly full memory, one backlog of takes took 3 s to clear.
- `Quarantine::retire_pages` reads the pages of every home for each cohort of drops, outside the sweep's budget.
- A node that is refused a thread at SIGTERM does not try again.
- Two dumps to one file may both fail if they write in lockstep. A remark can still block if another process fills a shared pipe just then.
- A process that has seen one etcd cannot connect to a rebuilt one at the same address.
- A library client whose entry relay is a retired node dials it about 20 times a second.
- `check`, `dump` and `restore` keep about 600 bytes for each list, and `restore` from a pipe took 74 MB for a file of 40. While a home is lost, `status` reads every entry.
- In a shortage of slots, a slow client on a link with much jitter could stay throttled. And etcd keeps old transcripts until it compacts, so many long pauses in one hour could fill it.
- The [storm after a stall](bugs/storm-under-injected-latency.md) may still last at a round trip of 2 to 2.9 ms. 959 calls of `first` once failed after a reader's pause, on crowded cores.
- A new connection's look at etcd shares a thread with the record's votes, and could delay them. A node whose ledger fell back to its disk was not tried on a slow one.
- `row in list` raises `ValueError` for a row with an account. Two `accept` at once can both count a home.
- In full memory a call waits behind its own client's insert of the same key, as P89 demands, though P90 names no such exception.
- The shell remembers only the last key that failed, and also after that has recovered. So held commands may wait further deadlines, or be `unavailable` just after an outage.

These were hardly tried, or not at all:

- A real restored virtual machine, a running clone on a live connection, and a power cut during a dump.
- The units under a running systemd, TLS to etcd, and a real restore of several machines beside new clients.
- etcd 3.5.29 and 3.6.10, strangers at its port, replayed traffic, and links that drop only large packets.
- The digest of 32 nodes or more under faults, 16,384 homes, and waits on a quiet host.
- The third vote with a witness, or with several nodes on a machine. A fault just as a link enters a segment, and a signpost that leads into a lost home.
- The refusals of `recover` for over 256 MiB of links, and for a later process of which nobody has a record.

## Promises that are narrower than they were

- A home without a standby is still [repaired by a seal](paused-repairers.md), and serves nobody while it is copied.
- If two machines have no room but on a draining node, homes stay without a mirror, and `status` does not name `drain --undo` as the remedy.
- `Fallback.R15_FillingHomeUses*` passes even if no next standby is taken over, probably since R24 serves instead.
- Lists on disk take TCP and etcd. A durable node that returns alone gets whole copies, and one with another address or size starts empty. Nothing reads a `log.old-*`.
These say less than at 45e9a01. P23 has [its strength back](bugs/clear-hid-its-part.md).

| promise | what it now excepts | why |
| --- | --- | --- |
| P11, P14, P50, P54, P57 | A majority of the machines must answer, or the others must be retired. | A minority cannot tell that it was [restored beside an old etcd](witnesses.md), so it could answer wrongly. That does not excuse the cluster that stays stuck once its machines are back. |
| P44, P61 | Among three machines, calls stop if a second machine or etcd is away too. | The third vote [goes through etcd](forgetting.md#what-it-costs). We have not shown that it must. |
| P70 | Fencing assumes that clocks run at nearly one rate. | A node that is cut off can stop only by its own clock. |
| P102 | `retire` asks the witnesses, and not the janitors. | It is their silence that ends a lease. |
| P25 | Overload. | A call that cannot begin in time [is refused](admission.md), or all would miss their deadlines. Safety does not demand that. |
| P18, P24, P28, P35 | `clear` and `drop` go in steps, and so does a `create` that meets a long drop. A repeated take takes again, and a `List` ends with its drop. | Those calls are newer than the promises. One CAS cannot change many entries. |
| P45, P46, P64, P99 | Room for standbys, and when added memory becomes homes. | Homes are never given back ([more](exchanging-machines.md)). Safety does not demand that. |
| P113 | Both copies of the home that counts the eras fail. | The era then leaps (E7), and the slots that hold the evidence come free. |
| P47 | `status` may estimate. | That saves reading. `--exact` keeps the old promise. |

## Speed

- [0.3.0 is worse than 0.2.0](release-figures.md) in the storm's longest wait, the wait as a machine returns, one client's rate with many open calls, and how far overloaded calls overstay. None is traced.
- [Plain updates miss five targets](least-update.md#again-at-ee58f4f8): the rates flat out (1.14 times that of 5597d8c1), over TCP (1.00) and in a storm (0.99), the bytes (1,927), and a cancel's round trips (1.64).
- `harlow.toml` on one machine [is bound by its gateways' cold messages](crowded-cores.md#where-the-time-goes-with-030). [Real flow](real-flow.md) takes fewer round trips, but on shared memory is no faster.
- On TCP the longest wait beside three faults is [53 or 54 ms](waits-at-a-freeze.md) on a quiet host, and not 50. A noisy one gets more needless failovers than it did.
- 1,000 nodes on TCP with etcd [passed their one run](thousand-nodes.md), on one machine at 2,000 updates a second. Without a client they and etcd take 20 cores.
- On a starved host that floor collapsed in four runs of five. When links are full, [walks lose three quarters](admission.md#full-links-between-machines) of their rate.
- After a rolling restart the busiest node has [up to a third more traffic](load-by-node.md#what-was-not-built) than the mean, since it has more mirrors.
- On 64 machines the p99 is [0.4 s on quiet hosts, and 1.8 s on starved ones](where-the-time-goes.md#the-table).
- On 200 machines [1 to 5% of the updates fail, and the cold start leaves up to a fifth of the homes with one full copy](two-hundred-machines.md). [25 janitors](two-hundred-machines.md#do-more-janitors-remove-the-backlog) refill all but a few dozen in 15 s, and have not met a freeze or a death. Under load those homes get no new standby, for an unknown cause.
- TCP with etcd [does about 1.25M updates a second](errands.md) flat out. Offered 1M and 5M entries, it fails calls and walks under 1M entries.
- [Votes](cheap-votes.md) miss their aims. A challenge could share its message's round.
  On starved hosts a cluster collapses beside faults, and [polling is not the cause](starved-hosts.md). The janitors' filling is the next suspect.
  [Sending replies out of turn](patches/turns-for-held-replies.patch) is a patch. [Replacing slow witnesses](slow-nodes.md#votes-relays-and-the-duty) still needs a comparison that the hosts' drift cannot spoil.
- On eight links of 1 Gbit/s with nodes of 1 GiB, two gateways beside the janitors' sweep made 4,169 of their 6,000 calls a second, on a crowded machine. The cause is [the cost of a held round trip](load-by-node.md#two-gateways-beside-the-sweep), and not the sweep.
- **Harlow's full load** has a p99 of 0.6 s on machines that [lose cores to their hosts](crawling-walks.md#on-machines).
  Walks get their rate only with two in flight, and their larger windows may lengthen the updates' round trip. On 64 machines, one run of the share in two and one of the ten instruments in three missed their limits.
- On a slow network a warm p99 is [12 or 13 round trips](signposts.md#what-is-left). No test holds that figure.
- A take pays a round trip for every third fan before the first entry, beyond sixteen. Only a client that takes avoids laying them.
- `status` reads all claims of homes that have moved, which [may be 1.5 GB](bugs/estimated-counts.md) in the largest cluster. That was not measured.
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
- On shm a node that [lacks a core](wrong-suspicions.md) is waited for up to 600 ms, and a second node that fails meanwhile is noticed sooner only if it is seen to be stopped or dead. The simulator has no sightings.
- If slots only await reuse, it may take more than 2 s to work off an overload's backlog:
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
- `KeyShapes*PriceOf1e8` once exceeded its limits with one seed in 200 or 300, and now does with none of 1,000. Any change of timing moves those seeds, so one may come among CI's sixteen.
- A dead fan's hint can stay until a walk or a split meets it. An insert whose fan block is in an unreachable home waits for that home.
- What the floor's spot checks cost has not been measured. `checkers.spot_checks=0` turns them off.

## Tests

- The witnesses' judge still [excuses too much](witnesses-simulator.md#what-the-judge-excuses) once the council counts as having forgotten. Thirteen expected failures may also pass, and so notice no fix.
- No mutation guards `Index::propose_by_links` any more: `PriceLevel.IsCancelledNewestFirst*` pass without it since runs are read in bulk. It still [halves their bytes](least-update.md#the-leaf-looked-at-again), which no test holds.
  One of the two mutations also took out `begun_when_fresh_`, `being_freed` in `is_behind` and the index's note of a known run, and the story passed without all four.
- `Upkeep.JanitorWithShortRoundTripsWaitsOut*` fails with seeds 1926 and 3063, the only ones of the first 5,000. The quick janitor takes the duty while the slow one lives. That frees no slot early: anybody may advance the era at any time, by a CAS, and reuse waits for the minimum eras and not for a clock. Shorter eras only make slow attempts expire.
- `VeryLongRunOnTheLastMachine.H13_SearchGetsPastItOnce*` fails with seed 34, the only one of the first 48. Only its last four calls of ten are spent in the run, and they pass 29,000 of its 40,000 entries. What holds up the first six is not explained.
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
- `test_one_sided_cuts.py` had relied on its last trades to mend homes without a janitor, and now trades until they are mended.
- `Paver.RivalsPart*` exceeds its limit with about one seed in 200, and was [loosened](changed-tests.md). A change of timing may bring such a seed among CI's sixteen.
- `test_when_both_copies_are_gone_*` failed once, at a load of 170, with one slot that stayed `awaiting_reuse`. Its logs were not kept. The guess is an entry of a lost list
  whose linked bit had not been written, which the sweep cannot judge. A story shows that such a slot stays, and the test now lets the sweep finish before its kills. Its old scene runs beside it, and may fail.
- The simulators run the steps of `recover` on etcd and those on the homes apart. The chroniclers, and the loop that joins those steps, run only in system tests.
