# Are the changed tests as strict as before?

Somebody who did not write these changes read each against what it replaced. One was narrower than it had to be, and is mended. One became looser.

| change | outcome |
| --- | --- |
| Monitor and audit, for fallbacks (90f846e) | Stricter. A loss after one death has lost its excuse, a dropped copy must be kept, and a drained node may hold no fallback. |
| The saboteur superseded no machine in a long pause, or while any fallback existed (90f846e) | **Too narrow.** R11 keeps the id of a home's only copy from passing, but not that of its fallback, or of another machine. Those are superseded again, and some long pauses now end with that. In 40,000 schedules that were forced to be such, and 25,000 of the narrow simulator, none failed. As for every supersession, a death after it excuses a loss: see [what remains](bugs/pause-then-crash.md). |
| Heirs (48fc110) | They only add faults, and excuse nothing. |
| The operator may declare a stale unproven copy lost (30e24f1) | As strict. It could before, when the monitor still saw the pair that had failed over. That none of that pair is of use is now checked when the home is recorded as unproven. The loss still needs two deaths at once. |
| The reuse monitor passes over a stale unproven copy (30e24f1) | As strict: it looked only at the dead pair before. So no schedule, then or now, accepts a stale copy. The monitor now also watches the era of an unproven home. |
| Five system tests choose two nodes that share homes (7fe492d) | As strict. They keep every assertion, and the pair always has homes to lose. Stopping the janitors first also keeps them from saving homes between the two signals. |
| `Upkeep.MachineThatStaysAwayDoesNotLimitGrowth` (5ee1553) | It demanded the bug. One of its successors demands the same growth once the machine is given up, and the other that none harms a machine that returns. Nothing ran the flag itself, which `test_two_machines_are_filled_once_*` now does. |
| System tests draw their ports from `harness.free_ports` (f554c46) | As strict: no assertion, limit or workload has changed, and the tests that reuse an address still do. The test of a shell that slept now goes on if somebody else holds the dead node's port. Should that one let go at once, this node comes back at its old address, unnoticed. Before, the test ended there with an error of its own. |
| `Paver.RivalsPart*` lets its fans come free once (c6fcb10) | **Looser.** See [below](#the-rush-that-may-have-its-fans-twice). A new story makes the old demand of 16 rushes together. |

## Entries that left `tests/sim/safeguards.py`

| entry | its code |
| --- | --- |
| `NewHomes.B11_*ByARepairer` | Deleted. R12 took its place, and has entries. The story still runs. |
| `Upkeep.JanitorWhoseDutyLapses*`, `JanitorsThatAreCutOffAndTakeTurns*`, `TimeOffDuty*` and `ClientThatHoldsUpReuse*` | Deleted. U1 took its place, and has entries. The stories still run. |
| `Upkeep.MachineThatStaysAway*` | Deleted with the story. |
| `Standby.HomesAreRepairedWhileTheErasHomeIsUnproven` | Still there. The same removal is now under `BesideAnUnprovenHome.HomesAreRepairedWhileTheEraStands`. |

Three entries now remove a second defence along with the first, so their stories no longer show that the first is needed by itself:
`Standby.R5_CallDoesNotWaitForTheDirectory*`, `Protection.JanitorWithoutTheDirectoryKeepsNoHome*` and `Protection.JanitorOffDutyLearns*`.
So do `Duty.U2_JanitorThatIsCutOffDoesNotUndo*` and `TugOfWar.R9_LaterFailureOfTheSameMachine*`.

## The rush that may have its fans twice

The story demanded that 1,000 appends lose fewer CASes than that, with the 32 fans that there are. Now a rush that uses them all up gets a pause and
a second stock, so it may use 64. The limit on lost CASes is the same, and other rushes run as before. At f554c46:

| | the old story fails | the new one fails | `Paver.OneStockOfFans*` fails |
| --- | --- | --- | --- |
| seeds 0 to 599, of which 36 use up the fans | 15, among them CI's seed 13 | 3 of those 15 | not run |
| CI's 16 seeds, with three quarters of the fans | 4 | 1 | 1 |
| CI's 16 seeds, with half of the fans, as if clients used twice as many | 2 | 0 | 5 |

So the new story misses a waste of fans that the old one could see. That bears on speed alone. The old one could not stay, since it also failed with 9 of
those 600 seeds at 0020fc8. `Paver.OneStockOfFans*` runs 16 such rushes with no second stock. Together they must lose fewer than
5 CASes in 8 appends, and they lose 0.41 to 0.52 for each. That is stricter on the mean, but no longer bounds each rush that runs out of fans.

## A story that no longer needed its safeguard

`Paver.LaysNoMoreOnceItSettles*` went on passing without `Paver::resign`, probably because the trader that it chose was no longer a paver by then.
It now settles after 2 fans as before, and also after 5 and 8. The removal is noticed again.

## Changes of 6 January 2027

Each was checked by a tester who did not write it.

| change | outcome |
| --- | --- |
| `test_twins.py` replaces `test_the_end_of_a_nodes_twin_*` (b30ad37) | Stricter, since it has a kill and a stop. It no longer forges a lock in a folder's cluster, where that still counts by design. |
| `AuditTest.FindsAStoneOutOfOrder` (98c0e0b), and two `RelayWire.*` (10fa1d3) | As strict. |
| `Standby.B11_HomeThatStays*` and `Bulk.RenewalsStop*` (3d3ed1a) | As strict, and stricter. Both still fail without their safeguards. |
| `Routes.R18_ClientVisits*` (3d3ed1a) | **Looser:** 128 visits and not 72, since the fix doubles the rate on purpose. The slack over the mean fell from 20% to 7%. |
| Three entries of `safeguards.py` for A1 (94a90fe) | **Weaker,** since each took out two safeguards. `LongSearch.A1_*` now miss each alone. |
| The audit lets the closed bit of a head differ between copies (962df80) | Looser by that one bit, with reason. The monitor has since come to check that a closed list deserved it. |
| Eight threads for the narrow schedules (ccb7897), and the hostile answers of etcd (aec8c09) | As strict. |
| Tests of etcd's disks lose their assertions about the mark, and one is deleted (c5ecadd) | They follow from the mark's removal. The salvage by `dump --partial` from an etcd that has gone back is now untested. |
| `test_a_member_that_rejoins_from_a_backup_*` (7536b37) | Made stricter, as a tester had asked. |
| The fuzzer gives its relay links by `add_link` (78653c0) | As strict as before 10fa1d3. It does not reach the knock. |
| `SlowMassCancel.*` restores the quiet list's hints first (39f25c8) | As strict. [The test was wrong](bugs/gaps-in-a-quiet-list.md). |
| `test_a_drained_node_records_*` also cuts the way to the node, and `test_succession.py` gains a parameter (98500cd) | As strict. |
| `test_a_container_on_a_clone_*` is no longer expected to fail (98500cd) | It had come to watch the newcomer for 4 calls and not 30. The 30 are restored. |
| The audit and `check` let 32 bits of a head's value differ between copies (358967f) | Looser by those bits, with reason. Only stories check that a blocked list deserved it. |
| `test_when_both_copies_are_gone_*` lets the sweep finish before its kills (8903323) | Looser in its scene, with the same assertions. The leak that it avoids has a story that is expected to fail. |
| Two tests of an old etcd are no longer expected to fail, and have moved (f979f76) | As strict, and stricter. |
| `test_lists_that_are_out_of_reach_*` has 5 nodes and not 8 (7ac971f) | The test was new, and could never set its scene. It now fails without its fix (81 s against a limit of 60), and passes with it (25 s). |
| The entry of `safeguards.py` for `HintedRun.Sweep*` (3738eb8) | **Weaker:** it takes out the clearing too, which would otherwise do the sweep's work. `SlowCheck.*` needs the sweep's limit alone. |
| `test_dump.py` shares a fixture, and `hostile_test.cc` a listener | As strict. |
| `WalkMemory.BatchThatDrops*` also bounds its time | Stricter. The quicker lookup had let it pass without its safeguard. It takes 0.19 to 0.25 s with that, and 0.87 to 1.13 s without. |
| `OldDirectory.DISABLED_*` names its complaint | A tester found the first form slightly looser, and its two suggestions were taken. |
| `EtcdLogin.GetsMoreTime*` has become `SucceedsThough*` | **Weaker,** as a tester showed: it now passes by the probe, so no test needs the doubling of the timeout. |
| `test_a_process_that_is_cut_off_*` allows for `homes_being_renewed` while etcd's disk is slow | [The test was wrong](bugs/status-and-homes-on-their-way.md), as a tester confirmed: B11 counts such homes, which have both copies. Its first replacement was looser, and missed renewals that were made to stall for 4 s. The present form is that tester's, and caught them. It excuses a renewal only if etcd has had a sync of over 256 ms during that reading. |
| The entry of `safeguards.py` for `Shortcut.ClientThatHasRested*` takes out two things | **Weaker,** as a tester showed. `ReplacerThatHasRested*` is new, and needs the old one alone. |
| The entry for `VeryLongRun.Insert*` takes out two things | **Weaker,** as that tester showed: no story needs `Index::skip_passed` alone, nor `Emptied::skip`. Both only save round trips. |
| The entry for `SlowMassCancel.*` names all its cases | As strict. |
| `DumpOnTheLastMachine.GetsPastItThoughAFewHomes*` is gone | It came and went with a fix that failed in one run of five, and was undone. An expected failure among the stories has its scene. |
| `Bulk.RivalsThatMakeHomesAtOnce*` has become three stories | The winner now frees the loser's regions (R21). A tester found the first two weaker than the old one, and wrote the third, which needs the collecting of leftovers. That a loser opens none of its own proposals is now shown only by `Bootstrap.GoesOnAfterARival*`. |

A tester judged these as strict as before, by reading:

| change | its writer's view |
| --- | --- |
| The entry of `safeguards.py` for `Standby.B9_DroppedCopy*` takes out R21's exception too | That now keeps the dropped copy as well, and has an entry of its own. |
| `TwoPlacementsOfAnEpoch.R21_OpenerThatHasPaused*` cuts its opener off from the primary | Its look would otherwise free the copy from which the rival is to go on. |
| `OldDirectory.*` put back the fence key of the copy that was left behind | The move now frees it at once, so the scene had gone. |
| `Standby.B7_SealedMove*` also tries its cancel before the mover has freed the copy that it leaves | That freeing had let it pass without its safeguard. |

A tester judged these as strict as before, and saw each fail without its safeguard:

| change | why |
| --- | --- |
| `R21_PausedOpenerOfOldCopies*` has a new name, and `Standby.B7_SealedMove*` pauses its mover at another fence key | The copy is now [set aside](bugs/openers-free-each-others-copies.md), and not freed. |
| `R21_LookLeavesARivalsSourceAlone` is no longer expected to fail | It also demands that the home goes on from that source. |

A tester judged these as strict as before:

| change | why |
| --- | --- |
| `test_a_copy_that_names_no_living_process_*` also removes the whole of `processes` again | An earlier change had dropped that case. |
| Two tests in `hostile_test.cc` give `HttpConnection::open` a `TlsSettings` | Its signature has changed. |

`test_a_call_does_not_wait_out_the_deadlines_*` briefly counted refusals instead of measuring time. A tester showed that to be weaker, and it now does both.

## Changes for the witnesses, 8 January 2027

A second reader held each of the five replaced checks against its original, and found every expectation of the answers kept. Their waits are longer, as said below.
The other rows were read, and not run against planted faults. No limit, timing, workload or seed of an old test was changed.

### Tests that presumed that half of the machines may go on alone

A machine that sees no other cannot tell that it is not a stale one beside an old etcd, so on TCP and etcd it now stops.

| change | why |
| --- | --- |
| `test_the_last_machine_serves_without_janitors_*[etcd]`, `test_a_long_pause_*[etcd]`, and `test_a_process_that_is_cut_off_*` with two machines and etcd, get a witness | All assertions are kept. The variants with the embedded directory are unchanged. `test_quorums.py` shows the refusal without a witness, and the last machine's reads after `retire`. |
| `check.py --namespaces --machines 2` gets a witness on a third host | `leave_one_machine` and `cut_client_then_crash` demand walks from one of the two. The faults and the judge are unchanged. |

Five checks that were kept outside the repository are now in `tests/outside/test_beside_a_witness.py`. Each scene has a witness on a further machine.
Machines are network namespaces there. As everywhere in that folder, a wait ends after 120 s, where the old checks allowed 10 to 40 s.

| old check | new test | differences |
| --- | --- | --- |
| `pause_under_load.py` | `test_what_a_lone_machine_has_shown_*` | The 24 shells have endless input, and the cut waits until most of them trade. |
| `cut_under_many_gateways.py` | `test_a_cut_under_many_gateways_*` | The same workload. It never runs `accept`, which the old one did only on its way to failing. |
| `superseded_region.py` | `test_the_memory_of_a_superseded_node_*` | Stricter: the gateway inserts into every list, and every list is then held against its answer. The fifth scene is judged even if no home has landed in its old region. |
| `superseded_accept.py` | `test_a_superseded_copy_and_its_standby_*` | It fails, where the old one could not set its scene, if nothing can be cancelled. |
| the scenario `superseded-of-2` | `test_nodes_of_two_machines_are_superseded_under_load` | The folder's traders and judge stand in for shells and theirs, and `outside_trader` takes a deadline for the gateways. Four fixed rounds replace 90 s of drawn ones: one node or two in turn, with gateways that sleep or not. That a call ends within its deadline is not timed. |

### Twins

A twin used to be a node whose address led nowhere, since sponsors called it back. Such a node still beats, so it is the node, and its end rightly counts.
The tests now make a twin by putting a later beat into the witnesses' ledgers.

| change | why |
| --- | --- |
| `test_the_end_of_a_nodes_twin_*` | The same assertions, and that no end is recorded. After a SIGTERM the newcomers are let in by `retire`, since a twin that knows itself may leave no lock. |
| `test_a_container_on_a_clone_*` and `test_calls_that_a_stranger_passes_on_*` (was `test_a_call_back_*`) | Only the twin is made differently. The first gains the scene of the old `test_machines_that_were_cloned_together_*`, and watches it for 30 calls and not 60 s. |
| `test_a_living_twin_*` | The successor has another address and a `/dev/shm` of its own, with the original's lock. No sponsor is left to hold back. |
| `test_nodes_that_have_all_crashed_sponsor_each_other` is gone | **It demanded the fault of clones that vouch for each other,** which see just the same. `test_machines_that_were_cloned_together_*` now demands the opposite, and `test_nodes_that_have_crashed_together_*` that they come back beside one that remembers. What that costs is a known issue, `test_three_of_four_machines_*`. |

### Known issues that are mended

| expected failure | what passes in its place |
| --- | --- |
| `test_retired_nodes_that_live_on_acknowledge_*` | `test_retired_nodes_that_live_on_answer_nothing_*`. Stricter: the pair may give no answer at all. It needs `--give-up-data`, and cuts the network where the old one took turns. |
| `Twin.DISABLED_GivesNoStaleAnswerAtTheNodesAddress` | `GateTest.G2_Twin*`, since the old one's server had no gate, and `test_snapshot.py` on a real node. |
| `OldDirectory.DISABLED_CopyThatWasLeftBehind*` | `test_an_old_etcd_does_not_bring_back_*`. |
| `TwoPlacementsOfAnEpoch.DISABLED_HomeIsRepaired*` and `Epochs.DISABLED_HomeThatMovedInAnOldDirectory*` | `test_no_home_is_repaired_or_moved_in_an_old_etcd`. No system test pauses an opener, as `TwoPlacementsOfAnEpoch.DISABLED_PausedOpener*` did. |

### Others

| change | why |
| --- | --- |
| `test_homes_that_have_moved_to_nodes_which_an_old_etcd_lacks_*` | A new shell and `status` are now refused, where they answered `unavailable` and showed no loss. That no home is lost is asked once the true disk is back. |
| `test_retire_refuses_a_node_that_misses_the_roll_call_*` expects other words | The node's beats show its life, and no longer the janitors' eras. |
| `test_lost_lists_do_not_make_a_dump_*` gives `--give-up-data` | It loses homes on purpose. |
| `test_a_janitor_does_not_take_the_directorys_word_*` reads the field `ended` by its place | The record has got a further field at its end. |
| The tests of `test_succession.py` that kill a node of three, and those that use their scene, run the nodes apart | A neighbour with the same pids now records the end, so nothing was left to vouch for. |
| `SharedSightings.*` calls `Sightings::recall` | The function has moved into a class. |
| `safeguards.py` loses the entry for `Fallback.R14_RecallDoesNotWait*`, and the third edit of `Standby.B9_DroppedCopy*` | Both took out code of R20 and R21, which is deleted. The stories still run. |

## The shell

`test_a_bad_line_is_refused_*` no longer counts blank lines and `CREATE b` as bad, since the shell now takes them. `test_shell_scripts.py` demands their new answers. A second reader agreed.

## The order of one key's calls

`Admitting.CallsForOneKeyKeepTheirOrder` expects another order between *different* keys, since a cancel no longer pulls its insert ahead. The model in `call_queue_test.cc` has followers
in place of keys. A second reader found the order within each key demanded as before.

`ClientTest.CallsForOneKey*` failed in its first whole CI run, under the thread sanitizer on a crowded host. No call was out of order. About a thousand had begun at once, and outlasted their eras, so that some
replaces ended `unknown`. It now lets 16 begin at once. All 4,000 are still made together.

A tester who did not write that change found it **as strict about order.** Five faults were planted in `key_order.h`, and each form of the test ran once against each:

| planted fault | wrong answers before | now |
| --- | --- | --- |
| No call is held. | 3,000 | 3,000 |
| All followers are released together. | 1,999 | 1,934 |
| A find waits for nothing. | 1,000 | 968 |
| An update does not wait for a find ahead of it, in two ways. | 0, and 0 | 5, and 8 |

Its workload is narrower: it no longer shows that a thousand calls which begin at once all get definite answers. That is not promised, and [open.md](open.md) has the `unknown` that it met.

## Homes that are made only when needed

A machine that joins no longer brings homes at once ([why](placement.md#when-homes-are-made)). Tests that waited for those homes now run `grow` first, and so do those that demand that *no* homes are made beside a machine that is away.
`Protection.OutlastsAnySequence*` grows after half of its steps, and no longer demands a full count at the end. Two thirds of the schedules' joins are followed by a growth.
`Upkeep.HomeThatOnlyTheDirectoryKnowsIsFound` waits for its home to be made anew, and not to be lost. `Protection.ReservationOnADrainedNodeIsNoCopyThatWaits` called a class that is gone, and the story beside it remains.
`PriceLevel.SlotsComeBackSoonAfterAGatewayHasDiedHalfway` did not set its scene with 3 seeds of 61, since the gateway had under 1,000 slots marked as it died. It now dies once it has more.
No second reader has checked these yet.

## A janitor that dies in the midst of an advance

`Upkeep.JanitorWithShortRoundTripsWaitsOutTheErasOfOneWithLongOnes` failed with 3 seeds of 200 before the sweep had notes, and with 7 after. In the one that was traced the janitor died just as its next advance was due.
Its successor then completes that advance, and waits three more eras of a second. The janitor now dies just after an advance, which is the longest single wait, and the limit is the same.
A second reader found it **narrower**: the assertions are kept, but the story no longer bounds the wait after a death in the midst of an advance, which can exceed that limit.

## What a dropped list may leave behind

The audit demanded two things that are not promised. It excused the blocks of a list that has lost a part only if a name led to that list. But a list may be dropped, and its head then lost with both copies of its home.
Nobody can tell its blocks from those of a living list without a head, so they stay held. The audit now excuses a written block whose list's head is in a lost home.
And it called a page leaked whose owner names no list, even if the scribbler had changed that owner. A drop finds its pages by their owners, and the sweep finds such a page by chance or when pages run short.
That one check now passes over a use of a page whose owner word was scribbled on.
A second reader found both **looser, about leaks alone.** The second is as narrow as it can be. The first holds for every list whose head is lost, dropped or not, and stands for a real leak after such a loss.

## Spines

The paver now lays one fan at a time, and hot prices get [spines](spines.md). No second reader has checked these changes yet.

- `Paver.LaysNoMore*` demanded that as many fans are lifted as were laid. It now demands that no offered block is left.
- The audit and the monitor of fans let the bits of a fan's grain change.
- The `HotSpot` stories say that their clients are on separate machines.
- The safeguard that `QuietListIsSoonRid*` noticed is gone with its mechanism.
- `Fans.M2*` meets the older stones by a search, since a walk no longer does. It notices its safeguard again.
- The unit tests of the paver's estimates were written anew with them.

## A release that a superseded node decided

`forgotten` is allowed after a release (K6). The monitor missed a release whose CAS won on a superseded mirror and was then finished on the primary. It now counts those too.
A second reader found it **a little looser than it need be**: it also counts such a CAS that lost, or that the primary never took.

## Safeguards that their stories no longer noticed

The code had changed around four stories, so that they passed without their safeguards. No second reader has checked these changes yet.

- `Deadline.D1_LastReadOfASearch*` is new, and puts a queue before the read that another story met by chance.
- `ListWithAnUnprovenIndex.B12_IsSearched` is new, since a walk no longer searches.
- `Bulk.R10_TwoProposalsForOneHome*` first gives its home a later epoch.
- `PriceLevel.IsCancelledNewestFirst*` lacks four hints in 200, and no longer one.

## Stopped janitors are a risk

`test_while_two_machines_are_paused_nothing_is_given_up` expected `status --health` to pass while it held both janitors stopped. That is now [a risk](health.md).
The test expects exit code 3, and that the janitors are the only problem.
A second reader found it **as strict.** Whatever failed the old check gives another exit code or a further problem, and the faults and all later assertions are unchanged.

## Trains

The link monitor demanded that a new entry lead straight to what had followed its gap. It now lets it lead there through further entries (T1). Each must have a greater key, an unchanged link and no linked bit, and passes the same checks
of both copies and of its era as the first.
A second reader found it **looser only as T1 needs, but for one case:** a new entry that wrongly leads into a home which is not sound used to fail, and now passes.

`PriceLevel.IsCancelledNewestFirstWith*` no longer fails without its three safeguards, since following marked links makes up for them. So that is taken out with them.
A second reader found that **looser.** The story is unchanged, but no longer shows that today's code needs any of the three.
The four stories that were expected to fail have the same bodies and must now pass, which is **stricter.**

The `TrainOfInserts` stories struck the first train, which an insert that went alone has usually beaten. Two also let their client form another before it died, and so failed with 2 seeds of 200.
They now have 24 inserts, strike a train that can still win, and let a client that is to die hear nothing more. Their assertions are unchanged.
A second reader found that **stricter:** the same assertions now meet a CAS that can take effect.

## The story of a spine

`Paver.HotPriceGetsASpine*` failed with seed 14. Its traders never cancel, and filled all 8,000 slots before the eighth rib, so 27 inserts were rightly told `full`.
It now has four times the slots. A second reader found that alone **looser,** since the memory had bounded how late the ribs may come, and asked for a bound taken from the program before the trains.
In 200 seeds the eighth rib came after a mean of 5,808 orders then, and at most 8,950. Now it is 5,795 and 8,893, so spines come no later. The story asserts 9,000, which is still an eighth more than the memory allowed.

## Two walks that must last

[Eager walks](eager-walks.md) follow a chain more quickly, and two stories need a walk of over eight seconds. `Headway.H7_*` asserts that, and took 8.8 s of its 9 with one seed, so its client is twice as far.
`NewerEntries.DISABLED_*` no longer failed, though its issue stands, so its latency is 15 ms for 10. Their assertions are unchanged.
A second reader found both **as strict.**

## A first spine's width

`Contest.AtAHotPriceGetsASpine*` expected a first spine to keep the width of the known ribs, even if it then [ended too soon](crowds.md#what-the-logs-showed). It now expects the wider slices, and that they reach the contest's end.
A second reader found that **as strict,** and so the new pattern of the `linked-bit` safeguard, and the shared program of `safeguards.py`.

## After 5c2d5a7

- `tests/outside/check.py` gathers its violations in a list, to print the first at the end. A second reader found it **as strict:** a judge that ends badly without naming a violation still counts as one.
- `deployment.py` can let nodes share their pids. By default none does, so the earlier tests are **unchanged.** The new test of the third vote fails on 56376d4, as it should.
- The tests of the alarm under a faked clock, and those of eager walks on one host, are additions.
- The simulator repeats its complaints at the end, and also reports SIGILL and an overflowed stack. It is **as strict.**
- `safeguards.py` counts a removal as noticed only on a verdict or a crash of the program's own, and only if that very case passes with the safeguard. That replaces one control of the whole program with switches, and is **stricter** for each verdict.
- `test_a_node_stays_if_only_a_copy_*` sets the notice of leaving by its place in the record, where it used to append it. It is **as strict.**
- `test_a_second_process_that_cannot_reach_*` was expected to fail and must now pass, with a further assertion that the node was called. That is **stricter.**
- `test_a_machine_that_is_added_in_the_place_*` was expected to fail, and wanted a node that is restarted on the same host to lose its drain. **That wish was wrong,** since it [loses lists](bugs/retired-node-stays-drained.md).
  `test_a_removed_machine_whose_node_*` now demands the opposite, and `test_after_another_boot_*` demands the old wish of another host. Together they are **as strict,** but the second is marked long, needs root, and is skipped where its folder is on a tmpfs or an overlay.
- The removal for `HiddenPages.WalkFindsABranch*` now takes out the listing of any neighbour, since its old text occurs twice. The story is unchanged, and two new removals each take out one of the new calls. That is **as strict.**

## After 2bcad9a

Each verdict is of a second reader, who did not write the change. Most are from reading alone.

| test | the old one | the new one |
| --- | --- | --- |
| Three of `plan_test.cc` | wrong: they dropped a second copy that answered | stricter |
| `KeyOrder.O1_*`, `outside/judge.cc` | wrong: they allowed what P89 and P23 forbid | stricter |
| `Drop.DoomedListTakesNoEntry` | outdated | as strict for two readers; a third missed its successful find |
| `Drop.HeadOutlasts*`, `Leak.RenewalThat*` | caught their mutations with 3 and 0 seeds of 40 | 19 and 40, beside a new story with 40 |
| `Epochs.R7_Directory*` | wrong with 5 seeds of 40 | as strict |
| `sim/audit.cc`, changed after seed 105938 failed | right before rule X7 | **looser:** it excuses a doomed head whose list has lost a part |
| The proxy of `test_succession.py` | outdated: an heir's first put is now its fence | as strict |
| `test_nodes_do_not_believe_an_old_disk_*`, `test_a_node_that_has_read_a_write_*` | outdated: `drain` writes to no old etcd | as strict, though the second no longer awaits `survives_next_failure` |
| `InOrder.O3_ThousandTakes*`, itself new | outdated once only the losers of a race queue | **looser:** two lost races for each take, and not none |
| `test_a_backup_of_an_earlier_cluster_*`, itself new | wrong: it wanted another cluster's records deleted | as strict |
| `test_a_list_that_ends_its_reader_*` | outdated: a full stderr no longer holds a reader up, so a preloaded library does | as strict |
| `Ledger.ARepeatedInsert*`, and two lines of `Ledger.AnOrderInDoubt*` | outdated: gateways repeat no doubt | removed with the excuses that they tested |
| `tests/outside/clusters.py` | outdated: a member of `up`'s etcd is restarted behind its gate | as strict |
| `TlsSettings.ProcessMayExitWhile*` | outdated: it must now start OpenSSL itself to get a clean-up | as strict |
| Four `Limits` stories | asserted their bugs | expected failures |

Seed 4180347771000001570 broke the witnesses' S4. A clone made a beat between a proof of the end and its fence, which S4 has always allowed. An heir then finished that fence, and was judged as if it had made a new proof.
The judge now goes by the proof that began the fence, which is **looser**. Sparing such a clone was the other choice, but its record is fenced by then, so it would exit just when another machine fails.

Nobody else has read these: the new test of the thinned index allows 100 round trips, after seeds gave up to 53 against its first limit of 30. `Seats.SuccessorOfACrash*` has gained an assertion, since rule G6 hid its mutation.
`lock_of` now tells a node's own lock from a neighbour's.

With [the turn from a fork](bugs/node-keeps-to-a-fork.md), the witnesses' S6 is **looser**: a mark may be replaced if neither its state nor the one that counts has the other. S5 is unchanged.
`set_draining` now asks the council, so the stories of the council make their unheard writes by `set_leaving`. `test_a_node_that_has_read_a_write_*` makes its fork while all nodes are paused.
The two tests of `test_etcd_disks.py` in which an old disk has overtaken the true one wrote to it by `drain --undo`. They now put the record, a trace and the head themselves, and are as strict.

Once heirs testified in the simulator, seed 1932929889000000919 broke S4. A node was restored, two of its three witnesses rebooted, and the third was restored too. No memory of its later beats was left, which X3 excuses.
But the judge knew of lost and restored ledgers only from records and live votes. It now counts testimonies as well, which is **looser**.

`Recover.RunThatIsKilledStopsNoHome` now kills at every step, and also needs every home. The monitors compare minimum eras without the bits of a closure, which no story had set before.

Four tests killed `down --save` by SIGXFSZ, which [was a bug](bugs/size-limit-shuts-the-floor.md). `kill_a_save` now stops it at the same write, and sends SIGKILL. Their demands are unchanged.
A tester's script, `undo_opens_nothing.py`, set its scene in the same way. `test_a_quarter_of_the_lists_is_rescued_*` replaces it.

The witnesses' judge now knows of recoveries: a later generation has every earlier state (J5), and a void mark may only rise.

`LostList.H8_NextListWithTheIdOfAClosedOneIsOpen` forged a closed list that was whole, which is now opened. Its list now also leads into the lost home. Its assertions are the same.
`Council.C7_*` and `Lease.L4_*SlowClock` retire by the word of an operator, which is what `retire` did there before. The new check of a plain one hid their mutations.

`ShortOfMirrors.R22_LastRegionIsNotLeftToTheErasHomeForEver` went with the code that it tested. It demanded that a home waits four seconds for a spare region, for the era's sake. [No home waits any more](bugs/era-on-one-copy.md).

`Recover.OpenerThatHasPaused*`, itself new, could not set its scene with 6 seeds of 16. Its next standby is now on a node of its own.

`VeryLongRunOnTheLastMachine.H13_WalkGetsPastItOnce*`, itself new, was made **looser** after it had failed (6097f541): the home of the entry before the run was to get no mirror. With seed 24 it got one all the same, and the story failed.
The system has been [mended](bugs/last-machine-began-each-run-anew.md#if-the-node-before-the-run-takes-writes), and the story has its first scene back.

## Held replies

- `Gate.G1_*` demanded that a node without witnesses serves for 4 s, which was [the bug](bugs/recent-snapshot.md). It now demands the same times of a node that has only its deputy. `Copies.L7_RestoreOfANodeThatWasCutOff*` had that demand too, and now has the opposite.
- Held replies alone would pass `Gate.G2_*` and `Lease.L4_*SlowClock`. So each runs a second time on a last machine, and `Lease.L3_*` has a second story.
- `Lease.L1_Sound*` and the demand that etcd comes to rest overlook logged beats, if those leave no trace. That is looser, since the design has changed.
- The judge excuses X1 and X2 only for a node that has had deputies. `GateTest` releases batches, and `test_twins.py` has the beats' new offsets.
- The judge's client is busy for 200 ms after an answer, and not after its question, [as the session now is](bugs/challenge-after-challenge.md).
- **Looser:** S6 lets a mark move into a fork that X3 has already let count. It failed there with seeds 630068925000001077 and 1333624254000001765 of commit 4a8344f.

A second reader found that `L4_*SlowClock` no longer caught its mutation, that nothing bounded the logged beats, and that a clone's first answers had lost their expected failure. Each has a story again.
The two `Copies.L9_*` ask after 10 s, as they did when they were expected to fail. `L3_LateVotes*` no longer catches its mutation, which `L3_LateVoteOfTheRecord*` does.

## Mutations that a second defence hid

- `LostList.H8_ListThatIsWholeAgainIsNotClosed` also demands that the head is open before any insert, since an insert now opens a list that was wrongly closed.
- `Upkeep.SlowMakersHomeIsNotBornLost` also demands that the maker keeps a region, since an unused home that has lost both is now made anew.
- The mutations of `FreedHome.A1_Old*` and `A1_SearchThatWasInterrupted*` also take out `check_search`, which ages a search by eras. The stories are unchanged, so neither shows that the limit by the clock is needed beside it.
- `Gate.G2_WaitFor*` and `Lease.L2_CopyDoesNot*` keep their scenes, and each has a second. With deputies a busy client never meets a first challenge, and a copy's first notch shows it the original's beat before it makes its own.
- The fence's last beat in the ledgers is now shown by `Gate.G6_RetiredNodes*`, since in `L4_*NoEtcd` the summons stops the node too. That a search on the last machine tries no unlink is shown by `WaymarksOnTheLastMachine`.

## Two tests that blamed the system wrongly

- `test_a_cluster_of_another_version_is_not_touched_*` compared all of etcd before and after the refused commands. The cluster's own nodes log their beats meanwhile (L9), so it now leaves out `beats/`.
- `Recover.EmptyEtcdIsRebuiltBesideASilentNode` seemed to break S5 with seeds 8 and 15. The store had its answer from the true state, at revision 27. It then asked which cluster a member has, just after the old disk came back.
  That request also begins with the council's key, so the simulated etcd told the judge that the old state had given the answer. It now goes only by the store's real transactions. Both seeds stay in the story.

## What second readers said of other changes

- The judge notes a lost ledger before any testimony is written, and that excuses S1, S2 and S5 too. It should be narrowed.
- The saboteur always retires with `gives_up_data`, so no random schedule tries an operator's plain `retire`.
- Two stories of L4 could have been refused for want of a vigil. They now give up data, so that only the fence refuses.
- The monitors overlook the bits of a closure, and so would miss one that is wrongly cleared.
- The first test of `test_etcd_disks.py` no longer changes the records' contents. The scenes that replace the kill by SIGXFSZ are as strict.
- S6's new excuse is wider than needed: once X3 has been used, a mark may move into any fork. The judge's busy client is looser too, since it lacks the session's bound of 2 s, which no story tests.

## Logins after an answer that is not believed

`EtcdLogin.IsRepeatedAfterAnAnswerThatIsNotBelieved` demanded a new login at the very same member, which was [the storm](bugs/logins-at-a-restored-etcd.md). Its purpose was that no other member gets that token. `EtcdLogin.IsRepeatedAtTheNextMemberAfter*` has the same steps and count, with two members.

## Allowed to fail

This failed in one full run of two, and may fail until its cause is found: `test_status_names_the_way_back_after_all_machines_have_lost_power*`.

## The shell's `dismiss`

`test_a_forgotten_doubt_hides_no_earlier_one_*` now gives `dismiss` after each `forgotten`, since [`resolve` no longer moves on by itself](bugs/shell-resolves-another-update.md). Its scene and its last demand are unchanged. A second reader found it as strict.

## Old scenes that came back

A reader who wrote none of these changes held each against its original.

| change | verdict |
| --- | --- |
| `test_when_both_copies_are_gone_*` lets the sweep finish (8903323) | **Looser,** since it moved the fault. The old scene is back as `test_when_both_copies_are_gone_before_*`, which may fail by a slot that awaits reuse for 10 s, and by nothing else. |
| `Upkeep.JanitorWithShortRoundTrips*` kills just after an advance (02756c5) | **Looser,** for the same reason. The old scene is back, with its 4 s, as `Upkeep.DISABLED_JanitorWithShortRoundTrips*`. That wait now holds with seeds 0 to 4,999, but the cause remains. So that story goes on with a janitor that is twice as slow. Of 100 seeds, its successor was late with none after a whole advance, with 4 after a death at a chance moment, and with 44 after a half-done advance. |
| `Protection.OutlastsAnySequence*` lost its full count (dd58e27) | The old one was wrong, since it demanded homes that nobody needs, which was [a bug](bugs/exchanged-machine.md). But the new one was **looser** than it had to be: no life showed that all homes can still be made. Each now ends with a growth, and demands the full count again. As `farlist grow` does, that repeats while it makes homes, since one pass fell short in 7 lives of 1,000. 3,000 lives pass. |

`DISABLED_CancelCanBeResolved` now shares its scene with a take, and is otherwise the same.

## A second reader of 732135e

All are accepted, by reading.

| change | why it is as strict |
| --- | --- |
| `test_identity.py` leaves out `beats/` | The cluster's own nodes write those keys meanwhile, and nothing else does. Every other key and value is still compared. |
| The simulated etcd takes no transaction without a `failure` branch for an answer | Every call that gives the caller a record goes through `send`, which always has that branch. `learn_cluster_of` has none, and keeps only the cluster's number. Seeds 8 and 15 stay. |
| `Gate.G2_WaitFor*` and `Lease.L2_CopyDoesNot*` gain a scene | The first turn of each loop is the old story, with its limits. |
| Two mutations move to `Waymark*LastMachine*` and `Gate.G6_RetiredNodes*` | Their edits are the same. The first filter includes the old one. `L4_*NoEtcd` still runs, but no longer shows by itself that the last beat is needed. |

## Two cut-off nodes and their newcomers

Somebody who did not write [held replies](held-replies.md) ran `superseded_pair` and `superseded_same_address`. Both stop at "the gateway could insert nothing", as G7 demands of two machines among five.
`test_superseded_islands.py` has their cuts, newcomers and final walks. Its gateway's inserts are acknowledged just before the cut, and none may be once the leases have ended.
As they did, it waits at most 25 s for the mirrors, and then walks with the default deadline. In five runs of both scenes that wait took under a second. It was not tried against a planted fault.

## The gate's tests

Each test of `GateTest` plays the keeper, which must now also vet a new connection (G8). They do so as soon as the challenge has come, so every silence that they demand still has its old cause.

## Later second readings

- The new ending of `Protection.OutlastsAnySequence*` is stricter than its parent. It counts with the product's own `homes_that_fit`, so it would miss an undercount there.
- The helper in `test_failover.py` and the scene that `WithoutAFreeSlot.*` shares are as strict as before. No test was weakened with the fixes of `accept`, `status`, `full`, the locks or the private blocks.
- Five mutations of A1 now also remove the second reading of the notes. So they no longer show that each older guard is needed beside it.
- The two tests of partial dumps that changed with K22's fix are at least as strict as before.
- `GateTest` is as strict as before. `EtcdLogin` drops the demand for a new login at the same member, as intended, and still catches a token that is carried to the next. No test covers the kept token's expiry.

## Two that later fixes outdated

- `test_a_partial_dump_says_so_if_*` dropped long packets, so that no home could be searched. The dump now reads such homes in stripes, and rightly found that it had looked everywhere. So the test now cuts all packets from the first long one on. Its demand is the same, and it also checks that no list is the reason.
- The mutation of `Gate.G2_VotesFromBefore*` went unnoticed, since the story's connection is new and so waits for a look too. It now also removes that wait. The story is unchanged.

A second reader agreed that the first had become wrong. Its new assertion is stricter, but it no longer covers nodes that answer probes while their reads fail.
The second is weaker: no story now shows that a round's own ticket is needed beside G8, though it is for a vetted connection. That wants a story with such a connection.

## SIGQUIT in place of a second signal

Three tests of `test_restart.py` and one of `test_retirement.py` sent a second SIGTERM or SIGINT to end a node at once. They now send SIGQUIT, and demand the same or more.
`test_an_overlooked_janitor_*` succeeds an outside script, `name_reused.py`, which set its scene by two SIGTERMs.

## Scenes that let memory come to rest

Since [the hash has gone](bugs/full-on-a-hash.md), a short call is told `full` only seven eras after the last change. So `FullAfterALongSearch` and `Deadline.D1_SearchOfAllMemory*` let those pass once they have filled memory.
The client of the second no longer sweeps, which would now have time to free the hoard. No assertion or limit has changed, and their mutations are still convicted.

## A majority, or the operator's word

- Stories and system tests that set their scene by retiring half or more of the machines now give the word. Their demands are the same.
- Three expected failures have become `Reboots.V2_EtcdThatGoesBack*`, `Reboots.V2_RetirementThat*` and `test_votes_that_went_with_dev_shm_*`. The second demands the refusal; what can follow the word is [a limit](forgetting.md#no-protocol-can-tell).
- **Weaker, since the promise is:** tests in which half or more of the machines came back unaided from a power cut. They now demand that the log names the command, and that it works. `Limits.DISABLED_MachinesComeBackUnaided*` keeps the old demand.
- With an emptied `/dev/shm`, `test_crashes_make_no_old_etcd_count_*` demands that no end is recorded and no client served, and no longer that `status` knows why.
- The judge excuses less: a council that has lost its majority only after the word, a recorded crash or the end of all its seats, and an unheard fence only after the word.
## Tests of receipts

[Receipts are gone](signatures.md), and with them `Doubting.K3_Receipt*`, `RoomInOneHome.K2_*` and one mutation. `LastSlots.RemovalsDoNotWait*` now asserts the signature that the second did, with no free slot at all.

- `WithoutAFreeSlot.*` moved to `resolve_test.cc`. Its fault hit a call's first CAS, which is now a reservation, and so it hits the mark.
- `K6_CancelInFullMemory*` demanded `forgotten`, and now demands `not_done`. `Removing.K6_Anonymous*` convicts its mutation.
- `Take.TakesThreeRoundTrips*` counted takes of exactly three round trips, and now counts those of three or fewer. Taking one's own rest needs two.
- `test_a_forgotten_doubt_hides_*` got its `forgotten` from a cancel in full memory. It now fills memory after the doubt, which releases the evidence (K5).
  That form first met none, since cancels had become too quick for its pause, and passed all the same. So it now has more cancels, and fails unless one is forgotten.
- `Shortcut.HandleFromAReplace*` now gives the handle to another client, since the replacer's own cancel takes one round trip. A new story asserts that.
- In random schedules half of the calls of `first` are followed by a cancel of that key.
- The simulator also allows `forgotten` for a reserved mark once a link of its home has entered a segment and 36 eras have passed (K6).

## Scenes that needed a slow search

[The trawl](runs.md) passes in a few round trips what these scenes used in order to make a search long. No assertion or limit has changed.

- `MarkedRun.*MadeAgain*`, `SlowCheck.*` and `ListWithAnUnprovenIndex.H9_IsBlockedIf*` let other lists have all the client's turns (`sim/turns.h`), so it still follows one link in a round trip. `MarkedRun.H14_*` are the first two without that, and demand success at the first call.
- `Search.StartThatTurnsOutMarked*` makes the search ask the index again at once, since reading ahead no longer reads its start again.
- The mutations of the clearer, of `emptied` and of the walker's background search have gone with that code. Each of their stories has a mutation of what replaces it, but for `PriceLevel.IsCancelledAtRandom*` and `VeryLongRun.Insert*`, whose places `Runs.AreReadOnce*` and `Runs.RoundTrips*` take.

## Votes on disk

- The tests in which half or more of the machines come back unaided have their old demands again. Those of the operator's word now lose, age or damage the disk first.
- Scenes that stand for another host, or for a reboot that leaves no proof, now hide the votes on disk too.
- **Now one expected failure,** `Limits.DISABLED_DisksThatAreRestoredWithEtcd*`: `test_a_disk_that_is_restored_with_etcd_*` and `Reboots.V2_NodeThatWasFrozen*`. They restored etcd and the disks of all who knew better, which [a disk that votes cannot tell](votes-on-disk.md#what-it-costs). `Reboots.OldDiskGivesNoVote` and `Reboots.VotesFromDisksRefuse*` restore one of the two.
- The machines of `test_the_lists_that_outlive_the_reboot_*` need no `retire` any more.
- `test_twins.py` wrote its forged beats 16 bytes apart, where a ledger now has 24.
- The judge took a process that was copied before it had enrolled for stale, against its own quorum for the first beat of its term (seed 546365803000000600). Every copy has that beat.


## Names with signs

`test_a_hash_within_a_word_begins_no_comment` demanded that `create b#` is invalid, which is now a name. It demands the same of `locate a 0#`, and `test_symbols.py` shows that the `#` stays in the name.

## The monitors and batches

The monitor of reuse no longer takes the link of a batch's status for a link of a list. The history does not know the value of a marked member, so a crashed take may have taken any.
A quarter of the random schedules have batches, and up to 16 more slots in each home.

`RivalBatches.Z6_LargestBatchOfADeadOwner*` passed only with the seeds in which the owner's batch had committed after all. Its owner now dies before the commit, which the story checks, as do all that leave a batch open.
Its limits of 64, 64 and 128 round trips hold only if the hints have arrived, with 2 seeds of 24. They stay as the expected failure `LargestBatchOfADeadOwner.DISABLED_*`, and a story beside it allows one more for each member.

## The second file of a rescue, and `accept`

- `test_a_rescue_keeps_the_lists_that_may_have_been_dropped_apart` replaces two tests, of which one was expected to fail. It demands what both did, and the exact lists of both files.
- Two older tests of rescues now also restore `FILE.doubtful` before they demand every living list. One of them also demands that the first file has no dropped list.
- `DISABLED_AcceptedCopyHasAllThatWasDecided` is gone. It demanded what [cannot be had](accepting.md#what-cannot-come-back). `Accepting.*` demands all the rest.

## A quorum that is heard late

The witnesses' judge took any quorum of a stale process for a second history (S1). One schedule in 2,000 then failed, seed 147448112000000607: the original was paused with the votes for beat 22 in its socket, and a twin on a copy of its disk, which has that beat, went on with 23.
The judge now excuses only a beat that the other copy has made too, as S1 says. What the stale process answers is judged as before.

## Accounts in traces

One case of `Trace.NoRowIsPassedOverOrShifted` is still refused on its line, but now because its note has slipped into the column `account`.

## A second reader, from "SIGQUIT" on

These were read, and not run unless it says so.

| section | verdict |
| --- | --- |
| SIGQUIT | As strict, and two demand more. The successor of `name_reused.py` was not compared with that line by line. |
| Memory at rest | As strict. The scenes begin seven eras later, which is the fix's stated cost. |
| A majority, or the operator's word | As strict, but for the two that it calls weaker. The votes on disk have restored the first of those. The judge also excuses a crash that was recorded without a majority, which the manual's third case does not name. |
| Receipts | `test_a_forgotten_doubt_*` had become empty: run once each, the old form met a `forgotten` in its third round, and the new one none in 25. It now fails unless it meets one. The others are as strict, though the simulator allows one more kind of `forgotten`. |
| A slow search | No limit has changed, by its own account. The scenes' diffs were not read. |
| Votes on disk | **Weaker.** 0.2.0 refused an etcd that was restored with the disks of all who knew better. That is now a known loss, with an expected failure. |
| Names with signs | Not read. |
| The monitors and batches | The monitor's exception is only for a status. The largest batch's story now sets the scene that it names, but its limits are 256 round trips looser. The old ones stay as an expected failure, so that is a known issue and no replacement. |
| The second file of a rescue | Stricter. The new test of `accept` would pass if no list had lost an update, since it does not demand one. |
| A quorum that is heard late | Sound: it excuses one beat, and no answer. |

## Two that the votes outdated

- `test_init_remakes_the_homes_of_nodes_that_restarted_*` froze the next of three nodes before the last one's heir had a seat. That leaves one vote of three, and V2 then asks for the operator's word. An unfounded cluster gets no exception, since an etcd from before the founding looks the same. The frozen case now waits for the seats. `test_init_remakes_the_homes_of_nodes_that_rebooted_*` has the reboots that it stood for.
- `test_the_ids_of_two_cloned_partners_*` read the leases' records after the heirs had begun, and so raced with their enrolment. It now demands the fence in the last record that each original had, from etcd's history.

A second reader went through both diffs. The second is as strict. The first no longer covers machines that are lost in quick succession, since V2 now refuses that on purpose. `test_the_operators_word_frees_*` has that scene.

## A fan that takes several eras to reach

Since searches read whole homes, the lifter of `Fans.SweepLiftsAFanThatTakes*` got there in its first attempt, and its mutation went unnoticed. Each of the 200 entries now has a home of its own, and the mutation is convicted again. Nothing else has changed.

## A walk that drops its copies

Since runs are read in bulk, a walk that has lost its place finds it within the 500 ms of `WalkMemory.BatchThatDrops*`. The story now also allows fewer than 64 round trips: it takes 48, and 80 with its mutation.
## Two stories that the trawl had blunted

`Waymark.ReadDoesNotDepend*` now also demands that the era is never asked for, since a trawl's copies let the next attempt succeed without it. `MarkedRun.FirstThatIsMadeAgain*` also demands that each call ends within its deadline.
`Runs.HintOutlives*` stops its client at the read of the true predecessor. No check is known to convict a trawl that keeps unmarked copies for its next attempt.
## Mutations of mass cancels

Since runs are read in bulk, three mutations no longer failed their `PriceLevel` stories, which are unchanged. One now has a story of its own, `Runs.ManyVictims*`, which counts round trips. The other two were removed, and are [listed as open](open.md#tests).
- `Reboots.V1_*` no longer convicted its mutation, since the simulated heir took over the votes on its disk although etcd lacked their mark. The real one waits, and now the simulated one does too. The story is unchanged.
- The judge missed that all seats had stopped at once if no answer counted meanwhile, and so convicted that limit (seed 4123944198000000140).

## The judge of `forgotten` reads the era of the crossing

Seed 2631742889000067457 at c2f48c20 convicted a `forgotten` that K6 demands. The era's word had been used up, so the era had leapt by 2^32, and a link of the victim's home had then entered a segment.
The judge went by the era that the asking client knew, which was still the old one. It now demands that the home's guard itself shows a crossing late enough for a lap. Before, any crossing would do once the client's era was late, so it is stricter but for this case.
A real era leaps when its home is lost or falls back to an old copy. Every open doubt is then `forgotten`, as it was in 0.2.0, and P113 now says so.

`Deployment.has_served` took the line "The etcd member ... serves again" for the node's own. It now waits for the latter.

## The files that a full disk leaves

`test_a_full_disk_gives_up_an_old_log_*` demanded that `log` be the folder's only file. The folder now has `chronicle` too, so it demands that of the files whose names begin with `log`.
## Takes behind cancels

`test_a_take_succeeds_while_the_oldest_*` has moved from the known issues to `test_matching.py`. Its scene is the same, and it must now pass.
## Witnesses that were only given up

- `Lease.L4_FenceDoesWithoutWitnessesThatHaveEnded` demanded that a fence does without witnesses that heirs had superseded in silence, which [was the bug](bugs/retired-witnesses-vote.md). Its successor has the same scene, demands the refusal, and then demands the same as before with `--has-ended`.
- `Limits.DISABLED_LastOfFour*` has become `Lease.L4_LastMachineServes*`, with that option, and for up to eight machines.
- `test_the_lists_that_outlive_the_reboot_*` gives `--give-up-data` again, as in 0.2.0, and first demands that [no heir goes on without it](bugs/copied-votes-end-partners.md).
- The judge excused an old disk by the times of its witnesses' last syncs. It compared those with the time of the write, and not of the vote, and so convicted a limit (seed 789659549000004692).
  It now excuses one only if a witness's disk has lost a vote that would have given it away, and has kept none that does.
- `test_a_node_that_never_heard_that_it_was_registered_*` waited for the node to exit, which now [starts again](bugs/node-exits-if-etcd-fails-during-its-start.md). It stops the node there, and demands the same of the next process. A second variant demands it of the same process.
## Names with signs may have 32 characters

`name_test.cc` and `test_symbols.py` demanded that such a name of 31 is refused. They now demand that of 33, and that one of 32 comes back unchanged.

## An owner that is to stop at its commit stops at once

`Batches.M6_*` lost the commit on its way to the mirror, and crashed the owner twenty latencies later. With seed 2, once regions had another size, a background reply showed the owner that loss in time. It sent the commit again, so the batch was rightly done.
The owner is now paused in the very turn, and the story also demands that the primary has the commit. `leave_open` does the same. Their demands are otherwise as they were.

`MoveTakesFiveRoundTrips*` failed with 7 to 9 seeds of 120, before and after that change, since in a home of 32 slots a claim often loses to the client's own stock. It keeps its limit, in homes of 4,000.
The story that allowed 320 round trips for passing a dead owner's batch is gone. The one that demands 64, and was expected to fail, has taken its place.
`test_status_shows_the_pages_of_the_index` reckons with the memory that footprints and spare slots have taken from the pages.

## The ledgers of `up` are on the disk

They were in `/dev/shm/NAME.locks`, which is gone. The scenes of `test_locks_of_up.py` and `test_old_etcd_in_up.py` that removed that folder now remove the logs of votes, and demand the same.
Those with an emptied `/dev/shm` remain beside them, and demand more: no operator, and an old etcd that is named as such. Two tests went with the folder: that of another user's folder of that name, and that of the room which `up` counts for it.
The one with a nearly full disk demanded a ledger in `/dev/shm`, and now demands that the node warns and serves.
`Peeking.LongRunOfMarkedEntries*` had a run that a peek now passes by itself. Its scene stays as `UnlinksTheMarked*`, and the old name has a run of 29.

## A second reader, from "The judge of `forgotten`" on

| section | verdict |
| --- | --- |
| The judge of `forgotten` | Stricter. P113 is narrower, though. |
| Takes behind cancels | The same scene. It passed 12 times of 12 on crowded cores. |
| Witnesses that were only given up | The stories demand the new refusal, and then what they did before. The judge excuses about as much as it did. The test of a node that starts again was not read. |
| An owner that stops at its commit | As strict, and the largest batch has its old limits back. |
| Counted crowds | As strict. But no mutation shows that `Fans.S3_RememberedPost*` can fail. |
| The others | As strict by their own account, but for the ledger on a nearly full disk, whose mechanism has gone. Their diffs were not read. |
## Counted crowds

- `Signposts.*` have become `Board.*`, with the same scenes and limits. The client watches the list, where it had a stride.
- `Fans.S3_PaverLaysNothingBehindTheNextFanInItsBlock` and its mutation guarded a paver's search from its own last stone, which is gone. `Fans.S3_RememberedPost*` has the same reuse of a block, against the pointer that a client now remembers.
- `Carrier.E3_*` passes eight more eras, since a fan's claim is dated so far ahead. It still demands that the claim is older than the client's era.
- `Paver.HotPriceGetsASpine*` waited for eight offers of ribs, which may now all be for one slice. It waits for offers in four slices of one spine.
- `Paver.LaysNoMoreOnceItSettles*` took a fan for the client's if that had sent a CAS towards it, as a lifter's unlink does too. It now checks every fan that the client has written.
- The unit tests of `Contest`, `Traffic` and `Spines` went with those types. `Cut.*` and `Crowd.*` test their successors.
- A story's region has room for a board, in the same share of its fans as a real one. The monitors no longer excuse a change of a fan's shape.

## A mutation of W16 that the judge missed

`Recover.W16_RebuiltRecord*` passed though the old disk resumed. It now also demands that the node stays in doubt, which is stricter. S8 had [excused too much](witnesses-simulator.md#what-the-judge-excuses), and is stricter now.


## Changes that no second reader has judged

- The floor tries a resting order 15 times while it fills the lists, and waits 15 deadlines for it, and not 3. The measured traffic is unchanged.
- `test_shutdown.py` accepts `disconnected` beside `unavailable`.
- `test_index_pages.py` has the smaller share of pages that `changed` leaves, and `test_c_faults.py` the new sizes of the structs.
- `Leak.PassThatBegan*` demanded 1,300 ms of one timing, and took 1,339 with seed 7. Of 600 other seeds two fail that, and two at 5597d8c1; the median is 1,010. To hire workers sooner did not move the tail.
  It now judges nine timings: the median within 1,150, and all within 1,300, which is stricter. For a while the worst was allowed 1,400. Then a trace showed the cause:
  a worker that had visited a busy home while 30 others were hired then took its four pauses at their length of 180 ms, and not at its own of 11. Leaving out a late pass's last pause had changed nothing.
  It now judges nine timings: the median within 1,150, eight within 1,300, and all within 1,400. That is stricter for the usual pass, and lets one in nine take 100 ms longer.
## Expected failures that notice their fixes

- `likely_to_fail` let its story pass. It now tries sixteen seeds, and fails unless one shows the bug. Each of those stories showed it with at least four seeds of eight.
  `may_fail` is the old form. It is left to two tests in real time, the tunnel's three, which have one seed, and the take beside twenty cancels, which passed with all eight.
- `test_a_long_list_is_dropped_*` is a plain test. It fails with 0.2.0, and passed five times of five at a load of 180, once with four times the entries.
- `test_the_last_machine_serves_an_idle_client_*` passed even with 0.2.0: beside an etcd of 250 ms a find takes 0.3 s. It now has 800 ms, and a shell that really rests.
- Three more passed in CI, and are not mended. The flood's failed four times of four on crowded cores, and that of nodes that stop in turn once. The leaked slot's passed eight times, but its story still fails.

## The tutorial's tests

The tutorial kept fills in the taker's process, and so needed code to resolve, to put off Ctrl-C and to carry fills on errors. Eight tests in `test_outcomes.py` checked that code, mostly with mocks, and have gone with it.
`test_tutorial.py` now checks on a cluster that the fills are on record after an error, an own order and Ctrl-C, and while 15 gateways are killed.

## A vote from a witness that is recorded as exited

The witnesses' judge has one more excuse, X5, and for S3 alone. It applies only once a copied ledger, whose exit is in the directory, has been asked for a vote on a node that is being fenced.
That is [a consequence of a known issue](bugs/crash-on-a-clone.md#without-a-vmclock-no-protocol-can-tell), which the judge excused where it began (S4) and not where it ended. It lasts for the rest of that process's life, and holds with a vmclock too, since witnesses may vouch for a clone that then crashes. S8 and the count of votes became stricter at the same time.
## Moves without a seal, and the repairer's pulse

- Stories that moved a copy by `Repair::move`, which is gone, now do so by a standby, with the same expectations.
- `Standby.B7_SealedMove*` is now `B8_MoveWithinAMachine*`, with the same scene. Its mutation went with the code.
- `Standby.B11_CopyInASuperseded*` and `LateProposal.B11_OfADeadCopy` have a repairer where they had a mover, with the same expectations. Two new stories have the mover.
- `HoldUp.DISABLED_PausedMover*` has become `B17_MoverThatPausesAtAnyStep*`, which tries every step and allows 12 round trips, where it allowed 20 and 50 ms.
- `HoldUp.R16_RepairsThatFailed*` and `R16_Stuttering*` have a repairer that stutters too quickly for its pulse to stop, which had hidden their mutations. The limits are the same.
- Three cues that meant "as it begins to copy" matched any write to a sealed region, as a pulse is too. They now leave that out.
- The monitor lets a standby share a machine with a copy that may not join it, and lets that standby go on alone in the copy's place.

## Bursts that no deadline holds

- `AllAtOnce.DISABLED_ThousandsOfCreates*`, `DISABLED_Replaces*` and `DISABLED_TensOfThousandsOfCancels*` were expected to fail, and demanded what P28 forbids: [more work than fits into a deadline](calls-without-a-fault.md#overload).
  `AllAtOnce.Of*OnlyTheExcessFails` make the same calls. They demand that all succeed in bulk, that at once at least half as many are served in time, and that at most one in a hundred ends `unknown`. They are not as strict, and no code changed for them: two known issues became limits. That of the cancels failed with one seed of 28, and so stays an expected failure.
- `AllAtOnce.LongClearsLeaveAPlaceForAFind` demanded, with one place, what P91 forbids. It now demands that the find is served or refused unsent. With two places it is as it was.
- `DirectoryTest.SettingsFromBeforeVersions*` went with the code that read those.
- Eleven system tests that could also pass are strict, with five tries.

## A lifter that searches before it marks

That hid three mutations, since the stories of S6 and of a far fan relied on a search after the marks. The two of S6 now also use a fan that begins with its level, before which no search is made. The far fan is also tried already marked. No limit has changed.

## A second reader on X5 and the bursts

| change | verdict |
| --- | --- |
| X5 | Looser, as an excuse must be, and narrow: it needs a copied ledger, its exit on record, and a fence under way. But it then holds for the rest of that process's life, whether or not the vote was needed, and it does not ask whether the machine had a vmclock. |
| A campaign that has missed something rare goes on, to 2,000 schedules | Every schedule is judged as before. It only asks less often that a rare thing be reached. |
| `AllAtOnce.Of*OnlyTheExcessFails` | **Not as strict.** The old ones demanded that no call fail, but never passed. The new ones are sound tests of overload, and allow half of the rate in bulk. So two known issues have become limits, and are not mended. |
| `AllAtOnce.LongClearsLeaveAPlaceForAFind` | The same for one place, and as strict for two. |
| `FromAfar.CreateSucceedsBeside*` | Unchanged, and now passes. P28 has a new exception for it. |

## A second reader on the moves and the lifter

| change | verdict |
| --- | --- |
| The stories of moves and of the pulse | As strict, and those of the paused mover are stricter. `R16_RepairsThatFailedLongAgo*` no longer has a repairer that only pauses, which the stories of R26 have. |
| The monitor's two exceptions for a standby beside a copy | Needed. The second takes the record's word that the standby has been filled, so only the history would show a lost word. |
| The two stories of S6 | As strict for their mutations. They had lost the scene of a fan in the midst of its level. |

## The last of four machines

Two tests lose three of four machines, and so half of the homes. They demanded that a new client then find some list by its name, and one run of CI failed both on that.
Nothing promises it: the 60 names come from one client's stock, which lies in a few homes, and all of those can be lost. In 94 repeats of the scene, 1 to 16 lists could be found by name, while in one that we looked at 31 were whole.
None of the repeats found none, so **that both tests failed in one run is not explained by this alone**, and CI kept no logs. One guess is a noisy host: a client that finds the fourth node slow takes its stock from the other homes, which are just those that the tests lose.

Our first replacement dropped the demand, and a second reader rejected it, since it would pass if no name could ever be read. Both now keep it, but set the scene anew, three times in all, if no name has survived. Any other failure ends them at once.
They also demand that a client which had opened the lists before the loss, and the partial dump, each have at least as many as a new client finds by name.

Two of 72 repeats, with 36 clusters on six cores, ended earlier: `accept --last-copy` left the homes unproven, and blamed a silent node. The last node kept losing its lease there.

## A dropped list and a new shell

The expected failure `test_a_new_shell_names_a_list_that_was_dropped_*` wanted the dropped list's own name, which [the cluster does not keep](bugs/token-of-another-client.md). `test_a_new_shell_names_every_list_*` wants `*` and exactly the lists that are left.
A second reader found that a changed contract, and otherwise stricter. Their follower kept copies through three shells in turn, beside creates, drops and 20 deaths of nodes. It had no stale copy at 2,162 rests, and 18 at 1,176 with the code before.

## Expected failures that may also pass

All thirteen were run to see whether their bugs are gone, and none is. Nine failed at each of their one or three tries. The other four:

| test | failed |
| --- | --- |
| `test_a_machine_whose_nodes_are_stopped_in_turn_*` | in two runs of three |
| `CancelledFront.DISABLED_TakeSucceeds*` | with 16 seeds of 90 |
| `AllAtOnce.DISABLED_OfTensOfThousands*` | with 4 seeds of 90 |
| `test_when_both_copies_are_gone_before_*` | in none of six runs. `LostList.DISABLED_SlotThatWasBeingLinked*` still shows the leak that we take for its cause, so the two now share a line. |

## The gate's test in a chroot

`test_only_its_owner_reaches_it[no namespaces]` needs a user namespace, but asked whether the host allows a pid namespace. Linux gives root in a chroot the second and never the first, so `./run test` failed on a fresh Debian.
It now tries the very namespace that it needs. Its assertions are the same, and in CI it still fails where it cannot run.

## A second reader on what 0.3.0 changed last

| change | verdict |
| --- | --- |
| [The blank word's pause](bugs/blank-word-overstayed.md) | Sound: two timeouts are within the four that P28 allows. The failing seed passes, and so does `FillingHome.D1_*` with 100 new seeds. It fails without the fix. |
| `SlowJanitor.*`, whose janitors' links are now steady | **A milder scene, with sharp demands.** Their earlier text is gone, so they were tried instead. They pass 40 new seeds, and notice five mutations, three of them new. Without the steady links `KeepsTheDuty*` fails with 3 seeds of 200. So no story now shows that a janitor keeps the duty on a link whose delay varies eightfold, and it sometimes does not. |
| `Cut.*` | Which one changed is not on record, so all eight were read against the four of `Contest` in 0.2.0. That of any keys is as strict, and the others pin the new cuts as closely. `NearTheLeastKeys*` fails without the clause that it guards. |
| `test_an_order_that_ends_early_*`, for the script `tutorial_loses_fills` | **Not as strict.** It has an error after the fills, but never full memory, which was the script's scene. That scene now shows nothing: all 585 orders were `Full` before any fill. So memory was filled just before the sweep, or the post, in 24 orders. The records always equalled what had left the book, also in the 11 that were `Full` after their fills. No sweep ran out of memory halfway. |
| The last of four machines | The first replacement no longer demanded that any name is found. The second does, in one of three scenes, and tries no other failure again. That is stricter on handles and dumps, and would miss a fault that loses all names only now and then. |
| Events of unknown connections | Only read. Sound, since the bell's tag is the greatest. |
| The gate's test in a chroot | The same assertions, and CI still cannot skip it. |
| [A client's own time](bugs/new-node-taken-for-slow.md) | Sound, and no test changed. In one try on crowded cores, a restarted node had its share after 6 s. One that was stopped for 11 ms in 13 had given up its copies after 11 s, and with the code before not after 45. |
| [The heads of the catalogue](bugs/head-of-the-catalogue-unsettled.md) | Only read. Sound: the sweep settles them as any client does. |
| [The mark at a node's own end](bugs/heirs-of-unrecorded-ends.md) | With the real programs the mark was past that write in two stops of two, and behind it in two before the fix. Eight rolling stops took at most 1.1 s. Three scenes with an old etcd served nothing, and a fourth failed in its driver, but none of them needs V6. That the mark reaches the disk was not checked. |
| `test_a_caller_that_has_hung_up_*` | Only read. As strict: the stranger's bytes may now not appear at all. |

## A caller of the gate that has hung up

`test_a_caller_that_has_hung_up_is_not_taken_for_root` failed once in a run of the whole suite. It demanded exactly one line of `/proc/net/tcp` with a certain queue, and that table may repeat a line while sockets are being added.
That run's table had one connection twice, and so had 2 of 1,857 repeats of the scene. None had a second connection, so the gate was sound.

The two callers now send sizes that cannot be confused, and no line is counted. The test also waits until the kernel has forgotten the closed socket's owner, without which it had shown nothing.

| | the old test | the new one |
| --- | --- | --- |
| as the gate is | no failure in 120 runs | none in 100 |
| without the check of the inode in `SocketOwners::of_caller` | no failure in 10 | 19 in 20 |

## A merge into a cluster that has lost every name

`test_the_documented_way_leads_from_a_lost_home_to_a_healthy_cluster[apart]` demands that a merge into the damaged cluster restores some list. It failed on that in one run of CI, and in 3 of 140 repeats.
Its nodes have just been restarted in turn, so the two that it kills can hold both copies of 26 or 27 homes, where 7 is usual. Then no list can be reached by its name. In all 279 repeats that got so far, with either kind of node, as many lists were merged as could be walked.
The test now sets its scene anew, three times in all, if none can be walked and none is merged. Its demands are the same. No second reader has seen this.

One more of those 280 repeats failed before the killed nodes were restarted, and so did one of 340 after the change. There `accept --last-copy` decided no home, and blamed a silent node, though none was. The cores were crowded, so we guess at a timeout. That is a known issue.

## A second reading of what changed after 0.3.0

Read up to a8888ef5 by a reader who wrote none of them. Nothing was compiled, so no mutation was run.

| change | verdict | why |
| --- | --- | --- |
| Seeds are a hash of the sources | As strict | The counts of schedules are the same, and each change to a program gets fresh seeds. A change to `tests/outside` alone keeps the old ones, and the games still draw their own, so not all chance is gone. |
| Each timed lane has its own cores and network | As strict in what it demands | No limit has changed. A cluster has two cores, where it had one and a half, and two unit tests run at once, where 32 did. So CI less often shows by accident what crowded cores do. The script shares out 1, 2, 8 and 32 cores correctly, tried with stubs for the stages. On 32, the three stages of real-time unit tests take turns on two cores, which may make that lane the longest. |
| Rare events are demanded of 16,000 schedules, not 2,000 | As strict for the product, looser as a gauge | Every old seed still runs, and more. An event may now become eight times rarer unnoticed, and sanitized builds, which run a part of the same seeds, make no demand. A miss by chance falls from one in four to one in 40,000. |
| Doomed nodes are chosen from the real placement | Stricter | No test is tried again on the product's answers. Which lists must be served, gone or `lost` is now known beforehand. A placement is drawn again, up to eight times, only if it lacks the scene or a mirror. No test now loses all names, which some did by chance. |
| `history.cc`: a cancel or remove may find its key absent before an earlier one has returned | Looser, by just what O1 now allows | It applies only to the answer `absent`, and only behind cancels that left the key absent or did nothing. Such a call can always be placed right behind the earlier one, so no history passes that is not linearizable in the key's order. Any other call in between restores the old bound. Two stories with mutations guard the edges. |
| `fan_monitor.cc` passes over a CAS of the signature | As strict | That word is in the header and is no stone, and the CAS is new. |
| `caller.cc` passes over the names of the quotes, `plan.cc` adds quoters, `world.cc` adds two words | As strict | The new lists have a judge of their own. The plan's earlier draws are the same. The words follow the layout. |
| `auction.cc`, `claims.cc`, the games | Stricter | The value in `self` is now judged, and so is what a fill leaves. |
| `tests/disk/format_test.cc` | Stricter | Sixteen saves, each on what a cut has left of the last. The test picks between the two files as `Archive::read` does, but with a copy of that loop. |
| `tests/disk/log_test.cc` | Stricter | Three unreadable places for one. That an unreadable file is not called damaged is the fix. |
| `tests/disk/restart_test.cc` | As strict, for a new rule | Another cluster, node or machine is now refused, and each case is kept. The case of another address is gone with that input. Half of the durable schedules now move their nodes. |
| `test_disks.py` | Stricter | Both options are refused, and the advice must not be to give up data. |
| `test_outcomes.py` | As strict | The wrapper follows the new signature. Without the drop the count would be 1. |
| The known issue of a killed `down --save` is removed | As strict | Its successors in `test_cut_short.py` must pass, and kill at chosen moments. None kills while only some nodes have stopped, which the old one aimed at. In four tries of the old scene seven or eight had ended by then, and each second run succeeded. |
| Mutations | As strict | None is removed. Thirteen follow code that has moved, and take out the same safeguard. |
| `fan_test.cc`, `audit_test.cc`, `backends.cc`, `stall.cc`, `drive.cc`, `footprints_test.cc` | As strict | Code has moved unchanged, or follows new interfaces and the layout. |
