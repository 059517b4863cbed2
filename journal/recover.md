# Rebuilding a lost etcd from the nodes

## The problem

If etcd lost its data, no command could save the lists, though every node was healthy: a connected shell still read 8 of 8 lists, and
`dump --partial` none. The council made an old etcd safe by making it useless, so there had to be a way on.

A first `recover` read the fence keys and wrote what it found. It passed with all machines up, and had these faults:

- It refused unless every home had a serving pair. A machine that dies with etcd leaves homes that have not failed over yet.
- With three machines and one down, the others lose their leases for want of etcd, and show no fence keys at all.
- It knew a silent node only from the backup. It could give that node's id away, and put back a lease from before its retirement.
- It took the number of homes from the keys in sight.
- An epoch is its key's version, so it put a record once for each epoch. 16,384 homes in epoch 1,000 are 16 million puts.

## What may be recorded

`src/recovery/plan.h` has the four rules. Three read the proof from the keys. The fourth is by elimination, and took the longest.

| option for a copy without partner or standby | why not, or why |
| --- | --- |
| Take the highest epoch in sight. | This was the first guess, since a pair always has a copy off the silent machine. But that copy's process may have crashed since. Then the newest key in sight can be one that was dropped and never collected. |
| Always refuse. | Two machines have no standbys, so they could never recover with one down. Nor could homes that fail over during the outage, and then lose their standby. |
| Record it as unproven. | That forgets the silent copy, which is collected when it returns. So it is used only if no machine is silent. |
| Compare its minimum era with the others'. | A janitor raises that under a stale key too. It can show that a copy is old, never that it is current. |
| Allow it if no node was ever started again. | After one rolling restart that is never true. |
| Allow it if no process has ended since the backup. | There may be no backup, and the first half of a run overwrites it. A backup also takes writes that nobody believed, such as "lost" from a client that found the copies moved. |
| **Allow it if no process has ended since a snapshot that some nodes keep.** | Chosen. It is always fresh, and holds only answers that counted. It also tells of lost homes, fallbacks and whole epochs. |

The snapshot and the roster are the *chronicle*. It costs at most ten nodes three requests to etcd twice a second, and a listing of the homes after each change of a node. Every node also looks for a request once a second.

## The order of the steps

- **Two generations.** The leases must come back before the keys can be read, and the homes must stay shut until they have been. So an odd generation answers about all but homes.
  The other way was to have nodes report their own keys through etcd. That is about 100 MB for 1,000 large nodes, and the keys could still not be changed.
- **A pair moves in three steps.** The prototype went from epoch e to e + 2 in one CAS for each copy. If only one lands, a paused opener can open the other for e + 1, which
  then fails over, and the stale copy has the higher key. Staying in e + 1 first prevents that. [A fourth step](bugs/killed-recover-stops-homes.md) lets clients finish each.
- **A copy that newly goes on alone is only sealed.** Two runs that each miss another machine could otherwise open two lone copies.
- **Regions that were reserved for a new home become an empty home.** The lost directory may have accepted it. If they were freed, and the home made again in epoch 1, a paused maker would have the wrong pair in the right epoch.

## High epochs

| option | |
| --- | --- |
| A put for each epoch | Unbounded. |
| One base for all homes | Each home would leap to the highest epoch. A client follows a key by at most 4,096 epochs, so trading would stop. |
| The version in the value, compared there | It changes every record and every put. |
| **A base in the value, after a recovery only** | Chosen. A store reads a key once before its first put in a generation. Nodes' records use it too, since clients ignore a record whose version has fallen. |

## What failed in the tests

- The hearing reads the council below the view that hides bases, and found it damaged.
- etcd was lost within half a second of the nodes' start, when no chronicle had been written. The first reading is now after 15 ms.
- A run checked that it was the latest, paused, and then read the keys of the directory that its successor had finished. It moved every home ahead of its record. The check now follows the reading.
- The true disk came back before the nodes had seen the recovery. Only the council objected to it, so no node reported.

## Figures

All processes shared three cores, on loopback, with four nodes of 512 MiB in regions of 256 KiB, and so 2,389 homes. The janitor was stopped, and one client inserted every 2 ms.

| | time | writes to etcd | the client's longest wait | until all had standbys again |
| --- | --- | --- | --- | --- |
| all up, three runs | 1.73, 1.83 and 1.94 s | 50 | 15 to 40 ms | 3.3 to 3.8 s |
| one machine frozen | 7.34 s | 51 | 25 ms | 4.3 s |

These ran under the racing shells of `tests/system/traffic.py`, whose record was checked, with no wrong answer:

- 35 rounds on three to five machines, with an empty disk or a backup, a machine frozen or killed up to 2 s before, and runs killed or paused at random. In some the backup was still current.
- 5 rounds with 299 homes, each with three runs that were killed or paused after their first half, and woken during a fourth.
- 3 rounds with homes that were filling when a second machine fell silent, and 4 while homes were being made.

## What is left

- If a backup lacks only a write that one gateway has seen, and no node, `recover` finds it current. That gateway must be started again.
