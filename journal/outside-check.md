# Checking the promises from outside

The floor's check and the simulator were written by people who knew the design, and share its blind
spots. [tests/outside](../tests/outside) was written from the documents and the public headers alone.
[docs/promises.md](../docs/promises.md) says what it checks and what it cannot see.

## Choices

**Shared keys, not owned ones.** If each client owns its keys, checking is a table lookup, but two
inserts of one key never race. Here all traders fight over 22,368 keys in seven books, one of them in lanes, mostly within a
window of eight that moves every 2 ms. The window moves so that the updates which dead traders leave
open for ever, and which the judge must keep in mind, do not pile up on a few keys.

**A walk is a look at every key that it passed.** That turns promises 1, 2, 3 and 5 into one question
for each key, and is stricter than the promise: if one walk has seen an insert that is still in flight,
a later one must see it too.

**Nothing is sampled.** The judge sweeps through time and keeps, for each key, only the ways in which
the open calls can still be ordered. It agrees with brute force on 500 random histories, and convicts
28 doctored stories and five doctored real records.

**Regrets.** A client cancels an entry that it has just inserted from remembered links, without reading
it. So half of all inserts are followed by their own trader's cancel, by handle or by key, after 10 µs
to 2 s, and one fault stops half the traders for 0.2 to 1.5 s: the handles show that a slot gets its
next entry after 279 ms at the soonest. In one run of 17 s, 95,079 first cancels came within 150 ms of
their insert, of which 22% found the key gone, and 2,744 came after the slot had been used again.

**Spot checks.** An entry that is hinted and never linked [answers every call but a walk correctly](history-check.md#an-entry-that-is-hinted-and-never-linked),
and here it is soon cancelled. So after each insert and replace its trader walks to that key at once, beside its other calls. With such entries planted
in a scratch build, b2a9522's check passed 2 of 7 short runs that had one. With spot checks it passed none of 6. Those are few runs, and in most
of them the damage also spread, since later inserts link their entries behind the planted one. An entry that is cancelled within that one walk's time can still escape.

**Names are one more list.** Twice a second all traders race to create the same two lists, while they
also call `open` and `names`. Besides each name's history, the judge demands that names and lists pair
off.

**Nodes apart.** Each node runs in a pid namespace of its own, so that nobody can look up whether it has ended, just as
between real machines. `--shared-pids` keeps the nodes that `up` starts instead. Besides crashes, pauses
and partitions, addresses pass from dead nodes to new ones, a paused node's id is taken, all machines but
one die, and one of only two machines crashes while a client is cut off from the other. The fault tests in
`system/` [run their nodes apart](../tests/system/apart.py) in the same way. Without root both use a user
namespace. Where the host refuses that too they warn and share pids, except in CI, where they fail.

**No timed assertions.** While a fault lasts, every other trader must complete five updates and five
batches on each list, and gets two minutes for it. Half of the machine faults end without that demand,
after 10 ms to 3 s, so that the machine comes back in the midst of the repair.

## Runs

On one machine, several clusters ran side by side on cores that other work also used. Nodes had
4 MiB. "Calls" leaves out walks.

| commit | cluster | seconds | faults | calls | entries walked | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 54d82df | namespaces: tcp, etcd, partitions, clock jumps | 1,817 | 794 | 46.0 M | 174 M | 0 |
| 54d82df | 4 clusters on shm | 1,760 | 1,349 | 120.8 M | 241 M | 0 |
| 54d82df | 4 clusters on tcp, 2 of them relaying | 1,618 | 916 | 70.5 M | 179 M | 0 |
| 331f057 | 3 clusters: shm, tcp, namespaces | 858 | 573 | 68.4 M | 238 M | 0 |
| 331f057 | 17 virtual machines, relaying | about 550 | 42 | 4.0 M | 22 M | 0 |
| be8b5ba | 9 clusters: shm, tcp, namespaces; 11 minutes in all | 2,121 | 1,152 | 118.4 M | 306 M | 0 |
| b7c9d2d | 4 clusters: shm, tcp, namespaces; 7 minutes in all | 1,254 | 725 | 74.1 M | 208 M | 0 |
| 466f475 | namespaces: tcp, etcd, partitions, clock jumps | 1,816 | 916 | 72.0 M | 130 M | 0 |
| 466f475 | shm, the embedded directory | 1,820 | 1,464 | 131.3 M | 159 M | 0 |
| 466f475 | tcp, etcd, relaying | 1,821 | 1,031 | 89.0 M | 153 M | 0 |
| 466f475 | 5 clusters: at most 400,000 calls/s; 3 nodes; 8 nodes; 100 µs; relaying in namespaces | 1,729 | 1,105 | 170.6 M | 247 M | 0 |
| 466f475 | 17 virtual machines, relaying | 442 | 34 + 264 | 1.5 M | 4 M | 0 |

Seconds are summed over a row's clusters. The first rows had 10 cores, be8b5ba and b7c9d2d 16, and
466f475 six for each row. Runs at e64f424 and da467a6 were cut short by newer commits, after 1,183 and
662 faults; their records showed no violation.

Regrets, lanes and names are in the runs from 466f475 on. Those held 66 M cancels within 150 ms of the
same trader's insert, and 157,000 calls of `create`, of which only 3 ended `unknown`.

Of the virtual machines, 16 took the faults. At 466f475 these were 13 losses of power, 9 of them on
members of etcd, 6 freezes, 14 partitions, and one machine destroyed and replaced 46 s later. They came
on a timetable, at least 4 s apart. The other 264 struck the traders, which all ran on the 17th, since
the judge needs one clock. At 331f057 the clocks also jumped, 7 times by 400 days. Holding a trader
until all slots had been reused took 316 s there, so that run was stopped by hand, then read and
judged, and `--cluster` now leaves that fault out.

## What it found

One bug, in CI's short form at f1bf1bb (`--fill --lose --seed 3297205227`). Seconds after two machines
were lost, a trader aborted on an assertion in the search, which had found its start marked while it
read ahead. e64f424 mends it. The seed has passed at each later commit above, which proves little, since a
seed fixes the faults but not the timing; 6548da0 adds a test that replays.

One false claim. The header called `names` linearizable. When the check first held it to that, it failed
within 12 s and without any fault: `names` showed a list, but not another that had been created before
that one was begun. While one client created 4,096 lists in a row, 155 of another's 316 answers were
like that. Reading until two readings agree could go on for ever while lists are being created, so
390a4fb withdraws the claim and leaves the code. The check now holds `names` to the rules of a walk.

The rare faults that the simulator found in the same hour were there during these runs, and this check
saw none of them. Nor did it notice, in 34 s and 1.4 M young cancels, a build without the safeguard of
rule H3. That race needs a reused slot whose new entry has the same successor as the old.

## False alarms

- The very first run reported a dead trader, and 18,578 answers of `lost`. Both were the check's own
  doing. The trader, stopped at the time, died of a SIGHUP when the shell that had launched the run
  left; the same seed did so again, and passed once launched with `setsid`. And the check, in clearing
  up, killed the nodes before the traders, which rightly recorded the loss.
- Filling the memory by sending as many inserts as there are slots did not end within 100 s. Once memory
  is full, each `full` takes tens to hundreds of milliseconds. The check now stops at the first.

## What it missed at 7bea43d

A review of that commit found three faults in what surrounds the list. Each breaks a promise that this
check claimed to cover, and 4,516 injected faults had shown none of them. The judge was not to blame:
given the right fault, it convicts the old program unchanged. The check never set the scene.

**A new node at a dead node's address lost acknowledged entries.** The check always restarted a node
under its own id, so an address never passed to another node. On the virtual machines, the one machine
that was replaced also took its predecessor's id. `reuse_addresses` now ends a machine for good and
starts nodes with new ids at its addresses, and `swap_addresses` brings two machines back at each
other's. `take_id_of_paused_node` is the converse: one id, and two processes.

**The last machine served nothing.** There were two reasons for missing it. The check demanded updates
from every trader while a fault lasted, so it used only faults after which two machines were left. The
one test of a lone survivor was in `tests/system`, where all processes shared their pids, and the client
learnt of the death from `/proc`. So did the clients in this check, even in its network namespaces. Now
every node has a pid namespace of its own, and `leave_one_machine` demands walks and a dump of the
survivor. That old test also only walked, and only a list that had never shrunk, so it could not see that
`find` tried to finish a half-done merge of index pages, which is a write.

**One cut-off client stripped homes of their mirror.** `cut_one_link` made such a cut, but among four
machines, where the copy could be rebuilt on another. And the check waited for every mirror before each
fault, so no crash ever came during a cut. It now also runs on two machines, where
`cut_client_then_crash` watches the mirrors during the cut and kills the other machine before it heals.

What the three have in common is that the faults were chosen from the documents' happy case: four
machines, fixed addresses, one host. The smallest cluster that the documents allow, and each operation
that they offer an operator, deserve faults of their own.

Every new fault and test was run against the program of 7bea43d first:

| fault or test | at 7bea43d |
| --- | --- |
| `reuse_addresses` | Traders got `lost` 4 s after the new node started. |
| `swap_addresses` | Passed, in both of two runs. The system test below is the sharper one. |
| `leave_one_machine` | No trader walked every list within two minutes. |
| `cut_client_then_crash` | Homes were without a mirror 1.5 s after the cut. |
| `test_addresses.py`, reuse and swap | All 10 failed: the dead node showed as up. |
| `test_addresses.py`, a paused node's id is taken | All 4 failed: the old node never exited. In two of them a janitor aborted on an entry that was not intact. |
| `test_last_machine.py`, reads and a dump | With shared pids, a `find` was `unavailable` in 4 runs of 5. With nodes apart, a walk or a `find` was in 4 of 5. |
| `test_last_machine.py`, paused machines and no janitor | Both failed: the walk was `unavailable`. |
| `test_one_sided_cuts.py` | All 6 with two machines failed, with 1 to 14 of 14 homes unmirrored. All 6 with three passed. |

A half-done merge is rare when one waits for a node's death to cause it. The test instead kills 120
shells, each at a random point of filling and thinning its own list, while the janitors are stopped.

**How nodes get their own pids.** `up` starts its nodes as ordinary children, and an option for the sake
of tests would be the wrong thing to add to it. So the tests let `up` found the cluster, and then replace
its nodes, a machine at a time, with `farlist node` under `unshare`. That costs 2.5 s for three machines.
Each such node has the pid 1, so the tests find the pid to signal through `unshare`, and not in `status`.
`floor` injects faults only into processes that it or `up` started, so its tests still share pids.

Running nodes apart showed one more fault at once. On shm, a second `farlist node` under a running node's
id was refused, but `status` then showed the running node as down for good, with 10 of 14 homes unmirrored.
With shared pids the refusal came earlier, from `/proc`, and did no harm. 7227924 mends it.

Two of the new tests were wrong at first. One cut off a janitor that had started after two others and sent
nothing, so the cut dropped no packet; that janitor now starts alone. The other demanded updates with two
of four machines away, where the two survivors had room for 16 of 21 homes; it now demands every entry
while they are away, and updates once they are back.

## After the carried fans (5 January 2027)

Somebody who had written none of the code ran the check with fresh seeds. Its traders fight over fixed keys and never append, so they lay few
fans. The checker therefore also wrote a trader that appends at a moving price, and a judge for it, which convicted doctored records. Those two
are not in the repository yet. The runs had Unix nanoseconds, extreme prices, links of up to 10 ms, 336 homes, partitions, and `retire`, `accept`
and `dump --partial` under load.

| commit | runs | faults | calls | entries walked |
| --- | --- | --- | --- | --- |
| 296e7b6 | 16 | 279 | 70 million | 391 million |
| 3f8b66b | 11 | 180 | 46 million | 243 million |
| 0071210, by a second person | 4 | 92 | 25 million | |

No answer was wrong, and no entry was lost. **But memory leaked.** With a link of 10 ms, after appending traders had exited without `settle`,
up to four fans and two marked slots were still not back after 136 s of rest. [That is mended](deadlines.md#searches-that-began-again-for-ever). One loss of all machines but one took 18 s, and not the usual 4 to 7.

## Day books

The check knew nothing of `clear`, `drop`, accounts, the sums, cursors, rushes or the C interface. Rushes and clears could have gone into the seven lasting books. But a trader that is killed in one leaves
a thousand updates in doubt for ever. Each would excuse a later loss, and widen the judge's search. So they go into lists that last for a second, and each such *life* is judged by itself.

| call | how it is judged |
| --- | --- |
| `clear` | It may cancel its account's keys at any time, and more than once. If it succeeds, each was absent at some instant. |
| `drop` | It names no life, so [that is worked out from the times](../tests/outside/lives.h). From then on it is a clear that never ends. After its answer, nothing may be served. |
| `count`, `depth` and the number of a `clear` | [Within bounds](../tests/outside/census.h), which are exact if no update overlaps. |
| one client's calls for one key | None is placed before that client's earlier updates. |

Its first full run convicted a `clear` that had cancelled entries, and was then told `no_such_list` because of a drop. The header said that nothing had changed. Nothing is lost by that, so the header was corrected.

With one seed over TCP, a run of every fault took 123 s before and 127 s after, once each on a crowded host. Orderly restarts, `retire` and `recover` take 20 to 35 s each, so only runs with `--seconds` have them.
`clear *` is left out, since one that is never answered would cloud every list.

## Games

**The problem.** The traders make only plain calls. Their judge searches each key's history alone, which cannot see a batch that is done in part, and a search over several keys would explode.

**The choice.** Shells play four games beside the traders (`check.py --games`), on lists of their own. Each game is made so that the truth can be worked out without a search.

| game | how it is judged | promises |
| --- | --- | --- |
| keys | Each key is written once, so every sighting narrows the time at which its batch took effect. | P134 to P136, P140 |
| changes | An update that began after a token was given, and ended before `changed` began, must be named. | P141 |
| fills | Every fill goes `into` a list, under a tag of its call. Each order's shares must add up, even if a matcher died. | P146, P112 |
| bank | All updates only carry quantities among three lists, so every `look` must find the same total. | P147, P134 |

The shells have deadlines from 10 ms to 2 s, and are paused and killed twice a second. No judge has a limit of time, so a crowded host cannot make one fail.
They are shells, and no C++, since that also tries the commands, and a few thousand calls a second are enough to meet the faults. So one client's takes never share a sweep here: `sim/sweep_call_test.cc` has that.

**What was wrong at first.** The judge of keys let a batch in doubt take effect between two final walks, and so passed half a batch. Its own doctored transcripts showed that. And the traders took the games' lists for garbage among the names.

## Waits

**The problem.** The check demanded only that the others make progress within two minutes. The brief's aim is a lock holder's 50 ms, and the scripts that had timed that were not in the repository.

**The choice.** `check.py --waits` times the same traders' records, so the answers are judged as ever. One fault strikes at a time, for 3 s. Its *spell* lasts until every home is mirrored and every trader updates again, and 2 s more. One spell in each round has no fault, as a control.
Beside a struck client or janitor, no call of another trader may fail or take over 50 ms, or 250 with disks. Beside a struck machine the limit is 1 s. These are the limits of [the first such record](promise-checks.md#the-waits).
A sleeper on each core shows how late the host was, which excuses nothing. Walks of over 64 entries, the catalogue and the day books are not timed. CI does not run it, since it needs quiet cores.

**What we had not expected.** On TCP a polling node takes two thirds of a core even at 2,000 calls a second. Five nodes and seven traders then fill six cores, and miss 50 ms without any fault.
