# Checks against the list of promises

[The list](../docs/promise-list.md) is checked from outside by somebody who did not write the code. Every node is a process of its own.
About 22 shells trade while machines, janitors, clients and etcd members fail, in 24 scenarios of 90 s. Every call is recorded, each key's
calls must have an order that respects real time, and every walk is held against every key that it passed. That checker is not part of
this repository. It uses only the program's commands, and exercises 61 of the first 87 promises. The seed fixes the faults, but not the timing.

## 5 January 2027, at 0020fc8, with seed 829289

6,100,240 calls, of which 593,906 were walks and 344 ended `unknown`. Four scenarios ran at a time, on 32 cores with a load of 80 to 200
from other work. 22 scenarios passed, 58 promises held and three broke. No answer was wrong, and no complaint was put down to the crowding.

| broken | what happened | known before |
| --- | --- | --- |
| P2 | Of two machines, one paused and was given up, and the other then crashed. All 28 homes were lost. | Yes. |
| P25, P61 | etcd had no majority and one node was killed, ten seconds after another had died and come back. Four calls of two connected clients ended `unavailable`, 5 to 12 s after the kill. | Probably: a client needed etcd to find a home that had moved. That fits the logs, but the homes' routes were not traced. |

The reproductions of a superseded node's memory, of `retire` from a host that is cut off, of a dump with a lost home and of `first` behind a
queue all passed at that commit. A reading of the admission and the allocator found [`full` from an old search](bugs/full-from-an-old-search.md) (P26) and
[calls refused between ticks](bugs/calls-refused-between-ticks.md) (P25), and the disabled story showed [hoarded slots](bugs/hoarded-slots.md) (P80).
