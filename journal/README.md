# The journal

One file for each decision: the problem, what was tried and with what figures, and where we guessed wrong.
The commits between 3f60caa and 0020fc8 that the documents name, such as 2a3a093, are no longer in the history. 0020fc8 holds them all. Nor are those between 5597d8c1, which is 0.2.0, and 1b958140, which holds them.

| | |
| --- | --- |
| [open](open.md) | Untried leads, narrow promises, missed aims and weak tests |
| [promise-checks](promise-checks.md) | Each check against the list of promises, the failing ones too |
| [changed-tests](changed-tests.md) | Tests that were changed beside the fixes, and whether they are as strict |
| [baseline](baseline.md) | The first whole version, which later ones are measured against |
| [first-design-figures](first-design-figures.md), [lanes-at-scale](lanes-at-scale.md) | What the first design did on one machine, with its rivals, and on up to 200 |
| [second-design-figures](second-design-figures.md) | The second design against the first, and every timed failover |
| [prototype-figures](prototype-figures.md) | The cheaper update, the carried fans and the upkeep in bulk, against 3f60caa |
| [figures-before-witnesses](figures-before-witnesses.md) | One machine at 2a3a093, also in overload, and what the next fixes cost |
| [published-figures](published-figures.md) | The manual's figures at fd1e5ee, beside 45e9a01 |
| [release-figures](release-figures.md) | Every run behind the manual's figures: 0.3.0 against 0.2.0, its targets, and where it is worse |
| [gains](gains.md) | What each change of 0.3.0 gained by itself |
| [thousand-nodes](thousand-nodes.md) | 1,000 nodes on TCP with etcd, on one machine |
| [pointers](pointers.md) | What goes into one word |
| [mirrored-cas](mirrored-cas.md) | Changing a word on two machines, without waiting for anyone |
| [batches](batches.md) | Many keys at one moment: slips, ranks, and a check of atomicity |
| [post](post.md) | Post-only orders, and why a walk of the other side is not enough |
| [sweeps](sweeps.md) | Many fills in one batch, with their records |
| [looks](looks.md) | The first levels without half a batch |
| [spares](spares.md) | Filling and reducing orders in full memory |
| [changed](changed.md) | Which lists have changed: footprints against stamps |
| [symbols](symbols.md) | Fitting the signs of real symbols into a list's name |
| [outcomes](outcomes.md) | Taking shares, signing a mark, and keeping the evidence of an `unknown` |
| [reclamation](reclamation.md) | Expiring eras, against epochs and hazard pointers |
| [sweep](sweep.md) | Notes of what has changed, and a budget of bytes |
| [slots](slots.md) | Claims without free lists, and where entries are put |
| [failover](failover.md) | Who repairs a home, and how the others find out |
| [wrong-suspicions](wrong-suspicions.md) | Telling a node that waits for a core from one that has stopped |
| [standby](standby.md) | Serving at once after a failure, and copying later |
| [placement](placement.md) | One planner and one commit, and when homes are made |
| [bulk](bulk.md) | Making, renewing and filling many homes at once on a slow network |
| [counters](counters.md) | Epochs that wrap, and homes that would not stop moving |
| [paused-repairers](paused-repairers.md) | Why no call waits for a repairer or mover that pauses, and why the seal is still there |
| [exchanging-machines](exchanging-machines.md) | Machines exchanged in random orders, and the one order that costs standbys |
| [roll-call](roll-call.md) | Knowing that a machine is gone, without sharing its host |
| [forgetting](forgetting.md) | Seats that have ended, and ledgers that outlive a stop |
| [witnesses](witnesses.md) | Nodes and an etcd that go back in time: leases, the council, and who votes |
| [votes-on-disk](votes-on-disk.md) | A log that follows the ledger, so that a reboot is only a crash |
| [recover-from-disks](recover-from-disks.md) | A resumed node proves itself without etcd, and is then one that has paused |
| [secret-and-shutdown](secret-and-shutdown.md) | Two secrets in one file, and the error `disconnected` |
| [lists-on-disk](lists-on-disk.md) | A log of changed words, and a node that resumes as if it had paused |
| [held-replies](held-replies.md) | No reply leaves a node before its witnesses have heard of it |
| [cheap-votes](cheap-votes.md) | Where a held round trip goes. Votes have their own threads, and overlap |
| [desks](desks.md) | What limits TCP flat out. Several serving threads, and votes in bulk |
| [errands](errands.md) | Where the cores go flat out on TCP with etcd, and votes on the thread that polls anyway |
| [starved-hosts](starved-hosts.md) | Why threads do not rest from polling, and what else may collapse a starved cluster |
| [operators](operators.md) | Advice that is safe to follow: retiring a node, and the way back from a lost home |
| [libcurl](libcurl.md) | Why the client of etcd does not use it |
| [accepting](accepting.md) | Mending the lists before a stale copy serves, and what cannot come back |
| [data-path](data-path.md) | The second data path: what it saves, and why its rates still fall short |
| [update-cost](update-cost.md) | Counting an update's instructions, saving a third of them, and prefetching a cold turn |
| [admission](admission.md) | When a call begins, so that overload does not collapse |
| [hints](hints.md) | The index: four round trips wherever the key falls |
| [index-pages](index-pages.md) | Keeping pages of the index free for as long as slots are |
| [young-orders](young-orders.md) | Cancelling by what the insert saw |
| [unlinking](unlinking.md) | Mass cancels and busy lists on a slow link |
| [runs](runs.md) | Reading a run of marked entries in bulk, and unlinking it once |
| [fills](fills.md) | `first`, its cancel and `take` at a busy front |
| [hot-spot](hot-spot.md) | Everybody at the best price: backoff and lanes, both since removed |
| [stones](stones.md) | The same, solved by dummy nodes; the head of a list; clients that starve |
| [walks](walks.md) | How much a walk reads at once, and how it gets through a busy list |
| [calls that fail without a fault](calls-without-a-fault.md) | Their causes, and why many walks on a narrow link still fail |
| [walks in patches](walks-in-patches.md) | How a walk withstands churn and slow machines, and why it has a cursor |
| [eager walks](eager-walks.md) | Where a walk's time goes on a slow network, and why it does not wait for whole steps there |
| [crawling walks](crawling-walks.md) | Why a few walks of the busiest lists took seconds, and what still keeps checkers from their rate |
| [carried-fans](carried-fans.md) | The crowd at a new best price; fans for long keys |
| [deadlines](deadlines.md) | Calls that overstayed, and slots that only looked leaked |
| [names](names.md) | The catalogue of lists |
| [drop](drop.md) | Dropping and clearing lists, and keeping a dropped list's holder from the next with its id |
| [csv](csv.md) | Traces as spreadsheets save them |
| [directory](directory.md) | The embedded directory, and etcd |
| [digests](digests.md) | Cheap connects for etcd, and a quick `status` |
| [recover](recover.md) | Rebuilding a lost etcd from the nodes, with a machine down |
| [shutdown](shutdown.md) | Stopping all updates for a last dump, and using a cluster's name again |
| [health](health.md) | Healthy, at risk or failing: how janitors, etcd and dead machines are seen |
| [shm-transport](shm-transport.md), [tcp-transport](tcp-transport.md) | The two ways to a node |
| [tls](tls.md) | Who is at the other end: identities, encryption, floods and versions |
| [waiting](waiting.md) | Spinning, yielding and sleeping |
| [crowded-cores](crowded-cores.md) | 1,200 processes on one machine, and why that target is missed |
| [cache-misses](cache-misses.md) | Where the time goes below the list, and which waiting rules are needed |
| [many-machines](many-machines.md) | What saturates on a real network, and the relay |
| [packing](packing.md) | Making messages between machines smaller |
| [parcels](parcels.md) | Packing from end to end, so that relays only copy |
| [relay-round-trip](relay-round-trip.md) | Where a relayed round trip goes, and the rivals of the grid |
| [relay-on-demand](relay-on-demand.md) | Going directly until a machine's packets run short |
| [rehearsal](rehearsal.md) | Standing in for a slow network on one machine, and tracing round trips from outside |
| [wind-tunnel](wind-tunnel.md) | What replaced it: a floor in virtual time, in strides and on threads; why one seed gave two results; a quicker `merge` |
| [heat](heat.md) | Why the floor collapsed on separate machines, and the first cures, with spines |
| [trains](trains.md) | Rushes into one list and mass cancels, and what each mend gained |
| [spines](spines.md) | Why a slump feeds itself, what each cure gained, and the runs on 64 and 200 machines |
| [slow-machines](slow-machines.md) | How one slow machine used up everybody's fans, and the whole floor on 200 machines |
| [slow-nodes](slow-nodes.md) | Shunning a machine that lags, and moving its copies, votes and duty away |
| [waits-at-a-freeze](waits-at-a-freeze.md) | What a freeze on TCP costs, step by step |
| [load-by-node](load-by-node.md) | Why homes are not balanced by their traffic |
| [filling-at-scale](filling-at-scale.md) | Why 200 machines could not fill their lists |
| [where-the-time-goes](where-the-time-goes.md) | Computing, sending and waiting on 64 machines, beside the limit, and two runs on 200 that never traded |
| [two-hundred-machines](two-hundred-machines.md) | The whole floor on 200 machines with 0.3.0: every run, where the time went, and homes left with one copy |
| [crowds](crowds.md) | Foreseeing crowds, the memory that fans need, and runs on 64 and 200 machines |
| [signposts](signposts.md) | Hints for a crowd's small fans, and why a cold start still fails some calls |
| [counted-crowds](counted-crowds.md) | Guests, posts and carriers that go ahead, which replaced the paver and the signposts |
| [blocks](blocks.md) | A list in blocks: half the round trips, more bytes, and rejected |
| [shifts](shifts.md) | Where 32 cores go, and gateways that take turns; not shipped |
| [one-machine-again](one-machine-again.md) | Two regressions, spinning for prompt replies, and two more kinds of shifts that were not shipped |
| [rejected-crowd-cures](rejected-crowd-cures.md) | An inbox, trays and help for losers, and why fans stay |
| [signatures](signatures.md) | Signing a removal without a slot: rights and reservations |
| [least-update](least-update.md) | The least that an update needs, what each saving gained, and why a cancel takes 1.6 round trips |
| [real-flow](real-flow.md) | Why orders that outbid each other were dear, ladders, and a sketch that did not pay |
| [update-cost-again](update-cost-again.md) | An eighth fewer instructions, prefetching that gained nothing, the storm's longest wait, and how far the US options market is |
| [simulator](simulator.md) | How it works, and every bug that it found |
| [witnesses-simulator](witnesses-simulator.md) | The leases and the council under restored nodes and an old etcd |
| [history-check](history-check.md), [outside-check](outside-check.md) | Checking the answers, from inside and from outside |
| [overload](overload.md) | The hunt for a violation whose report was lost |
| [one-host](one-host.md) | Other users, containers and floods: what was assumed of folders, pids, clocks and addresses |
| [strangers](strangers.md) | Bounding what arrives from a dead node's address, from etcd and at the port for metrics |
| [surroundings](surroundings.md) | CPU quotas, set-ups of etcd and OpenSSL, and the packages |
| [rivals](rivals.md) | Redis, Valkey, and a lock for each list |
| [bulk](bulk.md) | `status`, `check`, `dump` and `restore` of a large cluster |
| [library](library.md) | The public surface |
| [event-loops](event-loops.md) | A descriptor for epoll, and one form of a call for C, Python and the shell |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes since 2bcad9a cost together |
| [log](log.md) | A log that never makes anybody wait |
| [build](build.md) | What g++ 12 miscompiles, and what debug information costs |
| [fresh-debian](fresh-debian.md) | A fresh clone, the installed package under systemd, and the upgrade from 0.2.0 |
| [ci-time](ci-time.md) | From 43 minutes to 24: units, lanes and reserved cores |

## Bugs

One file for each: how it showed, its cause, the fix, what that cost, and its test.

- [Seventeen filling homes stopped all standbys, drains and relief](bugs/filling-homes-stop-the-upkeep.md)
- [The same code got different verdicts from CI](bugs/chance-in-ci.md)
- [A list that had answered `no_such_list` came back from a fallback](bugs/dropped-list-comes-back.md)
- [Clients stayed on direct connections that their own traffic had filled](bugs/direct-on-a-full-link.md)
- [`accept` took one late reply for an answer](bugs/accept-gives-up-at-a-late-reply.md)
- [Abandoned fans jammed a busy list's front](bugs/abandoned-fans.md)
- [Clients of 0.3.0 were admitted beside newer ones](bugs/old-clients-were-admitted.md)
- [A fan that was claimed before `accept` could be laid after it](bugs/fan-claimed-before-accept.md)
- [Four stories fail with some seeds since the fixes of moves and of abandoned fans](bugs/slower-tails-of-four-stories.md)
- [An accepted copy admitted attempts that its home had shut out](bugs/accepted-copy-admits-old-attempts.md)
- [`recover` and `status` advised giving up data that whole logs had](bugs/advice-gives-up-whole-logs.md)
- [An answer rested on a fill that was only planned](bugs/answer-rested-on-a-planned-fill.md)
- [An order that was only moved was passed](bugs/moved-order-was-passed.md)
- [`accept --last-copy` damaged lists, and named none](bugs/accepted-copy-damages-lists.md)
- [A space in `--advertise` stopped a cluster for good](bugs/advertised-space.md)
- [A home went on alone after its other node had answered the roll call](bugs/alone-after-an-answered-roll-call.md)
- [One amended order kept a distant client from reading or dropping its list](bugs/amended-order-outran-reads.md)
- [`changed` could hide a drop from clients that took turns](bugs/changed-after-another-client.md)
- [`changed` named nothing for a token that was damaged, or from before a restore](bugs/token-of-another-history.md)
- [`changed` still hid a drop from a new shell, and from a client with a token of the same era](bugs/token-of-another-client.md)
- [Copies of two partners' disks lost their homes](bugs/copied-votes-end-partners.md)
- [A copy of a node put its old witnesses back into the record](bugs/copy-undoes-a-change-of-witnesses.md)
- [A create failed beside a long drop of its name](bugs/create-beside-a-long-drop.md)
- [A node that knew itself outrun went on voting](bugs/outrun-nodes-voted.md)
- [A crash on a clone was taken for the node's own, even with a vmclock](bugs/crash-on-a-clone.md)
- [Restarted nodes vouched for a machine that had been loaded with them](bugs/heirs-inherit-a-reload.md)
- [A node exited if etcd went away during its start](bugs/node-exits-if-etcd-fails-during-its-start.md)
- [A retired node went on answering, with the votes of retired witnesses](bugs/retired-witnesses-vote.md)
- [The sweep read a list without an index once for each slot](bugs/sweep-read-a-list-for-each-slot.md)
- [Of thousands of clears or drops that were made at once, many failed](bugs/thousands-of-clears.md)
- [Passing clients, or a paused node, filled /dev/shm until nobody could connect](bugs/areas-fill-dev-shm.md)
- [An asyncio gateway hung as it exited](bugs/asyncio-close-hangs.md)
- [Asyncio calls took effect long after their deadline](bugs/asyncio-late-calls.md)
- [One long batch put an asyncio client's calls in line for good](bugs/asyncio-line-feeds-itself.md)
- [Asyncio refused cancels behind a healthy batch](bugs/asyncio-refuses-behind-a-batch.md)
- [An exception from a signal's handler stranded the calls behind a long batch](bugs/asyncio-stranded-behind-a-batch.md)
- [A backup of etcd from before the last `init` could end every node](bugs/backup-of-an-earlier-cluster.md)
- [A bad disk stopped a node that needs none](bugs/bad-disk-stops-the-beats.md)
- [`up` gave up while it was making headway](bugs/bootstrap-tries.md)
- [A home was born lost](bugs/born-lost.md)
- [An unused home waited for ever for regions that were reserved for it](bugs/unused-home-without-a-spare.md)
- [A full or closed stderr left the cluster closed, and ended `metrics`](bugs/broken-streams.md)
- [With a long deadline, a burst of calls could stall for good](bugs/burst-with-a-long-deadline.md)
- [A node that stalled in bursts was failed over in each of them](bugs/bursty-neighbour.md)
- [In C a walk lost its place on an error](bugs/c-advance-after-an-error.md)
- [In C `resolved` named another call](bugs/c-resolved-kind.md)
- [A global client's call after `main` crashed if etcd wanted TLS](bugs/call-after-main-crashes.md)
- [Inserts, cancels and `settle` overstayed their deadline](bugs/calls-past-their-deadline.md)
- [A client that was polled once in each tick refused calls on an idle cluster](bugs/calls-refused-between-ticks.md)
- [A task that kept making a failing call never let `poll` return](bugs/calls-that-never-wait.md)
- [A call with the blank word overstayed its deadline](bugs/blank-word-overstayed.md)
- [The sweep never settled a head of the catalogue](bugs/head-of-the-catalogue-unsettled.md)
- [The history's checker tried every order of updates that change nothing](bugs/checker-tried-every-order.md)
- [Calls waited for etcd although their home could serve](bugs/calls-wait-for-etcd.md)
- [Under asyncio a cancel overtook the batch that inserts its order](bugs/cancel-overtakes-batch.md)
- [A cancel overtook the insert that it was made behind](bugs/cancel-overtakes-its-insert.md)
- [When memory was full, cancels failed and made no room](bugs/cancels-waited-for-memory.md)
- [A CAS behind a long queue kept its call far beyond the deadline](bugs/cas-behind-a-queue.md)
- [A client lost a guarded etcd for good once it could not find its certificates](bugs/certificates-read-again.md)
- [A call was charged for what its task had done before it](bugs/charged-for-earlier-work.md)
- [`check` passed a list that was broken for good, while other lists traded](bugs/check-and-a-reused-target.md)
- [`check` called a damaged cluster sound](bugs/check-passes.md)
- [The sweep missed a claim that was on the mirror alone](bugs/claim-on-the-mirror-alone.md)
- [A clear of all lists cleared none if one name could not be read](bugs/clear-all-needed-every-name.md)
- [A clear did a part of its work, and answered that nothing had changed](bugs/clear-hid-its-part.md)
- [Many clears at once collapsed](bugs/clears-bypassed-admission.md)
- [On shm, a client whose clock was behind the host's went deaf](bugs/clock-behind-the-hosts.md)
- [Closing a Python client lost the outcome of another thread's batch](bugs/close-cuts-a-batch.md)
- [A program with a closed output printed over the cluster](bugs/closed-streams.md)
- [With durable nodes, `init` kept failing after its cause was mended](bugs/init-fails-for-good-with-disks.md)
- [`up --durable` started added nodes on the wrong data folder](bugs/up-forgets-added-nodes.md)
- [A plain `down` or `up` deleted a durable cluster, and a power cut brought a discarded one back](bugs/folder-says-too-late.md)
- [Another user, or the host's rules on namespaces, kept a cluster of `up --durable` stopped](bugs/up-could-not-come-back.md)
- [`recover` made a trading cluster pass for half restored](bugs/recover-revives-a-restore.md)
- [`recover` forgot a closure, or that a cluster was durable](bugs/recover-revives-old-settings.md)
- [Another user could keep a durable node from starting](bugs/stranger-locks-the-data-folder.md)
- [Silent callers used up a node's open files](bugs/stranger-uses-up-the-files.md)
- [A command went on in the next cluster of its name](bugs/command-meets-a-successor.md)
- [`connect` gave the council one try, and blamed it for a lack of files](bugs/connect-tried-once.md)
- [`up` or `down` in a copy of a cluster's folder destroyed the original](bugs/copied-folder-takes-the-memory.md)
- [`create` is `unavailable` while a long list of that name is being dropped](bugs/create-beside-a-long-drop.md)
- [`create` with `exist_ok` raised `NoSuchList`](bugs/create-meets-a-drop.md)
- [Racing creates starved each other of the last slots](bugs/creates-starved-each-other.md)
- [A damaged list ended every process that met it](bugs/damaged-lists.md)
- [SIGTERM did not end a durable node at once](bugs/durable-node-slow-to-stop.md)
- [A dead machine was seated again, and could not be retired](bugs/dead-machine-seated-again.md)
- [A process crashed as it detached a thread that was just ending](bugs/detached-while-ending.md)
- [A client that is far from the cluster was not served](bugs/distant-client.md)
- [A doomed or dropped list meant different things to different calls](bugs/doom-meant-different-things.md)
- [A dump left its draft behind, and `restore` blamed the cluster's size](bugs/drafts-and-room.md)
- [A refused `drain` made a node refuse the true etcd](bugs/drain-forks-an-old-etcd.md)
- [A drained or superseded node was given regions again](bugs/drained-again.md)
- [A drop destroyed the rest of a damaged list, and never ended](bugs/drop-after-a-loss.md)
- [A drop doomed a list that it could not check](bugs/drop-doomed-an-unchecked-list.md)
- [After a loss, a dropped list's name was unusable, and a rescue revived the list](bugs/dropped-name-beside-a-lost-one.md)
- [A rescue took lists on trust, and so brought dropped ones back](bugs/rescue-on-trust.md)
- [`replay` dropped accounts, and endless input ended in `bad_alloc`](bugs/replay-drops-accounts.md)
- [A shell's command cost more the more were in flight](bugs/shell-cost-grows-with-flight.md)
- [Three wrong assumptions, of etcd and of locked memory](bugs/assumptions-of-etcd-and-locked-memory.md)
- [The last machine served no dump beside a slow etcd](bugs/dump-beside-a-slow-etcd.md)
- [A dump over a narrow link failed, or left out sound lists](bugs/dump-on-a-narrow-link.md)
- [A save that was killed while it stopped the nodes could not be run again](bugs/save-killed-while-stopping.md)
- [One lost list kept `dump` from saving the others](bugs/dump-with-a-lost-home.md)
- [The embedded directory never dropped a last machine's links](bugs/embedded-directory-keeps-links.md)
- [A home lost both copies in its 4,194,304th epoch](bugs/epoch-wrap.md)
- [The era could go back, and memory was then reused at once](bugs/era-going-back.md)
- [While the era's home had no room for a mirror, reuse stopped everywhere](bugs/era-home-without-mirror.md)
- [A client could not follow the era into a home that it had not heard of](bugs/era-in-an-unknown-home.md)
- [The era of an unproven copy could miss its leap](bugs/era-misses-its-leap.md)
- [Reuse still stopped if no region at all was left for the era's home](bugs/era-on-one-copy.md)
- [`status` estimated 300 entries as 254](bugs/estimated-counts.md)
- [A member of etcd with an empty or an old disk was believed](bugs/etcd-old-or-empty-disk.md)
- [One member of etcd that was rebuilt from a backup shut out the sound ones](bugs/etcd-rebuilt-member.md)
- [The example gateways never ended after `down`](bugs/examples-resolve-for-ever.md)
- [Exchanging a machine by the manual cost standbys in nearly full memory](bugs/exchange-when-nearly-full.md)
- [After a machine is exchanged, the cluster lacked room](bugs/exchanged-machine.md)
- [A program could crash as it exited, if etcd wanted TLS](bugs/exit-during-a-handshake.md)
- [A node crashed if its memory was put back, but not its kernel](bugs/event-of-a-later-connection.md)
- [A failed read passed for damage](bugs/failed-read-passed-for-damage.md)
- [A full disk stopped the chronicle, and `status` said healthy](bugs/full-disk-stops-the-chronicle.md)
- [A pause, a new process under the paused node's id, and one crash lost every home](bugs/fallbacks-and-a-new-process.md)
- [`check` called memory leaked that nobody had swept yet](bugs/false-leaks.md)
- [A fan of a dropped list was retired with an unmarked stone](bugs/fan-retired-unmarked.md)
- [A fan was reused while another home still served its readers](bugs/fans-reused-early.md)
- [A filling home stayed unavailable although a region had been prepared for it](bugs/filling-home-without-a-spare.md)
- [One client's finds of one key went back in time](bugs/finds-went-back-in-time.md)
- [`first` never ended behind a queue that a faster client kept](bugs/first-behind-a-queue.md)
- [`first` and `depth` fail behind cancels that outrun their unlinks](bugs/first-behind-cancels.md)
- [Takes starve behind oldest-first cancels](bugs/takes-behind-cancels.md)
- [Bulk work left stretches that other clients could not pass in time](bugs/bulk-work-leaves-long-stretches.md)
- [`floor` stalled while its stderr was a full pipe](bugs/floor-full-stderr.md)
- [`floor` reported `lost` for a list that was only out of reach](bugs/floor-lost-for-unavailable.md)
- [The floor's gateways repeated updates that were in doubt](bugs/floor-repeats-doubts.md)
- [A removal in full memory could not be resolved](bugs/removal-without-a-slot.md)
- [Under overload a cancel was refused behind one racing call](bugs/cancel-behind-a-racing-insert.md)
- [Outcomes were forgotten while a fifth of the slots was free](bugs/forgotten-with-room.md)
- [A forked child could still hang, and an exit could still crash](bugs/fork-and-exit-again.md)
- [A forked child hung in `connect`](bugs/forked-child-hangs.md)
- [A new client took 2 s to connect beside a frozen node](bugs/frozen-entry.md)
- [On shared memory, a paused machine of many nodes cut clients off from the healthy ones](bugs/frozen-nodes-hold-all-blocks.md)
- [An insert said `full` after acknowledged cancels](bugs/full-after-acknowledged-cancels.md)
- [It still did beside a lost home, or with a short deadline](bugs/full-beside-a-loss-or-in-a-hurry.md)
- [A full /dev/shm killed janitors and clients](bugs/full-dev-shm.md)
- [An insert said `full` of memory that was empty and out of reach](bugs/full-from-an-old-search.md)
- [Full machines without margins never used a new one](bugs/full-machines-never-grow.md)
- [A cluster that was full of lists was called healthy](bugs/full-of-lists.md)
- [`full` rested on a hash, and overlooked a slot that its own client had given back](bugs/full-on-a-hash.md)
- [An insert said `full` while its own client gave a slot back](bugs/full-over-a-returned-slot.md)
- [An insert said `full` though slots had been free for seconds](bugs/full-revived-by-samples.md)
- [An insert said full while slots only awaited reuse](bugs/full-though-a-search-saw-retired-slots.md)
- [An insert said `full` though slots had come free behind its search](bugs/full-though-freed-behind-a-search.md)
- [A maker of homes left a gap in an old etcd, and no new client could connect](bugs/gap-in-home-numbers.md)
- [A story blamed a mass cancel for what its own set-up had done](bugs/gaps-in-a-quiet-list.md)
- [A walk could not pass a price that was being appended to](bugs/growing-price.md)
- [A dump kept half of a list that was being dropped](bugs/half-dropped-list-saved.md)
- [Janitors that were cut off kept the duty, or undid the work of a healthy one](bugs/hampered-janitor.md)
- [A new list now and then missed its turn among the homes](bugs/head-in-the-wrong-home.md)
- [A second process took the id of a living node that no home needed](bugs/heir-of-an-unneeded-node.md)
- [A page that its parent lacked slowed every long walk](bugs/hidden-pages.md)
- [Walks whose attempts expired never restored a hint](bugs/hints-never-restored.md)
- [A slow janitor spent every lift's deadline on hints](bugs/hints-outlast-a-lift.md)
- [Under overload, clients hoarded the last free slots and retired them unused](bugs/hoarded-slots.md)
- [Originals acknowledged updates after their ids had passed to clones](bugs/id-passes-before-the-fence.md)
- [An id stood for a list, without its birth or its cluster](bugs/id-stood-for-a-list.md)
- [An idle client's first cancel ended `unknown` on a healthy cluster](bugs/idle-cancel.md)
- [Idle clients could use up a node's descriptors](bugs/idle-relay-links.md)
- [The test of one-sided cuts waited for upkeep that nobody did](bugs/idle-shells-in-a-test.md)
- [After a machine was replaced, the cluster did not come back from `down`](bugs/ids-clash-after-down.md)
- [A whole list was unreadable, because its index needed an unproven home](bugs/index-in-an-unproven-home.md)
- [A second `init` founded a cluster whose catalogue was lost](bugs/init-again.md)
- [A new cluster was refused in an etcd that had been moved](bugs/init-in-a-moved-etcd.md)
- [A file with only an intermediate authority was refused for etcd](bugs/intermediate-authority.md)
- [An interrupted `accept --loss` stopped reuse everywhere](bugs/interrupted-accept-stops-reuse.md)
- [A home whose merge was interrupted got no room for its second copy](bugs/interrupted-merge-gets-no-room.md)
- [A janitor kept busy while homes had no room for a mirror](bugs/janitor-busy-without-room.md)
- [A killed node could not mend its `--machine` before the founding](bugs/killed-node-with-a-wrong-machine.md)
- [A killed `recover` left homes stopped](bugs/killed-recover-stops-homes.md)
- [A janitor that started while most machines were silent exited](bugs/janitor-exits-beside-silent-machines.md)
- [After a mass cancel, the last machine could not dump a list](bugs/last-machine-and-a-mass-cancel.md)
- [Nodes logged to a folder that their next start would not find](bugs/log-beneath-a-mount.md)
- [The last machine never got past a long run of deleted entries or fans](bugs/last-machine-began-each-run-anew.md)
- [No command got the lists out of the last machine once etcd was lost](bugs/last-machine-without-etcd.md)
- [A running cluster of the last release was taken for dead](bugs/last-release-taken-for-dead.md)
- [A late copy overwrote the note of an opened home, which then stayed sealed](bugs/late-copy-spoils-the-note.md)
- [A walk's later batches needed the head's home](bugs/later-batches-needed-the-head.md)
- [A `List` whose home does not exist was `unavailable` for ever](bugs/list-in-a-home-that-does-not-exist.md)
- [The converter from LOBSTER guessed at doubtful messages](bugs/lobster-guesses.md)
- [Any user of the machine could write to the etcd that `up` starts](bugs/local-etcd-open-to-all.md)
- [A client that called `mlockall` took 1 GiB of /dev/shm for good](bugs/locked-client-fills-shm.md)
- [A machine that was long away could no longer stand in](bugs/long-absence.md)
- [A long deadline used up the minute of resolve](bugs/long-deadline-used-up-the-minute.md)
- [The sweep took minutes over a long run of marked entries](bugs/long-marked-run.md)
- [The longest deadline made every call fail](bugs/longest-deadline.md)
- [Inserts that answered `lost` leaked slots for good](bugs/lost-inserts-leak-slots.md)
- [A list that had lost a part used up the memory of all others](bugs/lost-list-eats-memory.md)
- [Some broken lists were never closed, and a whole one could be](bugs/lost-list-never-closed.md)
- [`floor` kept nothing of a run that failed](bugs/lost-report.md)
- [A gateway died in a mass cancel, and calls behind its marked entries were unavailable](bugs/marked-run-blocks-inserts.md)
- [A long run of marked entries stopped every walk](bugs/marked-runs.md)
- [A mass cancel had calls fail without any fault](bugs/mass-cancel-fails-calls.md)
- [Hundreds of calls in a dead gateway's run kept each other from getting past it](bugs/mass-cancel-in-a-run.md)
- [The slots of a dead gateway's mass cancel came back late](bugs/mass-cancel-slots-come-late.md)
- [The sweep cut holes into the index of a nearly full cluster](bugs/merges-cut-holes-into-the-index.md)
- [A home that moved while etcd had gone back cannot be repaired afterwards](bugs/moved-in-an-old-etcd.md)
- [While etcd took no writes, balancing stranded one home after another](bugs/moves-while-etcd-takes-no-writes.md)
- [Balancing left homes unable to fail over without etcd](bugs/moves-without-a-standby.md)
- [A leftover janitor declared the homes of a new cluster lost](bugs/name-reused.md)
- [Beside a lost home, whole lists turned `lost` as memory filled](bugs/names-lose-their-hints.md)
- [After a logout another user could cut the owner off](bugs/names-taken-after-logout.md)
- [The narrow simulator's test ran out of time under the sanitizers](bugs/narrow-schedules-time-out.md)
- [A janitor that had just started counted every node as old](bugs/new-janitor-trusts-new-nodes.md)
- [A janitor took its own work for a new node's slowness, and never gave it a copy](bugs/new-node-taken-for-slow.md)
- [Once the first 63 homes were lost, no slot came free again](bugs/no-word-left-for-the-era.md)
- [Nodes that ran out of open files shut every newcomer out, in silence](bugs/node-out-of-files.md)
- [A node registered in a backup of etcd from when it was stopped](bugs/node-registers-in-an-old-etcd.md)
- [A new or idle process gave homes up on the word of an old etcd](bugs/old-etcd-believed.md)
- [An old disk passed for current beside an older record of its witnesses](bugs/old-record-names-old-witnesses.md)
- [One start under another name or address put a needed log aside](bugs/options-displace-a-log.md)
- [On shared memory a restored etcd was believed](bugs/old-etcd-on-shm.md)
- [A leftover janitor of an earlier version declared the homes of the upgraded cluster lost](bugs/old-leftover.md)
- [Two openers freed each other's copies, and the home was lost](bugs/openers-free-each-others-copies.md)
- [A walk that others outran never ended](bugs/outrun-walks.md)
- [`down` left a cluster's memory if its `.owner` file had a second name](bugs/owner-file-with-two-names.md)
- [A member of etcd with an empty disk showed as healthy](bugs/parted-member-shows-as-up.md)
- [After a hiccup, `dump --partial` left out whole lists, and did not say so](bugs/partial-dump-passes-over-unread-homes.md)
- [A new password file that everybody could read was ignored in silence](bugs/password-file-ignored.md)
- [A pause of one machine, and then the crash of the other, lost every home](bugs/pause-then-crash.md)
- [A paused node served on after its twin's end had been recorded](bugs/paused-original.md)
- [Another process could take the port that a test meant to use again](bugs/ports-of-dead-nodes-in-tests.md)
- [A program could hang as it ended](bugs/programs-that-never-end.md)
- [Python raised no `farlist.Error` for a deadline of NaN](bugs/python-deadline-of-nan.md)
- [Python aborted at exit while a daemon thread was dropping a client](bugs/python-exit.md)
- [Python refused an array of price, time, id and quantity](bugs/python-field-called-quantity.md)
- [Python stored ids as prices, and dropped an account](bugs/python-field-names.md)
- [Python stored a data frame's index as the price](bugs/python-index-as-price.md)
- [The package could not be imported on Python 3.9](bugs/python-3-9.md)
- [A child that was forked beside a line of the log hung](bugs/python-fork-beside-the-log.md)
- [On Python 3.14, sets did not find walked entries](bugs/python-hash-of-an-entry.md)
- [Python raised `TypeError` for a name that cannot be encoded](bugs/python-name-with-a-surrogate.md)
- [Python threads that shared a client waited for many deadlines](bugs/python-turns.md)
- [The simulator's own test could fail by chance](bugs/rare-events-of-the-simulator.md)
- [A client that was polled only now and then failed its calls, and late](bugs/rare-polls.md)
- [`restore` took homes that take no writes for room](bugs/read-only-homes-as-room.md)
- [A rebooted node made an old etcd count by itself](bugs/reboot-makes-old-etcd-count.md)
- [A home stopped if the receiver of its drained copy fell silent](bugs/receiver-of-a-drain.md)
- [`recover` dropped a home's second copy](bugs/recover-drops-the-second-copy.md)
- [`recover` ended living nodes](bugs/recover-ends-living-nodes.md)
- [One lost reply failed `recover`](bugs/recover-loses-a-reply.md)
- [`recover` could not overwrite a backup's long transcripts](bugs/recover-over-long-transcripts.md)
- [`recover` called etcd current while every node refused it](bugs/recover-says-current-unasked.md)
- [On shm, a refused second process cut the running node off for good](bugs/refused-node-on-shm.md)
- [The relays' ordering tests failed on a crowded machine](bugs/relay-tests-on-a-crowded-machine.md)
- [`init` could not remake the last of the first homes](bugs/remade-in-its-own-region.md)
- [A repairer that paused, stuttered or copied in vain held the others up](bugs/repairer-holds-others-up.md)
- [One cut-off client failed homes over again and again](bugs/repeated-failovers.md)
- [`replay` took a last row that was cut off within its value](bugs/replay-cut-row.md)
- [`replay` counted rows as failed that had taken effect](bugs/replay-fails-rows-in-effect.md)
- [`replay` left rows out or misread them, and exited with 0](bugs/replay-guesses.md)
- [`replay` stored a single row of the wrong width shifted](bugs/replay-one-odd-row.md)
- [`replay` refused sound traces, and still misread a split number](bugs/replay-refuses-sound-traces.md)
- [`replay` refused numbered traces that were put end to end](bugs/replay-repeated-header-with-hash.md)
- [`replay` stored the account 12,345 as 12](bugs/replay-splits-accounts.md)
- [`replay` stored shifted values if every row lacked the same cell](bugs/replay-rows-all-short.md)
- [A hangup ended `replay` under `nohup`](bugs/replay-under-nohup.md)
- [A report that replaced an earlier one lost its group](bugs/report-lost-its-group.md)
- [A stalled `floor` or `replay` overwrote a later run's report](bugs/report-of-a-stalled-run.md)
- [`--fill-from` revived dropped lists](bugs/rescue-revives-dropped-lists.md)
- [`restart --janitor` of another version reported success](bugs/restart-of-another-version.md)
- [A restarted janitor left `janitor_down` behind](bugs/restarted-janitor.md)
- [A `restore` that was cut off brought cancelled orders back](bugs/restore-repeats-a-doubt.md)
- [`status` was healthy while every node refused etcd](bugs/restored-etcd-passes-for-healthy.md)
- [Machines that were restored together answered until their next routine look at etcd](bugs/restored-together.md)
- [Nodes that were restored together caught up with their logged beats](bugs/restored-nodes-erased-the-evidence.md)
- [A node did not ask its hypervisor whether it had been restored](bugs/reloaded-machines.md)
- [A reboot hid a load from a snapshot](bugs/reboot-hides-a-load.md)
- [`vouch` and `recover` needed each other, and `vouch` knew no witness](bugs/vouch-needed-a-sound-etcd.md)
- [A node waited for ever for its only witness, whose disk was gone](bugs/no-witness-left-to-ask.md)
- [A restart made a durable node forget that it was reloaded](bugs/reload-forgotten-by-a-restart.md)
- [A dead node could not be retired once its witnesses had been restarted](bugs/retire-after-restarts.md)
- [`retire` gave up a last copy beside a node that had come back empty](bugs/retire-beside-an-empty-node.md)
- [`retire` by etcd's URL gave up paused nodes](bugs/retire-by-url.md)
- [A plain `retire` made a restored etcd count if nobody was left to object](bugs/retire-without-a-voucher.md)
- [Heirs that had lost their seats made a restored etcd count](bugs/unseated-heirs-vouch.md)
- [Heirs made an etcd count that lacked their ends](bugs/heirs-of-unrecorded-ends.md)
- [A plain `retire` gave up votes without a majority](bugs/votes-given-up-without-a-majority.md)
- [Nodes that had stopped in order made a restored etcd count](bugs/heirs-vouch-for-an-old-etcd.md)
- [A memento could be lost with its folder's entry, or by age](bugs/memento-not-kept.md)
- [In a cluster of `up`, a plain `retire` always needed a majority](bugs/no-vigil-in-a-folder.md)
- [A node that had been frozen with its clocks vouched for an old etcd](bugs/frozen-voucher.md)
- [A node that had read a write to an old etcd refused the true one](bugs/node-keeps-to-a-fork.md)
- [A copy of etcd by `make-mirror` passed for the original](bugs/mirrored-etcd.md)
- [One rebuilt member of etcd made the sound ones pass for copies](bugs/rebuilt-member-makes-copies.md)
- [Nodes that stopped together each counted on the other's vote](bugs/leavers-count-on-each-other.md)
- [A stalled `retire` gave up a node that had woken](bugs/stalled-retire.md)
- [A stalled `drain` called a node empty that held homes](bugs/stalled-drain.md)
- [`status` named no way out of a waiting stop, or of a total power loss](bugs/status-names-no-way-out.md)
- [`status` withheld its advice for a power loss](bugs/status-withholds-the-way-back.md)
- [In a cluster of `up`, crashes made a restored etcd count](bugs/crash-in-up-loses-the-mark.md)
- [A cluster of `up` had come to depend on `/dev/shm` for its locks](bugs/locks-of-up-in-dev-shm.md)
- [A crashed node of `up` was replaced or retired on a restored etcd](bugs/succession-on-an-old-etcd.md)
- [`recover` cannot prove every survivor](bugs/survivors-that-stay-unproven.md)
- [An `accept` that another had overtaken blamed a silent node](bugs/accept-blames-a-silent-node.md)
- [A woken machine served nothing after the last one's power loss](bugs/fallbacks-wait-for-a-rebooted-node.md)
- [A restored etcd got a storm of logins](bugs/logins-at-a-restored-etcd.md)
- [`status` advised `init` after etcd's loss, and the way out failed](bugs/status-advises-init.md)
- [`status` estimates its counts too soon](bugs/counts-estimated-too-soon.md)
- [Six statements of the operator's documents were untrue](bugs/untrue-statements-for-operators.md)
- [After most machines had rebooted, nothing could be started or retired](bugs/most-machines-reboot.md)
- [A node that started on an earlier cluster's backup waited for ever](bugs/node-waits-for-an-earlier-cluster.md)
- [`recover` advised waking a machine that had rebooted](bugs/recover-advises-waking.md)
- [After a plain `retire`, a restored etcd counted](bugs/retire-makes-old-etcd-count.md)
- [`retire` ended healthy nodes that only the operator could not reach](bugs/retire-of-healthy-nodes.md)
- [A machine that was added in a retired one's place stayed drained](bugs/retired-node-stays-drained.md)
- [A node that was registering could undo its own retirement](bugs/retired-while-registering.md)
- [A home was made though a janitor had taken its only living region](bugs/revoked-beside-a-death.md)
- [Three kinds of rival placement passed for the recorded one](bugs/rivals-that-fence-keys-hide.md)
- [An orderly rolling restart destroyed the lists](bugs/rolling-restart.md)
- [Beside a silent machine a client stopped measuring round trips](bugs/round-trip-beside-a-silent-machine.md)
- [Inserts that rush into an empty list failed without any fault](bugs/rush-into-an-empty-list.md)
- [`down --save` failed beside a member of etcd with an old disk](bugs/save-beside-a-parted-member.md)
- [A save that ended after its mark could be neither repeated nor undone](bugs/save-cannot-be-finished.md)
- [A suspended `down --save` closed the cluster again after an `--undo`](bugs/save-wakes-after-an-undo.md)
- [Walks that shared a vector skipped entries, and reported success](bugs/scans-share-a-vector.md)
- [With a password, one silent member of etcd blinded some scrapes](bugs/scrape-meets-a-silent-member.md)
- [A home whose filling pair was sealed got no room for its second copy](bugs/sealed-failover-gets-no-room.md)
- [Seats were changed, or counted, on a view that was out of date](bugs/seats-changed-on-an-old-view.md)
- [A paver's second fan was too coarse for a counter](bugs/second-fan-too-coarse-for-a-counter.md)
- [A second `init` went by the nodes of the first](bugs/second-init.md)
- [A second process that could not reach a living node drained it for a moment](bugs/second-process-drains-a-node.md)
- [A secret from a pipe was refused, and silent machines were blamed](bugs/secret-from-a-pipe.md)
- [`settle` overstayed in a loop that seldom polls](bugs/settle-on-a-timer.md)
- [The shell carried out a line that its writer's death had cut off](bugs/shell-cut-line.md)
- [The shell forgot all but its latest doubt](bugs/shell-drops-doubts.md)
- [A forgotten doubt hid the shell's earlier ones](bugs/shell-forgotten-hides-doubts.md)
- [With `--in-flight`, inserts missed the room that earlier commands made](bugs/shell-full-in-flight.md)
- [With `--in-flight`, a cancel overtook its insert, and the wrong book traded](bugs/shell-guesses-lists.md)
- [The shell took an error in reading for the end of its input](bugs/shell-input-error.md)
- [The shell printed a walk with gaps and torn entries](bugs/shell-output.md)
- [With `--in-flight` the shell answered out of order](bugs/shell-overlaps.md)
- [With `--in-flight`, chance decided which inserts were `full`](bugs/shell-races-for-the-last-slots.md)
- [`--in-flight` no longer overlapped ranges](bugs/shell-ranges-in-turn.md)
- [With `--in-flight`, updates of one key used up each other's deadlines](bugs/shell-one-key-in-flight.md)
- [Without a stock of slots, `--in-flight` made every update in turn](bugs/shell-updates-in-turn.md)
- [After an outage, the shell's inserts raced for the last slots](bugs/shell-remembers-an-outage.md)
- [As an outage ended, the shell's inserts raced for the last slots](bugs/shell-races-as-an-outage-ends.md)
- [One stop of a service with a start script lost every home](bugs/repeated-stop-gives-up-data.md)
- [A repeated `resolve` of the shell told of another update](bugs/shell-resolves-another-update.md)
- [race-on-own-mark](bugs/race-on-own-mark.md): a node read its own mark in a data race.
- [Calls with fewer than 16 round trips failed at the same place for ever](bugs/short-deadline-left-no-waymark.md)
- [One gateway's shortage of slots stopped a distant gateway's cancels](bugs/shortage-shut-out-distant-cancels.md)
- [A node that a system test had frozen could still answer](bugs/signals-in-the-system-tests.md)
- [A fan's signposts overwrote each other](bugs/signposts-overwrote-each-other.md)
- [The simulator did not link with `FARLIST_UNITY=OFF`](bugs/simulator-did-not-link.md)
- [A limit on the size of files left the cluster closed](bugs/size-limit-shuts-the-floor.md)
- [With skewed clocks a busy list could wait for seconds for its first open fan](bugs/skewed-clocks-and-the-first-fan.md)
- [Processes that started together believed an old member of etcd](bugs/slow-logins-and-an-old-member.md)
- [The sweep took more than half a minute on slow links, and moves slowed it too](bugs/slow-sweep.md)
- [Old programs loaded the new library](bugs/soname-stayed.md)
- [A split behind a drop leaked its pages](bugs/split-behind-a-drop.md)
- [Any caller with a foreign address vouched for a twin](bugs/sponsors.md)
- [Without etcd, a connected client could not use homes that had moved](bugs/stale-routes-without-etcd.md)
- [A stalled writer replaced the file of a later `down --save`](bugs/stalled-dump-replaces-a-save.md)
- [Walks that stalled on 32 machines](bugs/stalled-walks.md)
- [A stand-in never found the new home in which the era was to go on](bugs/stand-in-misses-a-new-era-home.md)
- [`status` could not tell homes on their way from homes that lack a copy](bugs/status-and-homes-on-their-way.md)
- [`status` could call a second death safe while a placement was on its way](bugs/status-and-late-placements.md)
- [`status` counted the vote of a node that only relays reached](bugs/status-counts-relayed-votes.md)
- [`status` left etcd's own quorum out](bugs/status-ignores-etcds-quorum.md)
- [`status` did not name a busy list that needed a lost home](bugs/status-misses-a-lost-list.md)
- [`status` missed four faults of processes that were running](bugs/status-misses-hidden-faults.md)
- [On an old backup, `status` advised retiring the nodes that had the lists](bugs/status-on-an-old-backup.md)
- [`status` left out homes that it could not read, and called the cluster healthy](bugs/status-passes-over-unread-homes.md)
- [One SIGTERM gave up a node's copies after a mistaken `init`](bugs/stop-after-mistaken-init.md)
- [Orderly stops or a reboot left the cluster stopped](bugs/stops-cost-the-quorum.md)
- [A store believed an old etcd, and made the council believe it too](bugs/store-forgets-its-own-sighting.md)
- [A change of etcd's password, while a member was down, began a storm of logins](bugs/storm-after-a-new-password.md)
- [With a password on etcd, the restart of a member began a storm of logins](bugs/storm-of-logins.md)
- [After one stall, inserts at one price kept failing under injected latency](bugs/storm-under-injected-latency.md)
- [Three things that a stranger could still draw out](bugs/strangers-as-a-whole.md)
- [A client opened a superseded process's memory as a home's new copy](bugs/superseded-memory-as-a-new-copy.md)
- [Two superseded nodes lived on, and lost what they acknowledged](bugs/superseded-pair.md)
- [A take kept reading a hint into a home that was out of reach](bugs/take-remembered-a-home.md)
- [Takes starve behind cancels of the oldest orders (open)](bugs/takes-behind-cancels.md)
- [One client's takes started a retry storm](bugs/takes-raced-each-other.md)
- [Takes waited in line without need](bugs/takes-waited-in-line.md)
- [A debug build stopped if a task was destroyed just before its client](bugs/task-destroyed-before-its-client.md)
- [`./run test` failed in a chroot](bugs/tests-in-a-chroot.md)
- [`./run test` failed on a fresh Debian](bugs/tests-lack-packages.md)
- [A thread that looked up no address failed a test under the thread sanitizer](bugs/thread-for-no-address.md)
- [Threads that shared a client leaked memory](bugs/threads-hoard-frames.md)
- [A loop with ticks of 25 to 50 ms could not create lists](bugs/ticks-of-25-ms.md)
- [A call never ended after the wall clock was faked](bugs/timer-under-faketime.md)
- [After a restore of etcd, every token was ignored for half a minute](bugs/token-from-the-future.md)
- [A task that was destroyed after its client wrote into freed memory](bugs/trawl-outlives-its-client.md)
- [The tutorial hung in the interpreter that it starts](bugs/tutorial-at-the-prompt.md)
- [The tutorial's `disconnect` never gave up, and `match` hid a resting order](bugs/tutorial-disconnect.md)
- [The tutorial's matcher lost fills](bugs/tutorial-loses-fills.md)
- [Ctrl-C or a cancelled task lost listings, fills and doubts](bugs/interrupt-drops-replies.md)
- [Calls in bulk, and large batches, failed without any fault](bugs/bulk-calls-fail-themselves.md)
- [A negative order wiped an account's exposure in the tutorial's exchange](bugs/tutorial-negative-order.md)
- [The check from outside did not see that readers passed a moved order](bugs/outside-judge-and-moves.md)
- [Ctrl-C lost a fill of the tutorial's matcher](bugs/tutorial-ctrl-c.md)
- [The tutorial did not name an order that might rest](bugs/tutorial-hides-a-resting-order.md)
- [The end of a node's twin passed for its own](bugs/twins.md)
- [A recent snapshot or a frozen island gave stale answers](bugs/recent-snapshot.md)
- [One challenge led to the next](bugs/challenge-after-challenge.md)
- [Two janitors took both regions of a new home](bugs/two-janitors-and-a-slow-maker.md)
- [Tests took it for granted that nodes 0 and 1 share a home](bugs/two-nodes-in-a-test.md)
- [A repairer that paused while etcd went back brought a stale copy back](bugs/two-placements-of-an-epoch.md)
- [Two `init --restore` at once both failed](bugs/two-restores-both-fail.md)
- [`down --undo` opened no home if any was out of reach](bugs/undo-opens-nothing.md)
- [A client that had rested for a third of a second was told `unknown`](bugs/unknown-after-a-rest.md)
- [A queue behind an unproven home used up the memory of all lists](bugs/unproven-home-eats-memory.md)
- [While a home awaited `accept`, no drain finished](bugs/unproven-home-stops-moves.md)
- [One unproven home in time stopped inserts into every list](bugs/unproven-home-stops-reuse.md)
- [`recover` took a fallback for current if no node had seen its roll call](bugs/unseen-roll-call.md)
- [`recover` left every home of an untouched last machine unproven](bugs/survivor-left-unproven.md)
- [A home that had never been used was called lost](bugs/unused-home-called-lost.md)
- [A secret that nobody needed left the floor shut](bugs/unused-secret-shuts-the-floor.md)
- [The changelog's upgrade failed once the old cluster was gone](bugs/upgrade-steps.md)
- [With a long deadline, a walk on a busy core all but hung](bugs/walk-waits-for-its-core.md)
- [A list that was whole again went on answering `lost`](bugs/whole-list-stayed-closed.md)
- [`check` took a wrong link on the mirror for a half-done change](bugs/wrong-mirrored-link-passed-for-half-done.md)

## Old words

A file is left as it was written, with the figures and the names of its day. Those from before the data path was
rebuilt count one more round trip for each update than there is now, and use these words.
[The architecture](../docs/architecture.md) and [the glossary](../docs/glossary.md) define today's.

| then | now |
| --- | --- |
| floor, of a region or a home | minimum era; *floor* now means only the load generator |
| stamp | retire, or the era of a retirement |
| flag | linked bit |
| swing, swap | CAS of a link |
| signature, in a mark | none: see rule V5 |
| draft | new entry |
| window | read set |
| bury, burial; brake | unlink and retire; backpressure on cancels |
| young order, placing | recent insert |
| loose; judge, of the sweep | unaccounted for; check |
| key, of a region; claim, of a region | fence key; reservation |
| messenger | batcher |
| pace; patience | measured round trip; timeout |
| tend | balance |
| found, founding | bootstrap |
| stranger | unauthenticated caller |
| horizon; sketch; estate; pacer; panel | safe era; key prefix; balancer; idle strategy; control block |
