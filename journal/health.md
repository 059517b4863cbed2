# Healthy, at risk or failing

## The problem

`status --health` exited with 0 with a machine down and 45 of 75 homes without a standby, with every janitor dead, with a member of etcd lost, and under `NOSPACE`.
Nothing said since when a node was down. With etcd frozen, `farlist_up 0` came after 15 s, when Prometheus had given up.

Now one pure function, `find_problems`, judges for `status` and for the metrics. The rules alert on its codes, so they cannot drift apart.
Exit code 1 keeps its meaning and 2 was taken, so a risk is 3.

## A janitor's sign of life

Only the last was built.

| option | why not, or why |
| --- | --- |
| The era's word | It shows that some janitor lives, and not that the others have died. |
| A put in etcd every few seconds | A sound cluster would write for ever, a write to an old etcd begins a fork, and under `NOSPACE` all janitors would look dead. |
| A lease of etcd's | It needs a second protocol, and leaves no time of death. |
| A word in a home's header | None is free. |
| **The time of day in the council's ledgers** | Chosen. It costs a janitor ten messages and one read of etcd a second. A sign that looks old is watched for 2 s, so a wrong clock raises no alarm. |

Since when a node is down costs no write of its own: the first missed call, or the record of its end, now carries the time.

## Tried on Prometheus

Prometheus 2.42 ran the shipped rules, and scraped five clusters on loopback every 15 s, with its default timeout. Each had three nodes, two janitors and three members of etcd 3.4.

| fault | what fired | after |
| --- | --- | --- |
| none | nothing | |
| two nodes killed, and started empty | `FarlistDataLost`, then `FarlistFailing` and `FarlistAtRisk` | 20, 80 and 140 s |
| etcd filled to its quota | `FarlistEtcdAlarm` | 20 s |
| all of etcd frozen | `FarlistFailing`, then `FarlistEtcdMemberDown` | 80 and 140 s |
| a node, a janitor and a member frozen | `FarlistNodeDown` with the time, `FarlistJanitorDown`, `FarlistEtcdMemberDown`, `FarlistAtRisk` | 140 s |
| `farlist metrics` killed | `FarlistNotScraped` | 84 s |

The alerts of all that was frozen ended within 24 s of its waking.

## Fans that run out

[Busy lists slump](crowds.md#why-a-slump-feeds-itself) without fans, and nothing showed that. The census now reads the fans' claims too, in one more round trip, and judges them as a client does (S3).
Homes that are not made yet do not count, since only full slots or `grow` make them.

Four gateways made 15,000 updates a second for 8 s on four lists, with 4 ms injected, on three nodes and a crowded host. Each row is one run.

| MiB a node | fans in use under load | errors |
| --- | --- | --- |
| 48 | 28 to 33% | 0 |
| 16 | 74 to 83% | 0 |
| 8 | 86 to 94% | 504 |
| 4 | 96 to 100% | 3,146 |

So `fans_low` begins at 65%. The first guess, 75%, came and went on 16 MiB, which would keep an alert from ever firing. The warning ends within seconds of the load.
`FarlistAtRisk` covers it after two minutes, so a shorter rush shows only in `farlist_fans_in_use`. That alert was not tried again on Prometheus.

## What failed

etcd 3.4 answers a request for its alarms without the header that every other answer has. They were taken for garbled, and so `NOSPACE` went unseen until a test filled a real etcd.

## What is left

- Without etcd's majority nothing is known of the nodes, since only etcd has their addresses. `dump` fails then too.
- A member that the URL does not list is not asked.
- The sign of life comes from a thread of its own, so a janitor whose main thread hangs shows as up.
