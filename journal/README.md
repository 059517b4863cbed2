# The journal

One file for each decision: the problem, what was tried and with what figures, and where we guessed wrong.

| | |
| --- | --- |
| [baseline](baseline.md) | The first whole version, which later ones are measured against |
| [pointers](pointers.md) | What goes into one word |
| [mirrored-cas](mirrored-cas.md) | Changing a word on two machines, without waiting for anyone |
| [reclamation](reclamation.md) | Expiring eras, against epochs and hazard pointers |
| [slots](slots.md) | Claims without free lists, and where entries are put |
| [failover](failover.md) | Who repairs a home, and how the others find out |
| [standby](standby.md) | Serving at once after a failure, and copying later |
| [roll-call](roll-call.md) | Knowing that a machine is gone, without sharing its host |
| [data-path](data-path.md) | The second data path: what it saves, and why its rates still fall short |
| [hints](hints.md) | The index: four round trips wherever the key falls |
| [index-pages](index-pages.md) | Keeping pages of the index free for as long as slots are |
| [young-orders](young-orders.md) | Cancelling by what the insert saw |
| [unlinking](unlinking.md) | Mass cancels and busy lists on a slow link |
| [hot-spot](hot-spot.md) | Everybody at the best price: backoff and lanes, both since removed |
| [stones](stones.md) | The same, solved by dummy nodes; the head of a list; clients that starve |
| [names](names.md) | The catalogue of lists |
| [directory](directory.md) | The embedded directory, and etcd |
| [shm-transport](shm-transport.md), [tcp-transport](tcp-transport.md) | The two ways to a node |
| [tls](tls.md) | Who is at the other end: identities, encryption, floods and versions |
| [waiting](waiting.md) | Spinning, yielding and sleeping |
| [crowded-cores](crowded-cores.md) | 1,200 processes on one machine, and why that target is missed |
| [cache-misses](cache-misses.md) | Where the time goes below the list, and which waiting rules are needed |
| [many-machines](many-machines.md) | What saturates on a real network, and the relay |
| [relay-on-demand](relay-on-demand.md) | Going directly until a machine's packets run short |
| [simulator](simulator.md) | How it works, and every bug that it found |
| [history-check](history-check.md), [outside-check](outside-check.md) | Checking the answers, from inside and from outside |
| [one-host](one-host.md) | Other users, containers and floods: what was assumed of folders, pids, clocks and addresses |
| [rivals](rivals.md) | Redis, and a lock for each list |
| [library](library.md) | The public surface |
| [log](log.md) | A log that never makes anybody wait |
| [build](build.md) | Which coroutines g++ 12 miscompiles, and what debug information costs |

## Old words

A file is left as it was written, with the figures and the names of its day. Those from before the data path was
rebuilt count one more round trip for each update than there is now, and use these words.
[The glossary](../docs/glossary.md) defines today's.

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
