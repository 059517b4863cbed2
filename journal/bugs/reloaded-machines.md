# A node did not ask its hypervisor whether it had been restored

**How it showed.** Two scenes on real processes gave stale answers. In one, all nodes went back by a second. In the other, one node went back by 0.1 s just as a cut moved from one of its witnesses to the other.

## No protocol can tell

Take a run R in which a snapshot of some machines S is taken, a node of S acknowledges a write, and S is then put back. Suppose that between the two, nothing that S sent reached a process outside S
other than the client and some machines D, and that those are silent afterwards. In the first scene D is empty, and in the second it is the deputy.

Take a second run R' without the write and without the restore. S is only frozen for as long, and D falls silent at the same moment. Every process that is left, and etcd, has the same state in both runs, and gets the same messages.
In R' one machine at most has failed, so the node must go on from its memory (P44, P61). It then does so in R too, and lacks the write.

So something outside S and D must hear of each batch before it leaves, and must answer later. A witness may be in S, or be D. Demanding one more witness only moves the case: with three machines it makes one silent machine stop the others.
What is left is etcd, at the price of [a write for each batch](../held-replies.md), and of P61. Or the two runs must differ within S itself, which takes the hypervisor.

## Fix

Linux shows the hypervisor's count of loads from a snapshot in `/dev/vmclock0`. A node whose count has changed is *reloaded* (G9). It keeps its memory, and answers nothing, not even from its ledger.
More than half of its witnesses vouch for it by a round that began afterwards (L12), or an operator does by `farlist vouch`. Reloaded witnesses give no votes, so machines that went back together wait for the operator.

| option | outcome |
| --- | --- |
| Exit at a change | Not built. The count also changes at a harmless save and resume, which of all machines would lose every list. |
| Any quorum vouches, with the record | Unsafe. It is the second scene, and a mutation shows it. A scene of three machines did not, probably since the node's own silent ledger then keeps it from the record too. |
| All witnesses must vouch | Not built. Two machines of five that are resumed together would wait for each other. |
| **More than half, without the record** | Kept. They include one of any deputies. |
| The operator sends a signal | Not built. That takes a login on each machine, and nothing would list the nodes that wait. |
| **The node leaves a plea in etcd** | Kept. A random number ties the operator's word to one load. |

The server need not read the count before each reply. Only the keeper releases replies, and it reads the count after the votes have come.

**What failed.** A second reader found that `vouch` could not read a directory which `recover` had rebuilt, since it opened etcd as `recover` does. The cluster then stayed stopped.
Its advice for old memory also led nowhere if most machines had it: restarted nodes only wait for a majority. Both now have tests.

**Cost.** One load in each step of the keeper, and one for each message to a ledger.

**What remains.**

- No real hypervisor was tried. The layout is that of Linux's `vmclock-abi.h`, and Firecracker's source raises the count after a load. The tests use a file in the device's place. Debian 12's kernel has no such device.
- A machine that is only frozen keeps its count.
- A witness that went back by less than a beat while it served nobody is vouched for, though its ledger may have lost votes. Several such witnesses could then vouch for a node that went back with them, if no other has answered first.

**Test.** `Reload.*`, with three mutations, and `test_reloads.py`. A third of the witnesses' random schedules have the count, and the judge then excuses no loss beside deputies.
