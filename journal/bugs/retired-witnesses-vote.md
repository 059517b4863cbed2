# A retired node went on answering, with the votes of retired witnesses

**How it showed.** The witnesses' simulator broke S3 twice, and the seeds were lost in a change. Two machines were cut off from etcd, and retired in turn with `--give-up-data`. Both commands succeeded, and the second node kept its lease.
The real programs did the same, and 0.2.0 has the same code. In a large cluster a whole island of retired nodes could go on acknowledging updates.

**Cause.** A fence did without every witness that had ended (L6). But a fence ends a process's answers, and not its votes: its ledger is outside the gate. One that never meets its own fence votes for ever.

**Fix.** A fence does without a witness only if that has *exited*, as its lock or its own word shows. Where that leaves too few, and homes need the node, `retire --has-ended` takes the operator's word for the one fact that is missing.
That also mends a known issue: the last of four or five machines could not retire the others.

| option | outcome |
| --- | --- |
| A node discounts a witness whose fence is in its own ledger | Not built. It misses every fence that went to other ledgers, as for a second node on the same machine. |
| Only a witness that has a lease votes without the record | Not built. It is safe, but once all leases have run out, nothing serves until etcd is back. |
| The same in two tiers | Not built. Witnesses that were themselves fenced by excusal would pass. |
| No witness is ever excused | Built first. `Reboots.V4_*IsRetired` failed: nodes that had stopped in order would have needed the word too. |
| A witness is also excused if a successor has its address | Dropped. An address can be moved on one side of a partition. |
| **Only those that have exited** | Kept. It takes one more field in a node's record. |

**No protocol can do without the word.** Nodes that reach their witnesses must trade on without etcd (P61). From outside, such an island looks just like machines that are off.

**Cost.** A node that homes need, and most of whose witnesses were given up in silence, takes the word or must be woken. `recover --give-up-data` refuses such a node until it has been retired so.

**Tests.** `Lease.L4_FenceDoesNotCountOn*`, `Lease.L4_*SaidToHaveEnded`, `test_retire_does_not_count_on_*` and `test_the_last_of_four_machines_*`. Some random schedules now end by retiring an island.
