# The journal

One file for each decision: the problem, what was tried and with what figures, and where we guessed wrong.

| | |
| --- | --- |
| [open](open.md) | What is wrong, missed or not known now |
| [baseline](baseline.md) | The first whole version, which later ones are measured against |
| [first-design-figures](first-design-figures.md), [lanes-at-scale](lanes-at-scale.md) | What the first design did on one machine, with its rivals, and on up to 200 |
| [second-design-figures](second-design-figures.md) | The second design against the first, and every timed failover |
| [prototype-figures](prototype-figures.md) | The cheaper update, the carried fans and the upkeep in bulk, against 3f60caa |
| [pointers](pointers.md) | What goes into one word |
| [mirrored-cas](mirrored-cas.md) | Changing a word on two machines, without waiting for anyone |
| [reclamation](reclamation.md) | Expiring eras, against epochs and hazard pointers |
| [slots](slots.md) | Claims without free lists, and where entries are put |
| [failover](failover.md) | Who repairs a home, and how the others find out |
| [wrong-suspicions](wrong-suspicions.md) | Telling a node that waits for a core from one that has stopped |
| [standby](standby.md) | Serving at once after a failure, and copying later |
| [bulk](bulk.md) | Making, renewing and filling many homes at once on a slow network |
| [counters](counters.md) | Epochs that wrap, and homes that would not stop moving |
| [roll-call](roll-call.md) | Knowing that a machine is gone, without sharing its host |
| [operators](operators.md) | Advice that is safe to follow: retiring a node, and the way back from a lost home |
| [data-path](data-path.md) | The second data path: what it saves, and why its rates still fall short |
| [update-cost](update-cost.md) | Counting an update's instructions, saving a third of them, and prefetching a cold turn |
| [admission](admission.md) | When a call begins, so that overload does not collapse |
| [hints](hints.md) | The index: four round trips wherever the key falls |
| [index-pages](index-pages.md) | Keeping pages of the index free for as long as slots are |
| [young-orders](young-orders.md) | Cancelling by what the insert saw |
| [unlinking](unlinking.md) | Mass cancels and busy lists on a slow link |
| [hot-spot](hot-spot.md) | Everybody at the best price: backoff and lanes, both since removed |
| [stones](stones.md) | The same, solved by dummy nodes; the head of a list; clients that starve |
| [walks](walks.md) | How much a walk reads at once, and how it gets through a busy list |
| [carried-fans](carried-fans.md) | The crowd at a new best price; fans for long keys |
| [deadlines](deadlines.md) | Calls that overstayed, and slots that only looked leaked |
| [names](names.md) | The catalogue of lists |
| [directory](directory.md) | The embedded directory, and etcd |
| [shm-transport](shm-transport.md), [tcp-transport](tcp-transport.md) | The two ways to a node |
| [tls](tls.md) | Who is at the other end: identities, encryption, floods and versions |
| [waiting](waiting.md) | Spinning, yielding and sleeping |
| [crowded-cores](crowded-cores.md) | 1,200 processes on one machine, and why that target is missed |
| [cache-misses](cache-misses.md) | Where the time goes below the list, and which waiting rules are needed |
| [many-machines](many-machines.md) | What saturates on a real network, and the relay |
| [relay-on-demand](relay-on-demand.md) | Going directly until a machine's packets run short |
| [rehearsal](rehearsal.md) | Standing in for a slow network on one machine, and tracing round trips from outside |
| [simulator](simulator.md) | How it works, and every bug that it found |
| [history-check](history-check.md), [outside-check](outside-check.md) | Checking the answers, from inside and from outside |
| [overload](overload.md) | The hunt for a violation whose report was lost |
| [one-host](one-host.md) | Other users, containers and floods: what was assumed of folders, pids, clocks and addresses |
| [strangers](strangers.md) | Bounding what arrives from a dead node's address, from etcd and at the port for metrics |
| [rivals](rivals.md) | Redis, and a lock for each list |
| [library](library.md) | The public surface |
| [log](log.md) | A log that never makes anybody wait |
| [build](build.md) | What g++ 12 miscompiles, and what debug information costs |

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
