# Simulating the leases and the council

**The problem.** The rules of the gate, the lease and the council had a model, which leaves out clocks, challenges and "all that are left",
and tests on real processes, which reach few interleavings. Neither runs the shipped code through thousands of overlapping faults.

`tests/sim/witnesses` does. `farlist_witness_sim --schedules N` draws fresh seeds, and `--replay SEED` prints all that happens in one.
`witness_story_test` has the named stories, and `tests/sim/safeguards.py` takes 36 rules out, one at a time, each of which a story must notice.

## What runs

| shipped | stood in for |
|---|---|
| `Lease`, `RecordVisit`, `Seating`, `Quorums`, `check_latest`, `fence` | the loops of `Keeper`, `Succession` and `Coroner`, the lock's file, and the copying of a ledger |
| `Gate`, `Pass`, `serve_frames`, `ClientSession`, `NodeMemory`, `Ledgers` | TCP, TLS and the transport's timeouts |
| `ClusterDirectory`, the etcd store, `Hearing`, the decoding of etcd's answers | `EtcdClient`, and etcd itself, which evaluates the store's JSON |

A node's memory is one word, which clients swap. A snapshot copies the lease, the gate, the ledger, the clock and the process's sightings.
A visit to the record that was under way is made again. A connection survives a restore only if it has carried nothing since.
etcd has one member or three. All its states make a tree, and any member can be put to any of them.

The faults are pauses, with the clock running or not; a clock that is 8% slow; cuts, both ways, of packets one way, or of calls one way;
delays, losses and resets; crashes, orderly ends and reboots; `retire`; restores and clones; and an etcd that is silent, refuses, refuses
writes or is put back. There are 2 to 7 machines and up to 10 nodes. `judge.h` says what must always hold, and `schedule.h` what must go on.

**Left out.** Lists and homes, and so the departure of a node and `retire`'s look for last copies. Clients that are restored themselves,
relays, probes (G5), `recover` (J5), a second etcd (J3), and a backup from before the first council, to which nobody could object. Traces and
the random part of a beat never collide here; in real life they do once in 65,536 and 4,096 draws.

## Choices

- **Fibers, not threads that pass a baton.** Most of the code blocks. With `ucontext` and the sanitizers' own calls for it, a schedule takes
  20 to 45 ms on a shared core. Threads were not tried. The lease needs no fiber, which is why it can be copied.
- **The store's seam is above JSON,** so the transactions that are tested are the ones that etcd gets.
- **The judge excuses only what it has seen happen.** To keep schedules away from the impossible cases would have meant one fault at a time.
  It sees every vote instead, and knows when a ledger that was put back has given one. It counts each excuse.

## What it found

| fault | how often | entry |
|---|---|---|
| A store replaced its own marks from an old disk, which was then believed | 2 in 70,000 schedules | [bugs/store-forgets-its-own-sighting.md](bugs/store-forgets-its-own-sighting.md) |
| The council flapped under a one-sided cut | 5 in the first 300 | [bugs/seats-changed-on-an-old-view.md](bugs/seats-changed-on-an-old-view.md) |
| A node that had been cut off unseated sound machines | 1 in 7,500 | the same |
| A survey went by old records | 2 in 85,000 | the same |

With those mended, 58,000 schedules in a row passed.

It also shows these limits, which stay. The stories named `Limits` hold those marked with a star.

- \* **A restore can lose 5 s of writes, and not only two beats' worth,** if the node was cut off from its witnesses and served a busy client.
- **A clone that runs within a beat of the copying** can pass a challenge, and then serve that client for the rest of its lease, if it never
  rests and the clone is cut off from the witnesses.
- \* **A `retire` that no majority of the council has heard of is undone if etcd is then put back.** The node serves again, if it has half of its
  witnesses. This is the price of retiring while the council is silent.
- \* **If most of a node's witnesses crash together with it, none of them comes back,** as with three machines of four. Each successor has its
  ledger, but serves it only once the others have confirmed its predecessor's end. `retire` is refused too.
- A node that was away while most of its witnesses failed has no quorum until they are back or have ended.
- `retire` of a node that renews its record with every beat can fail each time, with "has just been renewed".

## Where the demands were relaxed

At first the next machine failed at the instant at which `Quorums` allowed it, and every other node had to answer within a second. A node
that had just come back itself often did not. Its calls that were lost take a second to be given up, or up to 8 s if they went to etcd, and it may
have a change of witnesses under way. No survey sees either. The schedules now wait for those: 1.5 s and the visit to etcd after a cut, and 0.3 s
after a pause. After a crash or a reboot they do not wait.

Schedules that demand recovery end the processes of only one machine at a time, because of the fourth limit.

It missed one fault, which was found by other means: `Hearing::look_up` could lower a mark. That does harm only if etcd then goes back.
The judge now checks every change of a mark (S6).

The judge was wrong once. It measured a stale twin's lease from the moment of becoming stale, and forgot that a copy's clock stands still until the copy is woken.

## What the judge excuses

Each schedule's first use of each excuse was printed, with its cause, in the 9,000 or so schedules of the kinds havoc and rot among 20,000 fresh seeds. None failed. A dozen were traced, of every larger group but the deputies'.

| excused | times | what the traces showed |
| --- | --- | --- |
| An old etcd, after all seats had ended | 15 | Every machine had stopped, so no list was left. |
| An old etcd, beside copies of voters or after the operator's word | 6 | Two of three voters were clones, or all disks were old. |
| A stale copy has a quorum, or its end counts, since a witness had gone back | 18 | Several machines were restored or cloned. Those that knew themselves outrun voted on until they exited. |
| The same, since most witnesses had ended | 5 | In one, with a vmclock, a neighbour took the crash of a clone for the last machine's. |
| A fenced node answers | 1 | A witness was restored to before the fence, and its heir took that ledger over. |
| An old disk resumes | 12 | In the two that were traced, its witnesses had lost power in the same instant. In one other, etcd had gone back too. |
| Only deputies had heard | 14 | Not traced. |

The outrun voters and the clone's crash have since been [mended](bugs/outrun-nodes-voted.md), the latter [with a vmclock](bugs/crash-on-a-clone.md).

The judge excused too much in two more ways, which a mutation of W16 showed by passing:

- S8 excused every old disk once etcd had been put back, and every story of `recover` puts it back. So S8 judged none of those. It now excuses only a process that has gone by a record which etcd had once replaced, and which is no hearsay.
- It took a request that waited at a reloaded ledger for a vote that was given, and so for one from a ledger that had forgotten. Requests now run one by one, once the gate admits them.

S8 now convicts that mutation. The other one of W16 is still noticed only by its story's own assertions: once one old ledger has answered about its mark beside an etcd that was put back, the judge takes the whole council to have forgotten, and excuses stale answers for the rest of the run.

With the stricter judge, 48,000 fresh schedules passed, and 24,000 more after [X5](changed-tests.md#a-vote-from-a-witness-that-is-recorded-as-exited) was added. The rarest thing that a campaign must reach, a torn tail, came 8.8 times in 600 schedules,
so one run of CI in 2,000 would have missed it. A campaign now goes on until it has reached all, for up to 2,000 schedules.

So the excuses hid one thing: the promises said that it takes most of a node's witnesses. Fewer will do beside a cut, and they now say so. An excuse still lasts for the rest of a process's life, and could hide a later fault of that process.
